//! Keeping a host's key in etcd.

use std::cell::{Cell, RefCell};
use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use oncue::Serving;
use oncue_etcd::Etcd;
use oncue_etcd::api::{Client, Compare, Event, KeyValue, Keys, Status, Step, Txn};

use super::division::{self, Division, Occasion};
use super::follow::shards;
use super::keeper::{Keeper, own_leases};
use super::record;
use super::watcher::{Listener, Subscription};
use super::{LEASE_TIME, Lease, Registry};
use crate::{Error, Shards};

/// A host that has left a gap looks so often whether callers have been moved, before it drains.
/// That takes half a second, and longer at a slow etcd, as a roll call does.
const ROLL_CALL_LOOKS: u32 = 40;
/// The process's lease is not renewed meanwhile.
const ROLL_CALL_TIME_MAX: Duration = Duration::from_secs(5);
const ROLL_CALL_STEP: Duration = Duration::from_millis(12);

impl Registry {
    pub(crate) fn announce(
        &self,
        service: &str,
        address: SocketAddr,
        shards: Shards,
        serving: Weak<Serving>,
    ) -> Result<Lease, Error> {
        let (folder, is_in_doubt) = (self.folder(service), Arc::default());
        let keys = [format!("{folder}/{address}"), format!("{folder}/{}", record::KEY)];
        let is_on_call = Arc::default();
        let lease = self.keeper.add(Entry {
            key: keys[0].clone(),
            folder,
            shards,
            serving,
            is_in_doubt: Arc::clone(&is_in_doubt),
            is_on_call: Arc::clone(&is_on_call),
            answered: Cell::default(),
            checked_on: Cell::default(),
            has_written: Cell::default(),
            division: RefCell::default(),
        });
        for (key, on_call) in keys.into_iter().zip([None, Some((is_on_call, self.keeper.clone()))])
        {
            let alarm = Alarm { is_in_doubt: Arc::downgrade(&is_in_doubt), on_call };
            self.watcher.add(Subscription::new(Keys::one(key), alarm))?;
        }
        Ok(lease)
    }
}

/// Has an entry checked at the next renewal. Callers have heard of a new division by then, so no
/// host declines one that is only a moment behind.
struct Alarm {
    is_in_doubt: Weak<AtomicBool>,
    /// A host that is waiting to be used is checked at once, since this may be a roll call.
    on_call: Option<(Arc<AtomicBool>, Keeper)>,
}

impl Listener for Alarm {
    fn is_wanted(&self) -> bool {
        self.is_in_doubt.strong_count() > 0
    }

    fn replace(&mut self, _: &[KeyValue]) {
        self.is_in_doubt.upgrade().inspect(|is_in_doubt| is_in_doubt.store(true, SeqCst));
        if let Some((is_on_call, keeper)) = &self.on_call
            && is_on_call.swap(false, SeqCst)
        {
            keeper.hasten();
        }
    }

    fn change(&mut self, _: &Event) {
        self.replace(&[]);
    }
}

/// One announcement.
pub(super) struct Entry {
    pub(super) key: String,
    folder: String,
    shards: Shards,
    /// It ends with the announcement, which this may outlast for as long as etcd is silent.
    serving: Weak<Serving>,
    /// Its key, or that of the division, has changed since the last check began.
    is_in_doubt: Arc<AtomicBool>,
    /// Its division is not in use, and it has not hastened the keeper since its last check.
    is_on_call: Arc<AtomicBool>,
    /// The open roll call, if it has answered that.
    answered: Cell<Option<i64>>,
    /// The process's lease at the last check, if that succeeded.
    checked_on: Cell<Option<i64>>,
    /// Until then, another's key at this address is that of a host which had it earlier.
    has_written: Cell<bool>,
    division: RefCell<Division>,
}

impl Entry {
    pub(super) fn doubt(&self) {
        self.is_in_doubt.store(true, SeqCst);
    }

    /// etcd has just renewed the lease.
    pub(super) fn note_contact(&self) {
        self.division.borrow_mut().note_contact(Instant::now());
    }

    pub(super) fn needs_check(&self, lease: i64) -> bool {
        self.is_in_doubt.load(SeqCst)
            || self.checked_on.get() != Some(lease)
            || self.division.borrow().needs_look(Instant::now())
    }

    /// Replaces a key that has been deleted or overwritten, and learns which division is in use.
    pub(super) async fn check(
        &self,
        client: &Client,
        lease: i64,
        is_new: bool,
    ) -> Result<(), Status> {
        self.note_if_on_call();
        self.is_in_doubt.store(false, SeqCst);
        self.checked_on.set(None);
        let found = client.get(Keys::one(&self.key)).await?;
        if self.has_written.get() && found.pairs.iter().any(|it| self.is_sound(it, lease)) {
            self.settle(client, Occasion::Routine).await?;
        } else {
            // The first look keeps callers with the division that was here before this host.
            self.settle(client, Occasion::Returning).await?;
            let write = Step::put(&self.key, encode(&self.shards), Some(lease));
            client.txn(Txn::new([], [write])).await?;
            let replaced = found.pairs.iter().find_map(shards).map(|it| it.count);
            let replaced = replaced.filter(|&count| count != self.shards.count);
            let occasion = if is_new { Occasion::Change { replaced } } else { Occasion::Returning };
            self.settle(client, occasion).await?;
            self.has_written.set(true);
        }
        self.answer_roll_call(client, lease).await?;
        self.checked_on.set(Some(lease));
        if let Some(serving) = self.serving.upgrade() {
            // A caller that cannot reach etcd may still use a division that the others have left.
            serving.require_changes(self.division.borrow().changes_needed(self.shards.count));
        }
        Ok(())
    }

    fn note_if_on_call(&self) {
        self.is_on_call.store(self.division.borrow().is_other_than(self.shards.count), SeqCst);
    }

    /// The host whose answer makes its division whole moves the callers there.
    async fn answer_roll_call(&self, client: &Client, lease: i64) -> Result<(), Status> {
        let roll_call = self.division.borrow().to_answer(self.shards.count);
        if roll_call.is_some() && roll_call != self.answered.get() {
            let write = Step::put(&self.key, encode(&self.shards), Some(lease));
            client.txn(Txn::new(Compare::lease_in(&self.key, own_leases(lease)), [write])).await?;
            self.settle(client, Occasion::Routine).await?;
        }
        self.answered.set(roll_call);
        Ok(())
    }

    /// A later announcement of this address is left alone, or the two would take turns.
    fn is_sound(&self, pair: &KeyValue, lease: i64) -> bool {
        shards(pair).is_some_and(|shards| match pair.lease {
            0 => false,
            its_lease if its_lease == lease => shards == self.shards,
            other => !own_leases(lease).contains(&other) && !shards.served.is_empty(),
        })
    }

    /// Whether it might leave a gap that the waiting hosts cannot fill yet.
    pub(super) async fn must_stay(
        &self,
        client: &Client,
        has_stayed: bool,
    ) -> Result<bool, Status> {
        let known = self.division.borrow().agreed;
        division::is_change_held(client, (&self.folder, self.shards.count), known, has_stayed).await
    }

    /// A key that vanishes may only have lost its lease, so callers are slow to believe that. A
    /// host that leaves says instead that it serves nothing, and lets that run out. It says nothing
    /// over a later announcement of its address, which is on another process's lease.
    pub(super) async fn withdraw(&self, client: &Client, held: i64) -> Result<(), Status> {
        let nothing = encode(&Shards::of(self.shards.count, []));
        let write =
            Step::put(&self.key, nothing, Some(client.grant_lease(None, LEASE_TIME).await?));
        let write_if_on = |leases| Txn::new(Compare::lease_in(&self.key, leases), [write.clone()]);
        // A key that is gone counts as having no lease.
        let otherwise = vec![Step::txn(write_if_on(0..1))];
        client.txn(Txn { otherwise, ..write_if_on(own_leases(held)) }).await?;
        self.settle(client, Occasion::Leaving).await
    }

    /// Returns when the roll call that a withdrawal found or made has ended, or has had its time.
    pub(super) fn await_roll_call(&self, etcd: &Etcd, on_answer: impl Fn()) {
        let (key, since) = (format!("{}/{}", self.folder, record::KEY), Instant::now());
        let mut roll_call = self.division.borrow().roll_call;
        for _ in 0..ROLL_CALL_LOOKS {
            if roll_call.is_none() || since.elapsed() > ROLL_CALL_TIME_MAX {
                break;
            }
            on_answer();
            std::thread::sleep(ROLL_CALL_STEP);
            let found = etcd.call(async |client| client.get(Keys::one(&key)).await);
            roll_call = found.ok().and_then(|it| it.pairs.iter().find_map(record::roll_call));
        }
    }

    async fn settle(&self, client: &Client, occasion: Occasion) -> Result<(), Status> {
        let mut division = self.division.borrow().clone();
        let result = division.settle(client, (&self.folder, self.shards.count), occasion).await;
        self.division.replace(division);
        self.note_if_on_call();
        result
    }
}

fn encode(shards: &Shards) -> String {
    toml::to_string(shards).expect("shards are plain numbers")
}
