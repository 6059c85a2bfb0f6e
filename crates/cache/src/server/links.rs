//! Puts the store's links on the transport.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, fence};

use crossbeam_queue::ArrayQueue;
use oncue::{Buffer, Client, Messenger, Outcome, Shard, Sink};
use oncue_store::Time;
use oncue_store::link::{
    CALL_TIMEOUT, CALLS_MAX, Carrier, Due, Link, NOTE_BYTES_MAX, SnapshotPace,
};
use parking_lot::Mutex;

use super::pulses::{Pulses, Watched};
use super::shared::Shared;
use super::turned_away::Bound;
use crate::Error;
use crate::unique::unique;
use crate::wire::REPLICATE;

const _: () = assert!(NOTE_BYTES_MAX <= oncue::NOTE_BYTES_MAX);

/// How a link's calls have ended, since it was last told.
struct CallEnds {
    /// Each call's token, and whether its frame was delivered.
    ended: ArrayQueue<(u64, bool)>,
    /// The engine has more to send. Otherwise it is left asleep, which keeps an idle server idle.
    awaited: AtomicBool,
    shared: Arc<Shared>,
}

impl CallEnds {
    /// Says whether the engine `awaits` the next end. Returns whether that has come unannounced.
    fn has_missed(&self, awaits: bool) -> bool {
        self.awaited.store(awaits, Relaxed);
        awaits && {
            fence(SeqCst);
            !self.ended.is_empty()
        }
    }
}

impl Sink for CallEnds {
    fn finish(&self, token: u64, outcome: Outcome<Buffer>) {
        let is_delivered = matches!(outcome, Outcome::Response(Ok(_)));
        self.ended.push((token, is_delivered)).expect("a link's window bounds its calls");
        // With the fence in `has_missed`: either the engine sees this end, or we see that it waits.
        fence(SeqCst);
        if !is_delivered || self.awaited.load(SeqCst) {
            self.shared.wake_engine();
        }
    }
}

struct Peer {
    watched: Arc<Watched>,
    address: SocketAddr,
    link: Link,
    call_ends: Arc<CallEnds>,
}

/// The transport, as one link sees it.
struct Way<'a> {
    client: &'a Client,
    messenger: &'a mut Messenger,
    route: &'a Shard,
    call_ends: &'a Arc<CallEnds>,
}

impl Carrier for Way<'_> {
    fn send_note(&mut self, message: &[u8]) -> bool {
        self.messenger.send(self.route, message)
    }

    fn call(&mut self, message: &[u8], token: u64) {
        self.client.start(self.route, REPLICATE, message.into(), self.call_ends.clone(), token);
    }
}

/// One link for each server that shares a shard with this one.
pub(super) struct Links {
    own_server: u32,
    client: Client,
    messenger: Messenger,
    shared: Arc<Shared>,
    pulses: Arc<Pulses>,
    peers: Vec<Peer>,
    snapshot_pace: SnapshotPace,
}

impl Links {
    pub(super) fn new(
        own_server: u32,
        client: &Client,
        shared: &Arc<Shared>,
    ) -> Result<Self, Error> {
        let client = client.with_timeout(CALL_TIMEOUT).with_hedging(false).with_retries(false);
        let attached =
            || Error::Invalid("a store cannot be attached; link it into its host".into());
        let messenger = || client.messenger().ok_or_else(attached);
        Ok(Self {
            own_server,
            messenger: messenger()?,
            shared: Arc::clone(shared),
            pulses: Pulses::new(shared, &client, messenger()?),
            client,
            peers: Vec::new(),
            snapshot_pace: SnapshotPace::default(),
        })
    }

    /// The link to a server, made if need be. There is none to one that the map does not have.
    pub(super) fn to(&mut self, server: u32) -> Option<&mut Link> {
        let known = self.peers.iter().position(|peer| peer.watched.server == server);
        let number = known.or_else(|| self.connect(server))?;
        Some(&mut self.peers[number].link)
    }

    fn connect(&mut self, server: u32) -> Option<usize> {
        let (shared, address) = (Arc::clone(&self.shared), self.address_of(server)?);
        let (route, link) =
            (self.client.shard(&[address]).ok()?, Link::new(self.own_server, unique()));
        let (health, watch) = (Arc::clone(link.health()), Mutex::default());
        self.peers.push(Peer {
            watched: Arc::new(Watched { server, route, health, watch }),
            address,
            link,
            call_ends: Arc::new(CallEnds {
                ended: ArrayQueue::new(CALLS_MAX),
                awaited: false.into(),
                shared,
            }),
        });
        self.note_peers();
        Some(self.peers.len() - 1)
    }

    fn address_of(&self, server: u32) -> Option<SocketAddr> {
        Some(self.shared.directory.load().get(&server)?.address)
    }

    /// Drops the links to servers that have a new address, or that are not `is_needed`.
    pub(super) fn prune(&mut self, is_needed: impl Fn(u32) -> bool) {
        let mut peers = std::mem::take(&mut self.peers);
        peers.retain(|Peer { watched, address, .. }| {
            is_needed(watched.server) && self.address_of(watched.server) == Some(*address)
        });
        self.peers = peers;
        self.note_peers();
    }

    fn note_peers(&mut self) {
        let count = self.peers.len();
        self.peers.iter_mut().for_each(|peer| peer.link.share_with(count));
        self.pulses.set_peers(self.peers.iter().map(|peer| Arc::clone(&peer.watched)).collect());
    }

    /// Sends whatever may go now, and says when to be called again if nothing happens before.
    pub(super) fn pump(&mut self, now: Time) -> Time {
        let mut due = Due::NEVER;
        // From a random start, so that snapshots to several servers share their pace.
        let count = self.peers.len();
        let first = rand::random_range(0..count.max(1));
        for number in (first..count).chain(0..first) {
            let Peer { watched, link, call_ends, .. } = &mut self.peers[number];
            let (client, messenger) = (&self.client, &mut self.messenger);
            let mut way = Way { client, messenger, route: &watched.route, call_ends };
            loop {
                while let Some((token, is_delivered)) = call_ends.ended.pop() {
                    link.handle_call_end(token, is_delivered, now);
                }
                due = due.min(link.pump(&mut way, &mut self.snapshot_pace, now));
                if !call_ends.has_missed(link.has_more()) {
                    break;
                }
            }
            if let dropped @ 1.. = link.take_dropped() {
                self.shared.turned_away.add(Bound::Link, dropped);
            }
        }
        self.pulses.set_pump_at(due.by_tick, now);
        due.at
    }
}
