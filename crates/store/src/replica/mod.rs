//! One replica of one shard: Raft, from the `raft` crate, inside the rules that make restarts safe.
//!
//! | module | its job |
//! |---|---|
//! | `exchange` | which messages are believed, and who is sent what |
//! | `restart` | every start is suspect: admission, reform, and the operator's choice |
//! | `marks` | telling an old disk by what the others remember of it |
//! | `moving` | handing a rank to another server |
//! | `learner` | filling the newcomer before that |
//! | `leading` | heartbeats, elections and handing over the lead |
//! | `serving` | writes, read barriers, log time and applying |
//! | `saving` | flushes, what waits for them, and compaction |
//! | `transfer` | snapshots for replicas that are far behind |
//! | `catch_up` | keeping the log that such a replica needs next |

mod catch_up;
mod exchange;
mod leading;
mod learner;
mod log;
mod marks;
mod message;
mod moving;
mod peer;
mod recovery;
mod restart;
mod saving;
mod serving;
mod settings;
mod status;
mod transfer;

use std::collections::VecDeque;

pub use message::{Envelope, Urgency};
use raft::{RawNode, StateRole};
pub use recovery::{Disk, Promises, Recovery, Save};
pub use restart::TrustError;
pub use settings::{Limits, Room, Settings};
pub use status::{Problem, Status};

use self::log::Log;
use self::message::LogEnd;
use self::peer::Peer;
use self::settings::{BEAT, next_multiple};
use crate::state::State;
use crate::{Answer, Member, Progress, REPLICAS_MAX, Snapshot, Table, Time, View};

const GARBAGE_MAX: usize = 4;

/// What a [`Replica`] asks of its host.
pub enum Output {
    /// Send this to that member, and say that it is from our rank.
    Send(Member, Envelope),
    /// Flush this, then call [`Replica::handle_saved`].
    Save(Save),
    /// Atomically replace the snapshot on disk and flush it, then call
    /// [`Replica::handle_snapshot_saved`].
    SaveSnapshot(Box<Snapshot>),
    /// Answer the write or barrier that came with this ticket.
    Answer(u64, Answer),
}

/// One replica of one shard.
///
/// Give it inputs with the `handle_*` calls. After any number of those, and at
/// [`Replica::wake_at`], call [`Replica::advance`]; publish [`Replica::view`] to readers; and then
/// act on every [`Replica::poll_output`].
pub struct Replica {
    settings: Settings,
    node: RawNode<Log>,
    state: State,
    /// The term, vote and commit in here are as last saved. The library has the current ones.
    promises: Promises,
    room: Room,
    stopping: bool,
    now: Time,
    next_beat: Time,
    /// By rank, and then the learner. Our own slot stays empty.
    peers: [Peer; REPLICAS_MAX + 1],
    envelopes_sent: u64,
    restart: restart::Restart,
    moving: moving::Moving,
    leading: leading::Leading,
    serving: serving::Serving,
    saving: saving::Saving,
    transfers: transfer::Transfers,
    outputs: VecDeque<Output>,
    garbage: Vec<Table>,
}

impl Replica {
    /// Starts a replica, as a suspect. `incarnation` must be random, and drawn anew at every start.
    pub fn new(recovery: Recovery, incarnation: u128, now: Time) -> Self {
        let mut recovery = recovery.finish();
        let outputs = recovery.repair().into_iter().map(Output::Save).collect();
        let Recovery { settings, promises, state, log, bytes_since_snapshot, log_is_void, .. } =
            recovery;
        assert!(settings.rank < settings.replicas && settings.replicas <= REPLICAS_MAX);
        Self {
            node: start_library(&settings, log),
            serving: serving::Serving::new(state.summary.time_ms, now),
            settings,
            state,
            promises,
            room: Room { disk: true, memory: true },
            stopping: false,
            now,
            next_beat: now,
            peers: Default::default(),
            envelopes_sent: 0,
            restart: restart::Restart::new(incarnation),
            moving: moving::Moving::default(),
            leading: leading::Leading::default(),
            saving: saving::Saving::new(log_is_void, bytes_since_snapshot),
            transfers: transfer::Transfers::default(),
            outputs,
            garbage: Vec::new(),
        }
    }

    /// Tells the replica whether its host can take more.
    pub fn set_room(&mut self, room: Room) {
        self.room = room;
    }

    /// Tells the replica that its host is about to stop, so that another should lead.
    pub fn prepare_to_stop(&mut self) {
        self.stopping = true;
    }

    /// Acts on the inputs so far, and on the time.
    pub fn advance(&mut self, now: Time) {
        self.now = now;
        self.drain_library();
        if now >= self.next_beat {
            self.next_beat = next_multiple(now, BEAT);
            self.beat();
        }
        self.campaign_if_due();
        self.admit_suspects();
        self.drain_library();
        self.refresh();
    }

    fn beat(&mut self) {
        if self.leads() {
            self.lead();
            self.move_if_due();
            self.tick_if_due();
        } else {
            self.look_for_move();
        }
        self.ask_again_for_votes();
        self.greet_peers();
        self.reform_if_needed();
        self.tend_transfers();
        self.snapshot_if_due();
    }

    /// Takes the tables that the replica has let go of. Freeing a large one takes seconds, so a
    /// host does that on another thread. Any that it does not take are freed when there are too
    /// many.
    pub fn take_garbage(&mut self) -> Vec<Table> {
        std::mem::take(&mut self.garbage)
    }

    fn let_go(&mut self, table: Table) {
        self.garbage.truncate(GARBAGE_MAX - 1);
        self.garbage.push(table);
    }

    /// The next thing for the host to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// When to call [`Replica::advance`] if there is no input before.
    pub fn wake_at(&self) -> Time {
        self.election_due_at().map_or(self.next_beat, |due_at| due_at.min(self.next_beat))
    }

    /// The keys as of the last applied entry, unless the replica is suspect.
    pub fn view(&self) -> Option<View> {
        self.restart.trusted.then(|| self.state.view(self.progress().position))
    }

    /// The position and log time of the last applied entry.
    pub fn progress(&self) -> Progress {
        // Any position of a later history is past all those of an earlier one, so that clients can
        // go on.
        let position =
            restart::history_number(self.promises.history) << 48 | self.state.summary.index;
        Progress { position, time_ms: self.state.summary.time_ms }
    }

    fn leads(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    fn term(&self) -> u64 {
        self.node.raft.term
    }

    fn log_end(&self) -> LogEnd {
        let log = &self.node.raft.raft_log;
        LogEnd { term: log.last_term(), index: log.last_index() }
    }

    fn majority(&self) -> usize {
        self.settings.replicas / 2 + 1
    }

    /// Whether this replica and the peers that pass `test` are a majority.
    fn majority_with(&self, test: impl Fn(&Peer) -> bool) -> bool {
        1 + self.peer_ranks().filter(|&rank| test(&self.peers[rank])).count() >= self.majority()
    }

    fn peer_ranks(&self) -> impl Iterator<Item = usize> + use<> {
        let own = self.settings.rank;
        (0..self.settings.replicas).filter(move |&rank| rank != own)
    }
}

/// The library's name for the replica of a rank.
fn raft_id(rank: usize) -> u64 {
    rank as u64 + 1
}

/// The library is never ticked: its timers draw unseeded random numbers, so `leading` keeps the
/// timers instead.
fn start_library(settings: &Settings, log: Log) -> RawNode<Log> {
    let config = raft::Config {
        id: raft_id(settings.rank),
        applied: log.applied.index,
        pre_vote: true,
        max_size_per_msg: 48 << 10,
        max_inflight_msgs: 16,
        ..raft::Config::default()
    };
    RawNode::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!()))
        .expect("the configuration is valid")
}
