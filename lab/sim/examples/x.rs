//! Scratch.
#![allow(clippy::all)]
use oncue_bench::workload::Workload;
use oncue_sim::{Options, measure};
fn main() {
    let row = std::env::args().nth(1).unwrap();
    let p: Vec<&str> = row.split(':').collect();
    if p[0] == "bursts" {
        let (mut easy, mut h200, mut all) = (vec![], 0, 0);
        for seed in 0..p[1].parse::<u64>().unwrap() {
            let t = oncue_sim::bursts::Trial::run(seed);
            let holes = t.rounds.iter().filter(|it| !it.is_whole()).count();
            if holes > 0 && (t.oracle_share <= 0.5 || seed < 4) { easy.push(seed) }
            if holes > 0 && p.len() > 2 { println!("{t}") }
            if seed < 200 { h200 += holes }
            all += holes;
        }
        return println!("{row} easy={easy:?} first200={h200} all={all}");
    }
    let get = |k: &str, d: f64| p.iter().find_map(|it| it.strip_prefix(k)?.strip_prefix('=')?.parse().ok()).unwrap_or(d);
    let mut w: Workload = (std::fs::read_to_string(if p[0].starts_with("_") { format!("/tmp/s4/control/{}.toml", p[0]) } else { format!("workloads/{}.toml", p[0]) }).unwrap() + &if get("stop", 0.) > 0. { format!("\n[[event]]\nkind='busy_cores'\nat=0.1\nfor_ms={}\nevery_ms=170\ncores={}", get("stop", 0.), get("sc", 8.)) } else { String::new() }).parse().unwrap();
    w.pages_per_server_per_second *= p[2].parse::<f64>().unwrap();
    w.set_seconds(p[3].parse().unwrap());
    w.seed = get("seed", w.seed as f64) as u64;
    w.fleet.cores = get("cores", w.fleet.cores as f64) as usize;
    if get("cores", 0.) > 0. { let f = get("cores", 0.) / 16.; w.pages_per_server_per_second *= f; w.services.iter_mut().for_each(|s| s.guaranteed_cores *= f); }
    let mut o = Options { servers: Some(p[1].parse().unwrap()), threads: Some(get("threads", 1.) as usize), ..Options::default() };
    if get("steal", 0.) > 0. { o.hardware.stalls_per_second = get("steal", 0.) / 100. / 0.0026 }
    o.hardware.generate_ns = get("gen", o.hardware.generate_ns as f64) as u64;
    { let h = &mut o.hardware; for c in [&mut h.send_ns, &mut h.receive_ns, &mut h.segment_ns, &mut h.step_ns, &mut h.look_up_ns] { *c = (*c as f64 * get("slow", 1.)) as u64 } }
    w.fleet.rack_servers = get("rack", w.fleet.rack_servers as f64) as usize;
    if let Some(u) = &mut w.fleet.uplinks { u.buffer_kb *= get("buf", 1.) as usize }
    if get("rtt", 0.) > 0. { o.round_trip = Some(std::time::Duration::from_micros(get("rtt", 0.) as u64)) }
    let t = std::time::Instant::now();
    let r = measure(&w, &o, &mut |_| {}).unwrap();
    let (c, s) = (&r.calls, &r.servers);
    let pc = |n: u64| 100. * n as f64 / c.offered as f64;
    let sv: Vec<_> = c.services.values().map(|it| format!("{:.1}", 100. * it.within_slo)).collect();
    print!("{row:32} in={:.2} pg={:.1} ref={:.2} to={:.3} p50={:?} rl99={} [{}] cpu={:.0} b={:.0} def={:.1} sref={:.2} prb={:.1} raa={:.3}", 100. * c.within_slo, 100. * c.pages_whole_5ms, pc(c.refusals), pc(c.timeouts), c.latency_us.p50.unwrap_or(0), c.refusal_latency_us.p99.unwrap_or(0), sv.join(" "),
        100. * (s.cpu.handlers + s.cpu.transport), 100. * (s.builder_cpu.handlers + s.builder_cpu.transport), pc(s.server_counters["deferred"]), pc(s.server_counters["refused"]), pc(s.builder_counters["probes"]), pc(s.refused_after_admission));
    for (k, v) in s.builder_counters.iter().filter(|it| it.0.starts_with("t_") && *it.1 > 0) { print!(" {k}={v}") }
    print!(" p99={} hg={:.1} drop={}", c.latency_us.p99.unwrap_or(0), pc(s.builder_counters["hedges"]), s.port_drops);
    if get("tl", 0.) > 0. { print!(" tl={:?}", c.timeline.iter().map(|it| if p[1] == "1" { it.within_slo * 100 / it.offered.max(1) } else { it.pages_whole }).collect::<Vec<_>>()) }
    println!(" {:.0}s", t.elapsed().as_secs_f64());
}
