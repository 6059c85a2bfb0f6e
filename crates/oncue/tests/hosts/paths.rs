//! Links that carry less than 1,500 bytes, and queues that drop, between namespaces.

use std::net::SocketAddr;
use std::process::Command;
use std::time::Duration;

use futures_lite::future::block_on;
use oncue::{Config, Cores, Datapath, Host, Outcome, Shard};
use oncue_rig::{Link, Network, Node, Role};
use oncue_testing::{Need, require, wait_until};

use crate::{ECHO, PATIENCE, config, echo, pattern};

fn network(mtu: usize) -> Network {
    let link = Link { port_buffer_bytes: 16 << 20, mtu, ..Link::default() };
    Network::shaped(&link, &[Role::Host; 2]).unwrap()
}

fn datapaths() -> impl Iterator<Item = Datapath> {
    let all = [(Datapath::Sockets, Need::Shaping), (Datapath::Direct, Need::DirectPath)];
    all.into_iter().filter_map(|(datapath, need)| require(need).then_some(datapath))
}

fn start(node: &Node, listen: SocketAddr, datapath: Datapath) -> Host {
    let config = Config { listen, datapath, cores: Cores::Floating(1), ..config() };
    node.enter(|| Host::bind(config).unwrap().service(echo()).start()).unwrap().unwrap()
}

/// A caller, a server, and the caller's shard of that server.
fn pair(network: &Network, datapath: Datapath) -> (Host, Host, Shard) {
    let start = |node: &Node| start(node, (node.ip(), 0).into(), datapath);
    let [caller, server] = [0, 1].map(|node| start(&network.nodes()[node]));
    let shard = caller.client().shard(&[server.address()]).unwrap();
    (caller, server, shard)
}

/// A caller that has wasted its grants is declined for a moment, so a call may have to be repeated.
fn assert_echoes(caller: &Host, shard: &Shard) {
    let client = caller.client().with_timeout(PATIENCE);
    for size in [1_300, 3_000, 200_000] {
        wait_until("it is echoed", || match block_on(client.call(shard, ECHO, pattern(size))) {
            Outcome::Busy(_) => false,
            Outcome::Response(Ok(body)) if body == pattern(size) => true,
            _ => panic!("{size} bytes were not echoed"),
        });
    }
}

fn run(node: &Node, command: &str) -> String {
    let output = node.enter(|| Command::new("sh").args(["-c", command]).output()).unwrap().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn assert_no_fragments(node: &Node) {
    let counts = run(node, "nstat --ignore --noupdate IpFragCreates Ip6FragCreates");
    assert!(!counts.contains("Frag"), "{counts}");
}

#[test]
fn a_switch_that_drops_large_packets_fails_no_call_on_either_datapath() {
    for datapath in datapaths() {
        let network = network(1500);
        let (caller, _server, shard) = pair(&network, datapath);
        assert_echoes(&caller, &shard);
        network.set_port_mtu(1, 1300).unwrap();
        assert_echoes(&caller, &shard);
        wait_until("it is counted", || {
            assert_echoes(&caller, &shard);
            caller.stats().mtu_reductions > 0
        });
    }
}

#[test]
fn the_mtu_of_a_route_is_used_from_the_first_call_and_when_it_falls_nothing_is_fragmented() {
    for datapath in datapaths() {
        let network = network(1460);
        let (caller, server, shard) = pair(&network, datapath);
        assert_echoes(&caller, &shard);
        assert_eq!((caller.stats().mtu_reductions, server.stats().sends_over_mtu), (0, 0));
        for (node, mtu) in network.nodes().iter().zip([1400, 1000]) {
            run(node, &format!("ip link set eth0 mtu {mtu} gso_max_segs 1"));
            assert_echoes(&caller, &shard);
            assert_no_fragments(node);
        }
    }
}

#[test]
fn a_host_on_ipv6_takes_the_mtu_of_its_routes_of_both_versions() {
    if !require(Need::Shaping) {
        return;
    }
    let network = network(1500);
    let node = &network.nodes()[0];
    run(node, "echo 0 > /proc/sys/net/ipv6/conf/lo/disable_ipv6 && ip link set lo mtu 1400");
    let [caller, server] = [(); 2].map(|()| start(node, "[::]:0".parse().unwrap(), <_>::default()));
    let shards = ["[::1]", "127.0.0.1"].map(|ip| {
        let address = format!("{ip}:{}", server.address().port()).parse().unwrap();
        caller.client().shard(&[address]).unwrap()
    });
    shards.iter().for_each(|shard| assert_echoes(&caller, shard));
    assert_eq!((caller.stats().mtu_reductions, server.stats().sends_over_mtu), (0, 0));
    run(node, "ip link set lo mtu 1280");
    shards.iter().for_each(|shard| assert_echoes(&caller, shard));
    assert_no_fragments(node);
}

#[test]
fn what_a_senders_own_queue_drops_is_counted() {
    for datapath in datapaths() {
        let network = network(1500);
        let (caller, _server, shard) = pair(&network, datapath);
        run(&network.nodes()[0], "tc qdisc replace dev eth0 root pfifo limit 0");
        let client = caller.client().with_timeout(PATIENCE);
        let _call = client.call(&shard, ECHO, pattern(1));
        wait_until("it is counted", || {
            caller.stats().send_errors > 0 && caller.stats().send_backlogs > 0
        });
    }
}

/// Each datagram for a closed port draws an ICMP error, which fails the socket's next call.
#[test]
fn a_dead_peer_costs_a_live_one_no_datagram() {
    if !require(Need::Shaping) {
        return;
    }
    let network = network(1500);
    let (caller, _server, shard) = pair(&network, Datapath::Sockets);
    let client = caller.client().with_timeout(PATIENCE);
    // Its own machine refuses them, since that does not limit the rate of its errors.
    let dead = [1, 2].map(|port| client.shard(&[(caller.address().ip(), port).into()]).unwrap());
    let impatient = client.with_timeout(Duration::from_millis(50));
    for _ in 0..200 {
        let _in_vain = impatient.fan_out(ECHO, dead.iter().map(|it| (it, pattern(1))));
        assert_eq!(block_on(client.call(&shard, ECHO, pattern(1))).into_result(), Ok(pattern(1)));
    }
    assert_eq!((caller.stats().send_errors, caller.stats().socket_drops), (0, 0));
}
