//! Why a move does not need both of the replicas that stay. `lab/model` checks the rule.
//!
//! 1. While a replica's log has a new roster that it does not know to be committed, it needs a
//!    majority of the old roster *and* one of the new, as in Raft's joint consensus. So the leaver
//!    and the newcomer together take the place of a stayer.
//! 2. That entry names the newcomer's disk, which votes and counts from then on, until the log has
//!    a successor for it. It answers no read until it is admitted, but it helps to commit that.
//! 3. One stayer may thus never hear that the other has gone on with the newcomer, and the other
//!    may come back with an old disk. So both flush an *invitation* before the roster is proposed,
//!    and a candidate that has one needs the newcomer's vote too in a recovery election.
//!
//! A dead leaver is put out with no invitation and no disk named, so that takes both stayers.

use raft::eraftpb::{ConfChangeSingle, ConfChangeType, Message};
use raft::{Changer, ProgressTracker};

use super::learner::LEARNER;
use super::{Admitted, Replica, raft_id};
use crate::state::Action;
use crate::{REPLICAS_MAX, Roster};

impl Replica {
    /// Has the library count by both rosters if this rank is leaving, and otherwise by one. It
    /// keeps what each peer has acknowledged.
    pub(super) fn count_jointly(&mut self, leaver: Option<usize>) {
        use ConfChangeType::{AddLearnerNode, AddNode};
        let change = |change_type, index| ConfChangeSingle {
            change_type,
            node_id: raft_id(index),
            ..ConfChangeSingle::default()
        };
        let tracker = self.node.raft.mut_prs();
        if tracker.conf().voters().contains(raft_id(LEARNER)) {
            let mut plain = ProgressTracker::new(1);
            let voters = (0..REPLICAS_MAX).map(|rank| change(AddNode, rank));
            for next in voters.chain([change(AddLearnerNode, LEARNER)]) {
                let (conf, added) = Changer::new(&plain).simple(&[next]).expect("it adds one");
                plain.apply_conf(conf, added, 1);
            }
            tracker.apply_conf(plain.conf().clone(), Vec::new(), 0);
        }
        if let Some(leaver) = leaver {
            let swap = [change(AddLearnerNode, leaver), change(AddNode, LEARNER)];
            let (joint, _) = Changer::new(tracker).enter_joint(false, &swap).expect("it is plain");
            tracker.apply_conf(joint, Vec::new(), 0);
        }
    }

    /// Whether the replica of this index, be it a peer or this one, runs on the newcomer's disk
    /// that the log names.
    pub(super) fn is_seated(&self, index: usize, logged: &Admitted) -> bool {
        let running = match self.peers[index].standing {
            _ if index == self.settings.rank => Some((self.settings.member, self.life.incarnation)),
            standing => standing.map(|it| (it.member, it.incarnation)),
        };
        let both = logged.seated.zip(running);
        both.is_some_and(|(it, (member, life))| (it.member, it.disk_id) == (member, life.disk_id))
    }

    /// Whether it is a newcomer that votes although it is not admitted yet. It may not have the
    /// entry that names its disk, so it leaves it to the candidate to check that. A vote in a
    /// recovery election ends this, as it ends anyone's trust.
    pub(super) fn stands_in(&self) -> bool {
        let (member, summary) = (self.settings.member, &self.state.summary);
        !self.life.trusted
            && self.promises.admission_term_min == 0
            && (summary.roster.version < member.since
                || self.is_seated(self.settings.rank, &summary.admitted))
            && !self.roster().rules_out(member)
            && self.is_in_current_epoch()
            && !self.has_diverged()
            && !self.is_old_newcomer()
    }

    /// It may have an entry that the stayer lacks, and then only it can win.
    pub(super) fn may_campaign_as_newcomer(&self) -> bool {
        self.is_member()
            && self.stands_in()
            && self.is_seated(self.settings.rank, &self.admissions_in_log())
    }

    /// Whether the newcomer that the log names is here and votes. Without it, the leaver's word is
    /// of no use.
    pub(super) fn has_stand_in(&self) -> bool {
        self.is_seated(LEARNER, &self.logged_admissions)
            && self.peers[LEARNER].present(self.now).is_some_and(|it| it.stands_in)
    }

    /// Cuts an append to what two disks of the old roster have. If the newcomer had more, one bad
    /// disk could leave it the longest log, and it would vote in no recovery election.
    pub(super) fn hold_back_from_newcomer(&self, append: &mut Message) {
        let mut stamped = [0, 1, 2].map(|rank| self.stamped_by(rank));
        stamped.sort_unstable();
        let last = stamped[1].max(self.node.raft.raft_log.committed);
        append.entries.truncate(last.saturating_sub(append.index) as usize);
    }

    /// The roster that its log last invited.
    pub(super) fn invitation_in_log(&self) -> Roster {
        let invitations = self.unapplied_actions().filter_map(|(_, action)| match action {
            Action::Invite(roster) => Some(roster),
            _ => None,
        });
        invitations.last().unwrap_or(self.state.summary.invited)
    }

    /// That roster as of when it last looked, unless it knows how the move ended.
    pub(super) fn open_invitation(&self) -> Option<Roster> {
        Some(self.moving.invited).filter(|it| it.version > self.roster().version)
    }

    /// The server of an invited newcomer without whose vote it cannot win a recovery election, and
    /// that is away, or has entries that no member here has.
    pub(super) fn awaited_newcomer(&self) -> Option<u32> {
        let (invited, roster) = (self.open_invitation()?, self.roster());
        let newcomer = invited.members.into_iter().find(|it| !roster.members.contains(it))?;
        let peers = self.peer_ranks().filter_map(|rank| self.peers[rank].present(self.now));
        let ends = peers.filter(|it| it.epoch == self.promises.epoch).map(|it| it.log_end);
        let (best, learner) = (ends.fold(self.log_end(), Ord::max), &self.peers[LEARNER]);
        let would_vote = learner.has_answered(self.now)
            && learner.standing.is_some_and(|it| {
                (it.member, it.epoch) == (newcomer, self.promises.epoch)
                    && (it.log_end <= best || !it.is_joint || it.lacks_admission)
            });
        (!would_vote).then_some(newcomer.server)
    }
}
