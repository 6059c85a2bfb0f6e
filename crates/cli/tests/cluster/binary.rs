//! The binary protocol, beside memcached's own.

use std::collections::HashMap;
use std::io::{BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use nix::sys::signal::Signal;
use oncue_rig::Launch;
use oncue_testing::{Need, free_address, require, wait_until};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::hostile::Gateway;
use crate::support::{Memcached, is_frozen, is_gone, signal};

const GET: u8 = 0x00;
const SET: u8 = 0x01;
const NO_OP: u8 = 0x0a;

#[derive(Debug, PartialEq)]
struct Reply {
    opcode: u8,
    status: u16,
    /// With the lengths of its extras and its key.
    body: (u8, u8, Vec<u8>),
}

struct Client {
    stream: BufReader<TcpStream>,
    /// The version that was last given for each key.
    versions: HashMap<Vec<u8>, u64>,
}

impl Client {
    fn connect(address: SocketAddr) -> Self {
        Memcached::connect(address);
        let stream = TcpStream::connect(address).unwrap();
        stream.set_nodelay(true).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        Self { stream: BufReader::new(stream), versions: HashMap::new() }
    }

    /// Sends a request and a no-op.
    fn send(&self, opcode: u8, [extras, key, value]: [&[u8]; 3], cas: u64) {
        let body = [extras, key, value].concat();
        let start = [0x80, opcode, 0, key.len() as u8, extras.len() as u8, 0, 0, 0];
        let length = (body.len() as u32).to_be_bytes();
        let request =
            [&start[..], &length, b"mark", &cas.to_be_bytes(), &body, &[0x80, NO_OP], &[0; 22]];
        self.stream.get_ref().write_all(&request.concat()).unwrap();
    }

    /// All that comes before the gateway hangs up.
    fn last_bytes(mut self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.stream.read_to_end(&mut bytes).unwrap();
        bytes
    }

    /// Sends a request and a no-op, and returns the reply between them, if there is one.
    fn ask(&mut self, opcode: u8, parts @ [_, key, _]: [&[u8]; 3], cas: u64) -> Option<Reply> {
        self.send(opcode, parts, cas);
        let (mut header, mut reply) = ([0; 24], None);
        loop {
            self.stream.read_exact(&mut header).unwrap();
            let mut body = vec![0; u32::from_be_bytes(header[8..12].try_into().unwrap()) as usize];
            self.stream.read_exact(&mut body).unwrap();
            if header[1] == NO_OP {
                return reply;
            }
            assert!(reply.is_none() && header[0] == 0x81 && header[12..16] == *b"mark");
            if let cas @ 1.. = u64::from_be_bytes(header[16..].try_into().unwrap()) {
                self.versions.insert(key.into(), cas);
            }
            let status = u16::from_be_bytes([header[6], header[7]]);
            reply = Some(Reply { opcode: header[1], status, body: (header[4], header[3], body) });
        }
    }
}

#[test]
fn random_binary_requests_get_the_replies_that_memcached_gives() {
    if !require(Need::Memcached) {
        return;
    }
    let (gateway, address) = (Gateway::start(&[]), free_address());
    let flags = ["-u", "root", "-l", "127.0.0.1", "-p", &address.port().to_string()];
    let _memcached = Launch::new("memcached").args(flags).spawn().unwrap();
    let mut clients = [gateway.address, address].map(Client::connect);
    let mut coin = SmallRng::seed_from_u64(1);
    let count = |expiry: u32| {
        [&3_u64.to_be_bytes()[..], &5000_u64.to_be_bytes(), &expiry.to_be_bytes()].concat()
    };
    // No number loses a digit, which memcached would pad.
    let kinds: [(&[u8], Vec<u8>, &[u8]); 8] = [
        (&[0x00, 0x09, 0x0c, 0x0d, 0x04, 0x14], vec![], b""),
        (&[0x01, 0x11, 0x02, 0x12, 0x03, 0x13], vec![0, 0, 1, 7, 0, 0, 9, 0], b"7000"),
        (&[0x01, 0x03], vec![0; 8], b"a\r\n\x80"),
        (&[0x0e, 0x19, 0x0f, 0x1a], vec![], b"5"),
        (&[0x1c, 0x1d, 0x1e, 0x23, 0x24], vec![0, 0, 9, 0], b""),
        (&[0x05, 0x15, 0x06, 0x16], count(0), b""),
        (&[0x05, 0x15, 0x06, 0x16], count(u32::MAX), b""),
        (&[0x04], vec![], b""),
    ];
    for round in 0..3000 {
        let (opcodes, extras, value) = kinds.choose(&mut coin).unwrap();
        let key = *[&b"a"[..], b"b c", b"\0\r\n\xff"].choose(&mut coin).unwrap();
        let (opcode, condition) = (*opcodes.choose(&mut coin).unwrap(), coin.random_range(0..6));
        let [ours, theirs] = clients.each_mut().map(|client| {
            let cas = match condition {
                0 => client.versions.get(key).copied().unwrap_or(0),
                1 => u64::MAX,
                _ => 0,
            };
            client.ask(opcode, [extras, key, value], cas)
        });
        assert_eq!(ours, theirs, "round {round}: {opcode:#x} on {key:?}, condition {condition}");
    }
}

#[test]
fn a_bad_binary_request_is_skipped_whole_and_a_dead_shard_is_never_a_quiet_miss() {
    let gateway = Gateway::start(&["--disable-flush-all"]);
    let mut client = Client::connect(gateway.address);
    let mut status = |opcode, parts: [&[u8]; 3]| client.ask(opcode, parts, 0).map(|it| it.status);
    let flushes = [&[0x80, 0x08][..], &[0; 22]].concat().repeat(50_000);
    assert_eq!(status(SET, [&[0; 8], b"k", &flushes[..1 << 20]]), Some(0));
    assert_eq!(status(SET, [&[0; 8], b"k", &flushes]), Some(0x03));
    assert_eq!(status(SET, [&[0; 8], &[b'k'; 251], &flushes[..24]]), Some(0x04));
    assert_eq!(status(SET, [b"", b"k", &flushes[..24]]), Some(0x04));
    assert_eq!(status(0x21, [b"", b"PLAIN", &flushes[..24]]), Some(0x81));
    assert_eq!(status(0x18, [b""; 3]), Some(0x20));
    assert_eq!(status(GET, [b"", b"k", b""]), Some(0));
    for server in &gateway.cluster.0.nodes.servers {
        signal(server.pid, Signal::SIGKILL);
        wait_until("it is dead", || is_gone(server.pid));
    }
    client.send(0x0d, [b"", b"absent", b""], 0);
    let reply = client.last_bytes();
    assert!(matches!((reply[7], &reply[24..]), (0x84, b"busy" | b"timeout")), "{reply:?}");
}

/// python-binary-memcached reads no further after an error, and gives 0 for an `incr` that finds
/// its connection closed. It must at least be sent nothing that it could take for an answer.
#[test]
fn a_client_that_stops_reading_at_a_quiet_reads_error_finds_the_end_and_no_other_keys_reply() {
    let gateway = Gateway::with_timeout_ms(200, &[]);
    for server in &gateway.cluster.0.nodes.servers {
        signal(server.pid, Signal::SIGKILL);
        wait_until("it is dead", || is_gone(server.pid));
    }
    let (mut client, mut header) = (Client::connect(gateway.address), [0; 24]);
    client.send(0x0d, [b"", b"k", b""], 0);
    client.stream.read_exact(&mut header).unwrap();
    client.stream.read_exact(&mut vec![0; header[11].into()]).unwrap();
    assert_eq!(header[7], 0x84);
    client.send(GET, [b"", b"k", b""], 0);
    assert!(client.last_bytes().is_empty());
}

#[test]
fn quiet_writes_outlast_an_outage_and_one_that_is_dropped_closes_its_connection() {
    const SET_QUIETLY: u8 = 0x11;
    let gateway = Gateway::start(&[]);
    let (mut client, servers) =
        (Client::connect(gateway.address), &gateway.cluster.0.nodes.servers);
    servers.iter().for_each(|server| signal(server.pid, Signal::SIGSTOP));
    wait_until("they stop", || servers.iter().all(|server| is_frozen(server.pid)));
    for key in [b"a", b"b", b"c"] {
        let client = Client::connect(gateway.address);
        client.send(SET_QUIETLY, [&[0; 8], key, b"v"], 0);
        assert!(client.last_bytes().is_empty(), "the no-op has passed an unsaved write");
    }
    // Any other request is told of the doubt, and its connection then reads its own write.
    let read = [&[0x80, GET, 0, 1, 0, 0, 0, 0, 0, 0, 0, 1][..], &[0; 12], b"d"].concat();
    let write = [&[0x80, SET_QUIETLY, 0, 1, 8, 0, 0, 0, 0, 0, 0, 9][..], &[0; 20], b"d"].concat();
    client.stream.get_ref().write_all(&[write, read].concat()).unwrap();
    let mut reply = [0; 24 + "timeout".len()];
    client.stream.read_exact(&mut reply).unwrap();
    assert_eq!((reply[1], reply[7]), (GET, 0x84));
    servers.iter().for_each(|server| signal(server.pid, Signal::SIGCONT));
    let mut watcher = Memcached::connect(gateway.address);
    for key in [b"d", b"a", b"b", b"c"] {
        let mut status = 0x84;
        wait_until("the store answers", || {
            status = client.ask(GET, [b"", key, b""], 0).unwrap().status;
            status != 0x84
        });
        assert_eq!(status, 0);
        wait_until("the others are saved", || watcher.stat("pending_noreply") == 0);
    }

    let (mut header, length) = ([0; 24], 8 + 1 + (2 << 20));
    (header[0], header[1], header[3], header[4]) = (0x80, SET_QUIETLY, 1, 8);
    header[8..12].copy_from_slice(&(length as u32).to_be_bytes());
    client.stream.get_ref().write_all(&header).unwrap();
    let mut reply = Vec::new();
    client.stream.read_to_end(&mut reply).unwrap();
    assert_eq!(reply[6..8], [0, 0x03], "it is too large");
}
