//! Presses a gateway with the two loads that are hardest on it, and counts what fails.
//!
//!     cargo run --release -p oncue-gateway --example press -- 127.0.0.1:11211

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

const KEYS: usize = 300;
const PHASE: Duration = Duration::from_millis(1500);

struct Client(BufReader<TcpStream>);

impl Client {
    fn connect(address: &str) -> Self {
        let stream = TcpStream::connect(address).expect("a gateway listens there");
        stream.set_nodelay(true).unwrap();
        Self(BufReader::with_capacity(1 << 16, stream))
    }

    /// The reply's last line, and how long it took. A `get` that fails may close the connection.
    fn ask(&mut self, request: &str) -> (String, Duration) {
        let (started, mut line) = (Instant::now(), String::new());
        self.0.get_ref().write_all(request.as_bytes()).unwrap();
        while line.is_empty() || line.starts_with(['V', 'x']) {
            line.clear();
            if self.0.read_line(&mut line).unwrap() == 0 {
                let took = started.elapsed();
                *self = Self::connect(&self.0.get_ref().peer_addr().unwrap().to_string());
                return ("closed".into(), took);
            }
        }
        (line.trim().into(), started.elapsed())
    }
}

fn set(key: &str, bytes: usize) -> String {
    format!("set {key} 0 0 {bytes}\r\n{}\r\n", "x".repeat(bytes))
}

/// Each client asks again as soon as it has its reply.
fn press(address: &str, name: &str, clients: usize, request: &str) {
    let until = Instant::now() + PHASE;
    let run = || {
        let mut client = Client::connect(address);
        Vec::from_iter(std::iter::from_fn(|| (Instant::now() < until).then(|| client.ask(request))))
    };
    let mut replies: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..clients).map(|_| scope.spawn(run)).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    replies.sort_by_key(|(_, took)| *took);
    let [median, p99] = [50, 99].map(|percent| replies[replies.len() * percent / 100].1);
    let mut counts = BTreeMap::new();
    replies.into_iter().for_each(|(line, _)| *counts.entry(line).or_insert(0) += 1);
    println!("{name}, {clients} at once: median {median:.1?}, p99 {p99:.1?}, {counts:?}");
}

fn main() {
    let address = std::env::args().nth(1).expect("give the gateway's address");
    let mut client = Client::connect(&address);
    for key in 0..KEYS {
        while client.ask(&set(&format!("k{key}"), 1000)).0 != "STORED" {}
    }
    let get = format!("get{}\r\n", String::from_iter((0..KEYS).map(|key| format!(" k{key}"))));
    for clients in [1, 8, 32] {
        press(&address, "get of 300 keys", clients, &get);
    }
    press(&address, "set of 1 MiB", 1, &set("large", 1 << 20));
}
