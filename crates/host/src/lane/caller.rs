//! The calling half of a lane: the protocol's caller, and the timers that its users have set.

use std::collections::BTreeMap;

use oncue_proto::{Arrival, Caller, Counters, Ending, Machine, Time, Transmit};

use super::{Command, Completion, Half};

/// With more than this, the earliest ends before its time.
const TIMERS_MAX: usize = 1 << 16;

pub(crate) struct HostCaller {
    calls: Caller<Completion>,
    /// By their time, and then by the order in which they were set.
    timers: BTreeMap<(Time, u64), Completion>,
    timers_set: u64,
    now: Time,
}

impl HostCaller {
    pub(crate) fn new(calls: Caller<Completion>) -> Self {
        Self { calls, timers: BTreeMap::new(), timers_set: 0, now: Time::ZERO }
    }

    fn next_timer_at(&self) -> Time {
        self.timers.first_key_value().map_or(Time::NEVER, |(&(at, _), _)| at)
    }
}

impl Machine for HostCaller {
    fn handle_datagram(&mut self, now: Time, arrival: Arrival, datagram: &[u8]) {
        self.calls.handle_datagram(now, arrival, datagram);
    }

    fn handle_timers(&mut self, now: Time) {
        self.now = now;
        self.calls.handle_timers(now);
    }

    fn poll_transmit(&mut self, now: Time, transmit: &mut Transmit) -> bool {
        self.calls.poll_transmit(now, transmit)
    }

    fn due_at(&self) -> Time {
        self.calls.due_at().min(self.next_timer_at())
    }

    fn counters(&self) -> Counters {
        self.calls.counters()
    }
}

impl Half for HostCaller {
    type Input = Command;
    type Output = (Completion, Ending);

    fn apply(&mut self, now: Time, command: Command) {
        match command {
            Command::Start(call, completion) => self.calls.start(now, call, completion),
            Command::Cancel(cancel_id) => self.calls.cancel(cancel_id),
            Command::Timer(at, completion) => {
                self.timers_set += 1;
                self.timers.insert((at, self.timers_set), completion);
            }
        }
    }

    fn poll_output(&mut self) -> Option<Self::Output> {
        if self.next_timer_at() <= self.now || self.timers.len() > TIMERS_MAX {
            return self.timers.pop_first().map(|(_, completion)| (completion, Ending::Timeout));
        }
        self.calls.poll_ending()
    }
}
