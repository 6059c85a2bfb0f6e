//! One replica of one shard: Raft, from the `raft` crate, inside the rules that make restarts safe.
//!
//! | module | its job |
//! |---|---|
//! | `exchange` | which messages are believed, and who is sent what |
//! | `admission` | which disks may vote, and how a restarted replica gets back in |
//! | `confirmation` | who must have answered a replica that has just started |
//! | `starts` | telling a restored image by a start that it has forgotten |
//! | `recovery_election` | the election by all three, when no two are trusted |
//! | `write_off` | going on without a server that an operator says is dead |
//! | `epoch` | founding a shard, forcing a stopped one to go on, and hearing of either |
//! | `joining` | following the chosen replica into its epoch, with no copy given up early |
//! | `ancestry` | telling in which epoch a log's last entry was written |
//! | `last_entries` | copying what only a leaver or a newcomer has, before an epoch begins |
//! | `marks` | telling an old disk by what the others remember of it |
//! | `successors` | the same, by a replica that missed how an admission ended |
//! | `tail` | not taking a suspect's uncommitted entries on their terms alone |
//! | `forks` | finding out that two logs differ |
//! | `offers` | the same, where no hash is left to tell by |
//! | `record` | holding the log against what a steward remembers of it |
//! | `rebuffs` | stopping a replica that was replaced, and that nobody sends to |
//! | `warrant` | how long a pair may serve without word from anyone else |
//! | `moving` | handing a rank to another server |
//! | `learner` | filling the newcomer before that |
//! | `joint` | going on with leaver and newcomer together, if a stayer dies meanwhile |
//! | `leading` | heartbeats, elections and handing over the lead |
//! | `failover` | replacing a leader at once when its server falls silent |
//! | `unreached` | giving up a lead that clients cannot reach |
//! | `echoes` | how old a heartbeat or its answer can be |
//! | `serving` | writes, read barriers, ticks and applying |
//! | `clock` | log time, through changes of leader and outages |
//! | `rounds`, `window` | which writes enter the log together, and which are refused before it |
//! | `spans` | naming each leader's stretch of the log |
//! | `doubts` | ending one at a sign that the leader is a restored image |
//! | `saving` | flushes, what waits for them, and compaction |
//! | `stamps` | committing on three logs, or on two with their stamps |
//! | `space` | what is taken on while disks are full, or snapshots are behind |
//! | `headroom` | the memory that it holds besides its keys |
//! | `transfer`, `outgoing`, `incoming` | snapshots for replicas that are far behind |
//! | `catch_up` | keeping the log that such a replica needs next |
//! | `budget` | putting both off while its server has no memory for them |
//! | `succession` | going on with both when the leader changes |
//! | `volatile` | what a replica that keeps no keys on disk does in place of saving them |
//! | `renewal` | beginning a volatile shard again, empty, where a durable one would stop |
//! | `eviction` | keeping a volatile shard within its quota |
//! | `feeding` | showing read copies what it has applied |
//! | `inspection` | what a simulation holds against the rules |

mod admission;
mod ancestry;
mod budget;
mod catch_up;
mod clock;
mod confirmation;
mod doubts;
mod echoes;
mod epoch;
mod estate;
mod eviction;
mod exchange;
mod export;
mod failover;
mod feeding;
mod forks;
mod headroom;
mod incoming;
mod inspection;
mod joining;
mod joint;
mod laggard;
mod last_entries;
mod leading;
mod learner;
mod log;
mod marks;
mod message;
mod moving;
mod offers;
mod outgoing;
mod peer;
mod rebuffs;
mod record;
mod recovery;
mod recovery_election;
mod renewal;
mod rounds;
mod saving;
mod serving;
mod settings;
mod space;
mod spans;
mod stamps;
mod starts;
mod status;
mod succession;
mod successors;
mod tail;
mod transfer;
mod unreached;
mod volatile;
mod warrant;
mod window;
mod write_off;

use std::collections::VecDeque;

pub(crate) use admission::{Admissions, Admitted, Seated};
pub use epoch::{NewEpoch, ReplicaChanged};
pub use estate::Estate;
pub use headroom::Headroom;
pub use inspection::Glance;
pub(crate) use log::entry_bytes;
pub use message::{Envelope, Urgency};
use raft::{GetEntriesContext, RawNode, StateRole};
pub use recovery::{Disk, Promises, Recovery, Save};
pub(crate) use settings::{BEAT, FRESHNESS, next_multiple};
pub use settings::{Limits, Room, Settings};
pub use space::{Intake, RESTORE_EXCESS_BYTES};
pub(crate) use spans::ENTRIES_APART;
pub use stamps::Stamping;
pub use status::{Problem, Status};
pub use warrant::{WARRANT_WAIT, WarrantNeed};
pub use window::WRITE_WEIGHT_BYTES;

use self::admission::{Incarnation, Life};
use self::learner::LEARNER;
use self::log::Log;
use self::message::LogEnd;
use self::peer::Peer;
use self::recovery_election::RecoveryElection;
use crate::state::{Action, Command, State};
use crate::{Answer, Epoch, Member, Progress, REPLICAS_MAX, Snapshot, Table, Time, View};

const GARBAGE_MAX: usize = 4;
/// An append holds more only if it is a single entry.
const MESSAGE_BYTES_MAX: usize = 48 << 10;

/// What a [`Replica`] asks of its host.
#[allow(clippy::large_enum_variant, reason = "most are envelopes, which a box would allocate")]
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
    intake: Intake,
    /// Until when it may lead writes into the last of its disk.
    reserve_open_until: Time,
    headroom: Headroom,
    quota_bytes: u64,
    /// The one that its map names, or 0 until it is told.
    format: u32,
    /// The least that its keys have taken since its servers last had memory to spare.
    bytes_when_filled: u64,
    volatile: Option<Box<volatile::Volatile>>,
    stopping: bool,
    is_server_catching_up: bool,
    now: Time,
    next_beat: Time,
    /// By rank, and then the learner. Our own slot stays empty.
    peers: [Peer; REPLICAS_MAX + 1],
    envelopes_sent: u64,
    send_times: echoes::SendTimes,
    life: Life,
    waking: rebuffs::Waking,
    warrants: warrant::Warrants,
    confirmation: confirmation::Confirmation,
    /// Exact while it leads. Otherwise it is as of the last beat.
    logged_admissions: Admitted,
    recovery_election: RecoveryElection,
    /// Or the awaited epoch, if the map is behind that.
    epoch_in_map: Epoch,
    /// It sends nothing until these flushes have ended; see `save_identity`.
    unsaved_identities: u32,
    /// How far it has come with the log of a leaver or a newcomer; see `last_entries`.
    copied_index: u64,
    moving: moving::Moving,
    leading: leading::Leading,
    unreached: unreached::Unreached,
    serving: serving::Serving,
    clock: clock::Clock,
    rounds: rounds::Rounds,
    last_span: Option<spans::Opened>,
    /// The last one in which a client has seen what this log lacks.
    doubted_span: u32,
    /// An entry that a steward has recorded as committed, and that it has not applied.
    lacked_record: Option<crate::Checkpoint>,
    /// An entry that is not in the `Log` yet, and the hash of the log up to it.
    last_hashed: Option<(LogEnd, u64)>,
    saving: saving::Saving,
    transfers: transfer::Transfers,
    receiving: incoming::Receiving,
    feeding: Option<Box<crate::copy::Feeding>>,
    outputs: VecDeque<Output>,
    garbage: Vec<Table>,
}

impl Replica {
    /// Starts a replica. `start_id` must be random, and drawn anew at every start.
    pub fn new(recovery: Recovery, start_id: u64, now: Time) -> Self {
        let mut recovery = recovery.finish();
        let confirmation = confirmation::Confirmation::new(recovery.promises.disk_id.is_none());
        let disk_id = *recovery.promises.disk_id.get_or_insert(start_id);
        let outputs = recovery.repair().into_iter().map(Output::Save).collect();
        let saving = saving::Saving::new(&recovery);
        let volatile = volatile::Volatile::new(&recovery, now);
        let Recovery { settings, promises, state, log, .. } = recovery;
        let is_member = promises.roster.members[settings.rank] == settings.member
            && promises.roster.epoch <= promises.epoch;
        let admitted = promises.admitted(&state, settings.rank).filter(|_| is_member);
        assert!(settings.rank < settings.replicas && settings.replicas <= REPLICAS_MAX);
        Self {
            node: start_library(&settings, log),
            serving: serving::Serving::default(),
            clock: clock::Clock::new(promises.date),
            settings,
            state,
            promises,
            room: Room { disk: true, memory: true },
            intake: Intake::All,
            reserve_open_until: now,
            headroom: Headroom::default(),
            quota_bytes: u64::MAX,
            format: 0,
            bytes_when_filled: u64::MAX,
            volatile,
            stopping: false,
            is_server_catching_up: false,
            now,
            next_beat: now,
            peers: Default::default(),
            envelopes_sent: 0,
            send_times: echoes::SendTimes::default(),
            life: Life::new(Incarnation { disk_id, start_id }, admitted),
            waking: rebuffs::Waking::default(),
            warrants: warrant::Warrants::default(),
            confirmation,
            logged_admissions: Admitted::default(),
            recovery_election: RecoveryElection::default(),
            epoch_in_map: promises.awaited_epoch,
            unsaved_identities: 0,
            copied_index: 0,
            moving: moving::Moving::default(),
            leading: leading::Leading::new(now),
            unreached: unreached::Unreached::default(),
            rounds: rounds::Rounds::default(),
            last_span: None,
            doubted_span: 0,
            lacked_record: promises.lacked_record,
            last_hashed: None,
            saving,
            transfers: transfer::Transfers::default(),
            receiving: incoming::Receiving::default(),
            feeding: None,
            outputs,
            garbage: Vec::new(),
        }
    }

    /// Tells the replica whether its host can take more.
    pub fn set_room(&mut self, room: Room) {
        self.room = if self.is_volatile() { self.room } else { room };
        self.note_filling();
    }

    /// Tells the replica which format the map names. Until then it keeps to format 12.
    pub fn set_format(&mut self, format: u32) {
        self.format = format;
    }

    /// Whether it may write and send what format 13 adds. It must read that regardless, since its
    /// peers may have a later map.
    pub fn has_format_13(&self) -> bool {
        self.format >= 13
    }

    /// Does only the part of [`Replica::advance`] that other replicas and the disk wait for. A host
    /// that acts on those outputs first lets them work while this one applies what is committed.
    pub fn replicate(&mut self, now: Time) {
        self.now = now;
        self.tend_stamps();
        self.evict_if_due();
        self.tend_rounds();
        self.pass_on_decisions();
    }

    /// Acts on the inputs so far, and on the time.
    pub fn advance(&mut self, now: Time) {
        self.now = now;
        self.install_if_volatile();
        self.tend_stamps();
        self.drain_library();
        self.start_due_transfers();
        self.confirm_if_due();
        if now >= self.next_beat + doubts::PAUSE_MIN {
            self.note_pause();
        }
        if now >= self.next_beat + rebuffs::SLEEP_MIN && self.confirmation.is_given {
            self.wake();
            self.void_warrant_after_pause();
        }
        if now >= self.next_beat {
            self.next_beat = next_multiple(now, BEAT);
            self.beat();
        }
        self.campaign_if_due();
        self.move_if_ready();
        self.admit_newcomers();
        // An entry sweeps only so many expired keys, and those that are left count against quotas.
        if self.state.table.earliest_expiry_ms() <= self.state.summary.time_ms {
            self.tick_if_due();
        }
        self.evict_if_due();
        self.tend_rounds();
        self.drain_library();
        self.refresh();
        self.heed_record();
        self.tend_feed();
    }

    fn beat(&mut self) {
        if self.leads() {
            self.lead();
            self.prepare_move_if_due();
            self.tick_if_due();
        } else {
            self.look_through_log();
            self.report_writers();
        }
        self.ask_again_for_votes();
        self.tend_confirmation();
        self.greet_peers();
        self.ask_to_join();
        self.renew_if_due();
        self.hold_recovery_election_if_needed();
        self.report_usage();
        self.keep_within_budget();
        self.tend_transfers();
        self.tend_incoming();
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
        let timers = [self.election_due_at(), self.rounds.review_at(), self.stamps_due_at()];
        timers.into_iter().flatten().fold(self.next_beat, Time::min)
    }

    /// The keys as of the last applied entry, once the replica has caught up.
    pub fn view(&self) -> Option<View> {
        self.life.caught_up.then(|| {
            let time = (self.now, self.lateness_ms());
            let mut view = self.state.view(self.progress().position, self.lineage(), time);
            view.clock_doubt_ms = self.clock_doubt_ms();
            view.hits = self.volatile.as_ref().map(|it| it.evicting.hits.clone());
            view
        })
    }

    /// The epoch of its log, and the version of its roster. A new view is due when they change.
    pub fn lineage(&self) -> (Epoch, u32) {
        (self.promises.epoch, self.promises.roster.version)
    }

    /// The position and request time of the last applied entry.
    pub fn progress(&self) -> Progress {
        let position = self.promises.epoch.position(self.state.summary.index);
        let fingerprint = self.state.summary.history.fingerprint();
        Progress { position, fingerprint, time_ms: self.state.summary.request_time_ms() }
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

    /// The entries that are in the log and not yet applied, with their indices.
    fn unapplied_actions(&self) -> impl Iterator<Item = (u64, Action)> {
        self.unapplied_commands().map(|(index, command)| (index, command.action))
    }

    fn unapplied_commands(&self) -> impl Iterator<Item = (u64, Command)> {
        let (first, context) = (self.state.summary.index + 1, GetEntriesContext::empty(false));
        let entries = self.node.raft.raft_log.entries(first, None, context);
        let entries = entries.expect("entries are kept until they are applied").into_iter();
        entries.filter_map(|entry| Some((entry.index, Command::of(&entry).ok()??)))
    }

    /// Finds the moves and admissions that are not yet applied. A leader does so before it sends
    /// anything, and then notes its own proposals. Any other replica does so at each beat, unless
    /// it follows a leader and so has no use for them.
    fn look_through_log(&mut self) {
        if !self.is_following() {
            self.look_for_move();
        }
    }

    fn majority(&self) -> usize {
        self.settings.replicas / 2 + 1
    }

    /// Whether this replica and the peers that pass `test` are a majority, of both rosters if its
    /// log has a new one.
    fn majority_with(&self, test: impl Fn(&Peer) -> bool) -> bool {
        let passes = |&index: &usize| index == self.settings.rank || test(&self.peers[index]);
        let ranks = 0..self.settings.replicas;
        let next = ranks.clone().map(|rank| if self.is_leaving(rank) { LEARNER } else { rank });
        ranks.filter(passes).count() >= self.majority()
            && (!self.is_joint() || next.filter(passes).count() >= self.majority())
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
        max_size_per_msg: MESSAGE_BYTES_MAX as u64,
        max_inflight_msgs: 16,
        ..raft::Config::default()
    };
    let mut node = RawNode::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!()))
        .expect("the configuration is valid");
    // With no groups assigned, it then commits only what every voter has. See `stamps` for the
    // rest.
    node.raft.enable_group_commit(true);
    node
}
