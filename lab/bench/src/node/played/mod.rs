//! A fleet's servers, all played by one process, for one real builder to call.
//!
//! Each has its own address, protocol state and scheduler, so no datagram mixes two. Each stands
//! for a machine of its own, so a handler's time passes on a timer and holds up no other server.

mod cores;
mod handlers;
mod server;
mod shard;

use std::io::stdout;
use std::sync::Arc;
use std::thread;

use anyhow::Result;
use oncue::Time;

use self::cores::Cores;
use super::{CoreSpec, NodeSpec, Reporter, Start, config, receive, send, waits};
use crate::clock::RunClock;
use crate::plan::{OUTCOME_LIMIT_NS, Plan};

/// Plays every server of `spec`, until the process is killed.
pub(super) fn serve(spec: &NodeSpec) -> Result<()> {
    let plan = Arc::new(Plan::new(spec.workload.clone(), spec.size));
    let clock = RunClock::default();
    waits::prepare();
    let cores = Arc::new(Cores::bind(&plan, &clock, spec, &config(spec)?)?);
    for core in 0..spec.cores.count() {
        if let CoreSpec::Pinned(own) = &spec.cores {
            // A thread starts on the cores of the one that made it.
            oncue_rig::keep_thread_to(&own[core..=core])?;
        }
        let cores = cores.clone();
        thread::Builder::new().name("servers".into()).spawn(move || cores.run(core))?;
    }
    oncue_rig::keep_thread_to(&spec.spare_cores)?;
    oncue_rig::stop_taking_huge_pages()?;
    let started = clock.clone();
    thread::spawn(move || {
        receive().map(|Start { epoch_ns }| started.start_at(Time::from_nanos(epoch_ns)))
    });
    let reporter = Reporter {
        plan: &plan,
        clock: &clock,
        stats: &|| cores.stats(),
        handler_waits: &|| Ok(waits::recorded()),
        copy_writes: &Default::default,
        is_ready: &|| true,
        generator: None,
    };
    send(&mut stdout(), &reporter.report_until_finished(OUTCOME_LIMIT_NS)?)?;
    loop {
        thread::park();
    }
}
