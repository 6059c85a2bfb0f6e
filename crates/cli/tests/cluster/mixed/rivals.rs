//! Two gateways that write the same keys with `noreply`, one well after the other, through a fault.
//! The later write must stay, unless it fails because the earlier one has landed while it waited.
//! It has no such excuse if its gateway had shown the earlier one's value before it was sent.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::mpsc::{self, TryRecvError::Disconnected};
use std::thread::sleep;
use std::time::{Duration, Instant};

use oncue_testing::wait_until;

use super::faults::{Fault, Machines};
use crate::support::Memcached;

/// From when one gateway has read a write until the other is sent the later one.
const GAP: Duration = Duration::from_millis(500);
const KEY_INTERVAL: Duration = Duration::from_millis(40);
/// Enough to meet each of the default cache's shards.
const FIRST_KEYS: usize = 40;
/// Each takes two connections.
const KEYS_MAX: usize = 300;
/// So many come after the fault, and their later writes wait until the earlier ones can be read.
const LAST_KEYS: usize = 6;

/// The connections of one key's writes.
struct Senders {
    earlier: Memcached,
    /// With whether its gateway had shown the earlier value.
    later: Option<(Memcached, bool)>,
}

pub(super) struct Rivals([SocketAddr; 2]);

impl Rivals {
    pub(super) fn new(machines: &mut Machines) -> Self {
        Self([(); 2].map(|()| machines.add_gateway("default", 40)))
    }

    /// Writes for as long as `meanwhile` inflicts the fault, and then checks each key.
    pub(super) fn write_through(&self, fault: Fault, meanwhile: impl FnOnce()) {
        // That loses waiting writes.
        if matches!(fault, Fault::KillGateways) {
            return meanwhile();
        }
        let mut doors = self.0.map(Memcached::connect);
        for door in &mut doors {
            // A gateway has then heard from each shard.
            for key in 0..FIRST_KEYS {
                insist(door, &format!("delete first{key}\r\n"));
            }
        }
        let (round, addresses) = (rand::random::<u32>(), self.0);
        let name = move |key: usize| format!("rival{round}-{key}");
        let senders = std::thread::scope(|scope| {
            let (goes_on, end) = mpsc::channel::<()>();
            let is_over = move || end.try_recv() == Err(Disconnected);
            let writer = scope.spawn(move || write(addresses, name, is_over));
            meanwhile();
            drop(goes_on);
            writer.join().unwrap()
        });
        for (key, Senders { earlier, later }) in senders.into_iter().enumerate() {
            let Some((mut later, had_seen)) = later else {
                assert!(has_run(earlier, &name(key)), "the only write to key {key} has failed");
                assert_eq!(insist(&mut doors[0], &format!("incr {} 0\r\n", name(key))), "1\r\n");
                continue;
            };
            let have_run = match is_awaited(key) {
                true if later.first_line("") != "STORED\r\n" => continue,
                true => [has_run(earlier, &name(key)), true],
                false => [earlier, later].map(|sender| has_run(sender, &name(key))),
            };
            let expected = match have_run {
                [_, true] if is_deleted(key) => "NOT_FOUND\r\n",
                [_, true] => "2\r\n",
                [true, false] if had_seen => panic!("key {key} has failed for an older write"),
                [true, false] => "1\r\n",
                _ => panic!("both writes to key {key} have failed, so neither had a rival"),
            };
            let value = insist(&mut doors[0], &format!("incr {} 0\r\n", name(key)));
            assert_eq!(value, expected, "{key}");
        }
    }
}

/// Whether the connection's write to `key` passes a fence. A read of that key waits for the write.
fn has_run(mut sender: Memcached, key: &str) -> bool {
    let mut ask = |request: &str| sender.try_first_line(request).unwrap_or_default();
    wait_until("the write ends", || !ask(&format!("mg {key}\r\n")).starts_with("SERVER_ERROR"));
    ask("mn\r\n") == "MN\r\n"
}

/// Such a key has no later write.
fn is_alone(key: usize) -> bool {
    key % 5 == 4
}

/// Such a later write never fails for the earlier one.
fn is_awaited(key: usize) -> bool {
    key % 3 == 1
}

fn is_deleted(key: usize) -> bool {
    key.is_multiple_of(3)
}

/// Each gateway is the first for half of the keys.
fn write(
    gateways: [SocketAddr; 2],
    name: impl Fn(usize) -> String,
    is_over: impl Fn() -> bool,
) -> Vec<Senders> {
    let (mut senders, mut due, mut end) = (Vec::new(), VecDeque::new(), None);
    let mut readers = gateways.map(Memcached::connect);
    loop {
        let key = senders.len();
        end = end.or_else(|| is_over().then_some(key));
        if key < end.map_or(KEYS_MAX, |end| end + LAST_KEYS) {
            // The reply to the read, or the close, shows that the gateway has read the write.
            let mut sender = Memcached::connect(gateways[key % 2]);
            sender.first_line(&format!("set {} 0 0 1 noreply\r\n1\r\nmg other\r\n", name(key)));
            due.extend((!is_alone(key)).then(|| (Instant::now() + GAP, key)));
            senders.push(Senders { earlier: sender, later: None });
        } else if due.is_empty() && end.is_some() {
            return senders;
        }
        while let Some((_, key)) = due.pop_front_if(|(at, _)| *at <= Instant::now()) {
            let mut sees =
                || readers[1 - key % 2].first_line(&format!("mg {}\r\n", name(key))) == "HD\r\n";
            let is_last = end.is_some_and(|end| key >= end);
            if is_last {
                wait_until("the earlier write can be read", &mut sees);
            }
            let had_seen = is_last || !is_awaited(key) && sees();
            let sender = Memcached::connect(gateways[1 - key % 2]);
            sender.send(&match is_deleted(key) {
                true => format!("delete {} noreply\r\n", name(key)),
                false if is_awaited(key) => format!("set {} 0 0 1\r\n2\r\n", name(key)),
                false => format!("set {} 0 0 1 noreply\r\n2\r\n", name(key)),
            });
            senders[key].later = Some((sender, had_seen));
        }
        sleep(KEY_INTERVAL);
    }
}

/// Repeats a request until the store answers it, with one line.
fn insist(door: &mut Memcached, request: &str) -> String {
    let mut line = String::new();
    wait_until("the store answers", || {
        line = door.first_line(request);
        assert_ne!(line, "", "the gateway has hung up");
        !line.starts_with("SERVER_ERROR")
    });
    line
}
