//! A core's turn at a lane's brief reads: take one caller's, run them, and send the answers.

use oncue_proto::BriefRead;
use oncue_sched::tuning::TAKE_OVER_AFTER;
use oncue_sched::{Course, RECEIVES_A_READ, Verdict};

use super::meter::Spent;
use super::{Core, task};
use crate::lane::JobEnd;
use crate::{Request, Started};

impl Core<'_> {
    /// Returns whether there were any. A core that stalls here holds only one caller's.
    pub(super) fn serve_brief_reads(&mut self, lane: usize) -> bool {
        let (station, mut had_work) = (&self.shared.lanes[lane].server, false);
        // Other cores may keep adding to them.
        for _ in 0..2 * RECEIVES_A_READ {
            let mut reads = std::mem::take(&mut self.network.reads);
            station.take_brief_reads(TAKE_OVER_AFTER, &mut reads);
            if reads.is_empty() {
                self.network.reads = reads;
                break;
            }
            // Other cores may be asleep, and one of these reads may turn out to be slow.
            if station.has_reads_to_run() || self.planner.needs_company(&&**self.shared) {
                self.shared.dialer.sleep.wake_one();
            }
            // After the first turn, the clock has just been read.
            let now = if had_work { self.meter.now() } else { self.meter.lap(Spent::Network) };
            self.keep_home(now);
            self.planner.begin_brief_turn(now);
            reads.drain(..).for_each(|read| self.serve_brief_read(lane, read));
            (self.network.reads, had_work) = (reads, true);
            let ran_at = self.meter.now();
            self.drive_server_at(ran_at, lane);
            let to_send = self.meter.lap(Spent::Transport) - ran_at;
            self.planner.end_brief_turn(to_send, &self.shared.scheduler);
        }
        had_work
    }

    fn serve_brief_read(&mut self, lane: usize, read: BriefRead) {
        let (shared, now) = (&**self.shared, self.meter.now());
        let verdict = self.planner.judge(now, &read, &shared.scheduler, &shared);
        if verdict != Verdict::Run {
            self.figures.refused_after_admission.add((verdict == Verdict::Late).into());
            return self.network.ends.push(JobEnd::NotRun(read));
        }
        let BriefRead { handle, target, payload, is_traced, arrived_at, deadline, priority } = read;
        self.restore.exit_if_restored();
        let cancellation = shared.cancellations.of(lane, handle);
        let request = Request { payload, is_traced, arrived_at, deadline, priority, cancellation };
        let answer = match shared.call_handler(target, request) {
            Started::Done(answer) => Some(answer),
            Started::Later(future) => {
                task::poll_once(self.shared, (lane, handle, deadline), target, future)
            }
        };
        let took = self.meter.lap(Spent::Handlers) - now;
        let course = Course { goes_on: answer.is_none(), ..Course::default() };
        self.figures.core_moves.add(self.planner.note_brief_run(target, took, course).into());
        self.figures.brief_reads.add(1);
        self.count_start(target.service, now - arrived_at);
        if let Some(answer) = answer {
            self.count_answer(&answer);
            self.network.ends.push(JobEnd::Answered(handle, answer));
        }
    }
}
