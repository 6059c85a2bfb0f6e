//! Copying the last entries of a replica that is moving in or out, before an epoch begins.
//!
//! Such a replica is no member, so it cannot be chosen, but it may have the last copy of a saved
//! write. A member copies those entries only once the operator has told it to await a new epoch.
//! It then takes no more part in the old one, where a longer log would hide that its disk is old.

use raft::GetEntriesContext;
use raft::eraftpb::{Message, MessageType};

use super::message::{Body, RaftMessage, Standing};
use super::{MESSAGE_BYTES_MAX, Replica};

impl Replica {
    fn wants_entries_of(&self, sender: &Standing) -> bool {
        self.promises.awaited_epoch > self.promises.epoch
            && sender.epoch == self.promises.epoch
            && !self.roster().members.contains(&sender.member)
            && sender.log_end > self.log_end()
    }

    /// Takes any envelope, since the two need not have a roster in common.
    pub(super) fn exchange_last_entries(&mut self, sender: &Standing, body: &Body) {
        match body {
            &Body::EntriesRequest { after } => self.send_entries(sender, after),
            _ if !self.wants_entries_of(sender) => {}
            Body::Entries(append) => self.take_entries(sender, append.clone()),
            _ => self.ask_for_entries(sender),
        }
    }

    fn ask_for_entries(&mut self, sender: &Standing) {
        self.copied_index = self.copied_index.max(self.node.raft.raft_log.committed);
        self.post_to(sender.member, None, Body::EntriesRequest { after: self.copied_index });
    }

    fn send_entries(&mut self, to: &Standing, index: u64) {
        let (log, context) = (&self.node.raft.raft_log, GetEntriesContext::empty(false));
        let entries = log.entries(index.saturating_add(1), MESSAGE_BYTES_MAX as u64, context);
        let (Ok(log_term), Ok(entries)) = (log.term(index), entries) else { return };
        let (msg_type, entries) = (MessageType::MsgAppend, entries.into());
        let append = Message { msg_type, log_term, index, entries, ..Message::default() };
        let mut append = RaftMessage::from_library(append).expect("appends cross the network");
        append.hash = self.node.store().hash_at(index);
        self.post_to(to.member, None, Body::Entries(append));
    }

    /// As in Raft, whatever conflicts with a more advanced log was never committed.
    fn take_entries(&mut self, sender: &Standing, append: RaftMessage) {
        self.drain_library();
        let (before, hash) = (append.before(), append.hash);
        let entries = append.into_library(raft::INVALID_ID, raft::INVALID_ID).entries;
        let is_next =
            before.index == self.copied_index && before.index >= self.node.raft.raft_log.committed;
        let continues = hash.is_some() && hash == self.node.store().hash_at(before.index);
        let Some(last) = entries.last().filter(|_| is_next && continues) else { return };
        self.raise_term(last.term);
        let log = &mut self.node.raft.raft_log;
        if log.maybe_append(before.index, before.term, log.committed, &entries).is_some() {
            self.copied_index = last.index;
            self.ask_for_entries(sender);
        }
    }
}
