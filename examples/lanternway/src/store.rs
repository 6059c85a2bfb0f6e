//! A server of the store. In production this is `oncue serve`; here it is linked in, so that there
//! is only one program to build.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use oncue::{Binding, Host};
use oncue_cache::{Server, ServerConfig, ShardMap};
use oncue_fleet::MapSource;
use oncue_operate::Operator;

use crate::place::{MAP_FILE, Place};

pub(crate) const CACHE: &str = "profiles";

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    place: Place,
    /// Which of the map's servers this is.
    #[arg(long)]
    name: String,
    /// A folder in a tmpfs.
    #[arg(long)]
    memory_dir: PathBuf,
}

pub(crate) fn run(Arguments { place, name, memory_dir }: Arguments) -> Result<()> {
    let _spans = crate::spans::record(&place)?;
    let source = MapSource::open(&place.folder.join(MAP_FILE), None)?;
    let (map, binding) = (ShardMap::clone(&source.latest()), Host::bind(place.config("store")?)?);
    let config =
        ServerConfig { memory_dir, ..ServerConfig::new(map, &name, place.folder.join(&name)) };
    let server = Arc::new(Server::start(config, binding.client())?);
    // It serves once the map says that the store has been founded.
    let follower = Arc::clone(&server);
    source.follow(move |map| follower.follow(map))?;
    let host = server.services().into_iter().fold(binding, Binding::service).start()?;

    let check = move || server.is_ready().then_some(()).ok_or("waiting for its peers".into());
    Operator::bind(place.http())?.named(name).ready_when(check).start(host).wait();
    Ok(())
}
