//! `oncue cluster upgrade`: the last step of an upgrade, after which there is no going back.

use anyhow::{Result, ensure};
use oncue::Config;
use oncue_cache::{ServerEntry, newest_format};
use oncue_fleet::steward::{Order, Survey};

use crate::flags::MapFlag;
use crate::node;

pub(super) fn run(flag: &MapFlag) -> Result<String> {
    let (source, format) = (super::open_to_change(flag)?, newest_format());
    let map = source.refresh()?;
    if map.format() >= format {
        return Ok(format!("the store writes format {} already", map.format()));
    }
    let host = node::calling_host(&map, flag.secret()?, Config::new)?;
    let survey = Survey::take(&host.client(), &map);
    survey.check_allowed()?;
    let holds_back = |&(server, replicas): &(&ServerEntry, usize)| {
        let reads_it = survey.capacities.get(&server.name).map(|it| it.newest_format >= format);
        !reads_it.unwrap_or(replicas == 0 && !server.state.takes_shards())
    };
    let behind = map.servers.iter().zip(map.replica_counts()).filter(holds_back);
    let behind = Vec::from_iter(behind.map(|(server, _)| &*server.name)).join(", ");
    ensure!(
        behind.is_empty(),
        "these servers are silent, or cannot read format {format}: {behind}. Nothing was changed; \
         run this release on each, or drain it"
    );
    super::give(&source, &Order::Upgrade(format), &survey)?;
    Ok(format!("the store writes format {format} once its servers have this map"))
}
