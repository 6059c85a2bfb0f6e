//! Keeping up with the map.

use std::fs;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::sleep;
use std::time::{Duration, Instant};

use oncue_cache::ShardMap;
use oncue_etcd::Backoff;
use parking_lot::Mutex;

use super::{MapSource, file};
use crate::Error;
use crate::hosts::{self, Found, Hosts};

const FILE_POLL: Duration = Duration::from_millis(250);
const LOOKUP_INTERVAL: Duration = Duration::from_secs(2);
/// Thousands may lose etcd together, so each of them rests this long for each name.
const LOOKUP_REST: Duration = Duration::from_millis(50);
/// Once etcd is back, the stewards have this long to put a new address there.
const ADDRESS_GRACE: Duration = Duration::from_secs(30);
const FILE_RETRY: Duration = Duration::from_secs(1);

struct Follower<Take> {
    source: MapSource,
    taker: Mutex<Taker<Take>>,
    /// Wakes the thread that copies a map from etcd to the file.
    copier: Option<SyncSender<()>>,
}

struct Taker<Take> {
    take: Take,
    /// The version that it last took, with its addresses.
    taken: Option<(u64, Vec<SocketAddr>)>,
}

impl MapSource {
    /// Gives `take` the latest map, and then later ones, on threads that last as long as the
    /// process. It may skip versions. After an error it is called again. If the map lives in etcd,
    /// `take` gets nothing until etcd has shown one that is no older than this process's copy.
    pub fn follow(
        &self,
        take: impl FnMut(&ShardMap) -> Result<(), oncue_cache::Error> + Send + 'static,
    ) -> Result<(), Error> {
        let source = self.clone();
        let copier = self.0.etcd.as_ref().map(|_| self.start_copier()).transpose()?;
        let follower = Arc::new(Follower {
            source: source.clone(),
            taker: Mutex::new(Taker { take, taken: None }),
            copier,
        });
        let resolver = Arc::clone(&follower);
        crate::spawn("map-resolver", move || resolver.follow_hosts())?;
        crate::spawn("map-follower", move || {
            let mut backoff = Backoff::default();
            loop {
                let (Err(error), wait) = match &source.0.etcd {
                    Some(_) => (follower.follow_etcd(&mut backoff), backoff.next_wait()),
                    None => (follower.follow_file(), FILE_RETRY),
                };
                if !source.0.is_troubled.swap(true, Ordering::Relaxed) {
                    tracing::warn!("cannot follow the shard map, and will keep trying: {error}");
                }
                sleep(wait);
            }
        })
    }

    fn start_copier(&self) -> Result<SyncSender<()>, Error> {
        let (source, (waker, wakings)) = (self.clone(), sync_channel(1));
        crate::spawn("map-copier", move || {
            for () in wakings {
                let started = Instant::now();
                source.keep_copy();
                sleep(ShardMap::rest_after_saving(started.elapsed()));
            }
        })?;
        Ok(waker)
    }
}

impl<Take: FnMut(&ShardMap) -> Result<(), oncue_cache::Error>> Follower<Take> {
    fn hand_over(&self) -> Result<(), Error> {
        if !self.source.is_confirmed() {
            self.source.etcd_lag().inspect(|advice| tracing::warn!("{advice}"));
        }
        self.give_news()?;
        self.source.0.is_troubled.store(false, Ordering::Relaxed);
        Ok(())
    }

    fn give_news(&self) -> Result<(), Error> {
        // The map is read under the lock, so that neither thread gives an earlier one.
        let mut taker = self.taker.lock();
        let (is_confirmed, map) = (self.source.is_confirmed(), self.source.located());
        let news = Some((map.version, map.servers.iter().map(|it| it.address).collect()));
        if is_confirmed && taker.taken != news {
            (taker.take)(&map)?;
            tracing::info!("using version {} of the shard map", map.version);
            taker.taken = news;
            // If the copier has been woken already, it will take this version too.
            self.copier.iter().for_each(|copier| _ = copier.try_send(()));
        }
        Ok(())
    }

    /// It has a thread of its own, since a silent resolver must not hold up the map.
    fn follow_hosts(&self) {
        let (source, mut troubled_at) = (&self.source, Instant::now());
        // The answers that etcd contradicted while it could be asked, and its addresses then.
        let (mut stale, mut compared) = (Found::new(), Vec::new());
        loop {
            sleep(LOOKUP_INTERVAL);
            let (map, is_troubled) =
                (source.latest(), self.source.0.is_troubled.load(Ordering::Relaxed));
            let names = map.servers.iter().filter(|it| it.host.is_some()).count();
            let is_in_etcd = source.0.etcd.is_some();
            if is_troubled || !is_in_etcd {
                let mut found = hosts::look_up(&map.servers);
                found.retain(|host, ips| stale.get(host) != Some(ips));
                source.change_hosts(|known| known.update(found));
                troubled_at = Instant::now();
            } else if map.servers.iter().map(|it| &it.address).ne(&compared) {
                compared = map.servers.iter().map(|it| it.address).collect();
                stale = hosts::contradicting(&hosts::look_up(&map.servers), &map.servers);
            } else if troubled_at.elapsed() > ADDRESS_GRACE {
                source.change_hosts(|known| *known = Hosts::default());
            }
            if names > 0 {
                // The other thread reports a map that is refused, and this one tries again.
                drop(self.give_news());
            }
            if is_troubled && is_in_etcd {
                sleep(LOOKUP_REST * names as u32);
            }
        }
    }

    fn follow_file(&self) -> Result<std::convert::Infallible, Error> {
        let path = self.source.0.file.path.clone();
        let stamp = || (fs::metadata(&path).ok().map(|it| it.len()), file::mark(&path));
        loop {
            let (seen, version) = (stamp(), self.source.version());
            *self.source.0.file_mark.lock() = seen.1;
            self.source.refresh()?;
            self.hand_over()?;
            if let Err(error) = self.source.check_not_set_back(version) {
                tracing::warn!("{error}");
            }
            while stamp() == seen {
                sleep(FILE_POLL);
            }
        }
    }

    fn follow_etcd(&self, backoff: &mut Backoff) -> Result<std::convert::Infallible, Error> {
        // Each watch starts from a new reading. Another etcd may have taken the address during the
        // last, without a word, and a revision of the one before would mean nothing to it.
        loop {
            self.source.take_new_login();
            let (etcd, stored) = self.source.ask_home()?;
            self.hand_over()?;
            etcd.watch(stored, |stored| {
                self.source.learn_stored(&etcd, stored).and_then(|()| self.hand_over())
            })?;
            // Not before, since an etcd that is overloaded may answer a read and drop the watch.
            backoff.reset();
        }
    }
}
