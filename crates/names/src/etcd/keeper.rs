//! The one lease that holds all of a process's keys, and the thread that renews it.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender};
use std::time::{Duration, Instant};

use oncue_etcd::api::{Client, Status};
use oncue_etcd::{Backoff, ErrorKind, Etcd};
use parking_lot::Mutex;

use super::announce::Entry;
use super::watcher::Watcher;
use super::{LEASE_TIME, renewal_wait, retry_wait};
use crate::Error;

/// A withdrawal waits its turn while the thread is busy with a slow etcd, but not once etcd has
/// been silent for this long. So a process with many announcements waits once in an outage.
const SILENCE_MAX: Duration = Duration::from_secs(10);
/// Later in an outage a withdrawal still gets this long, since etcd may be back.
const WITHDRAW_TIME: Duration = Duration::from_secs(1);

/// A process's leases have IDs from one block of this size, so that it knows its earlier ones.
const LEASE_BLOCK: i64 = 1 << 20;

/// The IDs that the process which holds `lease` uses.
pub(super) fn own_leases(lease: i64) -> Range<i64> {
    let first = lease - lease % LEASE_BLOCK;
    first..first + LEASE_BLOCK
}

enum Order {
    Add(u64, Box<Entry>),
    Withdraw(u64),
    Renew,
}

/// The thread closes an order's channel once it has carried that out. An entry has only two orders,
/// and the first is waited for, and it asks for one renewal between two checks. That bounds the
/// queue.
#[derive(Clone)]
pub(super) struct Keeper {
    orders: Sender<(Order, SyncSender<()>)>,
    /// When etcd last answered the thread.
    heard_at: Arc<Mutex<Option<Instant>>>,
}

/// One entry's place on the lease. Dropping it withdraws the entry.
pub(crate) struct Lease(Keeper, u64);

impl Drop for Lease {
    fn drop(&mut self) {
        self.0.order(Order::Withdraw(self.1), WITHDRAW_TIME);
    }
}

impl Keeper {
    /// The thread ends with the last clone and the last [`Lease`].
    pub(super) fn start(watcher: Arc<Watcher>) -> Result<Self, Error> {
        let (sender, orders) = mpsc::channel();
        let holder = Holder::default();
        let heard_at = Arc::clone(&holder.heard_at);
        crate::spawn("oncue-announce", move || holder.run(&watcher.etcd, &orders))?;
        Ok(Self { orders: sender, heard_at })
    }

    /// Blocks for one try.
    pub(super) fn add(&self, entry: Entry) -> Lease {
        let id = rand::random();
        self.order(Order::Add(id, entry.into()), Duration::MAX);
        Lease(self.clone(), id)
    }

    /// Brings the next renewal forward, and does not wait for it.
    pub(super) fn hasten(&self) {
        self.order(Order::Renew, Duration::ZERO);
    }

    /// Waits until it is carried out, or `patience` is over and etcd has been silent for
    /// [`SILENCE_MAX`]. With no patience, it returns.
    fn order(&self, order: Order, patience: Duration) {
        let (done, wait) = mpsc::sync_channel(1);
        if self.orders.send((order, done)).is_ok() {
            let mut left = patience;
            while !left.is_zero() && wait.recv_timeout(left) == Err(RecvTimeoutError::Timeout) {
                left = silence_left(&self.heard_at);
            }
        }
    }
}

/// How much longer a silent etcd is waited for.
fn silence_left(heard_at: &Mutex<Option<Instant>>) -> Duration {
    heard_at.lock().map_or(Duration::ZERO, |at| SILENCE_MAX.saturating_sub(at.elapsed()))
}

/// The keeper's thread.
#[derive(Default)]
struct Holder {
    /// Oldest first, by their ids. Of those that have one key, only the last counts.
    entries: Vec<(u64, Box<Entry>)>,
    /// Withdrawals that etcd has yet to hear of, by their keys. The lease would keep them listed.
    leaving: BTreeMap<String, Box<Entry>>,
    /// It is noted before it is used, since a write that times out may still be applied.
    lease: Cell<Option<i64>>,
    /// A key on that lease has been withdrawn. A late write, or a restore of etcd, can put the key
    /// back, and renewals would then keep it for ever. So the others move to a new lease.
    is_lease_spent: Cell<bool>,
    backoff: Backoff,
    is_troubled: bool,
    heard_at: Arc<Mutex<Option<Instant>>>,
}

impl Holder {
    fn run(mut self, etcd: &Etcd, orders: &Receiver<(Order, SyncSender<()>)>) {
        let mut renew_at = Instant::now();
        loop {
            let is_idle = self.entries.is_empty();
            let wait = if is_idle { Duration::MAX } else { renew_at - Instant::now() };
            match orders.recv_timeout(wait) {
                Ok((Order::Add(id, entry), _done)) => {
                    self.leaving.remove(&entry.key);
                    self.entries.push((id, entry));
                    renew_at = self.renew(etcd);
                }
                Ok((Order::Withdraw(id), _done)) => self.withdraw(etcd, id),
                Ok((Order::Renew, _)) if is_idle => {}
                Ok((Order::Renew, _)) | Err(RecvTimeoutError::Timeout) => {
                    renew_at = self.renew(etcd)
                }
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    /// Returns when to renew again.
    fn renew(&mut self, etcd: &Etcd) -> Instant {
        let result = match self.renew_and_check(etcd) {
            Err(error) if error.kind() != ErrorKind::Refused => Err(error),
            result => result.and(self.finish_withdrawals(etcd)),
        };
        match (&result, std::mem::replace(&mut self.is_troubled, result.is_err())) {
            (Err(error), false) => {
                tracing::warn!("cannot announce this host, and will keep trying: {error}");
            }
            (Ok(()), true) => {
                tracing::info!("this host is announced");
                self.backoff.reset();
            }
            _ => {}
        }
        let wait = result.err().map(|error| retry_wait(&mut self.backoff, &error));
        Instant::now() + wait.unwrap_or_else(renewal_wait)
    }

    fn renew_and_check(&self, etcd: &Etcd) -> Result<(), oncue_etcd::Error> {
        let lease = etcd.call(async |client| self.live_lease(client).await)?;
        self.note_answer();
        let (mut keys, mut result) = (BTreeSet::new(), Ok(()));
        let latest = self.entries.iter().rev().filter(|(_, entry)| keys.insert(&entry.key));
        for (_, entry) in latest.filter(|(_, entry)| entry.needs_check(lease)) {
            let kin = Vec::from_iter(self.kin_of(entry));
            // Many checks at a slow etcd would outlast one renewal.
            let checked = etcd.call(async |client| {
                let lease = self.live_lease(client).await?;
                entry.check(client, lease, &kin).await
            });
            match checked {
                // etcd may refuse only this service's keys.
                Err(error) if error.kind() == ErrorKind::Refused => result = Err(error),
                checked => checked?,
            }
            self.note_answer();
        }
        result
    }

    /// The announcements of the same service.
    fn kin_of<'a>(&'a self, entry: &'a Entry) -> impl Iterator<Item = &'a Entry> {
        self.entries.iter().map(|it| &*it.1).filter(|it| it.folder == entry.folder)
    }

    /// Renews the lease, and replaces one that has run out or is spent.
    async fn live_lease(&self, client: &Client) -> Result<i64, Status> {
        if let Some(lease) = self.lease.get()
            && client.renew_lease(lease).await?
            && !self.is_lease_spent.get()
        {
            return Ok(lease);
        }
        let ids = self.lease.get().map_or(LEASE_BLOCK..i64::MAX - LEASE_BLOCK, own_leases);
        let lease = client.grant_lease(Some(rand::random_range(ids)), LEASE_TIME).await?;
        self.lease.set(Some(lease));
        self.is_lease_spent.set(false);
        Ok(lease)
    }

    fn withdraw(&mut self, etcd: &Etcd, id: u64) {
        let Some((_, entry)) = self.entries.extract_if(.., |it| it.0 == id).next() else { return };
        // One that was made while etcd was silent has yet to hear what this one knows.
        if !entry.known().is_unset() {
            self.kin_of(&entry).for_each(|it| it.hear(entry.known()));
        }
        if let Some((_, other)) = self.entries.iter().rfind(|it| it.1.key == entry.key) {
            other.doubt();
        } else {
            self.leaving.insert(entry.key.clone(), entry);
            // The next renewal tries again, and reports a failure.
            let _ = self.finish_withdrawals(etcd);
        }
    }

    fn note_answer(&self) {
        *self.heard_at.lock() = Some(Instant::now());
    }

    fn finish_withdrawals(&mut self, etcd: &Etcd) -> Result<(), oncue_etcd::Error> {
        while let Some(first) = self.leaving.values().next() {
            if let Some(lease) = self.lease.get() {
                match etcd.call(async |client| first.withdraw(client, lease).await) {
                    Err(error) if error.kind() != ErrorKind::Refused => return Err(error),
                    // A key that etcd refuses to change ends with its lease.
                    _ => self.is_lease_spent.set(true),
                }
            }
            self.leaving.pop_first();
        }
        Ok(())
    }
}
