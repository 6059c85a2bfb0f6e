//! How a recorder catches up on a shard beside a server that is written off.
//!
//! That server will never answer, so the recorder needs the word of every active server instead,
//! each of which is handed a forced epoch. A complete copy of the map gives it that for all shards
//! at once. But no copy becomes complete while any replica knows of a move that the map lacks, and
//! that move is recorded only once its shard has a warrant. So it also asks shard by shard.

use std::collections::{BTreeMap, BTreeSet};

use futures_lite::future::block_on;
use futures_util::future::join_all;
use oncue::Client;
use oncue_store::Latest;

use super::exchange::record_of;
use super::holding::all_shards;
use super::records::Records;
use super::shared::Shared;
use crate::admin::{self, Exchange, Exchanged, agrees};
use crate::{CacheEntry, ShardMap};

/// What has been said under one map, by shard id.
#[derive(Default)]
pub(super) struct Canvass(BTreeMap<u64, Question>);

struct Question {
    /// What this server knows of the shard.
    latest: Latest,
    /// The map has asked for a move, so the next roster is no news.
    is_moving: bool,
    /// The servers that have yet to agree, by their places in the map.
    awaited: BTreeSet<usize>,
}

impl Question {
    /// `None` unless a server of the shard is written off.
    fn new(
        map: &ShardMap,
        (cache, shard): (&CacheEntry, usize),
        own: usize,
        latest: Latest,
    ) -> Option<Self> {
        let newcomer = cache.moves.get(&shard).map(|entry| entry.to);
        let involved = cache.shards[shard].iter().copied().chain(newcomer);
        let is_off =
            |&it: &usize| map.servers[it].is_written_off && map.servers[it].state.is_vacating();
        involved.clone().find(is_off)?;
        let others = (0..map.servers.len()).filter(|&it| it != own);
        let is_active = |&it: &usize| map.servers[it].state.takes_shards();
        // An overruled pair must not be all that it hears, if repair has given up the rest.
        let hears_outsider =
            others.clone().any(|it| is_active(&it) && !cache.shards[shard].contains(&it));
        let asked =
            others.filter(|it| is_active(it) || !hears_outsider && !map.servers[*it].is_released());
        let awaited = asked.chain(involved).filter(|it| *it != own && !is_off(it)).collect();
        Some(Self { latest, is_moving: newcomer.is_some(), awaited })
    }

    fn hear(&mut self, shard_id: u64, server: usize, answer: &Exchanged) {
        let mut expected = self.latest;
        expected.roster.version += u32::from(self.is_moving);
        let is_sure = answer.unsure_of.as_ref().is_some_and(|it| !it.contains(&shard_id));
        if is_sure && agrees(&(shard_id, expected.into()), &answer.news) {
            self.awaited.remove(&server);
        }
    }
}

impl Canvass {
    /// Calls each server whose word it still lacks.
    pub(super) fn make_round(
        &mut self,
        shared: &Shared,
        client: &Client,
        (map, records): (&ShardMap, &Records),
    ) {
        let Ok(own) = map.server_index(&shared.name) else { return };
        if !map.servers.iter().any(|it| it.is_written_off) {
            return;
        }
        let mut before = std::mem::take(&mut self.0);
        for (cache, shard) in all_shards(map).filter(|it| !it.0.shards[it.1].contains(&own)) {
            let id = map.shard_id(cache, shard);
            let latest = record_of(shared, records, (id, map.latest(cache, shard))).1.latest;
            if !shared.vouching.lock().is_sure_of((id, latest.epoch)) {
                let open = before.remove(&id).filter(|it| it.latest == latest);
                let open = open.or_else(|| Question::new(map, (cache, shard), own, latest));
                self.0.extend(open.map(|it| (id, it)));
            }
        }
        let shards = self.0.iter().map(|(&id, it)| (id, it.latest.into())).collect();
        let request = &Exchange { shards, ..Exchange::default() };
        let awaited = BTreeSet::from_iter(self.0.values().flat_map(|it| &it.awaited).copied());
        let ask = async |server: usize| {
            let outcome = admin::exchange(client, &shared.cluster, &map.servers[server], request);
            Some((server, outcome.await.into_result().ok()?))
        };
        for (server, answer) in block_on(join_all(awaited.into_iter().map(ask))).iter().flatten() {
            self.0.iter_mut().for_each(|(&id, question)| question.hear(id, *server, answer));
        }
        for (&id, question) in self.0.iter().filter(|(_, it)| it.awaited.is_empty()) {
            shared.vouching.lock().catch_up((id, question.latest.epoch));
        }
    }
}

#[cfg(test)]
mod tests {
    use oncue_store::Epoch;

    use super::*;
    use crate::{MoveEntry, ServerEntry, ServerState};

    /// Shard 0 is on s0, s1 and s2, and moves to s3. s5 has been drained, and s4 asks.
    fn question(is_written_off: bool) -> Option<Question> {
        let entry =
            |it: u16| ServerEntry::new(format!("s{it}"), ([127, 0, 0, 1], 7400 + it).into());
        let servers = Vec::from_iter((0..7).map(entry));
        let mut map = ShardMap::spread(servers, &["test"], 1);
        map.caches[0].moves.insert(0, MoveEntry { rank: 0, to: 3, is_called_off: false });
        [0, 2, 5].into_iter().for_each(|it| map.servers[it].state = ServerState::Draining);
        map.servers[2].is_written_off = is_written_off;
        let latest = Latest { epoch: Epoch::FIRST, ..map.latest(&map.caches[0], 0) };
        Question::new(&map, (&map.caches[0], 0), 4, latest)
    }

    #[test]
    fn only_a_written_off_server_is_passed_over_and_every_active_one_speaks_in_its_place() {
        assert!(question(false).is_none());
        assert_eq!(question(true).unwrap().awaited, BTreeSet::from([0, 1, 3, 6]));
    }

    #[test]
    fn a_later_epoch_a_second_move_or_a_doubt_is_no_agreement() {
        let agrees = |moves: u32, epoch: Epoch, unsure_of: &[u64]| {
            let mut question = question(true).unwrap();
            let mut latest = Latest { epoch, ..question.latest };
            latest.roster.version += moves;
            let answer = Exchanged {
                news: vec![(9, latest.into())],
                unsure_of: Some(unsure_of.into()),
                ..Exchanged::default()
            };
            question.hear(9, 6, &answer);
            !question.awaited.contains(&6)
        };
        assert!(agrees(0, Epoch::FIRST, &[]) && agrees(1, Epoch::FIRST, &[]));
        assert!(!agrees(0, Epoch::FIRST.next(7).unwrap(), &[]));
        assert!(!agrees(2, Epoch::FIRST, &[]));
        assert!(!agrees(0, Epoch::FIRST, &[9]));
    }
}
