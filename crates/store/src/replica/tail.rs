//! Comparing the uncommitted end of a suspect's log with its leader's, entry by entry.
//!
//! Raft takes two logs to agree up to any entry whose index and term are the same. But a replaced
//! pair may have led the very term that its successors led, and left other entries there. Such a
//! disk comes back only as a suspect, so a suspect has its tail sent again, unless the leader's
//! hash shows it to be the same. It does not just drop the tail, which on a sound disk may be one
//! of the two copies of a saved write.

use raft::eraftpb::{Entry, Message, MessageType};

use super::Replica;
use super::message::LogEnd;

impl Replica {
    /// Gives the library an append for a replica that is not yet admitted. `hash` is that of the
    /// log which it continues.
    pub(super) fn step_doubting_tail(&mut self, mut append: Message, hash: Option<u64>) {
        let own_hash = self.hash_of(LogEnd { term: append.log_term, index: append.index });
        let log = &self.node.raft.raft_log;
        let compared = self.life.compared_index.max(log.committed);
        // The library rejects one that fits nowhere, and says where its log ends. The leader may
        // have kept no entry from before that.
        let skips_tail = compared < append.index
            && log.match_term(append.index, append.log_term)
            && (hash.is_none() || hash != own_hash);
        if skips_tail {
            // No entry has this term, so the library rejects the append.
            append.log_term = u64::MAX;
        } else if append.term >= self.term() + u64::from(self.leads())
            && append.index >= log.committed
            && log.match_term(append.index, append.log_term)
        {
            self.replace_lookalikes(&append.entries);
        }
        let answers_before = self.node.raft.msgs.len();
        let _ = self.node.step(append);
        let answer = self.node.raft.msgs.get_mut(answers_before);
        match answer.filter(|it| it.msg_type == MessageType::MsgAppendResponse) {
            Some(answer) if !answer.reject => self.life.compared_index = compared.max(answer.index),
            Some(answer) if skips_tail => (answer.reject_hint, answer.log_term) = (compared, 0),
            _ => {}
        }
    }

    fn replace_lookalikes(&mut self, entries: &[Entry]) {
        let log = &mut self.node.raft.raft_log;
        let context = || raft::GetEntriesContext::empty(false);
        let differs = |theirs: &Entry| {
            let own = log.entries(theirs.index, 0, context()).unwrap_or_default();
            own.first().is_some_and(|own| own.data != theirs.data)
        };
        if let Some(first) = entries.iter().position(differs) {
            log.append(&entries[first..]);
            log.persisted = log.persisted.min(entries[first].index - 1);
        }
    }
}
