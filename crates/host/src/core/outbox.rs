//! What a core has packed, until it has a place at the turnstile. Meanwhile it gets on with its work.

use std::io::ErrorKind;
use std::time::Duration;

use oncue_proto::{Time, Transmit};

use super::Core;
use crate::os;

const TRANSMITS_MAX: usize = 8;

/// After waiting this long with nothing else to do, a core sends without a place.
const WAIT_MAX: Duration = Duration::from_micros(100);

const WARN_EVERY: Duration = Duration::from_secs(10);

pub(super) struct Outbox {
    /// With their lanes. The first `len` are sealed.
    transmits: [(usize, Transmit); TRANSMITS_MAX],
    len: usize,
    max: usize,
    warn_at: Time,
}

impl Outbox {
    pub(super) fn new() -> Self {
        let max = std::env::var("O").map_or(TRANSMITS_MAX, |it| it.parse().unwrap());
        Self { transmits: Default::default(), len: 0, max, warn_at: Time::ZERO }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The transmit to fill next.
    pub(super) fn blank(&mut self) -> &mut Transmit {
        &mut self.transmits[self.len].1
    }
}

impl Core<'_> {
    /// Takes the transmit that has just been filled, and sends it if it can.
    pub(super) fn send(&mut self, now: Time, lane: usize) {
        self.figures.sends.add(1);
        self.cipher.seal(self.outbox.blank());
        self.outbox.transmits[self.outbox.len].0 = lane;
        self.outbox.len += 1;
        if self.outbox.len == self.outbox.max {
            self.empty_outbox();
        } else {
            self.try_outbox(now);
        }
    }

    /// Returns whether it sent anything.
    pub(super) fn try_outbox(&mut self, now: Time) -> bool {
        let shared = self.shared;
        let place = (!self.outbox.is_empty()).then(|| shared.turnstile.enter(now, self.index));
        place.flatten().inspect(|_| self.send_all(now)).is_some()
    }

    /// For before this core goes away. Returns whether it sent anything.
    pub(super) fn empty_outbox(&mut self) -> bool {
        if self.outbox.is_empty() {
            return false;
        }
        let (began_at, mut now) = (os::now(), os::now());
        while !self.try_outbox(now) {
            if now - began_at > WAIT_MAX {
                self.send_all(now);
                break;
            }
            (0..16).for_each(|_| std::hint::spin_loop());
            now = os::now();
        }
        true
    }

    /// A send that fails is a loss, which the protocol recovers from.
    fn send_all(&mut self, now: Time) {
        for (lane, transmit) in &self.outbox.transmits[..std::mem::take(&mut self.outbox.len)] {
            let Err(error) = self.port.send(now, *lane, transmit) else { continue };
            self.figures.send_errors.add(1);
            if now >= self.outbox.warn_at {
                self.outbox.warn_at = now + WARN_EVERY;
                let advice = match error.kind() {
                    ErrorKind::WouldBlock => "the link is overloaded, or slower than link_gbit says",
                    _ => "check the route, the listen address and the MTU",
                };
                tracing::warn!(to = %transmit.remote, %error, "cannot send; {advice}");
            }
        }
    }
}
