//! What replicas say to each other.

use bytes::Bytes;
use raft::eraftpb::{Entry, Message, MessageType};
use serde::{Deserialize, Serialize};

use super::admission::Incarnation;
use super::clock::ClockReading;
use super::eviction::UsageReport;
use super::forks::{Tip, Verdict};
use super::marks::Marks;
use super::space::Space;
use super::stamps::StampNews;
use super::starts::{LastStarts, Starts};
use super::succession::Handing;
use super::successors::Formers;
use super::{Disk, Room};
use crate::state::Wants;
use crate::{Epoch, Member, REPLICAS_MAX, Roster};

/// A message between two replicas of a shard. It may be lost, repeated or late.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub(super) sender: Standing,
    /// The incarnation that the body is meant for. Any other ignores it.
    pub(super) addressee: Option<Addressee>,
    pub(super) body: Body,
    pub(super) time: Option<ClockReading>,
    /// Earlier releases neither send nor read this, so an envelope is decoded as a record.
    #[serde(default)]
    pub(super) stamps: StampNews,
}

/// The receiver, as the sender last heard of it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Addressee {
    pub(super) incarnation: Incarnation,
    /// The number of its latest standing.
    pub(super) echo: u64,
    /// What the sender makes of its log.
    pub(super) verdict: Verdict,
    /// The sender can have missed no earlier life of it; see `confirmation`.
    pub(super) is_vouched_for: bool,
    /// The last of its starts that the sender has heard, if that is not this one.
    pub(super) last_start: Option<u64>,
}

/// How soon an [`Envelope`] should go. Those of one urgency should stay in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// Small, and must not wait behind bulk data, or leaders would be taken for dead.
    Control,
    /// Entries of the log.
    Entries,
    /// Part of a snapshot: it should be paced.
    Snapshot,
}

impl Envelope {
    /// How soon it should go.
    pub fn urgency(&self) -> Urgency {
        match &self.body {
            Body::Raft(message) if message.kind == Kind::Append => Urgency::Entries,
            Body::Entries(_) => Urgency::Entries,
            Body::Chunk(_) => Urgency::Snapshot,
            _ => Urgency::Control,
        }
    }

    /// Whether its receiver will make further chunks of a snapshot, which takes long.
    pub(crate) fn asks_for_chunks(&self) -> bool {
        matches!(self.body, Body::ChunkTaken { next: Some(_), .. })
    }

    /// The entry up to which it says that its sender has the leader's log, with the leader's term.
    pub(super) fn acknowledged(&self) -> Option<(u64, u64)> {
        let Body::Raft(message) = &self.body else { return None };
        Some((message.term, message.acknowledged()?))
    }

    pub(super) fn is_append(&self) -> bool {
        matches!(&self.body, Body::Raft(it) if it.kind == Kind::Append)
    }

    /// Whether it brings no more than the news of a commit, for which no write waits.
    pub(crate) fn can_wait(&self) -> bool {
        matches!(&self.body, Body::Raft(it) if it.kind == Kind::Append && it.entries.is_empty())
    }
}

/// How the sender is doing; on every envelope.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Standing {
    pub(super) member: Member,
    pub(super) roster: Roster,
    pub(super) incarnation: Incarnation,
    /// Orders the standings of one incarnation.
    pub(super) number: u64,
    pub(super) epoch: Epoch,
    /// That of its latest epoch. One with an empty disk has no epoch yet, but it has a roster.
    pub(super) founding: Option<u32>,
    /// See [`Promises`](super::Promises).
    pub(super) undated_epoch: u32,
    pub(super) trusted: bool,
    /// It is a newcomer that votes before it is trusted.
    pub(super) stands_in: bool,
    /// Its log has a roster that moves a rank, and that it does not know to be committed.
    pub(super) is_joint: bool,
    /// The server that its recovery election would wait for. A peer may lack the invitation.
    pub(super) awaited_newcomer: Option<u32>,
    /// This start has heard from whoever would know if the shard had gone on without it.
    pub(super) confirmed: bool,
    /// Until it is confirmed, this is as the last confirmed life left it.
    pub(super) only_peer: Option<Member>,
    /// Those that its disk lists, until it may act.
    pub(super) starts: Option<Starts>,
    pub(super) last_starts: LastStarts,
    /// It leads, or has just heard from a leader.
    pub(super) led: bool,
    /// By rank, whether it would not count that peer, because its log names or brings in another,
    /// or because the third had a longer log than either.
    pub(super) spurns: [bool; REPLICAS_MAX],
    /// It has no leader, and its log lacks an admission that is known to be committed.
    pub(super) lacks_admission: bool,
    /// It cannot tell yet that the shard has not moved away.
    pub(super) doubts_roster: bool,
    pub(super) disk: Disk,
    pub(super) room: Room,
    pub(super) space: Space,
    /// Its server is about to stop.
    pub(super) stopping: bool,
    /// Some replica on its server is catching up, or has just had a slow flush. Or clients did not
    /// reach it when it led.
    pub(super) is_better_led_elsewhere: bool,
    pub(super) term: u64,
    pub(super) log_end: LogEnd,
    pub(super) commit: u64,
    pub(super) applied: u64,
    pub(super) tip: Tip,
    /// The tip's span, if a client has seen an entry of that which this log lacks, or zero.
    pub(super) span_in_doubt: u32,
    /// By rank, the last of its applied entries that admitted another disk.
    pub(super) replaced_at: [u64; REPLICAS_MAX],
    pub(super) marks: Marks,
    /// An entry that a steward has recorded as committed, and that it has not applied.
    pub(super) lacked_record: Option<crate::Checkpoint>,
    pub(super) formers: [Formers; 2],
    pub(super) handing: Handing,
}

/// The last entry of a log. The greater of two is the more advanced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct LogEnd {
    pub(super) term: u64,
    pub(super) index: u64,
}

/// What an envelope says besides its sender's standing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Body {
    /// Nothing but the standing.
    Hello,
    Raft(RaftMessage),
    RecoveryVoteRequest {
        term: u64,
        log_end: LogEnd,
        formers: Formers,
        /// An operator began this epoch with the sender, and so has vouched for its roster.
        is_forced: bool,
    },
    RecoveryVote {
        term: u64,
    },
    Chunk(Chunk),
    /// `next` is the chunk that is wanted, or `None` once the snapshot is installed.
    ChunkTaken {
        transfer: TransferId,
        next: Option<u64>,
        /// Set if the follower has the remains of another snapshot.
        wants: Option<Wants>,
    },
    /// The follower has dropped what it had of this snapshot.
    TransferLost(TransferId),
    /// The sender wants to join the receiver's epoch, and its log ends with this index and hash.
    JoinRequest {
        index: u64,
        /// `None` if it does not ask to keep that log.
        hash: Option<u64>,
    },
    /// The log with this hash is a prefix of the sender's, so the receiver can keep it.
    IsPrefix {
        hash: u64,
    },
    /// Asks a leaver or a newcomer for its entries after this index.
    EntriesRequest {
        after: u64,
    },
    /// The answer, as an append that comes from no leader.
    Entries(RaftMessage),
    /// From a follower of a volatile shard to its leader.
    Usage(UsageReport),
    /// From a follower to its leader, since format 13: a write has come here.
    TurnedAway,
}

impl Body {
    /// Whether it casts a vote or acknowledges entries. A request for votes comes with the
    /// sender's own.
    pub(super) fn is_binding(&self) -> bool {
        match self {
            Self::Raft(RaftMessage { kind, reject, .. }) => {
                matches!(kind, Kind::Vote | Kind::VoteResponse | Kind::AppendResponse) && !reject
            }
            _ => matches!(self, Self::RecoveryVoteRequest { .. } | Self::RecoveryVote { .. }),
        }
    }
}

/// Names one sending of a snapshot. A later one is greater, and replaces an earlier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct TransferId {
    pub(super) term: u64,
    pub(super) number: u64,
}

/// One piece of a snapshot. They are numbered from 0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Chunk {
    pub(super) transfer: TransferId,
    /// How many the follower is known to have taken.
    pub(super) taken: u64,
    /// How many offers the sender has the answers to.
    pub(super) offers_answered: u64,
    pub(super) number: u64,
    pub(super) bytes: Bytes,
    /// It was cut from a chunk with a large value, and is of no use without the next.
    pub(super) is_partial: bool,
}

/// The Raft messages that cross the network. Proposals and reads are never forwarded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Kind {
    Append,
    AppendResponse,
    Heartbeat,
    HeartbeatResponse,
    PreVote,
    PreVoteResponse,
    Vote,
    VoteResponse,
    TimeoutNow,
}

const KINDS: [(Kind, MessageType); 9] = [
    (Kind::Append, MessageType::MsgAppend),
    (Kind::AppendResponse, MessageType::MsgAppendResponse),
    (Kind::Heartbeat, MessageType::MsgHeartbeat),
    (Kind::HeartbeatResponse, MessageType::MsgHeartbeatResponse),
    (Kind::PreVote, MessageType::MsgRequestPreVote),
    (Kind::PreVoteResponse, MessageType::MsgRequestPreVoteResponse),
    (Kind::Vote, MessageType::MsgRequestVote),
    (Kind::VoteResponse, MessageType::MsgRequestVoteResponse),
    (Kind::TimeoutNow, MessageType::MsgTimeoutNow),
];

/// The library's message in our own encoding, so that bytes from the network never reach its
/// protobuf parser.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct RaftMessage {
    pub(super) kind: Kind,
    pub(super) term: u64,
    log_term: u64,
    index: u64,
    /// In an append, that of the log up to `index`, unless the sender has since lost that entry.
    pub(super) hash: Option<u64>,
    commit: u64,
    commit_term: u64,
    reject: bool,
    reject_hint: u64,
    context: Bytes,
    /// The term and data of the entries that follow `index`.
    entries: Vec<(u64, Bytes)>,
}

impl RaftMessage {
    /// Whether it is a heartbeat that asks nothing, from a leader that knows we have its whole log.
    pub(super) fn is_idle_heartbeat(&self, leaders_last_index: u64) -> bool {
        self.kind == Kind::Heartbeat && self.context.is_empty() && self.commit == leaders_last_index
    }

    /// In an append, the entry that its own follow.
    pub(super) fn before(&self) -> LogEnd {
        LogEnd { term: self.log_term, index: self.index }
    }

    /// The index up to which it says that its sender has the leader's log.
    pub(super) fn acknowledged(&self) -> Option<u64> {
        (self.kind == Kind::AppendResponse && !self.reject).then_some(self.index)
    }

    pub(super) fn from_library(message: Message) -> Option<Self> {
        let (kind, _) = KINDS.into_iter().find(|(_, library)| *library == message.msg_type)?;
        let Message {
            term,
            log_term,
            index,
            commit,
            commit_term,
            reject,
            reject_hint,
            context,
            entries,
            ..
        } = message;
        let entries = entries.into_iter().map(|entry| (entry.term, entry.data)).collect();
        Some(Self {
            kind,
            term,
            log_term,
            index,
            hash: None,
            commit,
            commit_term,
            reject,
            reject_hint,
            context,
            entries,
        })
    }

    pub(super) fn into_library(self, from: u64, to: u64) -> Message {
        let Self {
            kind,
            term,
            log_term,
            index,
            commit,
            commit_term,
            reject,
            reject_hint,
            context,
            entries,
            ..
        } = self;
        let (_, msg_type) =
            KINDS.into_iter().find(|(ours, _)| *ours == kind).expect("every kind is listed");
        let entry = |((term, data), offset)| Entry {
            term,
            index: index.wrapping_add(offset),
            data,
            ..Entry::default()
        };
        let entries = entries.into_iter().zip(1..).map(entry).collect();
        let header = Message { msg_type, from, to, term, log_term, index, ..Message::default() };
        Message { commit, commit_term, reject, reject_hint, context, entries, ..header }
    }
}
