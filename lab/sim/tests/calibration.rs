//! Calibration, with a slower simulated machine in the place of a real one.

use oncue_bench::workload::Workload;
use oncue_sim::{Hardware, Options, RealRun, measure};

fn steady(scale: f64) -> Workload {
    let mut workload: Workload = include_str!("../../../workloads/steady.toml").parse().unwrap();
    workload.pages_per_server_per_second *= scale;
    workload.set_seconds(0.5);
    workload
}

fn run_on(hardware: Hardware, workload: &Workload) -> RealRun {
    let options = Options { servers: Some(1), hardware, ..Options::default() };
    serde_json::from_value(measure(workload, &options, &mut |_| {}).unwrap().to_json()).unwrap()
}

#[test]
fn it_finds_the_costs_of_a_slower_machine() {
    let slower = Hardware {
        send_ns: 14_025,
        receive_ns: 2_475,
        segment_ns: 405,
        step_ns: 600,
        dispatch_ns: 1_500,
        ..Hardware::default()
    };
    let found = run_on(slower, &steady(0.15)).hardware(&steady(1.0)).unwrap();
    assert!(found.send_ns.abs_diff(14_025) < 300, "{found:?}");
    assert!(found.dispatch_ns.abs_diff(1_500) < 150, "{found:?}");
}

#[test]
fn it_refuses_a_run_near_capacity_or_of_another_workload() {
    let run = run_on(Hardware { send_ns: 100_000, ..Hardware::default() }, &steady(0.2));
    assert!(run.hardware(&steady(1.0)).unwrap_err().to_string().contains("a lower --scale"));
    let hot = run_on(Hardware::default(), &steady(1.1));
    assert!(hot.hardware(&steady(1.0)).unwrap_err().to_string().contains("of its cores"));
    let other = Workload { name: "other".into(), ..steady(1.0) };
    assert!(run.hardware(&other).unwrap_err().to_string().contains("slice of other"));
}
