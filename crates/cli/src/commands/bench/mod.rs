//! `oncue bench`: measures a workload against the SLO.

mod arguments;
pub(crate) mod peers;
mod screen;

use std::fs;
use std::os::unix::{fs::MetadataExt, process::CommandExt};
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use oncue_bench::measure::{Report, Slo};
use oncue_bench::run::{self, Observer, Options};
use oncue_bench::workload::Workload;
use oncue_rig::{ClusterFile, Launch};

pub(crate) use self::arguments::Arguments;
use self::arguments::On;
use self::peers::System;
use self::screen::Screen;
use super::compare::write;

/// Runs `oncue bench`. It succeeds if it made a measurement, whether or not the SLO held.
pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let workload = arguments.workload()?;
    ensure!(
        arguments.system == System::Oncue || !arguments.attached,
        "only oncue's services can be attached; drop --attached"
    );
    arguments.system.check(&workload, matches!(arguments.on, On::Slice))?;
    arguments.cluster.iter().try_for_each(|path| enter_namespace_of(path))?;
    // A path that cannot be written should not cost a whole run.
    arguments.json.iter().chain(&arguments.html).try_for_each(|path| write(path, String::new()))?;
    let report = match arguments.on {
        On::Slice | On::Cluster => {
            measure(&workload, &arguments.options()?, arguments.find_capacity)?
        }
        On::Sim => {
            let options = arguments.simulator_options()?;
            let simulate =
                |workload: &_, observer: Observer| oncue_sim::measure(workload, &options, observer);
            show(&workload, options.slo, arguments.find_capacity, simulate)?
        }
    };
    if let Some(path) = &arguments.json {
        write(path, serde_json::to_string_pretty(&report.to_json())? + "\n")?;
    }
    if let Some(path) = &arguments.html {
        let mut run: oncue_charts::Run = serde_json::from_value(report.to_json())?;
        run.name = report.setting.system.into();
        write(path, oncue_charts::report_page(&run)?)?;
    }
    println!("{report}");
    Ok(())
}

/// A shaped cluster is reached only from its own namespaces, so this starts again in a gateway's.
pub(super) fn enter_namespace_of(cluster: &Path) -> Result<()> {
    let gateways = ClusterFile::read_if_json(cluster)?.unwrap_or_default().gateways;
    let Some(name) = gateways.last().and_then(|gateway| gateway.netns.as_ref()) else {
        return Ok(());
    };
    let theirs = fs::metadata(Path::new("/run/netns").join(name))
        .context("the cluster's network is gone; is `oncue up` still running?")?;
    if theirs.ino() == fs::metadata("/proc/self/ns/net")?.ino() {
        return Ok(());
    }
    let mut again = Command::new("ip");
    again
        .args(["netns", "exec", name])
        .arg(std::env::current_exe()?)
        .args(std::env::args_os().skip(1));
    Err(again.exec()).context("cannot run `ip`; install iproute2")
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
    Ok(Launch::new(std::env::current_exe().context("cannot find this program")?)
        .args(["bench-node"]))
}
