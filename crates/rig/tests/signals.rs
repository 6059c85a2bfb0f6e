//! What is left when a rig's owner gets a signal. The owner is this test, run again.

use std::io::{BufRead, BufReader};
use std::path::PathBuf;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use oncue_rig::{Launch, Link, Network, Role, Scratch};

const OWNER_VARIABLE: &str = "ONCUE_TEST_OWNER";

fn own_a_rig_until_signalled() -> ! {
    oncue_rig::clean_up_on_signals().unwrap();
    let network = Network::shaped_or_loopback(&Link::default(), &[Role::Host]).unwrap();
    let scratch = Scratch::new().unwrap();
    let child = Launch::new("cat").piped().on(&network.nodes()[0]).spawn().unwrap();
    child.pause();
    println!("\nowns {}\nowns /proc/{}", scratch.path().display(), child.pid());
    if let Some(namespace) = network.nodes()[0].namespace() {
        println!("owns /var/run/netns/{namespace}");
    }
    println!("waiting");
    loop {
        std::thread::park();
    }
}

#[test]
fn a_signal_leaves_nothing_behind() {
    if std::env::var_os(OWNER_VARIABLE).is_some() {
        own_a_rig_until_signalled();
    }
    for signal in [Signal::SIGINT, Signal::SIGTERM] {
        let launch = Launch::new("env").args([format!("{OWNER_VARIABLE}=1")]);
        let launch = launch.args([std::env::current_exe().unwrap()]).args(["--nocapture"]);
        let mut owner = launch.piped().spawn().unwrap();
        let mut lines = BufReader::new(owner.take_stdout().unwrap()).lines().map(Result::unwrap);
        let said = lines.by_ref().take_while(|line| line != "waiting");
        let owned: Vec<_> =
            said.filter_map(|line| line.strip_prefix("owns ").map(PathBuf::from)).collect();
        assert!(owned.len() >= 2 && owned.iter().all(|path| path.exists()), "{owned:?}");

        kill(Pid::from_raw(owner.pid().cast_signed()), signal).unwrap();
        assert_eq!(owner.wait().code(), Some(128 + signal as i32));
        assert!(!owned.iter().any(|path| path.exists()), "{owned:?}");
    }
}
