//! What read copies do to servers that are far smaller than the workloads'.

use std::time::Duration;

use oncue_bench::workload::Workload;
use oncue_sim::{Hardware, Options, measure};

/// The share of calls answered, on 32 servers of two cores behind a software tunnel.
fn answered(copies: u8) -> f64 {
    let mut workload: Workload = include_str!("../../../workloads/peak.toml").parse().unwrap();
    (workload.copies, workload.fleet.cores) = (Some(copies), 2);
    workload.services.iter_mut().for_each(|it| it.guaranteed_cores /= 8.0);
    workload.pages_per_server_per_second = 25.0;
    workload.set_seconds(1.0);
    let hardware = Hardware { send_ns: 100_000, receive_ns: 50_000, ..Hardware::default() };
    let round_trip = Some(Duration::from_millis(2));
    let options = Options { servers: Some(32), hardware, round_trip, ..Options::default() };
    let report = measure(&workload, &options, &mut |_| {}).unwrap();
    assert_eq!(report.calls.wrong, 0, "{report}");
    report.calls.responses as f64 / report.calls.offered as f64
}

#[test]
fn read_copies_do_not_overload_small_servers_that_carry_the_load_without_them() {
    let [few, many] = [3, 16].map(answered);
    assert!(few > 0.99 && many > 0.99, "{few} with three copies, and {many} with 16");
}

#[test]
#[ignore = "known bug: a-herd-with-copies-sends-back-admitted-calls"]
fn a_herd_with_16_copies_sends_back_under_one_admitted_call_in_10_000() {
    let mut workload: Workload = include_str!("../../../workloads/herd.toml").parse().unwrap();
    workload.copies = Some(16);
    workload.set_seconds(0.05);
    let options = Options { servers: Some(100), ..Options::default() };
    let report = measure(&workload, &options, &mut |_| {}).unwrap();
    assert!(report.servers.refused_after_admission <= report.calls.offered / 10_000, "{report}");
}
