//! Sending snapshots to replicas that are too far behind for the log.
//!
//! The leader sends chunks of a frozen copy of its state, and goes on if it loses the lead.

use raft::{ProgressState, SnapshotStatus};

use super::message::{Body, TransferId};
use super::outgoing::Outgoing;
use super::peer::Peer;
use super::settings::GIVE_UP_AFTER;
use super::{Replica, raft_id};
use crate::state::Wants;

/// How many snapshots it has begun to send, and where the next must wait.
#[derive(Default)]
pub(super) struct Transfers {
    started: u64,
    /// The servers to which the host is sending a large snapshot, of any shard.
    busy_servers: Vec<u32>,
}

impl Replica {
    /// The servers to which it is sending a large snapshot.
    pub fn snapshot_recipients(&self) -> impl Iterator<Item = u32> {
        let is_sent_one = |peer: &&Peer| peer.transfer.as_ref().is_some_and(|it| it.is_large);
        self.peers.iter().filter(is_sent_one).filter_map(|peer| Some(peer.standing?.member.server))
    }

    /// Takes the [`Replica::snapshot_recipients`] of all the host's replicas. Large snapshots go to
    /// a server one at a time: side by side they would take no less time in all, and each would
    /// need its log kept for all of that time.
    pub fn defer_snapshots_to(&mut self, servers: &[u32]) {
        servers.clone_into(&mut self.transfers.busy_servers);
    }

    /// Starts those that the library has asked for. This comes only as the replica advances, when
    /// it knows what its host's other replicas have just started. If it starts none, the library is
    /// told of a failure at the next beat, and asks again.
    pub(super) fn start_due_transfers(&mut self) {
        for to in self.followers() {
            if std::mem::take(&mut self.peers[to].is_snapshot_due)
                && self.leads()
                && !self.peers[to].turn.is_paused(self.now)
                && self.is_within_reach(to, self.state.summary.index)
                && !self.goes_on_without_snapshot(to)
            {
                (self.peers[to].transfer, self.peers[to].catch_up) = (None, None);
                self.send_snapshot(to);
            }
        }
    }

    /// Sends none if the budget has no room, or if it is large and the peer's server is being sent
    /// another.
    pub(super) fn send_snapshot(&mut self, to: usize) {
        let is_large = self.state.table.memory_bytes() > self.settings.limits.log_for_absent_bytes;
        let peer = &self.peers[to];
        let is_busy =
            peer.standing.is_some_and(|it| self.transfers.busy_servers.contains(&it.member.server));
        if is_large && is_busy || self.headroom.is_crowded || peer.turn.is_paused(self.now) {
            return;
        }
        if self.leads() {
            self.begin_catch_up(to, self.state.summary.index);
            // The peer may be lost just as it has this. The pin vouches for it when it is back.
            self.add_doubt(self.state.summary.index);
        } else {
            self.peers[to].turn.begin(self.now);
        }
        self.transfers.started += 1;
        let transfer = TransferId { term: self.term(), number: self.transfers.started };
        self.peers[to].transfer =
            Some(Outgoing::new(transfer, self.snapshot(), is_large, self.now));
        self.send_chunks(to);
    }

    pub(super) fn handle_chunk_taken(
        &mut self,
        from: usize,
        id: TransferId,
        next: Option<u64>,
        wants: Option<Wants>,
    ) {
        let outgoing = self.peers[from].transfer.as_mut();
        let Some(outgoing) = outgoing.filter(|outgoing| outgoing.id == id) else { return };
        let Some(next) = next else {
            self.peers[from].transfer = None;
            if id.term == self.term() {
                self.node.report_snapshot(raft_id(from), SnapshotStatus::Finish);
            }
            return;
        };
        outgoing.handle_taken(next, wants, self.now);
        self.send_chunks(from);
    }

    /// The library is told of the failure at the next beat, and asks again.
    pub(super) fn handle_transfer_lost(&mut self, from: usize, id: TransferId) {
        self.peers[from].transfer.take_if(|outgoing| outgoing.id == id);
    }

    fn send_chunks(&mut self, to: usize) {
        while let Some(chunk) = self.peers[to].transfer.as_mut().and_then(|it| it.poll(self.now)) {
            self.send(to, Body::Chunk(chunk));
        }
    }

    /// Resends what was lost, and drops transfers that lead nowhere.
    pub(super) fn tend_transfers(&mut self) {
        let now = self.now;
        for rank in self.followers() {
            let wanted = self.leads() && self.progress_of(rank).state == ProgressState::Snapshot;
            let led_term = self.leads().then(|| self.term());
            let is_joining = self.is_source_for(rank);
            let is_sound = self.leads() || self.life.trusted || is_joining;
            let peer = &mut self.peers[rank];
            let is_gone = peer.heard_at + GIVE_UP_AFTER < now;
            let is_needless =
                |it: &Outgoing| led_term == Some(it.id.term) && !wanted && !is_joining;
            peer.transfer
                .take_if(|it| !is_sound || is_gone || is_needless(it) || it.has_stalled(now));
            let round_trip = peer.round_trip();
            if let Some(outgoing) = peer.transfer.as_mut().filter(|_| wanted) {
                outgoing.note_round_trip(round_trip, now);
            }
            if wanted && peer.transfer.is_none() {
                self.node.report_snapshot(raft_id(rank), SnapshotStatus::Failure);
            } else if led_term.is_none() && peer.transfer.is_some() {
                // It sends no heartbeats, and on a slow link its chunks are far apart.
                self.send(rank, Body::Hello);
            }
            self.send_chunks(rank);
        }
    }
}
