//! One played server: the real protocol and scheduler, with timers in place of cores.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use oncue::{Config, Time};
use oncue_proto::{
    Answer, Arrival, Claim, Downlink, Job, Machine, RequestHandle, Server, Transmit, Workers,
};
use oncue_sched::Scheduler;

use super::handlers::{Handled, Handlers};

pub(super) struct PlayedServer {
    index: usize,
    protocol: Server,
    scheduler: Arc<Scheduler>,
    handlers: Arc<Handlers>,
    core_wait_max: Duration,
    /// They never wait for each other, since one builder leaves a server's cores nearly idle. The
    /// scheduler's admissions bound them.
    running: Vec<Running>,
}

struct Running {
    ends_at: Time,
    handle: RequestHandle,
    claim: Option<Claim>,
    handled: Handled,
}

/// The fields of [`oncue::Stats`] with the same names.
#[derive(Default)]
pub(super) struct Counts {
    pub(super) calls_answered: AtomicU64,
    pub(super) refused_after_admission: AtomicU64,
    pub(super) core_wait_max_ns: AtomicU64,
}

impl PlayedServer {
    pub(super) fn new(index: usize, handlers: &Arc<Handlers>, config: &Config) -> Self {
        let (settings, core_wait_max) = (config.settings(), config.core_wait_max);
        let (services, cores) = (&handlers.services, handlers.plan.size.cores);
        let scheduler = Arc::new(Scheduler::new(services, cores, config.lending, core_wait_max));
        let link = Arc::new(Downlink::new(&settings, 1));
        let protocol = Server::new(settings, 0, scheduler.clone(), link, rand::random());
        let protocol = if oncue::knob!("BRIEF") > 0 { protocol.with_brief_reads() } else { protocol };
        let (handlers, running) = (handlers.clone(), Vec::new());
        Self { index, protocol, scheduler, handlers, core_wait_max, running }
    }

    pub(super) fn due_at(&self) -> Time {
        self.running.iter().map(|running| running.ends_at).fold(self.protocol.due_at(), Time::min)
    }

    pub(super) fn receive(
        &mut self,
        now: Time,
        arrival: Arrival,
        datagram: &[u8],
        counts: &Counts,
    ) {
        // The wait in the socket is behind other servers' datagrams, which a machine of its own
        // would not have. It counts in the call's latency, but is no sign of this server's load.
        self.protocol.handle_datagram(
            now,
            Arrival { at: now, has_more: false, ..arrival },
            datagram,
        );
        self.start_jobs(now, now - arrival.at, counts);
    }

    /// Does what is due. Returns whether it has filled `transmit`.
    pub(super) fn step(&mut self, now: Time, transmit: &mut Transmit, counts: &Counts) -> bool {
        for Running { handle, claim, handled, .. } in
            self.running.extract_if(.., |running| running.ends_at <= now)
        {
            if let Some(claim) = claim { self.scheduler.settle_turn(claim, handled.work, oncue_sched::Course::default()); }
            self.protocol.answer(now, handle, handled.answer);
            counts.calls_answered.fetch_add(1, Relaxed);
        }
        self.protocol.handle_timers(now);
        let is_sending = self.protocol.poll_transmit(now, transmit);
        self.start_jobs(now, Duration::ZERO, counts);
        is_sending
    }

    /// `unread` is how long the datagram that brought them lay in the shared socket.
    fn start_jobs(&mut self, now: Time, unread: Duration, counts: &Counts) {
        while let Some(Job { handle, claim, payload, arrived_at, .. }) = self.protocol.poll_job() {
            let waited = now - arrived_at;
            if waited > self.core_wait_max {
                counts.refused_after_admission.fetch_add(1, Relaxed);
                self.scheduler.release(claim);
                self.protocol.answer(now, handle, Answer::Busy);
                continue;
            }
            counts.core_wait_max_ns.fetch_max(waited.as_nanos() as u64, Relaxed);
            let handled = self.handlers.handle(self.index, claim.target, &payload, waited + unread);
            let ends_at = now + handled.work + handled.wait;
            self.running.push(Running { ends_at, handle, claim: Some(claim), handled });
        }
        while self.protocol.has_brief_reads() {
            let (mut reads, first, mut ends_at) = (Vec::new(), self.running.len(), now);
            self.protocol.take_brief_reads(Duration::from_micros(100), &mut reads);
            for read in reads {
                let handled = self.handlers.handle(self.index, read.target, &read.payload, unread);
                ends_at = ends_at + handled.work;
                self.running.push(Running { ends_at, handle: read.handle, claim: None, handled });
            }
            self.running[first..].iter_mut().for_each(|it| it.ends_at = ends_at);
        }
        // Every job has started by now, so none can be dropped.
        while self.protocol.poll_abandoned().is_some() {}
    }
}
