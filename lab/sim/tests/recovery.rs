//! A server that fails under load, and returns.

use oncue_bench::workload::{Disk, Fault, Reach, Workload};
use oncue_sim::recovery::Case;
use oncue_sim::{Hardware, Options};

#[test]
fn writes_resume_within_30_ms_of_a_failure_and_pages_are_whole_within_100() {
    let mut workload: Workload = include_str!("../../../workloads/rack-dead.toml").parse().unwrap();
    workload.pages_per_server_per_second /= 10.0;
    workload.copies = Some(4);
    // So few pages have no room for a miss that the fault has not caused.
    let hardware = Hardware { stalls_per_second: 0.0, ..Hardware::default() };
    let (servers, threads, ballast_bytes) = (Some(6), Some(1), 1 << 20);
    let options = Options { servers, threads, hardware, ballast_bytes, ..Options::default() };
    for fault in [Fault::Kill(Disk::Empty), Fault::Pause] {
        let case = Case { fault, reach: Reach::Servers(1), away_ms: 600, watched_ms: [150; 2] };
        let outcome = case.run(&workload, &options).unwrap();
        let report = &outcome.report;
        assert!(report.calls.wrong == 0 && report.calls.unresolved == 0, "{report}");
        assert!(report.servers.write_gap_max_ms.is_some_and(|it| it < 30.0), "{report}");
        let whole_after_ms = outcome.phases.each_ref().map(|it| it.whole_after_ms());
        assert!(whole_after_ms.iter().all(|&it| it <= 100), "{fault:?}: {whole_after_ms:?}");
    }
}
