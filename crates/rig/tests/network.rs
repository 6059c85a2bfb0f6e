//! Each link and fault, seen from real sockets.

use std::collections::BTreeSet;
use std::net::{IpAddr, UdpSocket};
use std::path::Path;

use oncue_rig::{Error, Link, Loss, Network, Node, Role};
use oncue_testing::{Need, require, wait_until};

const PORT: u16 = 7400;

fn shaped(link: Link, roles: &[Role]) -> Option<Network> {
    require(Need::Shaping).then(|| Network::shaped(&link, roles).unwrap())
}

fn bind(node: &Node, ip: IpAddr) -> UdpSocket {
    let socket = node.enter(|| UdpSocket::bind((ip, PORT))).unwrap().unwrap();
    socket.set_nonblocking(true).unwrap();
    socket
}

fn sockets(network: &Network) -> Vec<UdpSocket> {
    network.nodes().iter().map(|node| bind(node, node.ip())).collect()
}

fn send(from: &UdpSocket, to: &UdpSocket, number: u32, bytes: usize) {
    let mut datagram = number.to_le_bytes().to_vec();
    datagram.resize(bytes, 0);
    wait_until("there is room to send", || {
        from.send_to(&datagram, to.local_addr().unwrap()).is_ok()
    });
}

fn drain(socket: &UdpSocket) -> Vec<u32> {
    let mut number = [0; 4];
    std::iter::from_fn(|| socket.recv(&mut number).ok().map(|_| u32::from_le_bytes(number)))
        .collect()
}

fn assert_delivers(from: &UdpSocket, to: &UdpSocket, bytes: usize) {
    send(from, to, 7, bytes);
    wait_until("the datagram arrives", || drain(to).contains(&7));
}

/// Sends the numbers below `count`, and returns what has arrived once `enough` has.
fn stream(
    from: &UdpSocket,
    to: &UdpSocket,
    count: u32,
    enough: impl Fn(&[u32]) -> bool,
) -> Vec<u32> {
    let mut arrived = Vec::new();
    for number in 0..count {
        send(from, to, number, 4);
        arrived.extend(drain(to));
    }
    wait_until("enough has arrived", || {
        arrived.extend(drain(to));
        enough(&arrived)
    });
    arrived
}

#[test]
fn loopback_rigs_can_use_the_same_ports_and_have_no_faults() {
    let roles = [Role::Host, Role::Crowd { addresses: 2500 }];
    let networks = [Network::loopback(&roles).unwrap(), Network::loopback(&roles).unwrap()];
    let (first, _second) = (sockets(&networks[0]), sockets(&networks[1]));
    assert_delivers(&first[0], &first[1], 100);
    assert!(matches!(networks[0].cut_off(&[0]), Err(Error::NeedsShaping)));
}

#[test]
fn a_crowd_sends_and_receives_on_each_of_its_addresses() {
    let Some(network) = shaped(Link::default(), &[Role::Host, Role::Crowd { addresses: 2500 }])
    else {
        return;
    };
    let [host, crowd] = network.nodes() else { unreachable!() };
    assert_eq!(crowd.addresses().collect::<BTreeSet<_>>().len(), 2500);
    let server = bind(host, host.ip());
    for address in crowd.addresses().step_by(85) {
        let builder = bind(crowd, address);
        assert_delivers(&builder, &server, 958);
        assert_delivers(&server, &builder, 58);
    }
    // Exact, so the link carried nothing else: no ARP, no flooding, no router solicitations.
    let (host, crowd) = (host.counters().unwrap(), crowd.counters().unwrap());
    assert_eq!((host.packets_in, host.bytes_in, host.bytes_out), (30, 30_000, 3000));
    assert_eq!((crowd.bytes_out, crowd.bytes_in), (30_000, 3000));
}

#[test]
fn jumbo_frames_cross_whole() {
    let Some(network) = shaped(Link { mtu: 9000, ..Link::default() }, &[Role::Host; 2]) else {
        return;
    };
    let sockets = sockets(&network);
    assert_delivers(&sockets[0], &sockets[1], 8972);
    assert_eq!(network.nodes()[1].counters().unwrap().packets_in, 1);
}

#[test]
fn a_full_port_and_a_full_socket_count_their_drops() {
    let link = Link { gbit: 0.001, port_buffer_bytes: 16 * 1024, mtu: 1500 };
    let Some(network) = shaped(link, &[Role::Host, Role::Crowd { addresses: 1 }]) else { return };
    let sockets = sockets(&network);
    (0..5000).for_each(|number| send(&sockets[1], &sockets[0], number, 1400));
    wait_until("every packet is delivered or dropped", || {
        let counters = network.nodes()[0].counters().unwrap();
        counters.packets_in + counters.port_drops == 5000
    });
    assert!(network.nodes()[0].counters().unwrap().port_drops > 0);

    wait_until("the unread socket overflows", || {
        (0..100).for_each(|number| send(&sockets[0], &sockets[1], number, 4));
        network.nodes()[1].counters().unwrap().socket_drops > 0
    });
}

#[test]
fn cuts_and_partitions_stop_exactly_the_traffic_named() {
    let Some(network) = shaped(Link::default(), &[Role::Host; 4]) else { return };
    let sockets = sockets(&network);
    let assert_open_only = |open: &dyn Fn(usize, usize) -> bool| {
        let pairs = (0..4).flat_map(|from| (0..4).map(move |to| (from, to)));
        let (open, shut): (Vec<_>, Vec<_>) =
            pairs.filter(|(from, to)| from != to).partition(|&(from, to)| open(from, to));
        shut.iter().for_each(|&(from, to)| send(&sockets[from], &sockets[to], 13, 4));
        assert!(sockets.iter().all(|socket| drain(socket).is_empty()));
        open.iter().for_each(|&(from, to)| assert_delivers(&sockets[from], &sockets[to], 4));
    };
    network.cut_off(&[0]).unwrap();
    network.cut_off(&[1]).unwrap();
    assert_open_only(&|from, to| from > 1 && to > 1);
    network.reconnect(&[1]).unwrap();
    assert_open_only(&|from, to| from > 0 && to > 0);
    network.heal().unwrap();
    network.partition(&[&[0, 1], &[2]]).unwrap();
    assert_open_only(&|from, to| from == 3 || to == 3 || (from < 2) == (to < 2));
    network.heal().unwrap();
    assert_open_only(&|_, _| true);
}

#[test]
fn loss_drops_its_share_each_way_and_is_not_a_port_drop() {
    let Some(network) = shaped(Link::default(), &[Role::Host; 3]) else { return };
    let sockets = sockets(&network);
    network.set_loss(&[0], Loss { percent: 25.0, ..Loss::default() }).unwrap();
    for (from, to) in [(0, 1), (1, 0)] {
        // Nine standard deviations either way.
        let arrived = stream(&sockets[from], &sockets[to], 4000, |arrived| arrived.len() > 2750);
        assert!(arrived.len() < 3250, "{} arrived", arrived.len());
    }
    stream(&sockets[1], &sockets[2], 1000, |arrived| arrived.len() == 1000);
    assert!(network.nodes().iter().all(|node| node.counters().unwrap().port_drops == 0));

    network.set_loss(&[0], Loss { percent: 100.0, ..Loss::default() }).unwrap();
    assert!(stream(&sockets[0], &sockets[2], 100, |_| true).is_empty());
    network.clear_loss(&[0]).unwrap();
    stream(&sockets[0], &sockets[2], 1000, |arrived| arrived.len() == 1000);
}

#[test]
fn packets_come_late_and_twice_each_way() {
    let Some(network) = shaped(Link::default(), &[Role::Host; 2]) else { return };
    let sockets = sockets(&network);
    network.set_loss(&[0], Loss { reorder_percent: 30.0, ..Loss::default() }).unwrap();
    for (from, to) in [(0, 1), (1, 0)] {
        let mut arrived = stream(&sockets[from], &sockets[to], 200, |arrived| arrived.len() == 200);
        assert!(!arrived.is_sorted());
        arrived.sort_unstable();
        assert!(arrived.into_iter().eq(0..200));
    }
    network.set_loss(&[0], Loss { duplicate_percent: 100.0, ..Loss::default() }).unwrap();
    for (from, to) in [(0, 1), (1, 0)] {
        let mut arrived = stream(&sockets[from], &sockets[to], 100, |arrived| arrived.len() == 200);
        arrived.sort_unstable();
        assert!(arrived.into_iter().eq((0..200).map(|number| number / 2)));
    }
}

#[test]
fn namespaces_go_with_their_network_or_with_the_next_one() {
    let Some(network) = shaped(Link::default(), &[Role::Host]) else { return };
    let folder = Path::new("/var/run/netns");
    let own = folder.join(network.nodes()[0].namespace().unwrap());
    assert!(own.exists());
    drop(network);
    assert!(!own.exists());

    let orphan = format!("oncue-rig-{}-{:08x}-0", i32::MAX, std::process::id());
    std::process::Command::new("ip").args(["netns", "add", &orphan]).status().unwrap();
    let _next = Network::shaped(&Link::default(), &[Role::Host]).unwrap();
    assert!(!folder.join(orphan).exists());
}
