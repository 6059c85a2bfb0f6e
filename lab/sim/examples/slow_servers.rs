//! Runs `peak` on 64 simulated servers, of which four are 3 ms further away than the others.
//!
//! `cargo run --release -p oncue-sim --example slow_servers -- COPIES SCALE SECONDS`

use std::time::Duration;

use anyhow::{Result, bail};
use oncue_bench::workload::Workload;
use oncue_sim::{Options, SlowServers, measure};

fn main() -> Result<()> {
    let [_, copies, scale, seconds] = &Vec::from_iter(std::env::args())[..] else {
        bail!("give the copies of a shard, the share of the peak's load, and the seconds");
    };
    let mut workload: Workload = include_str!("../../../workloads/peak.toml").parse()?;
    workload.copies = Some(copies.parse()?);
    workload.pages_per_server_per_second *= scale.parse::<f64>()?;
    workload.set_seconds(seconds.parse()?);
    let slow_servers = Some(SlowServers { one_in: 16, delay: Duration::from_millis(3) });
    let options = Options { servers: Some(64), slow_servers, ..Options::default() };
    println!("{}", measure(&workload, &options, &mut |_| {})?);
    Ok(())
}
