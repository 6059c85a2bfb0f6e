//! What guarding against a restored memory image adds to a send:
//! `cargo run --release -p oncue-host --example salt_cost`.

use std::hint::black_box;
use std::net::UdpSocket;
use std::time::{Duration, Instant};

use rand::TryRngCore;

const TIME: Duration = Duration::from_millis(200);

fn main() -> std::io::Result<()> {
    let socket = UdpSocket::bind("127.0.0.1:0")?;
    let address = socket.local_addr()?;
    socket.connect(address)?;
    println!("threads  generation ns  salt ns  getrandom ns  a small send ns");
    for threads in [1, 8] {
        let generation_ns = mean_ns(threads, oncue_host::machine_generation);
        let salt_ns = mean_ns(threads, || oncue_host::fresh_salt(address, &[0; 104]));
        let kernel_ns = mean_ns(threads, || rand::rngs::OsRng.try_next_u64());
        let send_ns = mean_ns(1, || socket.send(&[0; 104]));
        println!(
            "{threads:7}  {generation_ns:13.1}  {salt_ns:7.1}  {kernel_ns:12.1}  {send_ns:15.1}"
        );
    }
    Ok(())
}

/// All threads run at once, in case they share a generator. The fastest was least disturbed.
fn mean_ns<Result>(threads: usize, work: impl Fn() -> Result + Sync) -> f64 {
    let time = || {
        let (started, mut calls) = (Instant::now(), 0.0);
        while started.elapsed() < TIME {
            (0..1000).for_each(|_| drop(black_box(work())));
            calls += 1000.0;
        }
        started.elapsed().as_nanos() as f64 / calls
    };
    std::thread::scope(|scope| {
        let running: Vec<_> = (0..threads).map(|_| scope.spawn(time)).collect();
        running.into_iter().map(|it| it.join().expect("it only counts")).fold(f64::MAX, f64::min)
    })
}
