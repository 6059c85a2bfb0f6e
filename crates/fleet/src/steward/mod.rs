//! Asks for the moves that the map's wishes take, and records how they ended.
//!
//! Three servers do this, each by itself. They need no election and keep nothing: every step is one
//! atomic change to the map, and any of them can take the next. Their work grows with the number of
//! servers, and not with the calls that those serve. Their records of how far each shard has come
//! are the work of `oncue_cache::Server`.

mod absentees;
mod copies;
mod cuts;
mod disk;
mod health;
mod loads;
mod locator;
mod memory;
mod orders;
mod outlook;
mod peers;
mod placing;
mod plan;
mod planner;
mod saved_moves;
mod sharing;
mod succession;
mod survey;
#[cfg(test)]
mod tests;
mod traffic;
mod unfounded;
mod warrants;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::sync_channel;
use std::thread::sleep;
use std::time::{Duration, Instant};

pub use absentees::absent_servers;
pub use copies::copies_without_room;
pub use disk::Footprint;
pub use health::{reasons_not_to_stop, unfinished_caches};
use oncue::Client;
use oncue_cache::{CacheEntry, ServerState, ShardMap, exit_on_panic};
pub use orders::Order;
pub use outlook::{fatal_domains, shards_without_recorders};
pub use placing::{clashes, replicas_without_room};
pub use plan::is_braked;
pub use planner::Planner;
pub use saved_moves::unsaved_map;
pub use sharing::unshared_file;
pub use succession::waiting_newcomers;
pub use survey::Survey;
pub use unfounded::has_never_served;
pub(crate) use unfounded::may_have_served;

use self::locator::Locator;
use self::survey::Ages;
use crate::{Error, MapSource};

const IDLE_INTERVAL: Duration = Duration::from_secs(1);
const MOVING_INTERVAL: Duration = Duration::from_millis(250);
/// Every follower pays for each version of the map. So while moves are under way, what has happened
/// to them is gathered for this long after any steward's change.
const BATCH_INTERVAL: Duration = Duration::from_secs(1);
/// This often a steward asks etcd even with nothing to change, to notice that it has lost the map.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A steward whose map was set back leaves it alone for this long, so that one with the latest can
/// mend it. Otherwise it would ask for moves that the latest map knows nothing of.
const SET_BACK_PATIENCE: Duration = Duration::from_secs(30);
/// For this long after it has seen that the others read its file, a steward may change it.
const SHARING_TRUST: Duration = Duration::from_secs(5);
/// Any server that a steward does not hear may have a later map. It listens for them, and looks for
/// them at new addresses, for this long before it refills etcd.
const REFILL_PATIENCE: Duration = Duration::from_secs(5);

/// The servers that act as [stewards](ShardMap::stewards).
pub fn stewards(map: &ShardMap) -> Vec<usize> {
    map.stewards()
}

/// Starts the threads with which the server `name` acts whenever it is a steward. They last as long
/// as the process. Something must [follow](MapSource::follow) `source`.
///
/// One thread talks to the servers and the other to etcd. Stragglers wait only briefly to be told
/// of a later map, so a hung etcd must not hold that up. A third waits for DNS.
pub fn start(source: MapSource, client: Client, name: String) -> Result<(), Error> {
    let (sender, rounds) = sync_channel::<Option<(Arc<ShardMap>, Survey, bool)>>(0);
    let mut steward = Steward::new(source.clone(), Instant::now());
    if source.latest().etcd.is_some() {
        let (source, client) = (source.clone(), client.clone());
        let version = Arc::clone(&steward.version_elsewhere);
        let (locator, work) = Locator::new(move |silent| {
            let (moved, latest_version) = locator::find(&client, &source.latest(), &silent);
            version.fetch_max(latest_version, Ordering::Release);
            moved
        });
        spawn("locator", work)?;
        steward.locator = Some(locator);
    }
    spawn("steward", move || {
        for round in rounds {
            match round {
                Some((map, survey, follows_refill)) => {
                    if follows_refill && warrants::has_every_epoch(&map, &survey) {
                        // If this fails, the next round tries again.
                        drop(steward.source.vouch_for(&map));
                    }
                    steward.act(&map, &survey, Instant::now());
                }
                None => (steward.ages, steward.lacking_since) = Default::default(),
            }
        }
    })?;
    spawn("surveyor", move || {
        loop {
            locator::settle_contests(&client, &source);
            let (is_confirmed, map) = (source.is_confirmed(), source.latest());
            // A survey from before a refill could also be from before an epoch that it lacks.
            let follows_refill = source.unchecked_refill().is_some();
            let survey = is_on_duty(&map, &name).then(|| {
                source.settle_pauses(
                    || Survey::take(&client, &map),
                    |it| warrants::has_every_epoch(&map, it),
                )
            });
            survey.iter().for_each(|survey| survey.tell_stragglers(&client, &map));
            let interval = if is_moving(&map) { MOVING_INTERVAL } else { IDLE_INTERVAL };
            // Unconfirmed, it might fill an empty etcd with an old copy, and so vouch for that.
            let round = survey.filter(|_| is_confirmed).map(|survey| (map, survey, follows_refill));
            // If the steward is still waiting for etcd, a later survey serves it better.
            drop(sender.try_send(round));
            sleep(interval.mul_f64(rand::random_range(0.5..1.5)));
        }
    })
}

/// A steward that had lost a thread would repair nothing, and nobody would know.
fn spawn(name: &'static str, work: impl FnOnce() + Send + 'static) -> Result<(), Error> {
    crate::spawn(name, move || exit_on_panic(&format!("the {name}"), work))
}

fn is_moving(map: &ShardMap) -> bool {
    map.caches.iter().any(|cache| !cache.moves.is_empty())
}

fn is_on_duty(map: &ShardMap, name: &str) -> bool {
    let has_work = map.repair_after_seconds.is_some()
        || map.etcd.is_some()
        || !map.addenda.heirs.is_empty()
        || map.servers.iter().any(|server| server.state != ServerState::Active)
        || map.caches.iter().any(|cache| !cache.moves.is_empty() || !cache.rosters.is_empty());
    has_work && stewards(map).iter().any(|&server| map.servers[server].name == name)
}

/// Servers take only a later map than their own, so an old one in etcd would reach none of them,
/// and yet be believed by commands and by whoever starts with an old copy.
fn check_refill(own: &ShardMap, survey: &Survey, waited: Duration) -> Result<(), Error> {
    check_latest(own, survey.latest_version())?;
    if survey.servers.len() < own.servers.len() && waited < REFILL_PATIENCE {
        return Err(no_refill("this steward waits a moment to hear from more servers"));
    }
    Ok(())
}

fn check_latest(own: &ShardMap, seen_version: u64) -> Result<(), Error> {
    let problem = "a server has a later one than this steward; if that lasts, run `oncue cluster \
                   use-etcd` on the latest `last.toml`";
    if seen_version > own.version { Err(no_refill(problem)) } else { Ok(()) }
}

fn no_refill(problem: &str) -> Error {
    crate::invalid(format!("etcd lacks the map, and {problem}"))
}

struct Steward {
    source: MapSource,
    ages: Ages,
    /// Only for a map in etcd.
    locator: Option<Locator>,
    /// The latest map of the silent servers that it has found at new addresses.
    version_elsewhere: Arc<AtomicU64>,
    checked_at: Instant,
    /// The map's caches, and since when they have been so.
    caches: (Vec<CacheEntry>, Instant),
    set_back_at: Option<Instant>,
    /// Since when etcd has answered, and lacked this steward's map.
    lacking_since: Option<Instant>,
    /// When the others were last seen to read its map. Each change hides that for a moment.
    shared_at: Option<Instant>,
    is_troubled: bool,
}

impl Steward {
    fn new(source: MapSource, now: Instant) -> Self {
        let ages = Ages::default();
        Self {
            source,
            ages,
            locator: None,
            version_elsewhere: Arc::default(),
            checked_at: now,
            caches: (Vec::new(), now),
            set_back_at: None,
            lacking_since: None,
            shared_at: None,
            is_troubled: false,
        }
    }

    fn act(&mut self, map: &ShardMap, survey: &Survey, now: Instant) {
        self.ages.update(map, survey, now);
        // In a round that does not look, etcd may be refilled, and its next loss needs a new wait.
        let lacking_since = self.lacking_since.take();
        if sharing::is_shared(map, survey, self.source.seen()) {
            self.shared_at = Some(now);
        }
        if self.shared_at.is_none_or(|at| now - at > SHARING_TRUST) {
            return self.report(sharing::unshared_file(map, survey));
        }
        let since = self.set_back_at.unwrap_or(now);
        self.set_back_at = survey.is_ahead_of(map).then_some(since);
        if self.set_back_at.is_some_and(|since| now - since < SET_BACK_PATIENCE) {
            return;
        }
        if self.caches.0 != map.caches {
            self.caches = (map.caches.clone(), now);
        }
        if is_moving(map) && now - self.caches.1 < BATCH_INTERVAL {
            return;
        }
        let mut planned = map.clone();
        let mut deeds = plan::step(&mut planned, survey, &self.ages);
        if self.locator.as_ref().is_some_and(|it| it.relocate(&mut planned, survey)) {
            deeds.push(plan::Deed::Routine("a server's host name has a new address".into()));
        }
        if planned == *map && now - self.checked_at < CHECK_INTERVAL && lacking_since.is_none() {
            return;
        }
        self.checked_at = now;
        let mut is_made = false;
        let result = self.source.edit(|latest| {
            if self.source.etcd_lag().is_some() {
                // `now` is from before the wait for etcd.
                let since = lacking_since.unwrap_or_else(Instant::now);
                check_latest(latest, self.version_elsewhere.load(Ordering::Acquire))
                    .and_then(|()| check_refill(latest, survey, now - since))
                    .inspect_err(|_| self.lacking_since = Some(since))?;
            }
            // Otherwise another steward has just taken this step, or the wishes have changed.
            is_made = self.source.is_same(latest, map);
            if is_made {
                latest.clone_from(&planned);
            }
            Ok(())
        });
        if result.is_ok() {
            self.source.look_for_restore();
        }
        if result.is_ok() && is_made {
            deeds.iter().for_each(plan::Deed::log);
        }
        self.report(result.err().map(|error| format!("shards cannot move: {error}")));
    }

    /// A trouble is logged once, when it begins.
    fn report(&mut self, trouble: Option<String>) {
        if !std::mem::replace(&mut self.is_troubled, trouble.is_some()) {
            trouble.inspect(|trouble| tracing::warn!("{trouble}"));
        }
    }
}
