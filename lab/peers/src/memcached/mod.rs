//! The system's own memcached: one process for all caches, and a connection from each sender.

mod client;

use std::io::{BufRead, BufReader, BufWriter, Write};
use std::net::{IpAddr, TcpStream};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use oncue::Stats;
use oncue_bench::peer::{Peer, PeerClient, PeerServer, Site};
use oncue_bench::plan::{PRELOADED, Plan};
use oncue_bench::workload::{ServiceKind, Workload};
use oncue_rig::{Launch, Process};

use crate::senders::{Destination, Senders, first_cache_calls, wait_for_listener};
use crate::server::{OTHER_FILES, allow_open_files, on_cores_of, stats, usage};

/// A key, and memcached's header beside it.
const ITEM_OVERHEAD_BYTES: usize = 96;
/// For a page of every slab class, and for values that change class.
const SPARE_MEMORY_MB: usize = 256;

/// memcached, as a peer.
pub struct Memcached;

impl Memcached {
    /// Fails unless memcached can do all that the workload asks.
    pub fn check(workload: &Workload) -> Result<()> {
        for service in &workload.services {
            ensure!(
                matches!(service.kind, ServiceKind::Cache(_)) && service.work_us.at(1.0) == 0.0,
                "memcached cannot do the work of `{}`; give it only caches with `work_us = 0`, \
                 as workloads/cache-only.toml does",
                service.name
            );
        }
        let version = std::process::Command::new("memcached").arg("--version").output();
        version.map(drop).context("cannot run `memcached`; install the package of that name")
    }
}

impl Peer for Memcached {
    fn serve(&self, site: &Site) -> Result<Box<dyn PeerServer>> {
        allow_open_files(site.senders)?;
        let plan = site.plan();
        let process = on_cores_of(site, command(site, &plan)).spawn()?;
        wait_for_listener(site.servers[0])?;
        std::thread::scope(|scope| {
            let load = |(cache, _)| {
                scope.spawn({
                    let plan = &plan;
                    move || load_keys(site, plan, cache)
                })
            };
            let loaders: Vec<_> = plan.workload.caches().map(load).collect();
            loaders
                .into_iter()
                .try_for_each(|loader| loader.join().expect("loading does not panic"))
        })?;
        Ok(Box::new(Server { cores: site.cores, process }))
    }

    fn connect(&self, site: &Site, senders: &[IpAddr]) -> Result<Arc<dyn PeerClient>> {
        let server = [Destination { address: site.servers[0], first_calls: first_cache_calls }];
        Ok(Arc::new(Senders::<client::Client>::connect(site, senders, &server)?))
    }
}

struct Server {
    cores: usize,
    process: Process,
}

impl PeerServer for Server {
    /// It has no handlers that can be told apart, so all its time counts as transport.
    fn stats(&mut self) -> Stats {
        stats(self.cores, vec![usage("memcached", &mut self.process)], 0)
    }

    fn peak_rss_bytes(&self) -> u64 {
        self.process.peak_rss_bytes()
    }
}

fn command(site: &Site, plan: &Plan) -> Launch {
    let keys = plan.workload.caches().flat_map(|(cache, _)| plan.keys(cache, 0));
    let sizes = keys.map(|key| plan.value(key, PRELOADED).bytes + ITEM_OVERHEAD_BYTES);
    let (count, bytes) = sizes.fold((0_usize, 0), |(count, sum), bytes| (count + 1, sum + bytes));
    let hash_power = (2 * count).next_power_of_two().ilog2().clamp(16, 32);
    Launch::new("memcached").args([
        format!("--listen={}", site.servers[0].ip()),
        format!("--port={}", site.servers[0].port()),
        format!("--threads={}", site.cores),
        format!("--conn-limit={}", site.senders + OTHER_FILES),
        format!("--listen-backlog={}", site.senders + OTHER_FILES),
        // Slab classes round a size up by at most a quarter. Nothing may be evicted.
        format!("--memory-limit={}", (bytes >> 20) * 3 / 2 + SPARE_MEMORY_MB),
        "--disable-evictions".into(),
        "--enable-largepages".into(),
        "--max-item-size=2m".into(),
        // Nothing expires, so there is nothing to crawl for, and the table must not grow in a run.
        format!("--extended=hashpower={hash_power},hash_algorithm=xxh3,no_lru_crawler"),
        "--extended=no_slab_automove".into(),
        // It stays whoever started it, but wants to be told so if that is root.
        "--user=root".into(),
    ])
}

fn load_keys(site: &Site, plan: &Plan, cache: usize) -> Result<()> {
    let stream = TcpStream::connect(site.servers[0])?;
    let mut out = BufWriter::with_capacity(1 << 16, &stream);
    for key in plan.keys(cache, 0) {
        let value = plan.value(key, PRELOADED).to_vec();
        client::write_set(&mut out, &key.name(), &value, format_args!("F{PRELOADED} q"))?;
    }
    // The writes are quiet, so the first line is either this one's answer or an error.
    out.write_all(b"mn\r\n")?;
    out.flush()?;
    let mut line = String::new();
    BufReader::new(&stream).read_line(&mut line)?;
    ensure!(line.trim() == "MN", "memcached did not take its keys: {}", line.trim());
    Ok(())
}
