//! Keeping a host's key in etcd.

use std::net::SocketAddr;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use oncue_etcd::api::{self, Client, PutOptions};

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
    ) -> Result<Lease, Error> {
        let key = format!("{}{address}", self.prefix(service));
        let mut keeper =
            Keeper { registry: self.clone(), key, shards, lease: None, is_troubled: false };
        keeper.renew();
        let (stop, stops) = mpsc::sync_channel(1);
        crate::spawn("oncue-announce", move || {
            let pause = || (LEASE_TIME / 4).mul_f64(rand::random_range(0.75..1.25));
            loop {
                match stops.recv_timeout(pause()) {
                    Err(RecvTimeoutError::Timeout) => keeper.renew(),
                    _done => return keeper.withdraw(),
                }
            }
        })?;
        Ok(Lease(stop))
    }
}

struct Keeper {
    registry: Registry,
    key: String,
    shards: Shards,
    lease: Option<i64>,
    is_troubled: bool,
}

impl Keeper {
    /// A lease that has run out, or that etcd has lost with its data, is replaced.
    fn renew(&mut self) {
        let result = self.registry.0.call(async |mut client| {
            if let Some(lease) = self.lease
                && client.lease_keep_alive(lease).await.is_ok()
            {
                return Ok(lease);
            }
            self.put(client, &self.shards).await
        });
        match (&result, std::mem::replace(&mut self.is_troubled, result.is_err())) {
            (Err(error), false) => {
                tracing::warn!(
                    self.key,
                    "cannot announce this host, and will keep trying: {error}"
                );
            }
            (Ok(_), true) => tracing::info!(self.key, "this host is announced"),
            _ => {}
        }
        self.lease = result.ok().or(self.lease);
    }

    /// A key that vanishes may only have lost its lease, so callers are slow to believe that. A
    /// host that leaves says instead that it serves nothing, and lets that run out.
    fn withdraw(&self) {
        let nothing = Shards::of(self.shards.count, []);
        if let Err(error) = self.registry.0.call(async |client| self.put(client, &nothing).await) {
            tracing::info!(self.key, "this host stays listed until its lease ends: {error}");
        }
    }

    async fn put(&self, mut client: Client, shards: &Shards) -> Result<i64, api::Error> {
        let lease = client.lease_grant(LEASE_TIME.as_secs() as i64, None).await?.id();
        let value = toml::to_string(shards).expect("shards are plain numbers");
        client.put(&*self.key, value, Some(PutOptions::new().with_lease(lease))).await?;
        Ok(lease)
    }
}
