//! A core that was taken back from a guest in the middle of a handler.
//!
//! That handler's worker is pinned here, so only this core can let it go on. It does so when the
//! service's turn comes round, and starts nothing else of that service meanwhile.

use oncue_proto::Time;

use super::Core;
use super::meter::Spent;
use crate::lane::Work;

/// What a core does next: returns to that service's handler, or runs what it took from a queue.
#[expect(clippy::large_enum_variant, reason = "a box would cost each handler an allocation")]
pub(super) enum Pick {
    Guest(usize),
    Queued(Option<Work>),
}

impl Core<'_> {
    pub(super) fn note_unfinished(&mut self, service: usize) {
        let guest = self.shared.guests[service].as_ref().expect("only a guest is lent a core");
        self.owed_guests.retain(|&(owed, _)| owed != service);
        self.owed_guests.extend(guest.unfinished(self.index).map(|it| (service, it)));
    }

    pub(super) fn guests_due_at(&self) -> Time {
        self.owed_guests.iter().map(|(_, it)| it.due_at).min().unwrap_or(Time::NEVER)
    }

    pub(super) fn pick_beside_guests(&mut self) -> Pick {
        let (shared, now) = (self.shared, self.meter.now());
        let owed = |service| self.owed_guests.iter().find(|it| it.0 == service).map(|it| it.1);
        let mut ahead = Vec::new();
        let mut due = None;
        for service in self.planner.order() {
            let unfinished = owed(service);
            if unfinished.is_some_and(|it| it.is_blocking) {
                // What no other core took in time is refused, which needs no worker.
                let late = shared.lanes[self.home].queue.with(|it| it.pop_late(now, service));
                if late.is_some() {
                    return Pick::Queued(late);
                }
            }
            if unfinished.is_some_and(|it| it.due_at <= now) {
                due = Some(service);
                break;
            }
            if unfinished.is_none_or(|it| !it.is_blocking) {
                ahead.push(service);
            }
        }
        match (self.pick(|service| ahead.contains(service)), due) {
            (None, Some(service)) => Pick::Guest(service),
            (work, _) => Pick::Queued(work),
        }
    }

    pub(super) fn carry_on(&mut self, service: usize) -> bool {
        let shared = self.shared;
        self.flush(None);
        let started_at = self.meter.lap(Spent::Transport);
        shared.guests[service].iter().for_each(|guest| guest.carry_on(self.index));
        self.end_handler(service, None);
        let took = self.meter.now() - started_at;
        self.planner.note_used(service, took, &shared.scheduler);
        true
    }
}
