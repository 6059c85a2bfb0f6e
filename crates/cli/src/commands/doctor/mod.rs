//! `oncue doctor`: finds what will hurt the tail on this machine, and says how to fix each.

mod cpu;
mod machine;
mod network;
mod storage;
#[cfg(test)]
mod tests;

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use console::style;

use self::machine::Machine;
use super::serve;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// A server's file, from which to take the interface, the MTU and the data folder.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["interface", "data_dir"])]
    config: Option<PathBuf>,
    /// A running server, whose cgroup to look at [default: this command's own].
    #[arg(long)]
    pid: Option<u32>,
    /// The interface that carries calls [default: that of the default route].
    #[arg(long, value_name = "NAME")]
    interface: Option<String>,
    /// A folder on the server's disk, to time flushes in.
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
}

/// What one check saw.
#[derive(Debug)]
struct Finding {
    saw: String,
    /// `None` if all is well.
    fix: Option<String>,
}

impl Finding {
    /// An `Option`, since a check gives `None` where the machine does not say.
    fn new(is_well: bool, saw: impl Into<String>, fix: impl Into<String>) -> Option<Self> {
        Some(Self { saw: saw.into(), fix: (!is_well).then(|| fix.into()) })
    }
}

type Check = fn(&Machine) -> Option<Finding>;

const CHECKS: &[(&str, Check)] = &[
    ("CPU quota", cpu::quota),
    ("stalls", cpu::stalls),
    ("steal", cpu::steal),
    ("CPU speed", cpu::governor),
    ("idle states", cpu::idle_states),
    ("clock", cpu::clock),
    ("socket buffers", network::socket_buffers),
    ("drops", network::drops),
    ("send queue", network::send_drops),
    ("offloads", network::offloads),
    ("receive queues", network::receive_queues),
    ("MTU", network::mtu),
    ("conntrack", network::connection_tracking),
    ("swap", storage::swap),
    ("huge pages", storage::huge_pages),
    ("flushes", storage::flushes),
];

impl Arguments {
    fn machine(self) -> Result<Machine> {
        let Self { config, pid, mut interface, mut data_dir } = self;
        let mut configured_mtu = None;
        if let Some(file) = config {
            let server = serve::file::load(&file)?;
            let host = server.resolve()?.1;
            interface = Some(network::interface_with(host.listen.ip())?);
            configured_mtu = Some(host.mtu);
            // Before its first start, a server has no folder yet.
            data_dir = server.data_dir.ancestors().find(|it| it.is_dir()).map(PathBuf::from);
        }
        let mut machine = Machine::new("/".into(), pid, interface, data_dir)?;
        machine.configured_mtu = configured_mtu;
        Ok(machine)
    }
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let machine = arguments.machine()?;
    let (mut output, mut problems) = (std::io::stdout(), 0);
    for (name, check) in CHECKS {
        match check(&machine) {
            None => writeln!(output, "{}", style(format!("-    {name:15} not checked")).dim())?,
            Some(Finding { saw, fix: None }) => {
                writeln!(output, "{}   {name:15} {saw}", style("ok").green())?
            }
            Some(Finding { saw, fix: Some(fix) }) => {
                problems += 1;
                writeln!(output, "{}  {name:15} {saw}\n{:21}{fix}", style("FIX").red().bold(), "")?;
            }
        }
    }
    ensure!(problems == 0, "{problems} of these will hurt the tail");
    Ok(())
}

/// What this process's cgroups let it take, if they set a limit.
pub(super) fn cgroup_memory_bytes() -> Option<u64> {
    Machine::new("/".into(), None, None, None).ok()?.memory_limit_bytes()
}
