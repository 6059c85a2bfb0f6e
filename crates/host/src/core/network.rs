//! A core's turn at the lanes: read, run the protocol, send.

use std::io::ErrorKind;
use std::time::Duration;

use oncue_proto::{Direction, Ending, Job, Time, Workers};
use oncue_sched::rhythm::{
    BUSY_WATCH, IDLE_WATCH, READS_A_VISIT, RECEIVES_A_READ, SENDS_A_VISIT, VISIT_MAX, Watch,
    other_lanes,
};

use super::{Core, lanes_in};
use crate::lane::{Completion, Half, Station};
use crate::os;

const WARN_EVERY: Duration = Duration::from_secs(10);

/// Buffers and timers that a core keeps between its turns at the lanes.
pub(super) struct Network {
    jobs: Vec<Job>,
    endings: Vec<(Completion, Ending)>,
    scanned_at: Time,
    warn_at: Time,
}

impl Network {
    pub(super) fn new() -> Self {
        let (jobs, endings) = (Vec::new(), Vec::new());
        Self { jobs, endings, scanned_at: Time::ZERO, warn_at: Time::ZERO }
    }
}

impl Core<'_> {
    /// Visits this core's lane and any that need a stand-in. Returns whether there was work.
    pub(super) fn attend_lanes(&mut self) -> bool {
        let now = self.meter.now();
        let mut had_work = self.attend(self.home);
        for lane in lanes_in(std::mem::take(&mut self.urgent_lanes)) {
            had_work |= self.attend(lane);
        }
        let is_busy = had_work || !self.shared.lanes[self.home].queue.is_empty();
        let was_away = std::mem::take(&mut self.was_away);
        if was_away {
            self.helping = self.eldest_queue(now);
        }
        let may_leave_it = is_busy && !was_away && !self.shared.scheduler.is_short_of_cores();
        let watch = if may_leave_it { BUSY_WATCH } else { IDLE_WATCH };
        if now - self.network.scanned_at >= watch.every {
            self.network.scanned_at = now;
            had_work |= self.look_round(now, watch);
        }
        had_work
    }

    /// The lane whose queue has waited longest. Long requests would otherwise be at the mercy of
    /// whatever their own core has started, and beside one of them this look costs little.
    fn eldest_queue(&self, now: Time) -> Option<usize> {
        let times = self.shared.lanes.iter().map(|lane| lane.queue.shared_at());
        times.zip(0..).min().filter(|&(shared_at, _)| shared_at <= now).map(|(_, lane)| lane)
    }

    /// Finds another lane that needs help, with its queue or with its socket and timers.
    fn look_round(&mut self, now: Time, watch: Watch) -> bool {
        let lanes = &self.shared.lanes;
        for index in other_lanes(self.home, self.stood_in_at, lanes.len()) {
            let is_left = lanes[index].take_over(now, watch.left_for);
            let may_help = (is_left || watch == IDLE_WATCH) && self.helping.is_none();
            if may_help && lanes[index].queue.shared_at() <= now {
                self.helping = Some(index);
            }
            if is_left && self.attend(index) {
                self.figures.takeovers.add(1);
                self.stood_in_at = index;
                return true;
            }
        }
        false
    }

    fn attend(&mut self, lane: usize) -> bool {
        let (shared, began_at) = (self.shared, self.meter.now());
        shared.lanes[lane].note_attended(began_at);
        let mut had_work = false;
        for _ in 0..READS_A_VISIT {
            let (count, addressed_lanes) = self.read(lane);
            had_work |= count > 0;
            for lane in lanes_in(addressed_lanes | 1 << lane) {
                had_work |= self.drive(lane);
            }
            if count < RECEIVES_A_READ && (lane == self.home || shared.lane_due_at(lane) > began_at)
            {
                return had_work;
            }
            if os::now() - began_at > VISIT_MAX {
                break;
            }
        }
        if lane != self.home {
            self.leave_unfinished(lane);
        }
        true
    }

    /// A core that kept every lane that it found behind would soon have them all, and be behind on
    /// each. So the next core to look round takes this one, unless they may all be asleep.
    fn leave_unfinished(&mut self, lane: usize) {
        if self.should_poll() {
            self.shared.lanes[lane].note_left();
        } else {
            self.urgent_lanes |= 1 << lane;
        }
    }

    /// Says that this core is only busy, and will be back at its lane soon. A lane's work costs
    /// twice as much on another core, so a busy host that passed lanes round would stay behind.
    pub(super) fn keep_home(&self, now: Time) {
        self.shared.lanes[self.home].note_attended(now);
    }

    /// Reads one batch into the machines. Returns its size and the lanes that it was for, which
    /// are this one unless the kernel could not steer.
    fn read(&mut self, index: usize) -> (usize, u64) {
        let (shared, lane) = (self.shared, &self.shared.lanes[index]);
        let is_home = index == self.home;
        let Some(batch) = self.port.receive(self.meter.now(), index, is_home) else {
            return (0, 0);
        };
        self.restore.exit_if_restored();
        let (now, mut addressed_lanes) = (batch.read_at, 0);
        for received in &batch.received {
            if let Some(drops @ 1..) = received.drops.map(|total| lane.note_drops(total)) {
                self.figures.socket_drops.add(drops.into());
                shared.dialer.link.note_drops(now);
            }
            for sealed in batch.datagrams(received) {
                let opened = self.cipher.open(received.arrival, sealed, self.figures);
                let Some((address, datagram)) = opened else { continue };
                let lane = address.lane % shared.lanes.len();
                addressed_lanes |= 1 << lane;
                if address.direction == Direction::ToCaller {
                    shared.dialer.callers[lane].deliver(now, received.arrival, datagram);
                } else {
                    shared.lanes[lane].server.deliver(now, received.arrival, datagram);
                }
            }
        }
        (batch.received.len(), addressed_lanes)
    }

    fn drive(&mut self, lane: usize) -> bool {
        let (shared, now) = (self.shared, self.meter.now());
        let served = shared.lanes[lane].server.due_at() <= now && self.drive_server(lane);
        let called = shared.dialer.callers[lane].due_at() <= now && self.drive_caller(lane);
        served || called
    }

    pub(super) fn drive_server(&mut self, lane: usize) -> bool {
        let shared = self.shared;
        self.unflushed_lanes &= !(1 << lane);
        let mut jobs = std::mem::take(&mut self.network.jobs);
        let queue = |core: &mut Self, job| core.queue_job(lane, job);
        let had_work = self.drive_station(lane, &shared.lanes[lane].server, &mut jobs, queue);
        self.network.jobs = jobs;
        had_work
    }

    fn drive_caller(&mut self, lane: usize) -> bool {
        let shared = self.shared;
        let mut endings = std::mem::take(&mut self.network.endings);
        let end = |core: &mut Self, (mut completion, ending): (Completion, Ending)| {
            shared.presences[core.index].calls.add(1);
            completion.end(ending);
        };
        let had_work = self.drive_station(lane, &shared.dialer.callers[lane], &mut endings, end);
        self.network.endings = endings;
        had_work
    }

    /// Steps a machine while it is due. Its outputs go first, so that others can start on them.
    fn drive_station<M: Half>(
        &mut self,
        lane: usize,
        station: &Station<M>,
        outputs: &mut Vec<M::Output>,
        mut take: impl FnMut(&mut Self, M::Output),
    ) -> bool {
        let mut had_work = false;
        for _ in 0..SENDS_A_VISIT {
            let now = os::now();
            self.keep_home(now);
            let Some(is_sending) = station.step(now, outputs, &mut self.transmit) else { break };
            had_work |= is_sending || !outputs.is_empty();
            outputs.drain(..).for_each(|output| take(self, output));
            if is_sending {
                self.send(now, lane);
            }
            if station.due_at() > now {
                break;
            }
        }
        had_work
    }

    /// A send that fails is a loss, which the protocol recovers from.
    fn send(&mut self, now: Time, lane: usize) {
        self.figures.sends.add(1);
        self.cipher.seal(&mut self.transmit);
        self.restore.exit_if_restored();
        let Err(error) = self.port.send(now, lane, &self.transmit) else { return };
        self.figures.send_errors.add(1);
        if now >= self.network.warn_at {
            self.network.warn_at = now + WARN_EVERY;
            let to = self.transmit.remote;
            let advice = match error.kind() {
                ErrorKind::WouldBlock => "the link is overloaded, or slower than link_gbit says",
                _ => "check the route, the listen address and the MTU",
            };
            tracing::warn!(%to, %error, "cannot send; {advice}");
        }
    }
}
