//! Whom a starting server calls, and which of its shards may go on with the answers that it has.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::{Cleared, Completeness, CopyStatus};
use crate::server::records::Recollection;
use crate::{ServerEntry, ServerState, ShardMap};

/// The most servers that one round calls, besides the stewards.
pub const CALLS_MAX: usize = 16;
/// How many of its own recent maps a server recognizes in an answer.
const DIGESTS_MAX: usize = 256;

/// Another server of the map.
struct Other {
    entry: ServerEntry,
    /// Its records say more than its map, so it is called whatever a steward says of that.
    is_recorder: bool,
    /// It is being filled, or is an heir, so it may never have recorded anything.
    is_new: bool,
    seen: Seen,
    /// As of its last answer.
    records: Recollection,
}

#[derive(Clone, Copy, Default)]
struct Seen {
    calls: u32,
    /// It has told all that it knows of this server's shards.
    has_answered: bool,
    /// It has done so itself, with its records, and not through a steward.
    has_spoken: bool,
    is_complete: bool,
    was_complete: bool,
    /// Its map had no news of any shard at all.
    agrees: bool,
    /// It agreed with a complete copy that etcd had confirmed to it.
    confirms: bool,
}

/// A shard that this server holds or is being sent.
struct Held {
    id: u64,
    members: Vec<u32>,
    newcomer: Option<u32>,
    is_volatile: bool,
    roster_version: u32,
    /// How many of its recorders make a warrant.
    quorum: usize,
}

/// What one start of a server has heard.
#[derive(Default)]
pub struct Roll {
    own_id: u32,
    /// As for the others.
    is_new: bool,
    /// This server's own copy of the map is.
    pub is_complete: bool,
    others: BTreeMap<u32, Other>,
    stewards: Vec<ServerEntry>,
    recorders: Vec<u32>,
    held: Vec<Held>,
    /// The members of each durable shard that has an inactive one, and that this server lacks.
    short_handed: BTreeSet<Vec<u32>>,
    own_records: Recollection,
    has_recorder_quorum: bool,
    panel: Option<u64>,
    version: u64,
    /// Some server has seen that panel end.
    is_set_back: bool,
    absences_max: usize,
    believes_rebooted: bool,
    /// Of the map in use, and of those before it that it is not behind.
    digests: VecDeque<u64>,
}

impl Seen {
    fn note_copy(&mut self, copy: CopyStatus, agrees: bool) {
        let is_confirmed = copy.completeness == Completeness::Confirmed;
        self.agrees |= agrees;
        self.confirms |= agrees && is_confirmed;
        self.is_complete |= is_confirmed || copy.completeness == Completeness::Complete;
        self.was_complete |= copy.completeness == Completeness::BeforeReboot;
    }
}

impl Other {
    fn is_active(&self) -> bool {
        self.entry.state.takes_shards()
    }

    fn is_silent(&self) -> bool {
        self.is_active() && !self.seen.has_answered
    }

    /// Whether it may have been a recorder, and has not shown its records.
    fn owes_records(&self) -> bool {
        !self.entry.is_released() && !self.seen.has_spoken
    }
}

impl Roll {
    /// Takes the map in use. An operator ends the wait for a server by draining it.
    pub fn follow(&mut self, name: &str, map: &ShardMap, digest: u64) {
        self.digests.truncate(DIGESTS_MAX - 1);
        self.digests.push_front(digest);
        let ids = Vec::from_iter(map.servers.iter().map(ServerEntry::id));
        let own = map.server_index(name).ok();
        self.own_id = own.map_or(0, |own| ids[own]);
        self.held.clear();
        self.short_handed.clear();
        let warrantors = map.warrantors();
        for cache in &map.caches {
            for (shard, members) in cache.shards.iter().enumerate() {
                let newcomer = cache.moves.get(&shard).map(|entry| entry.to);
                let is_member = own.is_some_and(|own| members.contains(&own));
                let is_inactive = |&it: &usize| !map.servers[it].state.takes_shards();
                if !is_member && !cache.is_volatile() && members.iter().any(is_inactive) {
                    self.short_handed.insert(members.iter().map(|&server| ids[server]).collect());
                }
                if is_member || own.is_some() && newcomer == own {
                    let roster = map.roster(cache, shard);
                    self.held.push(Held {
                        id: map.shard_id(cache, shard),
                        members: members.iter().map(|&server| ids[server]).collect(),
                        newcomer: newcomer.map(|server| ids[server]),
                        is_volatile: cache.is_volatile(),
                        roster_version: roster.version,
                        quorum: warrantors(&roster).1,
                    });
                }
            }
        }
        let recorders = Vec::from_iter(map.recorders().into_iter().map(|server| ids[server]));
        let mut before = std::mem::take(&mut self.others);
        let heirs = BTreeSet::from_iter(map.servers.iter().filter_map(|it| match &it.state {
            ServerState::ReplacedBy(heir) => Some(heir),
            _ => None,
        }));
        let is_new =
            |it: &ServerEntry| it.state == ServerState::Filling || heirs.contains(&it.name);
        let other = |(entry, &id): (&ServerEntry, &u32)| {
            let (seen, records) =
                before.remove(&id).map(|it| (it.seen, it.records)).unwrap_or_default();
            let is_new = is_new(entry);
            let (entry, is_recorder) = (entry.clone(), recorders.contains(&id));
            (id, Other { entry, is_recorder, is_new, seen, records })
        };
        self.others =
            map.servers.iter().zip(&ids).filter(|it| it.0.name != name).map(other).collect();
        self.stewards = map.stewards().into_iter().map(|it| map.servers[it].clone()).collect();
        self.recorders = recorders;
        (self.panel, self.absences_max) = (map.stamped_panel(), map.absences_max());
        self.version = map.version;
        self.has_recorder_quorum = map.has_recorder_quorum();
        self.is_new = own.is_some_and(|own| is_new(&map.servers[own]));
        self.believes_rebooted = map.believes_rebooted_servers();
        self.look_for_later_panels();
    }

    /// Whether a server's copy of the map can speak for the absent.
    fn can_speak(&self, seen: Seen) -> bool {
        seen.is_complete || seen.was_complete && self.believes_rebooted
    }

    pub(super) fn holds_nothing(&self) -> bool {
        self.held.is_empty()
    }

    /// Of the shards that it holds or is being sent.
    pub(super) fn shard_ids(&self) -> impl Iterator<Item = u64> + Clone {
        self.held.iter().map(|it| it.id)
    }

    pub(super) fn stewards(&self) -> &[ServerEntry] {
        &self.stewards
    }

    /// The servers to call, those that were called least often first. An active one is called again
    /// while it is needed to speak for the silent and cannot, as for a moment after it starts. If
    /// this server `needs_agreement`, each is also called until it has the same map. A recorder is
    /// called until some recorder has a record of each shard, and while a handover could end a
    /// wait.
    pub fn pending(&self, needs_agreement: bool) -> Vec<&ServerEntry> {
        let is_any_silent = self.silent().next().is_some();
        let (is_any_unrecorded, needs_all) = (self.unrecorded().next().is_some(), self.needs_all());
        let wants_records = is_any_unrecorded || needs_all && self.is_any_record_owed();
        let is_pending = |it: &Other| {
            let Seen { has_answered, has_spoken, agrees, .. } = it.seen;
            let falls_short =
                is_any_silent && !self.can_speak(it.seen) || wants_records && it.is_recorder;
            !has_answered
                || it.is_active() && falls_short
                || needs_agreement && !agrees && !it.entry.is_released()
                || (needs_all || it.is_recorder) && !has_spoken
                || self.is_ahead(it)
        };
        let mut pending = Vec::from_iter(self.others.iter().filter(|(_, it)| is_pending(it)));
        // Each server begins at its own place, so that all do not call the same few at once.
        pending
            .sort_by_key(|(id, it)| (it.seen.calls, !it.is_recorder, id.wrapping_sub(self.own_id)));
        pending.into_iter().map(|(_, it)| &it.entry).collect()
    }

    /// Takes the outcome of a call, once the replicas have been given its news.
    pub fn hear(&mut self, server: u32, answer: Option<CopyStatus>) {
        let agrees = answer.is_some_and(|copy| self.agrees_with(copy));
        let Some(Other { seen, .. }) = self.others.get_mut(&server) else { return };
        seen.calls = seen.calls.saturating_add(1);
        seen.has_answered |= answer.is_some();
        seen.has_spoken |= answer.is_some();
        seen.note_copy(answer.unwrap_or_default(), agrees);
    }

    /// Goes with each answer that is [heard](Self::hear).
    pub fn hear_of_records(&mut self, server: u32, records: Recollection) {
        self.is_set_back |= records.panels.has_left(self.panel);
        self.others.entry(server).and_modify(|it| it.records = records);
    }

    /// Takes this server's own, since it does not call itself. A void record counts as lost.
    pub fn hear_of_own_records(&mut self, records: Recollection) {
        self.is_set_back |= records.panels.has_left(self.panel);
        self.own_records = records;
    }

    /// Takes a steward's word that these servers have had this copy since the roll began. Those
    /// with another map than this server's must be called, since they may have news.
    pub fn hear_of(&mut self, servers: &[u32], copy: CopyStatus) {
        if !self.agrees_with(copy) {
            return;
        }
        for server in servers {
            if let Some(Other { seen, is_recorder, .. }) = self.others.get_mut(server) {
                seen.has_answered |= !*is_recorder;
                seen.note_copy(copy, true);
            }
        }
    }

    fn agrees_with(&self, copy: CopyStatus) -> bool {
        copy.digest.is_some_and(|digest| self.has_had(digest))
    }

    pub(super) fn has_had(&self, digest: u64) -> bool {
        self.digests.contains(&digest)
    }

    /// The active servers that have not answered.
    fn silent(&self) -> impl Iterator<Item = &Other> {
        self.others.values().filter(|it| it.is_silent())
    }

    /// The names of those, and of any others that were called in vain and are waited for.
    pub(super) fn awaited(&self) -> impl Iterator<Item = &String> {
        let needs_all = self.needs_all();
        let is_awaited = move |it: &&Other| {
            it.is_silent() || needs_all && it.owes_records() && it.seen.calls > 0
        };
        self.others.values().filter(is_awaited).map(|it| &it.entry.name)
    }

    /// Whether no active server knows more than the map in use, which makes that complete.
    ///
    /// A complete copy lets a recorder give warrants. But repair may have given up the very replica
    /// that an operator has trusted since. So the other two must not be all that it hears.
    pub fn is_unanimous(&self) -> bool {
        let unreleased = self.others.iter().filter(|(_, it)| !it.entry.is_released());
        let hears_outsider = |members: &Vec<u32>| {
            unreleased.clone().any(|(id, it)| it.seen.agrees && !members.contains(id))
        };
        self.others.values().all(|it| !it.is_active() || it.seen.agrees)
            && (unreleased.clone().all(|(_, it)| it.seen.agrees)
                || self.short_handed.iter().all(hears_outsider))
    }

    /// The shards that cannot have moved away unheard of, once the roll is this old.
    ///
    /// It lasts at least `steward_wait`, since servers that the map does not have cannot be asked,
    /// and a steward among them calls within that time. No server is passed over before it has been
    /// called, and has had longer than that.
    pub fn cleared(&self, age: Duration, steward_wait: Duration) -> Cleared {
        let mut unheard = self.others.values().filter(|it| !it.seen.has_answered);
        let is_any_expected = unheard.clone().any(|it| it.entry.state != ServerState::Gone);
        let wait = if is_any_expected { steward_wait * 5 / 2 } else { steward_wait };
        if age < wait || unheard.any(|it| it.seen.calls == 0) {
            return Cleared::default();
        }
        if self.silent().next().is_none() {
            return Cleared::All;
        }
        let (mut witnesses, mut lacking) = (BTreeSet::new(), BTreeSet::new());
        for (id, Other { seen, .. }) in self.others.iter().filter(|(_, it)| it.is_active()) {
            let is_witness = seen.has_answered && self.can_speak(*seen);
            if is_witness { &mut witnesses } else { &mut lacking }.insert(id);
        }
        let is_clear = |shard: &&Held| {
            // It is the members' own disks that are in doubt, so they count neither way.
            let outside = |servers: &BTreeSet<&u32>| {
                servers.len() - shard.members.iter().filter(|it| servers.contains(it)).count()
            };
            // No map need have recorded a move that is under way.
            let newcomer = shard.newcomer.and_then(|id| self.others.get(&id));
            // So many may have missed a move. But two members had a part in it, so if none of them
            // has gone back, an outsider is needed only against images of their memory.
            let is_sure = |id: &u32| {
                *id == self.own_id && self.is_complete
                    || witnesses.contains(&id) && self.others[id].seen.is_complete
            };
            let ignorant_max =
                if shard.members.iter().all(is_sure) { 0 } else { self.absences_max };
            outside(&lacking) <= self.absences_max
                && outside(&witnesses) > ignorant_max
                && !newcomer.is_some_and(Other::is_silent)
        };
        Cleared::Only(self.held.iter().filter(is_clear).map(|shard| shard.id).collect())
    }

    fn recorders_of(&self, shard: &Held) -> impl Iterator<Item = &Other> {
        let outside = self.recorders.iter().filter(|id| !shard.members.contains(id));
        outside.filter_map(|id| self.others.get(id)).filter(|it| it.is_active())
    }

    /// A newcomer may be one of its own shard's recorders.
    fn is_recorder_of(&self, shard: &Held) -> bool {
        self.recorders.contains(&self.own_id) && !shard.members.contains(&self.own_id)
    }

    /// The durable shards whose recorders have all lost their records, with the names of those.
    /// A newcomer must count as the members do, or it would withhold a vote that they wait for.
    pub(super) fn unrecorded(&self) -> impl Iterator<Item = (u64, Vec<String>)> {
        let is_lost = |shard: &&Held| {
            let has_record =
                self.is_recorder_of(shard) && !self.own_records.lost.contains(&shard.id);
            !shard.is_volatile
                && !has_record
                && self.recorders_of(shard).all(|it| it.records.lost.contains(&shard.id))
                && !self.does_without_new_recorders(shard)
        };
        let named = |shard: &Held| {
            (shard.id, Vec::from_iter(self.recorders_of(shard).map(|it| it.entry.name.clone())))
        };
        self.held.iter().filter(is_lost).map(named).filter(|(_, names)| !names.is_empty())
    }

    /// Whether the shard's recorders are all new, and it is as well guarded as before they came:
    /// by a former recorder that has shown its record, or by the rules for three servers.
    fn does_without_new_recorders(&self, shard: &Held) -> bool {
        let outsiders = self.others.iter().filter(|(id, _)| !shard.members.contains(id));
        let mut records = outsiders.map(|(_, it)| &it.records).chain([&self.own_records]);
        self.recorders_of(shard).all(|it| it.is_new)
            && (self.is_new || !self.is_recorder_of(shard))
            && (!self.has_recorder_quorum || records.any(|it| it.kept.contains(&shard.id)))
    }

    /// The version of the roster that a recorder last recorded, if it has a handover of the shard.
    fn handover(&self, records: &Recollection, shard: &Held) -> Option<u32> {
        records.tenure.as_ref()?.roster_of(self.panel, shard.id)
    }

    /// Whether no present recorder is known to stand in for all others.
    fn lacks_handover(&self, shard: &Held) -> bool {
        let own = self.is_recorder_of(shard).then_some(&self.own_records);
        let mut records = self.recorders_of(shard).map(|it| &it.records).chain(own);
        !shard.is_volatile
            && (self.is_set_back || records.all(|it| self.handover(it, shard).is_none()))
    }

    /// A handover stands in only for earlier recorders, and this map's have had successors.
    fn look_for_later_panels(&mut self) {
        let mut all = self.others.values().map(|it| &it.records).chain([&self.own_records]);
        self.is_set_back = all.any(|it| it.panels.has_left(self.panel));
    }

    fn is_ahead(&self, other: &Other) -> bool {
        !other.entry.is_released() && other.records.panels.is_ahead_of(self.panel, self.version)
    }

    /// The name of a server whose map is later, and has recorders that this one's may not even list.
    pub(super) fn ahead(&self) -> Option<&String> {
        self.others.values().find(|it| self.is_ahead(it)).map(|it| &it.entry.name)
    }

    /// Whether some shard still lacks a handover, now that all its recorders have been called.
    fn needs_all(&self) -> bool {
        let has_tried = |shard: &Held| self.recorders_of(shard).all(|it| it.seen.calls > 0);
        self.held.iter().any(|it| self.lacks_handover(it) && has_tried(it))
    }

    fn is_any_record_owed(&self) -> bool {
        self.others.values().any(Other::owes_records)
    }

    /// Whether the recorders that have not told it their records could have given a warrant by
    /// themselves. If not, one that has was among those that gave the last.
    fn awaits_recorders(&self, shard: &Held) -> bool {
        let has_told =
            |it: &&Other| self.handover(&it.records, shard) == Some(shard.roster_version);
        let untold = self.recorders_of(shard).filter(|it| !has_told(it)).count();
        self.recorders_of(shard).any(Other::owes_records)
            && untold + usize::from(self.is_recorder_of(shard)) >= shard.quorum
    }

    /// Those of the `cleared` shards that may hold a recovery election.
    pub fn recoverable(&self, cleared: Cleared) -> Cleared {
        let (is_any_owed, is_behind) = (self.is_any_record_owed(), self.ahead().is_some());
        let waits = |it: &&Held| {
            is_behind || self.awaits_recorders(it) || is_any_owed && self.lacks_handover(it)
        };
        let unheard = self.held.iter().filter(waits);
        let mut waiting = BTreeSet::from_iter(self.unrecorded().map(|it| it.0));
        waiting.extend(unheard.filter(|it| !it.is_volatile).map(|it| it.id));
        if waiting.is_empty() {
            return cleared;
        }
        let held = self.held.iter().map(|shard| shard.id);
        Cleared::Only(held.filter(|id| cleared.contains(*id) && !waiting.contains(id)).collect())
    }

    /// Those of the `cleared` shards for which this server need not read etcd itself. A server
    /// outside the shard has read it, has run ever since, and has the same map.
    pub(super) fn confirmed_by_others(&self, cleared: &Cleared) -> Cleared {
        let confirming = self.others.iter().filter(|(_, it)| it.is_active() && it.seen.confirms);
        let is_confirmed = |shard: &&Held| {
            cleared.contains(shard.id) && confirming.clone().any(|it| !shard.members.contains(it.0))
        };
        Cleared::Only(self.held.iter().filter(is_confirmed).map(|shard| shard.id).collect())
    }

    pub(super) fn is_all_in(&self, cleared: &Cleared) -> bool {
        self.held.iter().all(|shard| cleared.contains(shard.id))
    }
}
