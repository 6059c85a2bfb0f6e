//! Keeping up with the map.

use std::fs;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::sleep;
use std::time::{Duration, Instant};

use oncue_cache::ShardMap;
use oncue_etcd::Backoff;

use super::etcd::Etcd;
use super::{MapSource, file};
use crate::Error;

const FILE_POLL: Duration = Duration::from_millis(250);
const LOOKUP_INTERVAL: Duration = Duration::from_secs(2);
const FILE_RETRY: Duration = Duration::from_secs(1);

struct Follower<Take> {
    source: MapSource,
    take: Take,
    taken_version: Option<u64>,
    is_troubled: bool,
    /// Wakes the thread that copies a map from etcd to the file.
    copier: Option<SyncSender<()>>,
}

impl MapSource {
    /// Gives `take` the latest map, and then later ones, on a thread that lasts as long as the
    /// process. It may skip versions. After an error it is called again. If the map lives in etcd,
    /// `take` gets nothing until etcd has shown one that is no older than this process's copy.
    pub fn follow(
        &self,
        take: impl FnMut(&ShardMap) -> Result<(), oncue_cache::Error> + Send + 'static,
    ) -> Result<(), Error> {
        let source = self.clone();
        let copier = self.0.etcd.as_ref().map(|_| self.start_copier()).transpose()?;
        let mut follower = Follower {
            source: source.clone(),
            take,
            taken_version: None,
            is_troubled: false,
            copier,
        };
        crate::spawn("map-follower", move || {
            let mut backoff = Backoff::default();
            loop {
                let (Err(error), wait) = match &source.0.etcd {
                    Some(etcd) => (follower.follow_etcd(etcd, &mut backoff), backoff.next_wait()),
                    None => (follower.follow_file(), FILE_RETRY),
                };
                if !std::mem::replace(&mut follower.is_troubled, true) {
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
    fn hand_over(&mut self) -> Result<(), Error> {
        let (is_confirmed, map) = (self.source.is_confirmed(), self.source.latest());
        if !is_confirmed {
            self.source.etcd_lag().inspect(|advice| tracing::warn!("{advice}"));
        } else if self.taken_version != Some(map.version) {
            (self.take)(&map)?;
            tracing::info!("using version {} of the shard map", map.version);
            self.taken_version = Some(map.version);
            // If the copier has been woken already, it will take this version too.
            self.copier.iter().for_each(|copier| _ = copier.try_send(()));
        }
        self.is_troubled = false;
        Ok(())
    }

    fn follow_file(&mut self) -> Result<std::convert::Infallible, Error> {
        let path = self.source.0.file.path.clone();
        let stamp = || (fs::metadata(&path).ok().map(|it| it.len()), file::mark(&path));
        let mut looked_up_at = Instant::now();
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
                if looked_up_at.elapsed() >= LOOKUP_INTERVAL {
                    self.taken_version.take_if(|_| self.source.look_up_hosts());
                    self.hand_over()?;
                    looked_up_at = Instant::now();
                }
            }
        }
    }

    fn follow_etcd(
        &mut self,
        etcd: &Etcd,
        backoff: &mut Backoff,
    ) -> Result<std::convert::Infallible, Error> {
        // Each watch starts from a new reading. Another etcd may have taken the address during the
        // last, without a word, and a revision of the one before would mean nothing to it.
        loop {
            let stored = self.source.ask(etcd)?;
            self.hand_over()?;
            etcd.watch(stored, |stored| {
                self.source.learn_stored(stored).and_then(|()| self.hand_over())
            })?;
            // Not before, since an etcd that is overloaded may answer a read and drop the watch.
            backoff.reset();
        }
    }
}
