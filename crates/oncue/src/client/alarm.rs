//! One timer on the host's cores, for something whose next time keeps changing.

use std::sync::Arc;

use oncue_host::Ticket;
use parking_lot::Mutex;

use super::Client;
use super::link::Link;
use crate::{Buffer, Outcome, Sink, Time};

/// It is moved only to an earlier time, so an owner whose times recede sets few timers.
pub(crate) struct Alarm {
    link: Link,
    set: Mutex<(Time, Option<Ticket>)>,
}

impl Alarm {
    pub(crate) fn new(client: &Client) -> Self {
        Self { link: client.identity.link.clone(), set: Mutex::new((Time::NEVER, None)) }
    }

    /// Has it ring no later than `at`. Returns false if the host has stopped or has no room. Hold
    /// no lock that the sink takes.
    #[must_use]
    pub(crate) fn ring_by(&self, at: Time, sink: impl FnOnce() -> Arc<dyn Sink>) -> bool {
        if !self.bring_forward(at) {
            return true;
        }
        let Some(ticket) = self.link.start_timer(at, sink(), at.as_nanos()) else { return false };
        let mut set = self.set.lock();
        if set.0 == at {
            set.1 = Some(ticket);
        } else {
            drop(set);
            self.link.cancel(ticket);
        }
        true
    }

    /// Whether what its sink was given is its ring. It is then no longer set.
    pub(crate) fn has_rung(&self, token: u64, outcome: &Outcome<Buffer>) -> bool {
        let mut set = self.set.lock();
        let has_rung = *outcome == Outcome::Timeout && set.0.as_nanos() == token;
        if has_rung {
            *set = (Time::NEVER, None);
        }
        has_rung
    }

    /// It never rings again, and lets go of its sink.
    pub(crate) fn stop(&self) {
        self.bring_forward(Time::ZERO);
    }

    fn bring_forward(&self, at: Time) -> bool {
        let mut set = self.set.lock();
        if at >= set.0 {
            return false;
        }
        let (_, former) = std::mem::replace(&mut *set, (at, None));
        drop(set);
        former.into_iter().for_each(|ticket| self.link.cancel(ticket));
        true
    }
}
