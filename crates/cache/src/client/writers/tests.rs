use std::io::{Read, Write};

use nix::sys::wait::waitpid;
use nix::unistd::{ForkResult, fork};

use super::*;

#[test]
#[expect(unsafe_code)]
fn a_fork_does_not_share_its_parents_next_name() {
    const VARIABLE: &str = "ONCUE_TEST_MAY_FORK";
    if std::env::var_os(VARIABLE).is_none() {
        let name = std::thread::current().name().unwrap().to_string();
        return assert!(crate::server::children::run_test(&name, (VARIABLE, "1")).success());
    }
    // This seeds the thread's generator, which the child then has too.
    rand::random::<u8>();
    let (mut from_child, mut to_parent) = std::io::pipe().unwrap();
    // SAFETY: the only other thread waits for this one and holds no lock.
    let forked = unsafe { fork() }.unwrap();
    let own = Writers::<()>::new().client.to_le_bytes();
    let ForkResult::Parent { child } = forked else {
        std::process::exit(to_parent.write_all(&own).is_err().into());
    };
    let mut childs = [0; 16];
    drop(to_parent);
    from_child.read_exact(&mut childs).unwrap();
    waitpid(child, None).unwrap();
    assert_ne!(own, childs);
}
