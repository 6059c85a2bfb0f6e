//! What a host does with datagrams from strangers, and with copies of its friends'.

use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::Duration;

use oncue::{Config, Datapath, Host, Outcome, Rotation, Secret, Stats};
use oncue_rig::{Link, Network, Role};
use oncue_testing::{Need, require, wait_until};
use socket2::{Domain, Protocol, Socket, Type};

use crate::{ECHO, PATIENCE, config, echo, pattern};

const VALUE: &[u8] = b"a value that must not show on the wire";

fn start(config: Config) -> Host {
    Host::bind(config).unwrap().service(echo()).start().unwrap()
}

fn tap() -> (UdpSocket, SocketAddr) {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    let address = socket.local_addr().unwrap();
    (socket, address)
}

/// The first datagram of a call that is made to the tap's address.
async fn record(tap: &UdpSocket, config: Config) -> Vec<u8> {
    let caller = start(config);
    let client = caller.client().with_timeout(Duration::from_millis(500));
    let shard = client.shard(&[tap.local_addr().unwrap()]).unwrap();
    let _ = client.call(&shard, ECHO, VALUE.into()).await;
    let mut datagram = vec![0; 2000];
    let bytes = tap.recv(&mut datagram).unwrap();
    datagram[..bytes].to_vec()
}

fn await_count(host: &Host, count: u64, of: impl Fn(&Stats) -> u64) {
    wait_until("the datagrams are counted", || of(&host.stats()) == count);
}

#[tokio::test]
async fn a_recording_shows_nothing_and_runs_once_on_the_host_that_was_called_and_on_no_other() {
    let ((tap, alias), (player, _)) = (tap(), tap());
    let recording = record(&tap, config()).await;
    assert!(!recording.windows(VALUE.len()).any(|window| window == VALUE));

    let (called, other) = (start(Config { aliases: vec![alias], ..config() }), start(config()));
    for host in [&called, &other, &called, &other] {
        player.send_to(&recording, host.address()).unwrap();
    }
    await_count(&called, 1, |stats| stats.replayed);
    await_count(&called, 1, |stats| stats.sends);
    await_count(&other, 2, |stats| stats.unauthentic);
    assert_eq!(other.stats().sends, 0);
}

/// A copy of the process would send the same incarnation and numbers, and differ only in this.
#[tokio::test]
async fn each_send_of_one_session_has_a_new_salt() {
    let ((tap, address), caller) = (tap(), start(config()));
    let client = caller.client().with_timeout(Duration::from_millis(500));
    let shard = client.shard(&[address]).unwrap();
    for _ in 0..3 {
        let _ = client.call(&shard, ECHO, VALUE.into()).await;
    }
    let [mut first, mut second] = [[0; 2000]; 2];
    tap.recv(&mut first).unwrap();
    // A hedge has a session of its own.
    while first[12..24] != second[12..24] {
        tap.recv(&mut second).unwrap();
    }
    assert!(first[24..28] != second[24..28] && first[40..44] != second[40..44]);
}

#[tokio::test]
async fn another_secret_another_version_and_noise_are_counted_and_draw_nothing() {
    let (tap, alias) = tap();
    let mut datagram = record(&tap, Config { secret: Secret::generate(), ..config() }).await;
    let host = start(Config { aliases: vec![alias], ..config() });
    for sent in [&datagram[..], &datagram[..50], &[0], &[0; 30_000]] {
        tap.send_to(sent, host.address()).unwrap();
    }
    datagram[0] += 1;
    tap.send_to(&datagram, host.address()).unwrap();
    await_count(&host, 4, |stats| stats.unauthentic);
    await_count(&host, 1, |stats| stats.wrong_version);
    assert_eq!(host.stats().sends, 0);
}

#[tokio::test]
async fn hosts_that_are_one_step_apart_in_a_rotation_drop_no_datagram() {
    let folder = tempfile::tempdir().unwrap();
    let files = ["ahead", "behind"].map(|name| folder.path().join(name));
    let secret = Secret::generate();
    files.iter().for_each(|file| secret.save(file).unwrap());
    let followers = files.each_ref().map(|file| Secret::follow(file).unwrap());
    let hosts = followers.clone().map(|secret| start(Config { secret, ..config() }));

    for step in [Rotation::Add, Rotation::Switch, Rotation::Retire] {
        secret.rotate(step).unwrap();
        for (file, follower) in files.iter().zip(&followers) {
            secret.save(file).unwrap();
            wait_until("the file is read", || follower.fingerprints() == secret.fingerprints());
            for (from, to) in [(0, 1), (1, 0)] {
                let client = hosts[from].client().with_timeout(PATIENCE);
                let shard = client.shard(&[hosts[to].address()]).unwrap();
                let outcome = client.call(&shard, ECHO, pattern(20_000)).await;
                assert!(matches!(outcome, Outcome::Response(Ok(body)) if body == pattern(20_000)));
            }
        }
    }
    assert_eq!(hosts.map(|host| host.stats().unauthentic), [0, 0]);
}

#[test]
fn on_the_direct_path_noise_draws_nothing_and_impossible_sources_are_dropped() {
    /// An IP socket whose headers are the sender's own.
    const RAW: i32 = 255;
    if !require(Need::DirectPath) {
        return;
    }
    let network = Network::shaped(&Link::default(), &[Role::Host; 2]).unwrap();
    let [here, there] = network.nodes() else { unreachable!() };
    let (IpAddr::V4(from), IpAddr::V4(to)) = (here.ip(), there.ip()) else { unreachable!() };
    let config = Config { listen: (to, 0).into(), datapath: Datapath::Direct, ..config() };
    let host = there.enter(|| start(config)).unwrap();
    let open = || Socket::new(Domain::IPV4, Type::RAW, Some(Protocol::from(RAW)));
    let forger = here.enter(open).unwrap().unwrap();
    // All are for one lane, so they are read in order.
    let send = |source: [u8; 4], payload: &[u8]| {
        let ip = [[0x45, 0, 0, 0], [0; 4], [64, 17, 0, 0], source, to.octets()];
        let udp = [9, host.address().port(), 8 + payload.len() as u16, 0].map(u16::to_be_bytes);
        let packet = [ip.as_flattened(), udp.as_flattened(), payload].concat();
        forger.send_to(&packet, &SocketAddr::from((to, 0)).into()).unwrap();
    };
    for source in [[127, 0, 0, 1], [224, 0, 0, 1], [255; 4], to.octets()] {
        send(source, &[0; 100]);
    }
    [3, 60, 100, 1400].into_iter().for_each(|bytes| send(from.octets(), &vec![0; bytes]));
    send(from.octets(), &[&[15, 1][..], &[0; 100]].concat());

    wait_until("the last is read", || host.stats().wrong_version == 1);
    assert!(host.stats().direct_reads > 0);
    assert_eq!((host.stats().unauthentic, host.stats().sends), (4, 0));
}
