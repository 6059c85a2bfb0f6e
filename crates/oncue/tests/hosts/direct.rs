//! The direct path, between namespaces.

use std::net::{Ipv4Addr, UdpSocket};
use std::sync::{Arc, Barrier};

use oncue::{Config, Cores, Datapath, Error, Host, Outcome, Service};
use oncue_rig::{Link, Loss, Network, Node, Role};
use oncue_testing::{Need, is_in_own_process, rebind, require, wait_until};

use crate::{ECHO, PATIENCE, config, echo, pattern};

const PORT: u16 = 7400;

fn network() -> Option<Network> {
    let link = Link { port_buffer_bytes: 16 << 20, ..Link::default() };
    require(Need::DirectPath).then(|| Network::shaped(&link, &[Role::Host; 2]).unwrap())
}

fn on(node: &Node, datapath: Datapath) -> Config {
    Config { listen: (node.ip(), PORT).into(), datapath, ..config() }
}

fn start(node: &Node, config: Config, service: Service) -> Host {
    node.enter(|| rebind(|| Host::bind(config.clone())).service(service).start()).unwrap().unwrap()
}

async fn assert_echoes(caller: &Host, server: &Node) {
    let client = caller.client().with_timeout(PATIENCE);
    let shard = client.shard(&[(server.ip(), PORT).into()]).unwrap();
    let sizes = [0, 1, 100, 1_300, 1_400, 3_000, 20_000, 64_000, 70_000, 1 << 20];
    let outcomes = client.fan_out(ECHO, sizes.map(|size| (&shard, pattern(size)))).await;
    for (size, outcome) in sizes.into_iter().zip(outcomes) {
        assert_eq!(outcome, Outcome::Response(Ok(pattern(size))), "{size} bytes");
    }
}

#[tokio::test]
async fn hosts_on_either_path_understand_each_other() {
    use Datapath::{Direct, Sockets};
    let Some(network) = network() else { return };
    let [here, there] = network.nodes() else { unreachable!() };
    for paths in [[Direct, Direct], [Direct, Sockets], [Sockets, Direct]] {
        let caller = start(here, on(here, paths[0]), echo());
        let server = start(there, on(there, paths[1]), echo());
        assert_echoes(&caller, there).await;
        for (path, stats) in paths.into_iter().zip([caller.stats(), server.stats()]) {
            assert_eq!([stats.direct_sends > 0, stats.direct_reads > 0], [path == Direct; 2]);
            assert_eq!(stats.unauthentic, 0);
        }
    }
}

#[tokio::test]
async fn a_pinned_host_with_every_privilege_stays_on_sockets_unless_asked() {
    let Some(network) = network() else { return };
    let [here, there] = network.nodes() else { unreachable!() };
    let Cores::Pinned(cpus) = Cores::all() else { unreachable!() };
    let listen = (there.ip(), PORT).into();
    let pinned = Config { listen, cores: Cores::Pinned(cpus[..1].into()), ..config() };
    let server = start(there, pinned, echo());
    assert_echoes(&start(here, on(here, Datapath::Sockets), echo()), there).await;
    assert_eq!((server.stats().direct_sends, server.stats().direct_reads), (0, 0));
}

/// A veth trusts its peer's checksums. The rig's detour is a device that does not.
#[tokio::test]
async fn frames_pass_the_kernels_checks_once_they_are_cut_up() {
    let Some(network) = network() else { return };
    let [here, there] = network.nodes() else { unreachable!() };
    let detour = Loss { percent: 0.0, reorder_percent: 100.0, duplicate_percent: 0.0 };
    network.set_loss(&[1], detour).unwrap();
    let caller = start(here, on(here, Datapath::Direct), echo());
    let _server = start(there, on(there, Datapath::Sockets), echo());
    assert_echoes(&caller, there).await;
    assert_eq!(there.counters().unwrap().socket_drops, 0);
}

#[tokio::test]
async fn a_host_on_every_address_calls_and_answers_on_the_interface_that_it_names() {
    let Some(network) = network() else { return };
    let [here, there] = network.nodes() else { unreachable!() };
    let config = Config {
        listen: (Ipv4Addr::UNSPECIFIED, PORT).into(),
        interface: Some("eth0".into()),
        ..on(here, Datapath::Direct)
    };
    let hosts = [here, there].map(|node| start(node, config.clone(), echo()));
    assert_echoes(&hosts[0], there).await;
    assert!(hosts.iter().all(|host| host.stats().direct_reads > 0));
    // Its own address is not reached through the interface.
    assert_echoes(&hosts[0], here).await;
}

#[tokio::test]
async fn what_a_ring_has_no_room_for_goes_to_the_socket_and_all_is_read_once() {
    const DATAGRAMS: u64 = 1_200;
    let Some(network) = network() else { return };
    let [here, there] = network.nodes() else { unreachable!() };
    let gate = Arc::new(Barrier::new(2));
    let handler_gate = Arc::clone(&gate);
    let holds_its_core = Service::new("test").handle(ECHO, move |_, request| {
        _ = (handler_gate.wait(), handler_gate.wait());
        Ok(request)
    });
    let config = Config { cores: Cores::Floating(1), ..on(there, Datapath::Direct) };
    let server = start(there, config, holds_its_core);
    let caller = start(here, on(here, Datapath::Sockets), echo());
    let client = caller.client().with_timeout(PATIENCE).with_hedging(false);
    let call = client.call(&client.shard(&[server.address()]).unwrap(), ECHO, pattern(1));

    gate.wait();
    let stranger = here.enter(|| UdpSocket::bind((here.ip(), 0))).unwrap().unwrap();
    (0..DATAGRAMS).for_each(|_| _ = stranger.send_to(&[0; 1400], server.address()).unwrap());
    gate.wait();
    assert_eq!(call.await, Outcome::Response(Ok(pattern(1))));
    wait_until("all are read", || server.stats().unauthentic >= DATAGRAMS);
    assert_eq!(server.stats().unauthentic, DATAGRAMS);
}

/// Another test's child would hold the stopped host's program until it had begun its own. So this
/// runs itself again, alone.
#[test]
fn other_ports_are_left_alone_and_so_is_its_own_once_the_host_has_stopped() {
    if !is_in_own_process() {
        return;
    }
    let Some(network) = network() else { return };
    let [here, there] = network.nodes() else { unreachable!() };
    let bind =
        |node: &Node, port| node.enter(|| rebind(|| UdpSocket::bind((node.ip(), port)))).unwrap();
    let send_to = |port| bind(here, 0).send_to(&[7; 100], (there.ip(), port)).unwrap();
    let host = start(there, on(there, Datapath::Direct), echo());
    let other = bind(there, PORT + 1);
    other.set_read_timeout(Some(PATIENCE)).unwrap();
    send_to(PORT + 1);
    assert_eq!(other.recv(&mut [0; 200]).unwrap(), 100);

    drop(host);
    let own = bind(there, PORT);
    own.set_read_timeout(Some(PATIENCE)).unwrap();
    send_to(PORT);
    assert_eq!(own.recv(&mut [0; 200]).unwrap(), 100);
}

#[test]
fn asking_for_it_where_it_cannot_be_had_is_an_error() {
    let started = Host::bind(Config { datapath: Datapath::Direct, ..config() }).unwrap().start();
    assert!(matches!(started, Err(Error::Direct(_))));
}
