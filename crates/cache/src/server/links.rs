//! The way to each other server: one call at a time, which keeps envelopes in order and lets those
//! that come meanwhile share the next.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::time::Duration;

use oncue::{Buffer, Client, Outcome, Shard, Sink};
use oncue_store::{Time, Urgency};

use super::frames::{Assembler, Outbox, URGENCIES};
use super::shared::Shared;
use crate::wire::REPLICATE;
use crate::{Error, ServerEntry};

const CALL_TIMEOUT: Duration = Duration::from_millis(100);
/// A frame that failed is sent again after this, and then after twice as long each time.
const RESEND_AFTER: Duration = Duration::from_micros(500);
/// After so many failures the server is taken to be away, and what waits for it is dropped.
const RESENDS_MAX: u32 = 6;

/// Catch-up must leave the link to the clients: 1 Gbit/s of entries to each server, after a burst
/// that lets the largest value through at once, and 0.5 Gbit/s of snapshots to all together.
const ENTRIES_PACE: Pace = Pace::new(8, Duration::from_millis(10));
const SNAPSHOT_PACE: Pace = Pace::new(16, Duration::from_millis(1));

#[derive(Clone, Copy)]
struct Pace {
    ns_per_byte: u64,
    burst: Duration,
    allowed_at: Time,
}

impl Pace {
    const fn new(ns_per_byte: u64, burst: Duration) -> Self {
        Self { ns_per_byte, burst, allowed_at: Time::ZERO }
    }

    fn spend(&mut self, bytes: usize, now: Time) {
        let cost = Duration::from_nanos(self.ns_per_byte * bytes as u64);
        self.allowed_at = self.allowed_at.max(now.saturating_sub(self.burst)) + cost;
    }
}

const IN_FLIGHT: u8 = 0;
const DELIVERED: u8 = 1;
const FAILED: u8 = 2;

/// How the last call ended.
struct Receipt {
    state: AtomicU8,
    /// The engine has more to send. Otherwise it is left asleep, which keeps an idle server idle.
    awaited: AtomicBool,
    shared: Arc<Shared>,
}

impl Sink for Receipt {
    fn finish(&self, _: u64, outcome: Outcome<Buffer>) {
        let delivered = matches!(outcome, Outcome::Response(Ok(_)));
        self.state.store(if delivered { DELIVERED } else { FAILED }, SeqCst);
        if !delivered || self.awaited.load(SeqCst) {
            self.shared.wake_engine();
        }
    }
}

pub(super) struct Link {
    name: String,
    route: Shard,
    pub(super) outbox: Outbox,
    pub(super) assembler: Assembler,
    receipt: Arc<Receipt>,
    /// The last frame, until it is delivered or given up.
    frame: Option<Vec<u8>>,
    resend_at: Option<Time>,
    failures: u32,
    entries_pace: Pace,
}

pub(super) struct Links {
    client: Client,
    shared: Arc<Shared>,
    links: Vec<Link>,
    snapshot_pace: Pace,
}

impl Links {
    pub(super) fn new(client: &Client, shared: &Arc<Shared>) -> Self {
        let client = client.with_timeout(CALL_TIMEOUT).with_hedging(false).with_retries(false);
        Self { client, shared: Arc::clone(shared), links: Vec::new(), snapshot_pace: SNAPSHOT_PACE }
    }

    /// The number of the link to `server`, made if need be.
    pub(super) fn connect(&mut self, server: &ServerEntry) -> Result<usize, Error> {
        if let Some(number) = self.links.iter().position(|link| link.name == server.name) {
            return Ok(number);
        }
        let shared = Arc::clone(&self.shared);
        self.links.push(Link {
            name: server.name.clone(),
            route: self.client.shard(&[server.address])?,
            outbox: Outbox::default(),
            assembler: Assembler::default(),
            receipt: Arc::new(Receipt { state: DELIVERED.into(), awaited: false.into(), shared }),
            frame: None,
            resend_at: None,
            failures: 0,
            entries_pace: ENTRIES_PACE,
        });
        Ok(self.links.len() - 1)
    }

    pub(super) fn get(&mut self, number: usize) -> &mut Link {
        &mut self.links[number]
    }

    /// Sends whatever may go now, and says when to be called again if nothing happens before.
    pub(super) fn pump(&mut self, now: Time) -> Time {
        let mut wake_at = Time::MAX;
        // From a random start, so that snapshots to several servers share their pace.
        let count = self.links.len();
        let first = rand::random_range(0..count.max(1));
        for number in (first..count).chain(0..first) {
            let link = &mut self.links[number];
            match link.next_frame(&mut self.snapshot_pace, now) {
                Err(at) => wake_at = wake_at.min(at),
                Ok(frame) => {
                    link.receipt.awaited.store(link.has_more(), SeqCst);
                    link.receipt.state.store(IN_FLIGHT, SeqCst);
                    let payload = frame.as_slice().into();
                    self.client.batch().start(
                        &link.route,
                        REPLICATE,
                        payload,
                        link.receipt.clone(),
                        0,
                    );
                    link.frame = Some(frame);
                }
            }
        }
        wake_at
    }
}

impl Link {
    fn has_more(&self) -> bool {
        (0..URGENCIES).any(|urgency| self.outbox.holds(urgency))
    }

    /// The frame to send now, or else when there may be one.
    fn next_frame(&mut self, snapshot_pace: &mut Pace, now: Time) -> Result<Vec<u8>, Time> {
        // Before the state is read, so that a call that ends in between wakes the engine.
        self.receipt.awaited.store(self.has_more(), SeqCst);
        match self.receipt.state.load(SeqCst) {
            IN_FLIGHT => return Err(Time::MAX),
            DELIVERED => (self.frame, self.failures) = (None, 0),
            _ if self.frame.is_none() => {}
            _ if self.failures == RESENDS_MAX => (self.frame, self.outbox) = Default::default(),
            _ => {
                let resend_at =
                    *self.resend_at.get_or_insert(now + RESEND_AFTER * (1 << self.failures));
                if now < resend_at {
                    return Err(resend_at);
                }
                (self.resend_at, self.failures) = (None, self.failures + 1);
                return self.frame.take().ok_or(Time::MAX);
            }
        }
        let allowed_at = [Time::ZERO, self.entries_pace.allowed_at, snapshot_pace.allowed_at];
        let waiting = (0..URGENCIES).filter(|&urgency| self.outbox.holds(urgency));
        let first_at = waiting.map(|urgency| allowed_at[urgency]).min().unwrap_or(Time::MAX);
        if now < first_at {
            return Err(first_at);
        }
        let (frame, taken) = self.outbox.pack(allowed_at.map(|at| at <= now));
        self.entries_pace.spend(taken[Urgency::Entries as usize], now);
        snapshot_pace.spend(taken[Urgency::Snapshot as usize], now);
        Ok(frame)
    }
}
