//! Keeping a host's key in etcd, and the host's part in keeping its service's [`Record`].

use std::cell::Cell;
use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::Instant;

use oncue::Serving;
use oncue_etcd::api::{Client, Compare, Event, KeyValue, Keys, Status, Step, Txn};

use super::keeper::{Keeper, own_leases};
use super::keys::{HostValue, Stored, record_key, survey};
use super::record::Record;
use super::watcher::{Listener, Subscription};
use super::{LEASE_TIME, Lease, RETURN_TIME, Registry};
use crate::{Error, Shards};

/// One host that is listed is enough to show that a service is not new.
const KEYS_SAMPLED: usize = 8;

impl Registry {
    pub(crate) fn announce(
        &self,
        service: &str,
        address: SocketAddr,
        shards: Shards,
        serving: Weak<Serving>,
    ) -> Result<Lease, Error> {
        let (folder, doubt) = (self.folder(service), Arc::default());
        let keys = [format!("{folder}/{address}"), record_key(&folder)];
        let lease = self.keeper.add(Entry {
            key: keys[0].clone(),
            folder,
            shards,
            serving,
            doubt: Arc::clone(&doubt),
            checked_on: Cell::default(),
            written_at: Cell::default(),
            listed_since: Cell::new(Instant::now()),
            known: Cell::default(),
            held_back: Cell::default(),
        });
        for (key, keeper) in keys.into_iter().zip([None, Some(self.keeper.clone())]) {
            let alarm = Alarm { doubt: Arc::downgrade(&doubt), keeper };
            self.watcher.add(Subscription::new(Keys::one(key), alarm))?;
        }
        Ok(lease)
    }
}

/// What has happened since an entry's last check began.
#[derive(Default)]
struct Doubt {
    has_changed: AtomicBool,
    has_hastened_keeper: AtomicBool,
}

/// Has an entry checked at the next renewal.
struct Alarm {
    doubt: Weak<Doubt>,
    /// To bring that renewal forward, since calls may be waiting for this host to acknowledge.
    keeper: Option<Keeper>,
}

impl Listener for Alarm {
    fn is_wanted(&self) -> bool {
        self.doubt.strong_count() > 0
    }

    fn replace(&mut self, _: &[KeyValue]) {
        let Some(doubt) = self.doubt.upgrade() else { return };
        doubt.has_changed.store(true, SeqCst);
        if let Some(keeper) = &self.keeper
            && !doubt.has_hastened_keeper.swap(true, SeqCst)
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
    pub(super) folder: String,
    shards: Shards,
    /// It ends with the announcement, which this may outlast for as long as etcd is silent.
    serving: Weak<Serving>,
    doubt: Arc<Doubt>,
    /// The process's lease at the last check, if that succeeded.
    checked_on: Cell<Option<i64>>,
    /// The revision of its last write. Until it has written, or from before that revision,
    /// another's key at this address is that of a host which had it earlier.
    written_at: Cell<Option<i64>>,
    /// When it last found its key not as it had left it. etcd may have lost other hosts' keys too.
    listed_since: Cell<Instant>,
    /// All that it has heard. Until it first hears, it answers any caller of its own count, so that
    /// a host can restart while etcd is down.
    known: Cell<Record>,
    /// While it [must wait](Self::must_wait): the process's lease, and when that wait began.
    held_back: Cell<Option<(i64, Instant)>>,
}

impl Entry {
    pub(super) fn doubt(&self) {
        self.doubt.has_hastened_keeper.store(false, SeqCst);
        self.doubt.has_changed.store(true, SeqCst);
    }

    pub(super) fn known(&self) -> Record {
        self.known.get()
    }

    pub(super) fn needs_check(&self, lease: i64) -> bool {
        self.doubt.has_changed.load(SeqCst)
            || self.checked_on.get() != Some(lease)
            || self.known().next.is_some()
            || self.held_back.get().is_some()
    }

    /// Has the host decline the callers that `record` has put out of date.
    pub(super) fn hear(&self, record: Record) {
        self.known.set(self.known().merge(record));
        let rank_min = self.known().rank_min(self.shards.count);
        self.serving.upgrade().inspect(|serving| serving.require_changes(rank_min));
    }

    /// Learns the record, and writes this host's key if that is gone, wrong or out of date. `kin`
    /// are all the process's announcements of this service. One that this has replaced may still
    /// be answering, so the acknowledgement must hold for that too.
    pub(super) async fn check(
        &self,
        client: &Client,
        lease: i64,
        kin: &[&Self],
    ) -> Result<(), Status> {
        self.doubt.has_hastened_keeper.store(false, SeqCst);
        self.doubt.has_changed.store(false, SeqCst);
        self.checked_on.set(None);
        while !self.try_check(client, lease, kin).await? {}
        self.checked_on.set(Some(lease));
        Ok(())
    }

    /// Returns false if the record has changed meanwhile.
    async fn try_check(&self, client: &Client, lease: i64, kin: &[&Self]) -> Result<bool, Status> {
        let own = client.get(Keys::one(&self.key)).await?.pairs.pop();
        let stored = self.exchange_record(client, kin).await?;
        if self.must_wait(client, lease).await? {
            return Ok(true);
        }
        let written_at = self.written_at.get();
        if own.as_ref().is_none_or(|it| Some(it.mod_revision) != written_at) {
            self.listed_since.set(Instant::now());
        }
        let acknowledged = Some(self.known().latest());
        let value = HostValue { shards: self.shards.clone(), acknowledged };
        let is_sound = |pair: KeyValue| match (HostValue::of(&pair), pair.lease) {
            (None, _) | (_, 0) => false,
            (Some(found), its) if its == lease => found == value && stored.is_answered_by(&pair),
            // A later announcement of this address is left alone, or the two would take turns.
            (Some(found), its) => {
                Some(pair.mod_revision) >= written_at
                    && !own_leases(lease).contains(&its)
                    && !found.shards.served.is_empty()
            }
        };
        if !(written_at.is_some() && own.is_some_and(is_sound)) {
            // Listed without the record, a host of one shard would pass for a new service.
            let write = Step::put(&self.key, value.encode(), Some(lease));
            let written = stored.if_unchanged(client, &self.folder, write).await?;
            self.written_at.set(written.or(written_at));
            return Ok(written.is_some());
        }
        if self.known().next.is_some() && self.listed_since.get().elapsed() >= RETURN_TIME {
            // The command may have been interrupted, and no caller is answered until this is done.
            let (stored, status) = survey(client, &self.folder).await?;
            if let Some(record) = status.switched() {
                stored.replace(client, &self.folder, record).await?;
            }
        }
        Ok(true)
    }

    /// Callers use a host of one shard with no command. So the first gives the hosts of a sharded
    /// service time to bring their count back, in case etcd has lost it.
    async fn must_wait(&self, client: &Client, lease: i64) -> Result<bool, Status> {
        let mut is_first =
            self.shards.count == 1 && self.written_at.get().is_none() && self.known().is_unset();
        if is_first {
            let pairs = client.get_first(KEYS_SAMPLED, Keys::under(&self.folder)).await?.pairs;
            is_first = pairs.iter().filter_map(HostValue::of).all(|it| it.shards.count != 1);
        }
        // A lease that has been lost may have gone with the rest of etcd's data.
        let wait = self.held_back.get().filter(|it| it.0 == lease);
        let wait = wait.unwrap_or((lease, Instant::now()));
        self.held_back.set(Some(wait).filter(|it| is_first && it.1.elapsed() < RETURN_TIME));
        Ok(self.held_back.get().is_some())
    }

    /// Leaves etcd and the process each knowing all that the other does.
    async fn exchange_record(&self, client: &Client, kin: &[&Self]) -> Result<Stored, Status> {
        loop {
            let stored =
                Stored::among(&client.get(Keys::one(record_key(&self.folder))).await?.pairs);
            let known = kin.iter().map(|it| it.known()).fold(stored.record(), Record::merge);
            kin.iter().for_each(|it| it.hear(known));
            if known == stored.record() {
                return Ok(stored);
            }
            stored.replace(client, &self.folder, known).await?;
        }
    }

    /// A key that vanishes may only have lost its lease, so callers are slow to believe that. A
    /// host that leaves says instead that it serves nothing, and lets that run out. It says nothing
    /// over a later announcement of its address, which is on another process's lease.
    pub(super) async fn withdraw(&self, client: &Client, held: i64) -> Result<(), Status> {
        if self.held_back.get().is_some() {
            // Its key would let the next host pass without waiting.
            return Ok(());
        }
        let nothing = HostValue { shards: Shards::of(self.shards.count, []), acknowledged: None };
        let lease = client.grant_lease(None, LEASE_TIME).await?;
        let write = Step::put(&self.key, nothing.encode(), Some(lease));
        let write_if_on = |leases| Txn::new(Compare::lease_in(&self.key, leases), [write.clone()]);
        // A key that is gone counts as having no lease.
        let otherwise = vec![Step::txn(write_if_on(0..1))];
        client.txn(Txn { otherwise, ..write_if_on(own_leases(held)) }).await?;
        // This may be the last host that knows what an emptied etcd has lost.
        self.exchange_record(client, &[self]).await.map(drop)
    }
}
