//! Keeping a host's key in etcd.

use std::cell::Cell;
use std::net::SocketAddr;
use std::sync::Weak;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use oncue::Serving;
use oncue_etcd::api::{self, Client, Compare, CompareOp, KeyValue, PutOptions, Txn, TxnOp};

use super::division::{Division, Occasion};
use super::follow::shards;
use super::{LEASE_TIME, Registry};
use crate::{Error, Shards};

/// A host that is stopping waits no longer for etcd. It tells its callers itself as it drains.
const WITHDRAW_TIME_MAX: Duration = Duration::from_secs(1);

/// Dropping it sends the keeper a channel, which that closes once it has withdrawn the host.
pub(crate) struct Lease(mpsc::SyncSender<mpsc::SyncSender<()>>);

impl Drop for Lease {
    fn drop(&mut self) {
        let (done, wait) = mpsc::sync_channel(0);
        if self.0.send(done).is_ok() {
            let _ = wait.recv_timeout(WITHDRAW_TIME_MAX);
        }
    }
}

impl Registry {
    pub(crate) fn announce(
        &self,
        service: &str,
        address: SocketAddr,
        shards: Shards,
        serving: Weak<Serving>,
    ) -> Result<Lease, Error> {
        let prefix = self.prefix(service);
        let mut keeper = Keeper {
            registry: self.clone(),
            key: format!("{prefix}{address}"),
            prefix,
            shards,
            serving,
            lease: Cell::default(),
            has_written: Cell::default(),
            division: Cell::default(),
            is_troubled: false,
        };
        keeper.renew(Occasion::Change);
        let (stop, stops) = mpsc::sync_channel(1);
        crate::spawn("oncue-announce", move || {
            let pause = || (LEASE_TIME / 4).mul_f64(rand::random_range(0.75..1.25));
            loop {
                match stops.recv_timeout(pause()) {
                    Err(RecvTimeoutError::Timeout) => keeper.renew(Occasion::Returning),
                    _done => return keeper.withdraw(),
                }
            }
        })?;
        Ok(Lease(stop))
    }
}

struct Keeper {
    registry: Registry,
    prefix: String,
    key: String,
    shards: Shards,
    /// It ends with the announcement, which this may outlast for as long as etcd is silent.
    serving: Weak<Serving>,
    /// It is noted before it is used, since a write that times out may still be applied.
    lease: Cell<Option<i64>>,
    /// Until then, another's key at this address is that of a host which had it earlier.
    has_written: Cell<bool>,
    division: Cell<Division>,
    is_troubled: bool,
}

impl Keeper {
    /// Replaces a lease that has run out, and a key that has been deleted or overwritten.
    fn renew(&mut self, occasion: Occasion) {
        let result = self.registry.0.call(async |mut client| {
            let lease = self.live_lease(&mut client).await?;
            let found = client.get(&*self.key, None).await?;
            let is_sound = |pair: &KeyValue| self.is_sound(pair, lease);
            if self.has_written.get() && found.kvs().iter().any(is_sound) {
                return self.settle(&mut client, Occasion::Routine).await;
            }
            // The first look keeps callers with the division that was here before this host.
            self.settle(&mut client, Occasion::Returning).await?;
            client.put(&*self.key, encode(&self.shards), on(lease)).await?;
            self.settle(&mut client, occasion).await?;
            self.has_written.set(true);
            Ok(())
        });
        if let Some(serving) = self.serving.upgrade().filter(|_| result.is_ok()) {
            // A caller that cannot reach etcd may still use a division that the others have left.
            serving.require_changes(self.division.get().changes_needed(self.shards.count));
        }
        match (&result, std::mem::replace(&mut self.is_troubled, result.is_err())) {
            (Err(error), false) => {
                tracing::warn!(
                    self.key,
                    "cannot announce this host, and will keep trying: {error}"
                );
            }
            (Ok(()), true) => tracing::info!(self.key, "this host is announced"),
            _ => {}
        }
    }

    /// A later announcement of this address is left alone, or the two would take turns.
    fn is_sound(&self, pair: &KeyValue, lease: i64) -> bool {
        shards(pair).is_some_and(|shards| match pair.lease() {
            0 => false,
            its_lease if its_lease == lease => shards == self.shards,
            _ => !shards.served.is_empty(),
        })
    }

    /// A key that vanishes may only have lost its lease, so callers are slow to believe that. A
    /// host that leaves says instead that it serves nothing, and lets that run out. It says nothing
    /// over a later announcement of its address.
    fn withdraw(&self) {
        let Some(held) = self.lease.get() else { return };
        let nothing = encode(&Shards::of(self.shards.count, []));
        let result = self.registry.0.call(async |mut client| {
            let lease = client.lease_grant(LEASE_TIME.as_secs() as i64, None).await?.id();
            let write = || [TxnOp::put(&*self.key, &*nothing, on(lease))];
            // A key that is gone counts as having no lease.
            let is_on = |lease| [Compare::lease(&*self.key, CompareOp::Equal, lease)];
            let if_gone = TxnOp::txn(Txn::new().when(is_on(0)).and_then(write()));
            client.txn(Txn::new().when(is_on(held)).and_then(write()).or_else([if_gone])).await?;
            self.settle(&mut client, Occasion::Change).await
        });
        if let Err(error) = result {
            tracing::info!(self.key, "this host stays listed until its lease ends: {error}");
        }
    }

    async fn live_lease(&self, client: &mut Client) -> Result<i64, api::Error> {
        if let Some(lease) = self.lease.get() {
            match client.lease_keep_alive(lease).await {
                Err(api::Error::LeaseKeepAliveError(_)) => {}
                // Any other failure says nothing of the lease.
                result => return result.map(|_| lease),
            }
        }
        let lease = client.lease_grant(LEASE_TIME.as_secs() as i64, None).await?.id();
        self.lease.set(Some(lease));
        Ok(lease)
    }

    async fn settle(&self, client: &mut Client, occasion: Occasion) -> Result<(), api::Error> {
        let mut division = self.division.get();
        let result = division.settle(client, (&self.prefix, self.shards.count), occasion).await;
        self.division.set(division);
        result
    }
}

fn encode(shards: &Shards) -> String {
    toml::to_string(shards).expect("shards are plain numbers")
}

fn on(lease: i64) -> Option<PutOptions> {
    Some(PutOptions::new().with_lease(lease))
}
