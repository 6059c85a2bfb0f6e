//! One replica on a server whose core and disk have limited speed.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use oncue_store::{
    Envelope, Limits, NewEpoch, Output, Recovery, Replica, Roster, Settings, Table, Time,
    WriteRequest,
};

/// How slow a server is.
#[derive(Clone, Copy)]
pub(crate) struct Costs {
    /// The core's time to apply an entry.
    pub(crate) apply: Duration,
    /// The disk's time for any flush, and what each entry adds to that.
    pub(crate) flush: Duration,
    pub(crate) flush_per_entry: Duration,
}

pub(crate) enum Input {
    Envelope { from: usize, envelope: Box<Envelope> },
    Write { ticket: u64, request: WriteRequest, deadline: Time },
}

pub(crate) struct Server {
    pub(crate) replica: Replica,
    pub(crate) costs: Costs,
    /// Each with the time of its arrival.
    pub(crate) inbox: VecDeque<(Time, Input)>,
    busy_until: Time,
    /// No flush ends during this.
    pub(crate) disk_stall: Range<Time>,
    /// The last save that waits for a flush, and the entries of all that do.
    unflushed: Option<(u64, u32)>,
    /// The last save of the flush under way, and when that ends.
    flushing: Option<(u64, Time)>,
}

impl Server {
    pub(crate) fn new(rank: usize, costs: Costs) -> Self {
        let (roster, initial, limits) = (Roster::founding(0..3), Table::new(1), Limits::default());
        let member = roster.members[rank];
        let settings = Settings { rank, replicas: 3, member, roster, initial, limits };
        let mut replica =
            Replica::new(Recovery::new(settings, None, None), rank as u64, Time::ZERO);
        if rank == 0 {
            assert_eq!(replica.begin_epoch(NewEpoch::FIRST, Time::ZERO), Ok(()).into());
        }
        let (inbox, busy_until, disk_stall, unflushed, flushing) = Default::default();
        Self { replica, costs, inbox, busy_until, disk_stall, unflushed, flushing }
    }

    /// Takes a turn if the core is free. Returns messages and answers, each with when it leaves.
    pub(crate) fn step(&mut self, now: Time) -> Vec<(Time, Output)> {
        let mut leaving = Vec::new();
        if now >= self.busy_until {
            self.take_inputs(now);
            self.replica.replicate(now);
            self.take_outputs(now, &mut leaving);
            let position = self.replica.progress().position;
            self.replica.advance(now);
            let applied = u32::try_from(self.replica.progress().position - position).unwrap_or(0);
            self.busy_until = now + self.costs.apply * applied;
            self.take_outputs(self.busy_until, &mut leaving);
        }
        if self.flushing.is_none() {
            let Costs { flush, flush_per_entry, .. } = self.costs;
            let begin = |(number, entries)| (number, now + flush + flush_per_entry * entries);
            self.flushing = self.unflushed.take().map(begin);
        }
        leaving
    }

    fn take_inputs(&mut self, now: Time) {
        let has_ended = |(_, end): &mut (u64, Time)| *end <= now && !self.disk_stall.contains(&now);
        if let Some((number, _)) = self.flushing.take_if(has_ended) {
            self.replica.handle_saved(number, now);
        }
        let (arrived, later) = self.inbox.drain(..).partition(|(arrival, _)| *arrival <= now);
        self.inbox = later;
        for (arrived_at, input) in arrived {
            match input {
                Input::Envelope { from, envelope } => {
                    self.replica.handle_envelope(from, *envelope, arrived_at, now)
                }
                Input::Write { ticket, request, deadline } => {
                    self.replica.handle_write(ticket, request, deadline, now)
                }
            }
        }
    }

    fn take_outputs(&mut self, at: Time, leaving: &mut Vec<(Time, Output)>) {
        while let Some(output) = self.replica.poll_output() {
            match output {
                Output::Save(save) => {
                    let earlier = self.unflushed.map_or(0, |(_, entries)| entries);
                    self.unflushed = Some((save.number, earlier + save.entries.len() as u32));
                }
                Output::SaveSnapshot(_) => self.replica.handle_snapshot_saved(true, at),
                Output::Send(..) | Output::Answer(..) => leaving.push((at, output)),
            }
        }
    }
}
