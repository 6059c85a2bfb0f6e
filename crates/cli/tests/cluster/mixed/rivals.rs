//! Two gateways that write the same keys with `noreply`, one well after the other, through a fault.
//! The later write must stay, whichever of them lands first.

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

pub(super) struct Rivals([SocketAddr; 2]);

impl Rivals {
    pub(super) fn new(machines: &mut Machines) -> Self {
        Self([(); 2].map(|()| machines.add_gateway("default", 40)))
    }

    /// Writes for as long as `meanwhile` inflicts the fault, and then checks each key.
    pub(super) fn write_through(&self, fault: Fault, meanwhile: impl FnOnce()) {
        // One loses waiting writes. After the other, log time may be in doubt, and both land.
        if matches!(fault, Fault::KillGateways | Fault::PowerCut | Fault::PowerCutAndDrain) {
            return meanwhile();
        }
        let mut doors = self.0.map(Memcached::connect);
        for door in &mut doors {
            // A gateway can then tell each shard's time.
            for key in 0..FIRST_KEYS {
                insist(door, &format!("delete rival{key} noreply\r\nmg rival{key}\r\n"));
            }
        }
        let count = std::thread::scope(|scope| {
            let (goes_on, end) = mpsc::channel::<()>();
            let doors = &mut doors;
            let writer = scope.spawn(move || write(doors, || end.try_recv() == Err(Disconnected)));
            meanwhile();
            drop(goes_on);
            writer.join().unwrap()
        });
        for key in 0..count {
            // A connection's read waits for its own writes.
            doors.iter_mut().for_each(|door| _ = insist(door, &format!("mg rival{key}\r\n")));
            let expected = if is_deleted(key) { "NOT_FOUND\r\n" } else { "2\r\n" };
            assert_eq!(insist(&mut doors[0], &format!("incr rival{key} 0\r\n")), expected, "{key}");
        }
    }
}

fn is_deleted(key: usize) -> bool {
    key.is_multiple_of(3)
}

/// Each gateway is the first for half of the keys. Returns how many there are.
fn write(doors: &mut [Memcached; 2], is_over: impl Fn() -> bool) -> usize {
    let (mut count, mut due) = (0, VecDeque::new());
    while !(is_over() && due.is_empty()) {
        if !is_over() {
            // The reply to the read shows that the gateway has read the write.
            let requests = format!("set rival{count} 0 0 1 noreply\r\n1\r\nmg other\r\n");
            assert_ne!(doors[count % 2].first_line(&requests), "");
            due.push_back((Instant::now() + GAP, count));
            count += 1;
        }
        while let Some((_, key)) = due.pop_front_if(|(at, _)| *at <= Instant::now()) {
            doors[1 - key % 2].send(&match is_deleted(key) {
                true => format!("delete rival{key} noreply\r\n"),
                false => format!("set rival{key} 0 0 1 noreply\r\n2\r\n"),
            });
        }
        sleep(KEY_INTERVAL);
    }
    count
}

/// Repeats a request until the store answers it, with one line.
fn insist(door: &mut Memcached, request: &str) -> String {
    let mut line = String::new();
    wait_until("the store answers", || {
        line = door.first_line(request);
        assert_ne!(line, "", "a write has failed");
        !line.starts_with("SERVER_ERROR")
    });
    line
}
