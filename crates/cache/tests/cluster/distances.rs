//! Servers that are far apart. A relay at each one's address delays its datagrams.

use std::collections::HashMap;
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, mpsc};
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

use oncue::{Config, Cores, Host};
use oncue_cache::Write;
use oncue_store::ROUND_TRIP_MAX;
use oncue_testing::{rebind, wait_until};
use parking_lot::Mutex;

use crate::harness::{Cluster, PATIENCE, get, write};

type RoundTrip = Arc<Mutex<Duration>>;

fn behind_relay(address: SocketAddr) -> SocketAddr {
    let SocketAddr::V4(address) = address else { unreachable!("the harness uses IPv4") };
    let [.., third, fourth] = address.ip().octets();
    ([127, 255, third, fourth], address.port()).into()
}

/// Its threads run until the test's process ends.
fn start_relay(address: SocketAddr, round_trip: RoundTrip) {
    let (line, delayed) = mpsc::channel::<(Instant, Arc<UdpSocket>, SocketAddr, Vec<u8>)>();
    spawn(move || {
        for (due_at, socket, to, datagram) in delayed {
            sleep(due_at.saturating_duration_since(Instant::now()));
            _ = socket.send_to(&datagram, to);
        }
    });
    let delay = move |socket: &Arc<UdpSocket>, to, datagram: &[u8]| {
        let due_at = Instant::now() + *round_trip.lock() / 2;
        line.send((due_at, Arc::clone(socket), to, datagram.to_vec())).unwrap();
    };
    let front = Arc::new(UdpSocket::bind(address).unwrap());
    spawn(move || {
        let (mut backs, mut buffer) = (HashMap::new(), vec![0; 1 << 16]);
        while let Ok((length, caller)) = front.recv_from(&mut buffer) {
            let back = backs.entry(caller).or_insert_with(|| {
                let back = Arc::new(UdpSocket::bind((address.ip(), 0)).unwrap());
                let (reader, front, delay) = (Arc::clone(&back), Arc::clone(&front), delay.clone());
                spawn(move || {
                    let mut buffer = vec![0; 1 << 16];
                    while let Ok(length) = reader.recv(&mut buffer) {
                        delay(&front, caller, &buffer[..length]);
                    }
                });
                back
            });
            delay(back, behind_relay(address), &buffer[..length]);
        }
    });
}

fn far_cluster(round_trip: Duration) -> (Cluster, RoundTrip) {
    let (mut cluster, round_trip) = (Cluster::stopped(3, 4, |_| {}), Arc::new(round_trip.into()));
    cluster.bind = |address| {
        let (cores, aliases) = (Cores::Floating(1), vec![address]);
        let config = Config::new(behind_relay(address));
        let config = Config { cores, aliases, core_wait_max: PATIENCE, ..config };
        rebind(|| Host::bind(config.clone()))
    };
    cluster.map.servers.iter().for_each(|it| start_relay(it.address, Arc::clone(&round_trip)));
    cluster.start_all();
    (cluster, round_trip)
}

#[test]
fn far_servers_are_founded_outlive_a_death_and_recover_from_a_power_cut() {
    let (mut cluster, _) = far_cluster(ROUND_TRIP_MAX);
    let (session, value) = (cluster.session(), vec![7; 100_000]);
    cluster.empty(0);
    let keys = ["a", "b", "c", "d"];
    keys.iter().for_each(|key| _ = write(&session, Write::set(*key, value.clone())));
    cluster.start_all();
    cluster.stop_all();
    cluster.start_all();
    let session = cluster.session_at(0, &session);
    assert!(keys.iter().all(|key| get(&session, key).as_ref() == Some(&value)));
}

#[test]
fn a_server_that_is_too_far_away_is_named_until_it_is_near_again() {
    let (cluster, round_trip) = far_cluster(Duration::ZERO);
    *round_trip.lock() = 3 * ROUND_TRIP_MAX;
    wait_until("it names the cause", || {
        cluster.server(0).too_far().is_some_and(|it| it.contains("round trip of 100 ms"))
    });
    *round_trip.lock() = Duration::ZERO;
    wait_until("it no longer does", || cluster.server(0).too_far().is_none());
    cluster.await_ready();
}
