//! A hostile network that needs no root.
//!
//! Besides losing and reordering datagrams, it plays old ones again, long after their time and
//! across restarts of the server. A switch's duplicates are too prompt to test that.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;

use crate::{Crew, Stop};

const LOST_SHARE: f64 = 0.01;
const OVERTAKEN_SHARE: f64 = 0.03;
const REPLAYED_SHARE: f64 = 0.2;
const REMEMBERED_MAX: usize = 4096;

/// Stands between one calling host and one server.
pub struct Relay {
    address: SocketAddr,
    replays: Arc<AtomicU64>,
    _thread: Crew,
}

impl Relay {
    /// Starts to pass datagrams between `server` and whoever else sends to the relay.
    pub fn start(server: SocketAddr, random: SmallRng) -> Self {
        let socket = UdpSocket::bind((server.ip(), 0)).unwrap();
        socket.set_read_timeout(Some(Duration::from_millis(50))).unwrap();
        let (address, replays) = (socket.local_addr().unwrap(), Arc::<AtomicU64>::default());
        let (mut thread, count) = (Crew::default(), replays.clone());
        thread.spawn(move |stop| pass(&socket, server, random, &count, &stop));
        Self { address, replays, _thread: thread }
    }

    /// Where to send what is meant for the server.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// How many old datagrams it has played again.
    pub fn replays(&self) -> u64 {
        self.replays.load(Relaxed)
    }
}

fn pass(
    socket: &UdpSocket,
    server: SocketAddr,
    mut random: SmallRng,
    replays: &AtomicU64,
    stop: &Stop,
) {
    let send = |(bytes, to): &(Vec<u8>, SocketAddr)| _ = socket.send_to(bytes, to);
    let (mut buffer, mut caller, mut held) = (vec![0; 1 << 16], server, None);
    let mut remembered = Vec::new();
    while !stop.is_due() {
        let Ok((bytes, from)) = socket.recv_from(&mut buffer) else { continue };
        if from != server {
            caller = from;
        }
        let datagram = (buffer[..bytes].to_vec(), if from == server { caller } else { server });
        if random.random_bool(OVERTAKEN_SHARE) {
            held.replace(datagram.clone()).iter().for_each(send);
        } else if !random.random_bool(LOST_SHARE) {
            send(&datagram);
        }
        if remembered.len() == REMEMBERED_MAX {
            remembered.swap_remove(random.random_range(0..REMEMBERED_MAX));
        }
        remembered.push(datagram);
        if random.random_bool(REPLAYED_SHARE) {
            send(&remembered[random.random_range(0..remembered.len())]);
            replays.fetch_add(1, Relaxed);
        }
    }
}
