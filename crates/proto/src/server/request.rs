//! A request's stages, and the one place where it gives up what a stage holds.
//!
//! ```text
//!                ┌── late ───┐
//!                ▼           │
//! Aside ◄──► Arriving ──► Running ──► Answered
//!   └────────────┴───────────┴───────────┴──► Refused        any stage ──► forgotten
//! ```

use std::time::Duration;

use super::outbox::Urgency;
use super::peers::{Account, Table};
use super::tail::Tail;
use super::{Claim, Server, Target};
use crate::credit::{Class, Clearance, Rank};
use crate::message::{Bar, Inbound, Outbound, unscheduled_bytes};
use crate::tuning::TEND_EVERY;
use crate::wire::{Announce, Reason};
use crate::{Buffer, ErrorCode, MESSAGE_BYTES_MAX, Status, Time};

/// The record of one of a caller's attempts, from its announcement until it is forgotten.
pub(super) struct Request {
    pub(super) session: usize,
    /// Tells this request from others that have had its slab key.
    pub(super) serial: u64,
    pub(super) announce: Announce,
    /// When that reached the kernel.
    pub(super) announced_at: Time,
    /// `None` if the host has no such method.
    pub(super) target: Option<Target>,
    /// Its service's load when it came, in 255ths. A later one would include its own burst, and
    /// steer its caller's next away from a server that is as idle as the others.
    pub(super) load: u8,
    pub(super) was_granted: bool,
    /// Whether it has been in the grant queue or admitted, so that the rest of its page may have
    /// been served.
    pub(super) was_let_in: bool,
    /// Whether its service's controller has counted it as lost.
    pub(super) is_lost: bool,
    /// Its wait for a grant, and the wait for a core that was predicted for it. Its response
    /// reports that, which saves a second look at what all cores share.
    pub(super) wait: Duration,
    /// Whether its latency has been counted.
    pub(super) is_timed: bool,
    pub(super) forget_at: Time,
    pub(super) account: Account,
    pub(super) held_bytes: usize,
    /// What those are charged to.
    pub(super) table: Table,
    /// What it must hold to go on: its size, or that of a response which found no room.
    pub(super) room_bytes: usize,
    /// Whether it is in its session's queue of things to send.
    pub(super) is_sending: bool,
    /// When its caller was last sent anything about it.
    pub(super) told_at: Time,
    /// Until when it may wait, if its caller is yet to be told.
    pub(super) notice_of_delay: Option<Time>,
    pub(super) bar: Bar,
    pub(super) tail: Tail,
    pub(super) stage: Stage,
}

pub(super) enum Stage {
    /// It waits at its sender for memory, or for its caller to be heard from.
    Aside {
        sent_bytes: u32,
    },
    Arriving(Arriving),
    Running {
        has_handler: bool,
    },
    /// Kept until the caller has it all, so that a lost piece never means a second run.
    Answered(Answered),
    /// Kept so that a late copy of the request is refused as well.
    Refused(Reason),
}

/// A request that still lacks bytes.
pub(super) struct Arriving {
    pub(super) inbound: Inbound,
    pub(super) claim: Option<Claim>,
    /// Where it stands in the grant queue, if it wants a grant.
    pub(super) place: Option<(Class, Rank)>,
    /// When it was last granted. Zero if it has not been since its bytes were last dropped.
    pub(super) granted_at: Time,
    /// When it had its first grant, until bytes have followed that.
    pub(super) unanswered_grant_at: Option<Time>,
}

impl Arriving {
    pub(super) fn new(inbound: Inbound) -> Self {
        Self {
            inbound,
            claim: None,
            place: None,
            granted_at: Time::ZERO,
            unanswered_grant_at: None,
        }
    }

    pub(super) fn has_grant(&self) -> bool {
        self.granted_at != Time::ZERO
    }
}

/// A response, and how much of it has been sent.
pub(super) struct Answered {
    pub(super) status: Status,
    pub(super) body: Buffer,
    pub(super) outbound: Outbound,
    pub(super) owes_reply: bool,
    pub(super) clearance: Clearance,
    /// When a drain first found it, if one has.
    pub(super) repeated_since: Time,
}

impl Request {
    pub(super) fn target(&self) -> Target {
        *self.target.as_ref().expect("a request for an unknown method is answered at once")
    }

    /// Whether its caller has been sent all that there is to say.
    pub(super) fn is_finished(&self) -> bool {
        !self.is_sending
            && match &self.stage {
                Stage::Aside { .. } | Stage::Arriving(_) | Stage::Running { .. } => false,
                Stage::Answered(answered) => answered.outbound.is_all_sent(),
                Stage::Refused(_) => true,
            }
    }

    pub(super) fn is_deferred(&self) -> bool {
        matches!(self.stage, Stage::Arriving(Arriving { place: Some((Class::Deferred, _)), .. }))
    }

    /// Whether it waits at its sender, with none of its bytes here or granted.
    pub(super) fn is_at_its_sender(&self) -> bool {
        matches!(self.stage, Stage::Aside { .. }) || self.is_deferred()
    }

    /// How much of it its caller may have sent.
    pub(super) fn sent_bytes(&self) -> u32 {
        match &self.stage {
            Stage::Aside { sent_bytes } => *sent_bytes,
            Stage::Arriving(arriving) => arriving.inbound.sent_bytes(),
            _ => self.announce.size,
        }
    }

    pub(super) fn deadline(&self) -> Time {
        self.announced_at + self.announce.timeout
    }

    /// When it is predicted to leave the queue. Grants are paced, so the round trip that its wait
    /// leaves out may be spent there too.
    pub(super) fn granted_by(&self) -> Time {
        self.announced_at + self.wait + self.announce.round_trip()
    }

    pub(super) fn arriving(&mut self) -> &mut Arriving {
        match &mut self.stage {
            Stage::Arriving(arriving) => arriving,
            _ => {
                unreachable!("only an arriving request is in the grant queue or has an early timer")
            }
        }
    }
}

impl Server {
    pub(super) fn respond(&mut self, key: usize, status: Status, body: Buffer) {
        self.store_response(key, status, None, body);
        self.send(key, Urgency::Now);
    }

    /// `code` is that of an error which `body` reports.
    pub(super) fn store_response(
        &mut self,
        key: usize,
        status: Status,
        code: Option<ErrorCode>,
        body: Buffer,
    ) {
        if body.len() > MESSAGE_BYTES_MAX {
            let message = format!(
                "the response is {} bytes and the limit is {MESSAGE_BYTES_MAX}; \
                 have the handler return it in parts",
                body.len()
            );
            return self.store_response(key, Status::TooLarge, None, message.into_bytes().into());
        }
        self.tallies.count(self.requests[key].target, |tally| {
            match code.or(ErrorCode::of(status)) {
                None => tally.answered += 1,
                Some(code) => tally.errors[code.index()] += 1,
            }
        });
        let (size, grant) = (body.len() as u32, self.requests[key].announce.response_grant);
        let outbound = Outbound::new(size, unscheduled_bytes(size, grant));
        self.hold_bytes(key, body.len());
        let clearance = Clearance::Unasked;
        let answered = Answered {
            status,
            body,
            outbound,
            owes_reply: true,
            repeated_since: Time::NEVER,
            clearance,
        };
        self.enter(key, Stage::Answered(answered));
    }

    pub(super) fn turn_down(&mut self, key: usize, reason: Reason) {
        self.discard(key, reason);
        self.send(key, Urgency::Now);
    }

    /// Frees all but the record that the attempt has been here.
    pub(super) fn discard(&mut self, key: usize, reason: Reason) {
        self.counters.refused +=
            u64::from(matches!(reason, Reason::Busy | Reason::Overloaded | Reason::Full));
        self.counters.deflected += u64::from(reason == Reason::Deflected);
        let was_running = matches!(self.requests[key].stage, Stage::Running { .. });
        self.tallies.count(self.requests[key].target, |tally| match reason {
            Reason::Busy | Reason::Overloaded | Reason::Full => tally.refused += 1,
            Reason::Declined | Reason::Deflected => tally.redirected += 1,
            Reason::Forgotten => tally.abandoned += u64::from(was_running),
        });
        let request = &self.requests[key];
        if matches!(request.stage, Stage::Answered(_)) && !request.is_timed {
            // It counts as answered, and the latencies must not lack just the slowest of those.
            let latency = self.sessions[request.session].heard_at - request.announced_at;
            self.tallies.count(request.target, |tally| tally.latency.record(latency));
        }
        if reason == Reason::Forgotten
            && matches!(self.requests[key].stage, Stage::Running { has_handler: true })
        {
            self.abandon(key);
        }
        self.hold_bytes(key, 0);
        self.dismiss_tail(key);
        self.enter(key, Stage::Refused(reason));
    }

    /// Drops the record too. The session's watermark stands in for it.
    pub(super) fn forget(&mut self, key: usize) {
        self.discard(key, Reason::Forgotten);
        self.timers.cancel(key);
        let request = self.requests.remove(key);
        self.sessions.peers.charge(request.account, Table::Records, 1, 0);
        let session = &mut self.sessions[request.session];
        session.requests.remove(request.announce.attempt);
        // What waits for a send that never comes must not pile up.
        while session.sending.pop_front_if(|it| session.requests.get(*it).is_none()).is_some() {}
        session.forgotten_before =
            session.forgotten_before.max(request.announce.attempt.saturating_add(1));
    }

    pub(super) fn enter(&mut self, key: usize, stage: Stage) {
        if let Stage::Arriving(_) = self.requests[key].stage {
            self.dequeue(key);
        }
        let request = &mut self.requests[key];
        if matches!(stage, Stage::Running { .. }) {
            self.sessions[request.session].running += 1;
        }
        // Whatever the last stage had still to say is void.
        (request.notice_of_delay, request.is_sending) = (None, false);
        match std::mem::replace(&mut request.stage, stage) {
            Stage::Arriving(mut arriving) => {
                arriving.inbound.release(&self.link);
                if let Some(claim) = arriving.claim {
                    let at = request.told_at.max(request.announced_at) + TEND_EVERY;
                    self.set_timer(key, at);
                    self.release_claim(key, claim);
                }
            }
            Stage::Aside { .. } => self.aside.leave(request, key),
            Stage::Running { .. } => self.sessions[request.session].running -= 1,
            Stage::Answered(Answered { clearance: Clearance::Waiting, .. }) => {
                self.send_queue.leave(key)
            }
            Stage::Answered(_) | Stage::Refused(_) => {}
        }
    }

    pub(super) fn release_claim(&mut self, key: usize, claim: Claim) {
        self.sessions.peer(self.requests[key].session).claims -= 1;
        self.workers.release(claim);
    }

    pub(super) fn hold_bytes(&mut self, key: usize, bytes: usize) {
        let request = &mut self.requests[key];
        let before = std::mem::replace(&mut request.held_bytes, bytes);
        if bytes != before {
            self.sessions.peers.charge(request.account, request.table, before, bytes);
        }
        if bytes < before {
            self.aside.note_freed();
        }
    }

    /// No timer is later than the end of its record, whatever timeout the caller has named.
    pub(super) fn set_timer(&mut self, key: usize, at: Time) {
        self.timers.set(key, at.min(self.requests[key].forget_at));
    }

    /// Drops whatever has come of a request, so that a grant asks for all of it again.
    pub(super) fn start_afresh(&mut self, key: usize) {
        let request = &self.requests[key];
        let window_bytes = self.link.window_bytes_at(request.announce.round_trip());
        let inbound = Inbound::new(request.announce.size, (0, request.sent_bytes()), window_bytes);
        self.enter(key, Stage::Arriving(Arriving::new(inbound)));
    }

    /// Has the request say whatever its stage has to say.
    #[inline]
    pub(super) fn send(&mut self, key: usize, urgency: Urgency) {
        let request = &mut self.requests[key];
        if !std::mem::replace(&mut request.is_sending, true) {
            self.sessions[request.session].sending.push_back(request.announce.attempt);
        }
        self.outbox.send(request.session, urgency);
    }

    /// The same, but with the answers to its batch, if any are coming. A lane that is behind
    /// waits for spare time, or a flood's notices would take the place of its neighbours' answers.
    pub(super) fn send_soon(&mut self, now: Time, key: usize) {
        let Request { session, announce, .. } = &self.requests[key];
        let urgency = match self.replies.are_coming(*session, announce) {
            true => Urgency::WithNext,
            false if self.backlog.is_over(now, self.settings.queue_target()) => {
                Urgency::InSpareTime(now)
            }
            false => Urgency::Now,
        };
        self.send(key, urgency);
    }
}
