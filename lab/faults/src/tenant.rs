//! A service for attaching, which misbehaves when it is asked to. Its requests are errands.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use oncue::{Buffer, Client, Context, Failure, Method, RawMethod, Service};
use rand::Rng;

use crate::errand::respond;

/// The service that is broken.
pub const VICTIM: &str = "victim";
/// The same code under another name, which must not notice.
pub const NEIGHBOUR: &str = "neighbour";
/// The same again, linked into the host.
pub const LINKED: &str = "linked";

/// Leaves a trace, and answers. Some first wait for a call of their own, to [`LINKED`].
pub const fn write(service: &'static str) -> RawMethod {
    Method::raw_write(service, "write")
}

/// Only answers.
pub const fn read(service: &'static str) -> RawMethod {
    Method::raw_read(service, "read")
}

/// Its handler does what it is told: `crash`, `spin`, `sleep` or `scribble`.
pub const MISBEHAVE: Method<String, ()> = Method::write(VICTIM, "misbehave");

/// The service `name`, which appends to `trace` and calls `host` with `client`.
pub fn service(
    name: &'static str,
    trace: &Path,
    (client, host): (Client, SocketAddr),
) -> io::Result<Service> {
    let trace = Arc::new(File::options().create(true).append(true).open(trace)?);
    let shard = client.shard(&[host]).map_err(io::Error::other)?;
    let run_write = move |context: Context, request: Buffer| {
        let (trace, shard) = (trace.clone(), shard.clone());
        async move {
            let (id, response) = respond(&request)?;
            (&*trace).write_all(&id.to_le_bytes()).expect("the trace is writable");
            match id % 3 {
                0 => {
                    Ok(context.client().call(&shard, read(LINKED), request).await.into_result()?)
                }
                _ => Ok(response),
            }
        }
    };
    Ok(Service::new(name)
        .handle_async(write(name), run_write)
        .handle(read(name), |_, request| Ok(respond(&request)?.1))
        .handle(Method::write(name, "misbehave"), |_, how: String| misbehave(&how)))
}

fn misbehave(how: &str) -> Result<(), Failure> {
    match how {
        "crash" => std::process::exit(101),
        "spin" => loop {
            std::hint::spin_loop();
        },
        "sleep" => loop {
            std::thread::sleep(Duration::MAX);
        },
        "scribble" => drop(std::thread::spawn(scribble)),
        _ => return Err(Failure::Error(format!("cannot {how}"))),
    }
    Ok(())
}

/// Each mapping of a process's seats, as its line in `/proc/PID/maps`.
pub fn seat_mappings(process: &str) -> Vec<String> {
    let maps = fs::read_to_string(format!("/proc/{process}/maps")).unwrap_or_default();
    maps.lines().filter(|line| line.contains("oncue-seats")).map(String::from).collect()
}

/// Writes over the seats of a host of two cores until the host takes them away: with one wrong
/// bit, zeros, noise, or what was there before, which is a well-formed old request or answer.
fn scribble() -> Option<()> {
    let memory = File::options().read(true).write(true).open("/proc/self/mem").ok()?;
    let (mapping, mut random) = (seat_mappings("self").pop()?, rand::rng());
    let (start, end) = mapping.split(' ').next()?.split_once('-')?;
    let [start, end] = [start, end].map(|it| u64::from_str_radix(it, 16).expect("it is hex"));
    let (style, mut old, mut bytes) = (random.random_range(0..4), [0; 512], [0; 512]);
    memory.read_exact_at(&mut old, start).ok()?;
    while seat_mappings("self").contains(&mapping) {
        let seat = start + random.random_range(0..2) * (end - start) / 2;
        let from = random.random_range(0..80);
        let mut range = from..random.random_range(from + 1..=old.len());
        match style {
            0 => {
                memory.read_exact_at(&mut bytes, seat).ok()?;
                bytes[from] ^= 1 << random.random_range(0..8);
                range = from..from + 1;
            }
            1 => bytes.fill(0),
            2 => random.fill(&mut bytes),
            _ => bytes = old,
        }
        memory.write_all_at(&bytes[range], seat + from as u64).ok()?;
    }
    Some(())
}
