//! `oncue bench`: measures a workload against the SLO.

mod arguments;
pub(crate) mod peers;
mod screen;

use anyhow::{Result, ensure};
use oncue_bench::measure::{Report, Slo};
use oncue_bench::run::{self, Observer, Options};
use oncue_bench::workload::Workload;
use oncue_rig::Launch;

pub(crate) use self::arguments::Arguments;
use self::arguments::On;
use self::peers::System;
use self::screen::Screen;
use super::save;
use crate::program;

/// Runs `oncue bench`. It succeeds if it made a measurement, whether or not the SLO held.
pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let workload = arguments.workload()?;
    ensure!(
        arguments.system == System::Oncue || !arguments.attached,
        "only oncue's services can be attached; drop --attached"
    );
    arguments.system.check(&workload, arguments.on)?;
    arguments.cluster.iter().try_for_each(|path| program::restart_in_namespace_of(path))?;
    // A path that cannot be written should not cost a whole run.
    arguments.json.iter().chain(&arguments.html).try_for_each(|path| save(path, String::new()))?;
    let report = match arguments.on {
        On::Slice | On::Builder | On::Cluster => {
            measure(&workload, &arguments.options()?, arguments.find_capacity)?
        }
        On::Sim => {
            let options = arguments.simulator_options(&workload)?;
            let simulate =
                |workload: &_, observer: Observer| oncue_sim::measure(workload, &options, observer);
            show(&workload, options.slo, arguments.find_capacity, simulate)?
        }
    };
    if let Some(path) = &arguments.json {
        save(path, serde_json::to_string_pretty(&report.to_json())? + "\n")?;
    }
    if let Some(path) = &arguments.html {
        let mut run: oncue_charts::Run = serde_json::from_value(report.to_json())?;
        run.name = report.setting.system.into();
        save(path, oncue_charts::report_page(&run)?)?;
    }
    println!("{report}");
    Ok(())
}

/// Makes one run or a search, with its progress on the screen, and cleans up also on a signal.
pub(super) fn measure(
    workload: &Workload,
    options: &Options,
    find_capacity: bool,
) -> Result<Report> {
    oncue_rig::clean_up_on_signals()?;
    show(workload, options.slo, find_capacity, |workload, observer| {
        run::measure(workload, options, observer)
    })
}

fn show(
    workload: &Workload,
    slo: Slo,
    find_capacity: bool,
    measure: impl Fn(&Workload, Observer) -> Result<Report>,
) -> Result<Report> {
    let mut screen = Screen::new(slo);
    let observer = &mut |progress: run::Progress| screen.show(progress);
    if find_capacity {
        run::find_capacity(workload, measure, observer)
    } else {
        measure(workload, observer)
    }
}

/// This same program, as one node of a run.
pub(super) fn node_command() -> Result<Launch> {
    program::launch("bench-node")
}
