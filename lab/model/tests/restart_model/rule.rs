//! The rule that ships, and the rules that differ from it in one clause.

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rule {
    Shipped,

    // Admission.
    /// Plain Raft: a restarted replica believes its disk without a proof.
    TrustAtOnce,
    /// A suspect is trusted once it has reached the leader's commit index.
    TrustOnceCaughtUp,
    /// A suspect helps to commit its own admission.
    SuspectsAcknowledge,
    /// A peer counts if it says that it is trusted, whichever disk the log names.
    NoFence,
    /// A disk counts until its successor's admission is applied.
    FenceIgnoresUnapplied,
    /// A leader counts only voters, but sends its log to anyone.
    LeaderSendsToAnyone,

    // Recovery elections.
    /// Two replicas may hold one without the third.
    MajorityRecovers,
    /// A replica that has voted does so again when asked again, as in an ordinary election.
    RecoveryVotesRepeat,
    /// The candidate also asks replicas that restarted after it began.
    RecoveryAsksLatecomers,
    /// A replica stays trusted when it votes.
    VotersStayTrusted,
    /// A voter is trusted again by an admission from before its vote.
    EarlierAdmissionsCount,
    /// The winner admits its voters one by one.
    SeparateAdmissions,
    /// A voter counts for the whole term, even once the winner has proposed its successor.
    RecoveryVotersAlwaysCount,
    /// One starts although two disks are known to be empty.
    RecoveryIgnoresEmptyDisks,

    // Moves.
    /// A move is committed by any two, as a write is.
    LeaverAcknowledges,
    /// The leaver helps to elect a replica whose log would replace it, without the newcomer.
    LeaverVotes,
    /// The newcomer counts with any disk, and not only the one that the roster's entry names.
    AnyNewcomerStandsIn,
    /// That entry names it although it has not flushed the invitation.
    UnfilledNewcomerStandsIn,
    /// After an invitation, a roster that names no disk is proposed without the newcomer.
    InvitedNewcomerIsPassedOver,
    /// A leader proposes the roster although the other stayer has flushed nothing of its term.
    OldInvitationsCount,
    /// A recovery election of the old roster does without the newcomer.
    RecoveryIgnoresNewcomer,
    /// It needs the newcomer only if the candidate has the new roster in its log.
    MovesNeedNoInvitation,
    /// The newcomer votes in one even if its own log is further on.
    NewcomerVotesForAnyLog,
    /// A new roster holds from the moment that it is proposed, as it would if the map decided.
    RosterNeedsNoCommit,
    /// A restart goes back to the first roster, as it would if only the map held it.
    RosterIsNotSaved,

    // Epochs.
    /// A replica joins any later epoch on a peer's word.
    AnyLaterEpochIsBelieved,
    /// A replica gives up its data on the word of a peer that is itself still empty.
    EmptyPeersAreBelieved,
    /// Empty disks take the epoch in their map, and count as whole.
    EmptyDisksFound,
    /// A replica goes on in its epoch although its map names a later one.
    OverruledReplicasGoOn,
    /// A founder needs only a majority once it has appended an entry.
    FounderNeedsOnlyMajority,
    /// A chosen replica stays so after it has voted for another.
    ChosenOutlastsVote,
    /// The operator's call can take effect a second time.
    CallRepeats,
    /// The operator's call is obeyed although the replica has changed epochs since it was chosen.
    LateCallIsObeyed,
    /// A replica goes on in its epoch under a roster that was made for a later one.
    RosterCrossesEpochs,
    /// A new epoch leaves a pending move, and the roster's version, as they were.
    NoRosterBump,

    // Evidence that the shard has moved on.
    /// Marks stop nobody, and only guard a recovery election.
    ProofOutranksMarks,
    /// Marks say how much each rank has flushed, and not when its disk was replaced.
    MarksLackAdmissions,
    /// A replica follows, and votes for, a disk that it knows to have been replaced.
    ReplacedSendersAreBelieved,
    /// A log that lacks an admission may win a recovery election, if it ends in a later term.
    ForkedLogsStand,
    /// Only the map and the operator can tell a replica that it is overruled.
    PeersEpochIsIgnored,
    /// A replica serves a client of a later epoch.
    RequestsCarryNoEpoch,
    /// The rule of `2b30903`, which is all of those.
    ProofOutranksEverything,

    // Forks.
    /// Nothing that replicas send says which entries they have applied.
    LogsAreNotCompared,
    /// Tips are compared, but a replica that is behind takes any leader's log.
    AppendsAreNotChecked,

    // Starts.
    /// Two replicas that have both just started go on without the third.
    PairGoesOnAlone,
    /// A voter in a recovery election does not remember which disks that was to replace.
    VotesLeaveNoRecord,

    // The stewards' record.
    /// A replica that starts does not ask the steward.
    StartsDoNotAsk,
    /// A log that ends before the recorded entry may lead.
    ShortLogsLead,
    /// A replica does not tell its peers of a recorded entry that it lacks.
    RecordsAreNotPassedOn,
    /// A record is only an index.
    RecordsHaveNoHash,
    /// The steward moves its record on without holding the log against it.
    StewardsTakeAnyLongerLog,
    /// It records entries that may not be committed.
    StewardsRecordLogEnds,
    /// A record is held against the logs of other epochs.
    RecordsCrossEpochs,
    /// A later roster voids a record, even if it is known only from a map.
    MapVoidsRecords,

    // The shipped rule, beyond what it promises.
    /// Two ranks have bad disks at once.
    TwoBadDisks,
    /// An election does without a machine that is written off, and a voter's disk is bad.
    WriteOffBesideABadDisk,
    /// A map is set back, and a replica later reads a copy from before that.
    AbandonedMapReturns,
}

impl Rule {
    /// Tips would hide what the three clauses about admissions do for the entries that are applied.
    pub(crate) fn lacks_tips(self) -> bool {
        use Rule::{ForkedLogsStand, MarksLackAdmissions, ReplacedSendersAreBelieved};
        self.has(Self::LogsAreNotCompared)
            || matches!(self, MarksLackAdmissions | ReplacedSendersAreBelieved | ForkedLogsStand)
    }

    /// Whether it is weaker in this one of the clauses about evidence.
    pub(crate) fn has(self, weakness: Self) -> bool {
        self == weakness || self == Self::ProofOutranksEverything
    }
}
