//! Takes the costs of one real machine from the report of a slice that it ran.
//!
//! The real run must be far below capacity, so that a capacity which is then simulated is a
//! prediction and not a fit. Only three of its figures are used: the cores' shares for the
//! transport, for the handlers and for stalls.

use anyhow::{Result, ensure};
use oncue_bench::measure::Report;
use oncue_bench::workload::Workload;
use serde::Deserialize;

use crate::hardware::STALL_MEAN_NS;
use crate::{Hardware, Options, measure};

/// The most of its cores that the real server may have used.
const CPU_IN_USE_MAX: f64 = 0.6;

/// In a tenth of a second, opening the sessions still adds 6% to the transport.
const SIMULATED_SECONDS: f64 = 0.5;

/// Dearer sends are shared by more calls, so one correction falls a little short.
const CORRECTIONS: usize = 3;

/// What calibration reads of a real run's report.
#[derive(Clone, Debug, Deserialize)]
pub struct RealRun {
    workload: String,
    servers: usize,
    cores: usize,
    #[serde(default)]
    bundles: oncue_bench::workload::Bundling,
    copies: Option<u8>,
    pages_per_server_per_second: f64,
    offered: u64,
    responses: u64,
    cpu: CpuInUse,
    stall_share: f64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
struct CpuInUse {
    handlers: f64,
    transport: f64,
}

impl RealRun {
    /// The hardware on which a simulated slice of `workload` uses its cores as this run did.
    pub fn hardware(&self, workload: &Workload) -> Result<Hardware> {
        self.check(workload)?;
        let mut workload = workload.clone();
        workload.pages_per_server_per_second = self.pages_per_server_per_second;
        workload.bundling = self.bundles;
        workload.copies = self.copies;
        workload.set_seconds(SIMULATED_SECONDS);
        let mut options = Options { servers: Some(1), ..Options::default() };
        options.hardware.stalls_per_second = 0.0;
        for _ in 0..CORRECTIONS {
            let simulated = measure(&workload, &options, &mut |_| {})?;
            self.correct(&mut options.hardware, &simulated);
        }
        Ok(Hardware {
            stalls_per_second: self.stall_share * 1e9 / STALL_MEAN_NS,
            ..options.hardware
        })
    }

    fn check(&self, workload: &Workload) -> Result<()> {
        let (name, cores) = (&workload.name, workload.fleet.cores);
        ensure!(
            (&self.workload, self.servers, self.cores) == (name, 1, cores),
            "the report is not of a full-size slice of {name}; make one with --on slice --json FILE"
        );
        ensure!(
            self.responses >= self.offered - self.offered / 100,
            "the report's run left calls unanswered; make one with a lower --scale"
        );
        let in_use = self.cpu.handlers + self.cpu.transport;
        ensure!(
            in_use <= CPU_IN_USE_MAX,
            "the report's server used {:.0}% of its cores; make one with a lower --scale",
            in_use * 100.0
        );
        Ok(())
    }

    /// A report does not say which part of the transport took the time, so all grow alike.
    fn correct(&self, hardware: &mut Hardware, simulated: &Report) {
        let cpu = simulated.servers.cpu;
        let Hardware { send_ns, receive_ns, segment_ns, step_ns, generate_ns, .. } = hardware;
        for cost_ns in [send_ns, receive_ns, segment_ns, step_ns, generate_ns] {
            *cost_ns = (*cost_ns as f64 * self.cpu.transport / cpu.transport).round() as u64;
        }
        let calls_per_second = simulated.calls.offered as f64 / SIMULATED_SECONDS;
        let missing_ns = (self.cpu.handlers - cpu.handlers) * self.cores as f64 * 1e9;
        hardware.dispatch_ns =
            hardware.dispatch_ns.saturating_add_signed((missing_ns / calls_per_second) as i64);
    }
}
