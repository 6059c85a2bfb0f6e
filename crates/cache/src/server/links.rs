//! Puts the store's links on the transport. All the engines share them, and so share frames.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, fence};
use std::time::Duration;

use crossbeam_queue::ArrayQueue;
use oncue::{Buffer, Client, Messenger, Outcome, Shard, Sink};
use oncue_store::link::{
    Arrival, CALLS_MAX, Carrier, Due, Link, NOTE_BYTES_MAX, Parcel, Rebuffs, SnapshotPace,
    link_id_of, receive,
};
use oncue_store::{Time, Urgency};
use parking_lot::Mutex;

use super::driver::Driven;
use super::inbox::{Heard, Input};
use super::pulses::{Pulses, Watched};
use super::shared::Shared;
use super::turned_away::Bound;
use crate::Error;
use crate::unique::unique;
use crate::wire::REPLICATE;

const _: () = assert!(NOTE_BYTES_MAX <= oncue::NOTE_BYTES_MAX);

/// Too short for much to be queued meanwhile.
const QUEUE_SHARING_INTERVAL: Duration = Duration::from_millis(10);

/// How a link's calls have ended, since it was last told.
struct CallEnds {
    /// Each call's token, whether its frame was delivered, and when it ended.
    ended: ArrayQueue<(u64, bool, Time)>,
    /// The link has more to send. Otherwise it gets no turn, which keeps an idle server idle.
    awaited: AtomicBool,
    shared: Arc<Shared>,
}

impl CallEnds {
    /// Says whether the link `awaits` the next end. Returns whether that has come unannounced.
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
crate::tr::ev("se", self as *const Self as u64, 0, token); // TR
        let is_delivered = matches!(outcome, Outcome::Response(Ok(_)));
        self.ended
            .push((token, is_delivered, crate::now()))
            .expect("a link's window bounds its calls");
        let is_rebuffed = match outcome {
            Outcome::Response(Ok(response)) if !response.is_empty() => {
                self.shared.hear(Heard::Rebuffs(response)).is_ok()
            }
            _ => false,
        };
        // With the fence in `has_missed`: either the link sees this end, or we see that it waits.
        fence(SeqCst);
        if !is_delivered || is_rebuffed || self.awaited.load(SeqCst) {
            self.shared.wake_links();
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
crate::tr::ev("sn", 0, message.len() as u64, 0); // TR
        self.messenger.send(self.route, message)
    }

    fn call(&mut self, message: &[u8], timeout: Duration, token: u64) {
crate::tr::ev("sc", Arc::as_ptr(self.call_ends) as u64, message.len() as u64, token); // TR
        let client = self.client.with_timeout(timeout);
        client.start(self.route, REPLICATE, message.into(), self.call_ends.clone(), token);
    }
}

pub(super) fn messenger_of(client: &Client) -> Result<Messenger, Error> {
    let attached = || Error::Invalid("a store cannot be attached; link it into its host".into());
    client.messenger().ok_or_else(attached)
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
    /// By engine, what this turn's frames have brought.
    incoming: Vec<Parcel<Arrival>>,
    due_at: Time,
    queues_shared_at: Time,
}

impl Driven for Links {
    fn turn(&mut self) -> Time {
        let (now, has_delivered) = (crate::now(), self.deliver());
        // Each engine's turn is followed by one of ours, and may bring more for the same frames.
        if self.take_outgoing(now) || !has_delivered || self.due_at <= now {
            self.due_at = self.pump(now);
        }
        self.due_at
    }

    fn take_news(&mut self) {
        self.deliver();
    }
}

impl Links {
    pub(super) fn new(
        own_server: u32,
        client: &Client,
        shared: &Arc<Shared>,
    ) -> Result<Self, Error> {
        let client = client.with_hedging(false).with_retries(false);
        Ok(Self {
            own_server,
            messenger: messenger_of(&client)?,
            shared: Arc::clone(shared),
            pulses: Pulses::new(shared, &client, messenger_of(&client)?),
            client,
            peers: Vec::new(),
            snapshot_pace: SnapshotPace::default(),
            incoming: shared.inboxes.iter().map(|_| Parcel::default()).collect(),
            due_at: Time::MAX,
            queues_shared_at: Time::ZERO,
        })
    }

    /// Passes what has been heard on to the engines. Returns whether any has been given envelopes.
    fn deliver(&mut self) -> bool {
        let count @ 1.. = self.shared.links.heard.len() else { return false };
        let (shared, mut incoming) = (Arc::clone(&self.shared), std::mem::take(&mut self.incoming));
        let mut has_delivered = false;
        let mut hand_over = |incoming: &mut [Parcel<Arrival>]| {
            for (engine, parcel) in incoming.iter_mut().enumerate().filter(|it| !it.1.is_empty()) {
                shared.pass(engine, Input::Envelopes(std::mem::take(parcel)));
                has_delivered = true;
            }
        };
        for heard in (0..count).map_while(|_| shared.links.heard.pop()) {
            match heard {
                Heard::Rebuffs(response) => {
                    for ((shard_id, from), envelope) in Rebuffs::read(&response) {
                        let Some(slot) = shared.find(shard_id) else { continue };
                        let label = Arrival { slot, from, link_id: 0, arrived_at: crate::now() };
                        incoming[shared.engine_of(slot)].push(label, envelope);
                    }
                }
                Heard::Frame { payload, arrived_at } => {
crate::tr::ev("fr", 0, payload.len() as u64, arrived_at.as_nanos() as u64); // TR
                    let link_id = link_id_of(&payload).unwrap_or(0);
                    let sort = |((shard_id, from), urgency), envelope: &[u8], arrived_at| {
                        let Some(slot) = shared.find(shard_id) else { return };
                        let label = Arrival { slot, from, link_id, arrived_at };
                        match urgency {
                            Urgency::Snapshot => shared.pass_chunk(label, envelope),
                            _ => incoming[shared.engine_of(slot)].push(label, envelope),
                        }
                    };
                    receive(&payload, arrived_at, |server| self.to(server), sort);
                }
                Heard::Silence(server) => {
                    // Or that server's earlier envelopes would seem to end its silence.
                    hand_over(&mut incoming);
                    shared.pass_to_all(|| Input::Silence(server));
                }
            }
        }
        hand_over(&mut incoming);
        self.incoming = incoming;
        has_delivered
    }

    /// Queues what the engines have sent. Returns whether there was any.
    fn take_outgoing(&mut self, now: Time) -> bool {
        while let Some(holdings) = self.shared.links.holdings.pop() {
            self.prune(|server| holdings.iter().any(|it| it.involves(server)));
        }
        let count = self.shared.links.outgoing.len();
        if count > 0 && self.queues_shared_at + QUEUE_SHARING_INTERVAL <= now {
            self.queues_shared_at = now;
            let backed_up = self.peers.iter().filter(|peer| peer.link.is_backed_up()).count();
            self.peers.iter_mut().for_each(|peer| peer.link.share_queue_with(backed_up));
        }
        for _ in 0..count {
            let Some(parcel) = self.shared.links.outgoing.pop() else { break };
            for (label, envelope) in parcel.iter() {
                self.to(label.server).into_iter().for_each(|link| link.push(label, envelope, now));
            }
        }
        count > 0
    }

    /// The link to a server, made if need be. There is none to one that the map does not have.
    fn to(&mut self, server: u32) -> Option<&mut Link> {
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
    fn prune(&mut self, is_needed: impl Fn(u32) -> bool) {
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
        let healths = self.peers.iter().map(|it| (it.watched.server, Arc::clone(it.link.health())));
        self.shared.distances.set_links(healths.collect());
        self.pulses.set_peers(self.peers.iter().map(|peer| Arc::clone(&peer.watched)).collect());
    }

    /// Sends whatever may go now, and says when to be called again if nothing happens before.
    fn pump(&mut self, now: Time) -> Time {
        let mut due = Due::NEVER;
        // From a random start, so that snapshots to several servers share their pace.
        let count = self.peers.len();
        let first = rand::random_range(0..count.max(1));
        for number in (first..count).chain(0..first) {
            let Peer { watched, link, call_ends, .. } = &mut self.peers[number];
            let (client, messenger) = (&self.client, &mut self.messenger);
            let mut way = Way { client, messenger, route: &watched.route, call_ends };
            loop {
                while let Some((token, is_delivered, at)) = call_ends.ended.pop() {
                    link.handle_call_end(token, is_delivered, at);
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
