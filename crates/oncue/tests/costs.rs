//! What a host spends. These count for the whole process, so they are one test in a process of its
//! own.

use std::alloc::System;
use std::time::Duration;

use futures_lite::future::block_on;
use nix::time::{ClockId, clock_gettime};
use oncue::{Buffer, Config, Cores, Host, Method, RawMethod, Service};
use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

const ECHO: RawMethod = Method::raw_read("test", "echo");
const PATIENCE: Duration = Duration::from_secs(30);
const CALLS: usize = 10_000;

#[test]
fn a_small_call_allocates_nothing_and_an_idle_host_sleeps() {
    let config = Config { core_wait_max: PATIENCE, ..Config::new("127.0.0.1:0".parse().unwrap()) };
    let echo = Service::new("test").handle(ECHO, |_, request| Ok(request));
    let server = Host::bind(config.clone()).unwrap().service(echo).start().unwrap();
    let caller = Host::bind(config.clone()).unwrap().start().unwrap();
    let client = caller.client().with_timeout(PATIENCE);
    let shard = client.shard(&[server.address()]).unwrap();
    let allocations = || {
        let region = Region::new(ALLOCATOR);
        for _ in 0..CALLS {
            let outcome = block_on(client.call(&shard, ECHO, Buffer::from(&[7; 100][..])));
            assert_eq!(outcome.into_result().unwrap()[..], [7; 100]);
        }
        region.change().allocations + region.change().reallocations
    };
    allocations();
    // A pool may still grow now and then, as threads trade places.
    let once_warm = allocations();
    assert!(once_warm < CALLS / 20, "{once_warm} allocations for {CALLS} calls");
    drop((server, caller));

    let host = Host::bind(Config { cores: Cores::all(), ..config }).unwrap().start().unwrap();
    let cpu_time = || Duration::from(clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID).unwrap());
    let (before, started) = (cpu_time(), oncue::now());
    std::thread::sleep(Duration::from_secs(3));
    let share = (cpu_time() - before).div_duration_f64(oncue::now() - started);
    println!("{once_warm} allocations; {} idle cores use {share:.4} of one", host.stats().cores);
    assert!(share < 0.05);
}
