//! [Rebuffs](crate::Replica::rebuff) that wait for the next call of the link that drew them.

use std::collections::{BTreeMap, VecDeque};

use super::frames::Sender;
use crate::{decode, encode};

/// A rebuff that finds no room is drawn again by the next heartbeat.
const LINKS_MAX: usize = 32;
const ENVELOPES_MAX: usize = 128;

/// Encoded envelopes, by the link that they are for. The oldest link is first.
#[derive(Default)]
pub struct Rebuffs(VecDeque<(u64, BTreeMap<Sender, Vec<u8>>)>);

impl Rebuffs {
    /// Whether none waits.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn add(&mut self, link_id: u64, sender: Sender, envelope: Vec<u8>) {
        let mut envelopes = self.remove(link_id).unwrap_or_default();
        if envelopes.len() < ENVELOPES_MAX {
            envelopes.insert(sender, envelope);
        }
        if self.0.len() == LINKS_MAX {
            self.0.pop_front();
        }
        self.0.push_back((link_id, envelopes));
    }

    /// Takes all those of `other`.
    pub fn append(&mut self, other: &mut Self) {
        for (link_id, envelopes) in other.0.drain(..) {
            envelopes.into_iter().for_each(|(sender, it)| self.add(link_id, sender, it));
        }
    }

    /// Takes those for this link, as the response to its call.
    pub fn respond(&mut self, link_id: u64) -> Option<Vec<u8>> {
        self.remove(link_id).map(|envelopes| encode(&envelopes))
    }

    /// The envelopes in a response, by their shard's id and their sender's rank.
    pub fn read(response: &[u8]) -> BTreeMap<Sender, &[u8]> {
        decode(response).unwrap_or_default()
    }

    fn remove(&mut self, link_id: u64) -> Option<BTreeMap<Sender, Vec<u8>>> {
        let at = self.0.iter().position(|(id, _)| *id == link_id)?;
        self.0.remove(at).map(|(_, envelopes)| envelopes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_latest_links_are_answered_and_each_once() {
        let mut rebuffs = Rebuffs::default();
        for link_id in 0..=LINKS_MAX as u64 {
            (0..200).for_each(|shard_id| rebuffs.add(link_id, (shard_id, 2), vec![link_id as u8]));
        }
        let response = rebuffs.respond(1).unwrap();
        let envelopes = Rebuffs::read(&response);
        assert_eq!((envelopes.len(), envelopes[&(7, 2)]), (ENVELOPES_MAX, &[1][..]));
        assert_eq!([0, 1].map(|link_id| rebuffs.respond(link_id)), [None, None]);
    }
}
