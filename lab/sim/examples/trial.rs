//! Trial: SERVERS COPIES SCALE SECONDS SEED
use anyhow::Result;
use oncue_bench::workload::Workload;
use oncue_sim::{Hardware, Options, RealRun, measure};
fn main() -> Result<()> {
    let a = Vec::from_iter(std::env::args());
    let path = std::env::var("WORKLOAD").unwrap_or("workloads/peak.toml".into());
    let mut workload: Workload = std::fs::read_to_string(path)?.parse()?;
    let hardware = match std::env::var("HW") {
        Ok(text) => {
            let v = Vec::from_iter(text.split(',').map(|it| it.parse::<u64>().unwrap()));
            Hardware { send_ns: v[0], receive_ns: v[1], segment_ns: v[2], step_ns: v[3], generate_ns: v[4], dispatch_ns: v[5], stalls_per_second: 0.00021 * 1e9 / 2.6e6, ..Hardware::default() }
        }
        _ => {
            let real: RealRun = serde_json::from_slice(&std::fs::read("light.json")?)?;
            println!("{:?}", real.hardware(&workload)?);
            return Ok(());
        }
    };
    workload.copies = Some(a[2].parse()?);
    workload.pages_per_server_per_second *= a[3].parse::<f64>()?;
    workload.set_seconds(a[4].parse()?);
    workload.seed = a[5].parse()?;
    let threads = std::env::var("THREADS").ok().map(|it| it.parse().unwrap());
    let options = Options { servers: Some(a[1].parse()?), hardware, threads, ..Options::default() };
    let report = measure(&workload, &options, &mut |_| {})?;
    println!("{report}");
    eprintln!("{}", serde_json::to_string(&report)?);
    oncue_sim::trace::dump();
    Ok(())
}
