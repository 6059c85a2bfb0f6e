//! Processes, disks and the hog.

use std::fs;
use std::io::{BufRead, BufReader, Write};

use oncue_rig::{
    Disk, DiskState, Hog, Launch, Link, Network, Process, Role, Scratch, usable_cores,
};
use oncue_testing::{Need, require, wait_until};

fn status_line(task: impl std::fmt::Display, name: &str) -> Option<String> {
    let status = fs::read_to_string(format!("/proc/{task}/status")).ok()?;
    status.lines().find_map(|line| Some(line.strip_prefix(name)?.trim().to_string()))
}

fn is_in_state(task: impl std::fmt::Display, state: char) -> bool {
    status_line(task, "State:").is_some_and(|line| line.starts_with(state))
}

fn assert_echoes(cat: &mut Process) {
    cat.take_stdin().unwrap().write_all(b"hello\n").unwrap();
    let mut lines = BufReader::new(cat.take_stdout().unwrap()).lines();
    assert_eq!(lines.next().unwrap().unwrap(), "hello");
}

#[test]
fn a_process_is_pinned_paused_killed_and_restarted() {
    let core = *usable_cores().last().unwrap();
    let mut cat = Launch::new("cat").piped().pinned(&[core]).spawn().unwrap();
    let first = cat.pid();
    assert_eq!(status_line(first, "Cpus_allowed_list:"), Some(core.to_string()));
    cat.pause();
    wait_until("it stops", || is_in_state(first, 'T'));
    cat.resume();
    wait_until("it waits for input", || is_in_state(first, 'S'));

    cat.kill();
    assert!(cat.exit_status().is_some() && cat.peak_rss_bytes() > 0);
    cat.restart().unwrap();
    assert_ne!(cat.pid(), first);
    assert_echoes(&mut cat);
    assert!(cat.wait().success());
}

#[test]
fn a_process_outlives_the_thread_that_spawned_it_but_not_its_handle() {
    let spawn = || Launch::new("cat").piped().spawn().unwrap();
    assert_echoes(&mut std::thread::spawn(spawn).join().unwrap());
    let pid = spawn().pid();
    assert_eq!(status_line(pid, "State:"), None);
}

#[test]
fn a_process_and_its_command_line_both_enter_the_namespace() {
    if !require(Need::Shaping) {
        return;
    }
    let network = Network::shaped(&Link::default(), &[Role::Host]).unwrap();
    let node = &network.nodes()[0];
    let inside =
        Launch::new("ip").args(["address", "show", "eth0"]).on(node).pinned(&usable_cores());
    let argv = inside.argv();
    for launch in [inside, Launch::new(&argv[0]).args(&argv[1..])] {
        let mut process = launch.piped().spawn().unwrap();
        let shown = std::io::read_to_string(process.take_stdout().unwrap()).unwrap();
        assert!(shown.contains(&format!("inet {}/24", node.ip())), "{shown}");
    }
}

#[test]
fn a_disk_comes_back_kept_old_or_empty() {
    let scratch = Scratch::new().unwrap();
    let disk = Disk::create(scratch.path().join("s0")).unwrap();
    let (log, later) = (disk.path().join("raft/log"), disk.path().join("later"));
    fs::create_dir(log.parent().unwrap()).unwrap();
    fs::write(&log, "old").unwrap();
    assert!(disk.restore(DiskState::Old).is_err());
    disk.keep_copy().unwrap();
    fs::write(&log, "new").unwrap();
    fs::write(&later, "new").unwrap();

    disk.restore(DiskState::Kept).unwrap();
    assert_eq!(fs::read(&log).unwrap(), b"new");
    disk.restore(DiskState::Old).unwrap();
    assert_eq!((fs::read(&log).unwrap(), later.exists()), (b"old".to_vec(), false));
    disk.restore(DiskState::Empty).unwrap();
    assert_eq!(fs::read_dir(disk.path()).unwrap().count(), 0);
    drop(scratch);
    assert!(!disk.path().exists());
}

#[test]
fn a_hog_runs_on_its_core_only_while_it_holds() {
    let core = usable_cores()[0];
    let hog = Hog::new(&[core]).unwrap();
    let task = fs::read_dir("/proc/self/task")
        .unwrap()
        .map(|entry| format!("self/task/{}", entry.unwrap().file_name().display()))
        .find(|task| status_line(task, "Name:").as_deref() == Some("hog"))
        .unwrap();
    assert_eq!(status_line(&task, "Cpus_allowed_list:"), Some(core.to_string()));
    wait_until("it sleeps", || is_in_state(&task, 'S'));
    hog.hold();
    wait_until("it spins", || is_in_state(&task, 'R'));
    hog.release();
    wait_until("it sleeps again", || is_in_state(&task, 'S'));
}
