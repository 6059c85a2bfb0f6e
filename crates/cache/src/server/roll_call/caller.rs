//! The thread that makes a roll call's calls, for this server and for those that ask it to.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::park_timeout;
use std::time::{Duration, Instant};

use futures_lite::future::block_on;
use futures_util::future::join_all;
use oncue::Client;

use super::relay::Ticket;
use super::roll::{CALLS_MAX, Roll};
use super::{Clearance, Cleared, Examined, Question};
use crate::admin::{Exchange, Exchanged};
use crate::server::disk::Disk;
use crate::server::exchange;
use crate::server::records::Recollection;
use crate::server::shared::Shared;
use crate::{ServerEntry, ShardMap, admin};

const CALL_TIME: Duration = Duration::from_millis(200);
const PAUSE: Duration = Duration::from_millis(50);
/// Between two rounds that cannot call all who are pending, and between two of a relay.
const LARGE_ROUND_PAUSE: Duration = Duration::from_millis(400);
/// Between two rounds for which no shard waits. A server that was passed over may still have news.
const LATE_ROUND_PAUSE: Duration = Duration::from_secs(2);

/// Blocks until the server stops.
pub(in crate::server) fn run(shared: &Shared, disk: &Disk, client: &Client, wait: Duration) {
    let mut caller =
        Caller { shared, disk, client, steward_wait: wait, told: Clearance::default() };
    let (mut call, mut relay_at) = (caller.begin(), Instant::now());
    while !shared.is_stopping() {
        caller.follow_map(&mut call);
        if Instant::now() >= relay_at && caller.relay(&call.map) {
            relay_at = Instant::now() + LARGE_ROUND_PAUSE;
        }
        if call.cleared != Cleared::All || !call.is_complete {
            caller.advance(&mut call);
        }
        park_timeout(PAUSE);
    }
}

struct Caller<'a> {
    shared: &'a Shared,
    disk: &'a Disk,
    client: &'a Client,
    steward_wait: Duration,
    /// What the engine has been told.
    told: Clearance,
}

/// One roll call.
struct Call {
    /// etcd has not confirmed the map.
    is_by_copy: bool,
    map: Arc<ShardMap>,
    digest: u64,
    panel: Option<u64>,
    /// The folder's copy has that panel too.
    is_panel_saved: bool,
    /// The folder has had a copy of one of this call's maps, so what it says of that holds for all.
    is_saved: bool,
    is_complete: bool,
    roll: Roll,
    started_at: Instant,
    next_round_at: Instant,
    /// By the steward's id.
    tickets: BTreeMap<u32, Ticket>,
    /// Says which steward is asked next.
    turn: usize,
    has_been_relayed: bool,
    cleared: Cleared,
}

impl Caller<'_> {
    fn is_map_in_doubt(&self) -> bool {
        self.shared.is_map_in_doubt.load(Ordering::Acquire)
    }

    fn begin(&self) -> Call {
        // In this order, since the doubt ends only after the confirmed map is in use.
        let (is_by_copy, map) = (self.is_map_in_doubt(), self.shared.map.load_full());
        let (mut roll, digest) = (Roll::default(), map.digest());
        roll.follow(&self.shared.name, &map, digest);
        Call {
            is_by_copy,
            panel: map.stamped_panel(),
            is_panel_saved: false,
            map,
            digest,
            is_saved: false,
            is_complete: false,
            roll,
            started_at: Instant::now(),
            next_round_at: Instant::now(),
            tickets: BTreeMap::new(),
            turn: rand::random::<u8>().into(),
            has_been_relayed: false,
            cleared: Cleared::default(),
        }
    }

    /// A start with a proof does not wait for etcd, so without etcd the roll is called by the copy
    /// of the map. What the others say then might be out of date when etcd is back, so they are
    /// asked again. So they are if the map is set back, which they no longer agree with.
    fn follow_map(&self, call: &mut Call) {
        let map = self.shared.map.load_full();
        let is_new = !Arc::ptr_eq(&map, &call.map);
        if call.is_by_copy && !self.is_map_in_doubt() || is_new && map.is_behind(&call.map) {
            *call = self.begin();
        } else if is_new {
            (call.digest, call.map) = (map.digest_since(&call.map, call.digest), map);
            let panel = call.map.stamped_panel();
            call.is_panel_saved &= std::mem::replace(&mut call.panel, panel) == panel;
            // One that is over needs nothing but those two, however large the map.
            if call.cleared != Cleared::All || !call.is_complete {
                call.roll.follow(&self.shared.name, &call.map, call.digest);
            }
        }
        let mut saved = self.disk.saved_map();
        if call.is_complete && !saved.is_complete {
            *call = self.begin();
        }
        call.is_saved |= saved.digest.is_some_and(|digest| call.roll.has_had(digest));
        call.is_complete = saved.is_complete && call.is_saved;
        // Until it restarts, a server tells nothing of a cache for which it has no service.
        let tells_all = call.is_saved && self.shared.caches().len() >= call.map.caches.len();
        saved.is_complete &= tells_all;
        saved.was_complete &= tells_all;
        call.roll.is_complete = saved.is_complete;
        let (map, is_from_etcd) =
            (Arc::clone(&call.map), !call.is_by_copy && call.map.etcd.is_some());
        call.is_panel_saved = call.is_panel_saved || self.disk.saved_panel() == call.panel;
        let saved_panel = call.panel.filter(|_| call.is_panel_saved);
        let examined = Examined {
            map,
            digest: call.digest,
            saved,
            panel: call.panel,
            saved_panel,
            is_from_etcd,
        };
        self.shared.roll_call.examined.store(Some(Arc::new(examined)));
    }

    fn advance(&mut self, call: &mut Call) {
        if Instant::now() >= call.next_round_at {
            let pause = self.call_round(call);
            call.roll.hear_of_own_records(self.own_records(&call.roll));
            let is_late = call.cleared != Cleared::default() && call.roll.is_all_in(&call.cleared);
            call.next_round_at = Instant::now() + if is_late { LATE_ROUND_PAUSE } else { pause };
            *self.shared.roll_call.silent.lock() = call.roll.awaited().cloned().collect();
            *self.shared.roll_call.ahead.lock() = call.roll.ahead().cloned();
            *self.shared.roll_call.unrecorded.lock() = call.roll.unrecorded().collect();
            if call.roll.is_unanimous()
                && let Err(error) = self.mark_complete(call)
            {
                tracing::debug!("cannot record that the copy of the map is complete: {error}");
            }
        }
        let cleared = call.roll.cleared(call.started_at.elapsed(), self.steward_wait);
        let mut clearance = self.told.clone();
        clearance.by_copy.add(&cleared);
        let cleared = call.roll.recoverable(cleared);
        if !call.is_by_copy {
            clearance.confirmed.add(&cleared);
        } else if call.map.has_recorder_quorum() {
            clearance.confirmed.add(&call.roll.confirmed_by_others(&cleared));
        }
        // Each inbox keeps its order, so the replicas have had the answers by then.
        if clearance == self.told || self.shared.submit_clearance(&clearance).is_ok() {
            self.told = clearance;
            call.cleared.add(&cleared);
        }
    }

    /// A member's record does not count.
    fn own_records(&self, roll: &Roll) -> Recollection {
        let mut own = exchange::recall(self.shared, roll.shard_ids());
        let is_void = |&id: &u64| {
            self.shared.slots.held(id).is_none() || exchange::is_member(self.shared, id)
        };
        own.lost.extend(roll.shard_ids().filter(is_void));
        own
    }

    /// The mark outlasts a restart only with a proof, which a server without replicas would lack.
    /// All agree with its map, so it is no stand-in for a disk that has some.
    fn mark_complete(&self, call: &Call) -> Result<(), Box<dyn std::error::Error>> {
        if call.roll.holds_nothing() {
            self.disk.begin_proof()?;
        }
        Ok(self.disk.mark_map_complete(call.digest)?)
    }

    /// Returns the pause before the next. While too many are pending for one round, it asks the
    /// stewards about them, one a round, since the whole fleet may be asking. It calls some itself
    /// too, so that it gets by without any steward.
    fn call_round(&self, call: &mut Call) -> Duration {
        let mut pending = call.roll.pending(!call.is_complete);
        let is_large = pending.len() > CALLS_MAX;
        let awaits_relay = !call.has_been_relayed && call.started_at.elapsed() < self.steward_wait;
        pending.truncate(if is_large && awaits_relay { 0 } else { CALLS_MAX });
        let direct = pending.iter().map(|it| (*it, exchange::own(self.shared), None));
        let stewards = call.roll.stewards();
        call.turn = (call.turn + 1) % stewards.len().max(1);
        let relayed = stewards.get(call.turn).filter(|_| is_large).map(|steward| {
            let ticket = call.tickets.get(&steward.id()).copied().unwrap_or_default();
            (steward, Exchange::default(), Some(ticket))
        });
        let mut answers = self.ask_all(direct.chain(relayed));
        for (steward, answer) in answers.split_off(pending.len()) {
            let Some(relayed) = answer.and_then(|it| it.roll_call?.relayed) else { continue };
            let groups = call.tickets.entry(steward).or_default().redeem(relayed);
            call.has_been_relayed |= groups.is_some();
            groups.iter().flatten().for_each(|(copy, servers)| call.roll.hear_of(servers, *copy));
        }
        for (server, answer) in answers {
            let taken = answer.filter(|it| exchange::take(self.shared, &it.news).is_ok());
            call.roll.hear(server, taken.as_ref().and_then(|it| Some(it.roll_call.as_ref()?.copy)));
            if let Some(Exchanged { news, lost_records: lost, tenure, panels, .. }) = taken {
                let shown = news.iter().filter(|it| it.1.committed.is_some()).map(|it| it.0);
                let kept = shown.filter(|id| !lost.contains(id)).collect();
                call.roll.hear_of_records(server, Recollection { lost, kept, tenure, panels });
            }
        }
        if is_large { LARGE_ROUND_PAUSE } else { Duration::ZERO }
    }

    /// Calls every server if anybody has asked for that, and says whether it did.
    fn relay(&self, map: &ShardMap) -> bool {
        let relay = &self.shared.roll_call.relay;
        let Some(round) = relay.lock().begin_round() else { return false };
        let all = map.servers.iter().map(|it| (it, Exchange::default(), None));
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (server, answer) in self.ask_all(all) {
            if let Some(answer) = answer.and_then(|it| it.roll_call) {
                groups.entry(answer.copy).or_default().push(server);
            }
        }
        relay.lock().end_round(round, groups.into_iter().collect());
        true
    }

    /// Returns each server's id and answer, in order.
    fn ask_all<'a>(
        &self,
        questions: impl Iterator<Item = (&'a ServerEntry, Exchange, Option<Ticket>)>,
    ) -> Vec<(u32, Option<Exchanged>)> {
        let client = &self.client.with_timeout(self.shared.distances.stretch(CALL_TIME));
        let ask = async |(server, request, ticket): (&ServerEntry, Exchange, _)| {
            let request = Exchange { roll_call: Some(Question { ticket }), ..request };
            let outcome = admin::exchange(client, &self.shared.cluster, server, &request);
            (server.id(), outcome.await.into_result().ok())
        };
        block_on(join_all(questions.map(ask)))
    }
}
