//! Two logs that differ are found out when they meet, and neither replaces the other.
//!
//! The code needs an exchange for that, in which the replica that is further on judges. The model's
//! replicas have all their hashes, so it leaves out setting aside what cannot be judged. `offers`
//! has the rule for a replica that no hash can judge.

use crate::log::{Body, Entry, Message};
use crate::replica::Replica;
use crate::rule::Rule;

impl Replica {
    pub(crate) fn applied_entries(&self) -> &[Entry] {
        self.log.get(..self.applied.index.into()).unwrap_or(&self.log)
    }

    /// Whether it is at least as far on as the sender, and has applied something else.
    pub(crate) fn finds_other_log(&self, sender: &Message, rule: Rule) -> bool {
        sender.epoch == self.epoch
            && sender.applied.differs_from(self.applied_entries())
            && !rule.lacks_tips()
    }

    /// Stops, unless only the sender's log lacks an admission that is known to be committed.
    pub(crate) fn note_fork(&mut self, sender: &Message, rule: Rule) {
        let is_behind = |applied| (0..3).any(|rank| self.is_replaced(rank, applied, rule));
        let theirs = sender.marks.unwrap_or_default().replaced_at;
        let knows_more = theirs.iter().zip(self.applied.replaced_at).any(|(at, own)| own < *at);
        self.has_forked |= !is_behind(sender.applied) || is_behind(self.applied) || knows_more;
        self.stop_if_outdated(rule);
    }

    /// Whether it is an append, or a snapshot, that has other entries than this one has applied.
    pub(crate) fn would_be_overwritten_by(&self, message: &Message, rule: Rule) -> bool {
        let Body::Append(log) = &message.body else { return false };
        let differs = log.iter().zip(self.applied_entries()).any(|(theirs, own)| theirs != own);
        differs && !rule.lacks_tips() && rule != Rule::AppendsAreNotChecked
    }
}
