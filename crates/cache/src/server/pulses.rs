//! Hears and sends the links' pulses, on the host's cores and outside the engine, and tells the
//! engine when a server falls silent.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};

use arc_swap::ArcSwap;
use oncue::{Buffer, Client, Messenger, Note, Outcome, Shard, Sink};
use oncue_store::Time;
use oncue_store::link::{Finding, Health, Overload, Pulse, TICK, Watch};
use parking_lot::Mutex;

use super::inbox::Heard;
use super::shared::Shared;
use super::turned_away::Bound;

/// A server that this one has a link to.
pub(super) struct Watched {
    pub(super) server: u32,
    pub(super) route: Shard,
    pub(super) health: Arc<Health>,
    /// Only a tick takes this lock, and there is one at a time.
    pub(super) watch: Mutex<Watch>,
}

/// One timer for all of a server's links, which runs only while one of them needs it.
pub(super) struct Pulses {
    own: Weak<Self>,
    shared: Arc<Shared>,
    client: Client,
    /// In the order of their servers.
    peers: ArcSwap<Vec<Arc<Watched>>>,
    is_ticking: AtomicBool,
    /// The first tick after this gives the links a turn.
    pump_at_ns: AtomicU64,
    /// Only a tick takes these locks.
    messenger: Mutex<Messenger>,
    overload: Mutex<Overload>,
}

impl Pulses {
    /// It takes all the notes that the host of `client` receives, for as long as it lives.
    pub(super) fn new(shared: &Arc<Shared>, client: &Client, messenger: Messenger) -> Arc<Self> {
        Arc::new_cyclic(|own: &Weak<Self>| {
            let listener = own.clone();
            messenger.listen(Box::new(move |notes| {
                if let Some(pulses) = listener.upgrade() {
                    pulses.hear(notes);
                }
            }));
            Self {
                own: own.clone(),
                shared: Arc::clone(shared),
                client: client.clone(),
                peers: ArcSwap::default(),
                is_ticking: AtomicBool::new(false),
                pump_at_ns: AtomicU64::new(u64::MAX),
                messenger: Mutex::new(messenger),
                overload: Mutex::default(),
            }
        })
    }

    pub(super) fn set_peers(&self, mut peers: Vec<Arc<Watched>>) {
        peers.sort_by_key(|peer| peer.server);
        self.peers.store(Arc::new(peers));
    }

    /// Takes the time after which the links want a tick to pump them.
    pub(super) fn set_pump_at(&self, at: Time, now: Time) {
        self.pump_at_ns.store(at.as_nanos().try_into().unwrap_or(u64::MAX), Relaxed);
        if at != Time::MAX {
            self.start(now);
        }
    }

    fn hear(&self, notes: impl Iterator<Item = Note>) {
        let (peers, now, mut has_news) = (self.peers.load(), crate::now(), false);
        for Note { bytes, arrived_at, .. } in notes {
            let Some((pulse, rest)) = Pulse::split(&bytes) else { continue };
            if let Ok(found) = peers.binary_search_by_key(&pulse.server(), |peer| peer.server) {
                peers[found].health.hear(pulse, now);
                if peers[found].health.is_pulsing(now) {
                    self.start(now);
                }
            }
            if !rest.is_empty() {
                let arrived_at = Time::from_nanos(arrived_at.as_nanos());
                has_news |= self.shared.hear(Heard::Frame { payload: bytes, arrived_at }).is_ok();
            }
        }
        if has_news {
            self.shared.driver.visit();
        }
    }

    /// A start that crosses the last tick is missed, and the next note or turn makes up for that.
    fn start(&self, now: Time) {
        if !self.is_ticking.load(Relaxed) && !self.is_ticking.swap(true, Relaxed) {
            self.tick_at(now + TICK);
        }
    }

    fn tick_at(&self, at: Time) {
        let at = oncue::Time::from_nanos(at.as_nanos() as u64);
        if !self.own.upgrade().is_some_and(|own| self.client.start_timer(at, own, 0)) {
            self.is_ticking.store(false, Relaxed);
        }
    }

    /// Returns when the next is due, and whether the links have been left any news.
    fn tick(&self, now: Time) -> (Option<Time>, bool) {
        let (mut next_at, mut has_news) = (None, false);
        let (peers, mut messenger) = (self.peers.load(), self.messenger.lock());
        let for_load = [Bound::Inbox, Bound::Engine, Bound::Late, Bound::Shed];
        let refusals = for_load.map(|bound| self.shared.turned_away.count(bound)).iter().sum();
        let is_overloaded = self.overload.lock().judge(refusals, now);
        for peer in peers.iter().filter(|peer| peer.health.is_pulsing(now)) {
            let next_at = next_at.get_or_insert(now + TICK);
            peer.health.set_overloaded(is_overloaded);
            peer.health.pulse_if_due(now, |pulse| messenger.send(&peer.route, pulse));
            match peer.watch.lock().look(&peer.health, now) {
                Finding::Silent => {
                    tracing::debug!(server = peer.server, "a server has fallen silent");
                    has_news |= self.shared.hear(Heard::Silence(peer.server)).is_ok();
                }
                Finding::SilentAt(at) => *next_at = at.min(*next_at),
                Finding::Nothing => {}
            }
        }
        (next_at, has_news)
    }
}

impl Sink for Pulses {
    fn finish(&self, _: u64, _: Outcome<Buffer>) {
        if self.shared.is_stopping() {
            return;
        }
        let (now, pump_at_ns) = (crate::now(), self.pump_at_ns.load(Relaxed));
        let (next_at, has_news) = self.tick(now);
        // Before the engine's turn, which may be long.
        match next_at.or((pump_at_ns != u64::MAX).then_some(now + TICK)) {
            Some(at) => self.tick_at(at),
            None => self.is_ticking.store(false, Relaxed),
        }
        if has_news || Time::from_nanos(pump_at_ns) <= now {
            self.shared.wake_links();
        }
    }
}
