//! What the command adds to the gRPC gateway's library, in front of a host that never answers.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use oncue_rig::{Launch, Process, Scratch};
use oncue_testing::{free_address, wait_until};
use socket2::{Domain, Socket, Type};

use crate::production::{check_with_promtool, metric};
use crate::support::{ONCUE, http, oncue, printed, signal};

struct Gateway {
    process: Process,
    address: String,
    _rest: (UdpSocket, Scratch),
}

impl Gateway {
    fn start(flags: &[&str]) -> Self {
        let (folder, host) = (Scratch::new().unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
        let secret = folder.path().join("secret").display().to_string();
        printed(oncue(&["secret", "new", &secret]));
        let service = format!("a={}", host.local_addr().unwrap());
        let launch = Launch::new(ONCUE).args(["grpc-gateway", "--listen", "127.0.0.1:0"]);
        let launch = launch.args(["--secret-file", &secret, "--service", &service]).args(flags);
        let mut process = launch.piped().spawn().unwrap();
        let line = BufReader::new(process.take_stdout().unwrap()).lines().next().unwrap().unwrap();
        let address = line.rsplit(' ').next().unwrap().into();
        Self { process, address, _rest: (host, folder) }
    }

    fn peak_mib(&self) -> usize {
        let status =
            std::fs::read_to_string(format!("/proc/{}/status", self.process.pid())).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        peak.trim_end_matches("kB").trim().parse::<usize>().unwrap() >> 10
    }

    /// How long a call that sets no deadline takes to end.
    fn time_a_call(&self) -> Duration {
        let (data, headers, settings) = (0, 1, 4);
        let frame = |kind: u8, flags: u8, stream_id: u8, payload: &[u8]| {
            [&[0, 0, payload.len() as u8, kind, flags, 0, 0, 0, stream_id], payload].concat()
        };
        let fields = b"\x83\x86\x04\x04/a/b\x0f\x10\x10application/grpc";
        let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
        let call = [frame(headers, 4, 1, fields), frame(data, 1, 1, &[0; 5])].concat();
        let (mut stream, started) = (TcpStream::connect(&self.address).unwrap(), Instant::now());
        stream.write_all(&[preface, frame(settings, 0, 0, &[]), call].concat()).unwrap();
        let mut head = [0; 9];
        while head[3] != headers {
            stream.read_exact(&mut head).unwrap();
            stream.read_exact(&mut vec![0; u16::from_be_bytes([head[1], head[2]]).into()]).unwrap();
        }
        started.elapsed()
    }
}

#[test]
fn a_grpc_call_with_no_deadline_ends_soon_unless_the_operator_gives_it_longer() {
    let took = Gateway::start(&[]).time_a_call();
    assert!(took < Duration::from_secs(5), "{took:?}");
    let took = Gateway::start(&["--timeout-ms", "3000"]).time_a_call();
    assert!(took > Duration::from_secs(2), "{took:?}");
}

#[test]
fn the_grpc_gateway_counts_its_calls_and_is_unready_while_it_drains() {
    let endpoints = free_address();
    let mut gateway = Gateway::start(&["--timeout-ms", "2000", "--http", &endpoints.to_string()]);
    assert!(http(endpoints, "/ready").contains(" 200 "));
    gateway.time_a_call();
    let ended = ["UNAVAILABLE", "DEADLINE_EXCEEDED"]
        .map(|code| metric(endpoints, &format!("calls_total{{code=\"{code}\"}}")));
    assert_eq!((ended[0] + ended[1], metric(endpoints, "call_seconds_count")), (1, 1));
    check_with_promtool(endpoints);
    std::thread::scope(|scope| {
        scope.spawn(|| gateway.time_a_call());
        wait_until("its call is open", || {
            metric(endpoints, "total_connections_total") == 2
                && metric(endpoints, "buffer_bytes") > 0
        });
        signal(gateway.process.pid(), Signal::SIGTERM);
        wait_until("it says so", || http(endpoints, "/ready").ends_with("draining\n"));
    });
    assert!(gateway.process.wait().success());
}

#[test]
fn the_grpc_gateway_has_descriptors_for_all_its_clients_before_it_listens() {
    let gateway = Gateway::start(&["--connections-max", "800"]);
    let status =
        std::fs::read_to_string(format!("/proc/{}/status", gateway.process.pid())).unwrap();
    let size = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap();
    assert!(size.trim().parse::<usize>().unwrap() >= 800);
}

/// The gateway's memory in MiB, after 400 connections have sent these fields again and again, and
/// have read nothing. HPACK's table has a path and gRPC's content type.
fn peak_with_deaf_clients(fields: &[u8]) -> usize {
    let gateway = Gateway::start(&["--buffers-mib", "16"]);
    let call = |id: u32, fields: &[u8]| {
        [&[0, 0, fields.len() as u8, 1, 5], &id.to_be_bytes()[..], fields].concat()
    };
    let first = [&b"\x83\x86\x44\x7e/"[..], &[b'x'; 123], b"/b\x5f\x10application/grpc"].concat();
    let start = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0".to_vec();
    let connect = |_| {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.set_recv_buffer_size(1024).and(socket.set_tcp_mss(200)).unwrap();
        socket.connect(&gateway.address.parse::<SocketAddr>().unwrap().into()).unwrap();
        (&socket).write_all(&[&start[..], &call(1, &first)].concat()).unwrap();
        socket.set_nonblocking(true).unwrap();
        socket
    };
    let mut sockets = Vec::from_iter((0..400).map(connect));
    for round in 0..30 {
        let ids = (1..=200).map(|number| 2 * (200 * round + number) + 1);
        let calls = Vec::from_iter(ids.flat_map(|id| call(id, fields)));
        sockets.retain_mut(|socket| socket.write_all(&calls).is_ok());
        std::thread::sleep(Duration::from_millis(100));
    }
    gateway.peak_mib()
}

/// Each asks for a service that there is not.
#[test]
fn refusals_that_many_connections_leave_unread_stay_near_the_limit_on_memory() {
    let peak_mib = peak_with_deaf_clients(b"\x83\x86\xbf\xbe");
    assert!(peak_mib < 150, "it took {peak_mib} MiB");
}

/// These have no method, so HTTP/2 resets them and the gateway never sees a call.
#[test]
fn so_do_the_resets_of_streams_that_are_malformed() {
    let peak_mib = peak_with_deaf_clients(b"\x86\xbf\xbe");
    assert!(peak_mib < 150, "it took {peak_mib} MiB");
}

/// Each call's path and first byte arrive among frames of no meaning, in buffers of their own.
#[test]
fn a_grpc_call_keeps_nothing_of_what_was_read_with_it() {
    let gateway = Gateway::start(&["--timeout-ms", "60000"]);
    let frame = |kind: u8, flags: u8, id: u32, payload: &[u8]| {
        [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &id.to_be_bytes(), payload]
            .concat()
    };
    let (fields, filler) =
        (b"\x83\x86\x04\x04/a/b\x0f\x10\x10application/grpc", frame(0x55, 0, 0, &[0; 16_000]));
    let join = |_| {
        let mut stream = TcpStream::connect(&gateway.address).unwrap();
        stream.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0").unwrap();
        for id in (0..1000).map(|number| 2 * number + 1) {
            let call = [&frame(1, 4, id, fields)[..], &filler, &frame(0, 0, id, &[0]), &filler];
            stream.write_all(&call.concat()).unwrap();
        }
        stream
    };
    let before_mib = gateway.peak_mib();
    let _clients = Vec::from_iter((0..4).map(join));
    let grown_mib = gateway.peak_mib() - before_mib;
    println!("they took {grown_mib} MiB");
    assert!(grown_mib < 48, "calls that are charged 17 MiB took {grown_mib}");
}

/// An interface that does not exist is the first thing to fail after the address has been taken.
#[test]
fn a_grpc_gateway_gives_the_direct_path_an_address_that_it_can_use() {
    let folder = Scratch::new().unwrap();
    let secret = folder.path().join("secret").display().to_string();
    printed(oncue(&["secret", "new", &secret]));
    let start = ["grpc-gateway", "--secret-file", &secret, "--service", "a=127.0.0.1:1"];
    let direct = ["--datapath", "direct", "--interface", "absent0"];
    let error = String::from_utf8(oncue(&[&start[..], &direct].concat()).stderr).unwrap();
    assert!(error.contains("interface") && !error.contains("listen on an IPv4"), "{error}");
}
