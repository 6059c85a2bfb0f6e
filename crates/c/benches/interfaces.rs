//! Times lone calls on loopback, from Rust and from C, to a linked service and to an attached one.
//!
//!     cargo bench -p oncue-c

use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use futures_lite::future::block_on;
use oncue::{AttachConfig, Attachable, Buffer, Config, Host, Method, RawMethod, Secret, Service};
use oncue_rig::{Launch, Scratch};
use oncue_testing::wait_until;

const LINKED: RawMethod = Method::raw_read("linked", "get");
const ATTACHED: RawMethod = Method::raw_read("attached", "get");

/// The bytes of a request and of its response, and how many calls to make.
const CASES: [(usize, usize, usize); 8] = [
    (64, 64, 1000),
    (16 << 10, 16 << 10, 500),
    (200 << 10, 64, 100),
    (300 << 10, 64, 100),
    (1 << 20, 64, 50),
    (4 << 20, 64, 20),
    (64, 1 << 20, 50),
    (64, 4 << 20, 20),
];

fn compile(program: &Path) {
    let library = std::env::current_exe().unwrap().with_file_name("liboncue_c.so");
    let mut gcc = Command::new("gcc");
    gcc.current_dir(env!("CARGO_MANIFEST_DIR")).args(["-O2", "-Iinclude", "benches/sized.c"]);
    assert!(gcc.arg(library).arg("-o").arg(program).status().unwrap().success());
}

fn zeros(bytes: usize) -> Buffer {
    let mut buffer = Buffer::new();
    buffer.resize(bytes, 0);
    buffer
}

fn median_us(mut times: Vec<Duration>) -> u128 {
    times.sort();
    times[times.len() / 2].as_micros()
}

fn main() {
    let scratch = Scratch::new().unwrap();
    let [program, socket, secret] = ["sized", "socket", "secret"].map(|it| scratch.path().join(it));
    compile(&program);
    Secret::of_this_process().save(&secret).unwrap();
    let linked = Service::new("linked").handle(LINKED, |_, request| {
        Ok(zeros(u32::from_ne_bytes(*request.first_chunk().unwrap()) as usize))
    });
    let bind = || Host::bind(Config::new("127.0.0.1:0".parse().unwrap())).unwrap();
    let attachments = AttachConfig::new(&socket, [Attachable::new("attached")]);
    let server = bind().service(linked).attachments(attachments).start().unwrap();
    let (caller, _service) =
        (bind().start().unwrap(), Launch::new(&program).args([socket]).spawn());
    let client = caller.client().with_timeout(Duration::from_secs(1));
    let shard = client.shard(&[server.address()]).unwrap();
    let call = |method: RawMethod, bytes_in, bytes_out: usize| {
        let (began_at, mut request) = (Instant::now(), zeros(bytes_in));
        request[..4].copy_from_slice(&(bytes_out as u32).to_ne_bytes());
        let response = block_on(client.call(&shard, method, request)).into_result().ok()?;
        (response.len() == bytes_out).then(|| began_at.elapsed())
    };
    wait_until("the service has attached", || call(ATTACHED, 4, 0).is_some());

    println!("bytes in, out; median µs from Rust, from C, and from Rust to an attached service");
    for (bytes_in, bytes_out, calls) in CASES {
        let [linked, attached] = [LINKED, ATTACHED].map(|method| {
            median_us((0..calls).map(|_| call(method, bytes_in, bytes_out).unwrap()).collect())
        });
        let mut from_c = Command::new(&program);
        from_c.arg(&secret).arg(server.address().to_string());
        let output = from_c.args([bytes_in, bytes_out, calls].map(|it| it.to_string())).output();
        let output = output.ok().filter(|it| it.status.success()).expect("every call is answered");
        let lines = str::from_utf8(&output.stdout).unwrap().lines();
        let from_c = median_us(lines.map(|it| Duration::from_nanos(it.parse().unwrap())).collect());
        println!("{bytes_in} {bytes_out}; {linked} {from_c} {attached}");
    }
}
