//! A call ends exactly once, in its own future, under many schedules: `cargo xtask interleavings`.
//!
//! The hosts here never start. What ends their calls is that they stop.

use std::net::SocketAddr;

use oncue_sync::explore::{block_on, schedules, spawn};

use super::pending::{Pending, Slot};
use crate::{Binding, Buffer, Config, Cores, Host, Outcome, RawMethod, Sink};

const METHOD: RawMethod = RawMethod::raw_read("service", "method");

fn bind() -> Binding {
    let loopback = SocketAddr::from(([127, 0, 0, 1], 0));
    Host::bind(Config { cores: Cores::Floating(1), ..Config::new(loopback) }).unwrap()
}

/// If it never ended, or its waker were lost, the scheduler would report a deadlock.
#[test]
fn a_call_that_starts_while_its_host_stops_still_ends() {
    schedules(|| {
        let host = bind();
        let (client, address) = (host.client(), host.address());
        let stopper = spawn(|| drop(host));
        let call = client.call(&client.shard(&[address]).unwrap(), METHOD, Buffer::new());
        assert!(matches!(block_on(call), Outcome::Busy | Outcome::Timeout));
        stopper.join().unwrap();
    });
}

#[test]
fn a_call_that_was_given_up_does_not_end_the_next_one_in_its_slot() {
    schedules(|| {
        let host = bind();
        let client = host.client();
        let start = |outcome: Outcome<Buffer>| {
            let (slot, id) = Slot::take();
            let call = Pending::new(slot.clone(), METHOD.response, client.identity.link.clone(), 0);
            (call, spawn(move || slot.finish(id, outcome)))
        };
        let (given_up, first_core) = start(Outcome::Busy);
        drop(given_up);
        let (call, second_core) = start(Outcome::Timeout);
        assert!(matches!(block_on(call), Outcome::Timeout));
        [first_core, second_core].into_iter().for_each(|core| core.join().unwrap());
    });
}
