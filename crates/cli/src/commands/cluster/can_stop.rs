//! `oncue cluster can-stop`.

use std::time::Duration;

use anyhow::{Result, ensure};
use oncue::Config;
use oncue_fleet::steward;
use pollster::block_on;

use crate::flags::{self, MapFlag};
use crate::node;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The server's name. It need not be running.
    server: String,
    #[command(flatten)]
    map: MapFlag,
    /// How long to wait for a server.
    #[arg(long, value_name = "MS", default_value_t = 500, value_parser = flags::milliseconds())]
    timeout_ms: u64,
}

pub(super) fn run(Arguments { server, map: flag, timeout_ms }: &Arguments) -> Result<String> {
    let source = flag.open(None)?;
    // Without etcd no move starts, and one that had begun shows in the replicas' rosters.
    if let Err(error) = source.refresh() {
        oncue_log::say!("going by a copy of the map: {error}");
    }
    let (map, time) = (source.latest(), Duration::from_millis(*timeout_ms));
    map.check_format()?;
    map.server_index(server)?;
    let host = node::calling_host(&map, flag.secret()?, Config::new)?;
    let reasons = block_on(steward::reasons_not_to_stop(&host.client(), &map, server, time));
    ensure!(reasons.is_empty(), "{server} cannot be stopped now\n{}", reasons.join("\n"));
    Ok(format!("{server} can be stopped"))
}
