//! A call ends exactly once, in its own future, under many schedules: `cargo xtask interleavings`.
//!
//! The hosts here never start. What ends their calls is that they stop.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::Poll;

use oncue_sync::explore::{block_on, schedules, spawn};

use super::page::Record;
use super::pending::{Pending, Slot};
use crate::{Binding, Buffer, Config, Cores, Host, Outcome, RawMethod, Refusal, Sink, Time};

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
        assert!(matches!(block_on(call), Outcome::Busy(_) | Outcome::Timeout));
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
            let call = Pending::new(
                slot.clone(),
                METHOD.response,
                client.identity.link.clone(),
                <_>::default(),
            );
            (call, spawn(move || slot.finish(id, outcome)))
        };
        let (given_up, first_core) = start(Outcome::Busy(Refusal::Stopped));
        drop(given_up);
        let (call, second_core) = start(Outcome::Timeout);
        assert!(matches!(block_on(call), Outcome::Timeout));
        [first_core, second_core].into_iter().for_each(|core| core.join().unwrap());
    });
}

#[test]
fn a_page_that_is_sent_while_its_host_stops_still_ends() {
    schedules(|| {
        let host = bind();
        let (client, address) = (host.client(), host.address());
        let stopper = spawn(|| drop(host));
        let shard = client.shard(&[address]).unwrap();
        let calls = client.fan_out(METHOD, [(); 2].map(|()| (&shard, Buffer::new())));
        let outcomes = block_on(calls);
        assert!(matches!(outcomes[..], [Outcome::Busy(_) | Outcome::Timeout, _]));
        assert_eq!(outcomes[0], outcomes[1]);
        stopper.join().unwrap();
    });
}

/// The task waits for one call, and then for all, while others end them.
#[test]
fn a_page_names_each_call_once_and_misses_no_wake_up() {
    schedules(|| {
        let host = bind();
        let (mut page, cores) = (host.client().page(), Arc::new(std::sync::Mutex::new(Vec::new())));
        for _ in 0..3 {
            let cores = Arc::clone(&cores);
            let end =
                |it: super::Resolver| spawn(|| it.resolve(Outcome::Response(Ok(Buffer::new()))));
            let step = move |resolver| {
                let core = end(resolver);
                cores.lock().unwrap().push(core);
            };
            page.call_with(Box::new(step), Ok);
        }
        let mut numbers = Vec::from_iter(block_on(page.next_ended()));
        block_on(page.all());
        numbers.extend(std::iter::from_fn(|| block_on(page.next_ended())));
        numbers.sort_unstable();
        assert_eq!(numbers, [0, 1, 2]);
        let cores = std::mem::take(&mut *cores.lock().unwrap());
        cores.into_iter().for_each(|core| core.join().unwrap());
    });
}

#[test]
fn a_pages_timer_wakes_its_task_though_a_call_ends_at_the_same_time() {
    schedules(|| {
        let (record, deadline) = (Arc::new(Record::new(0)), Time::from_nanos(5));
        let (timer, call) = (Arc::clone(&record), Arc::clone(&record));
        let timer = spawn(move || timer.finish(deadline.as_nanos(), Outcome::Timeout));
        let call = spawn(move || call.put([(0, Outcome::Timeout)].into_iter()));
        block_on(poll_fn(|context| {
            assert!(!record.has_ended(2, context.waker()));
            if record.has_rung_for(deadline) { Poll::Ready(()) } else { Poll::Pending }
        }));
        [timer, call].into_iter().for_each(|core| core.join().unwrap());
    });
}
