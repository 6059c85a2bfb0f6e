//! Why servers did not answer a command.

use std::iter::zip;

use oncue::{Config, Silence};
use oncue_cache::ServerEntry;
use oncue_fleet::steward::Survey;

use crate::flags::MapFlag;
use crate::node;

const THREADS_MAX: usize = 256;

/// Each server, with why it is silent. Stop the host that called them first.
pub(crate) fn examine<'a>(servers: &[&'a ServerEntry]) -> Vec<(&'a ServerEntry, Silence)> {
    let examine_together = |some: &[&ServerEntry]| {
        std::thread::scope(|scope| {
            let threads = some.iter().map(|server| scope.spawn(|| Silence::of(server.address)));
            let threads = Vec::from_iter(threads);
            Vec::from_iter(threads.into_iter().map(|it| it.join().expect("it does not panic")))
        })
    };
    zip(servers.iter().copied(), servers.chunks(THREADS_MAX).flat_map(examine_together)).collect()
}

pub(crate) fn describe((server, silence): &(&ServerEntry, Silence)) -> String {
    let name = &server.name;
    match server.host.as_ref().filter(|_| !server.is_located()) {
        Some(host) => format!("{name}: its name {host} has no address; start it, or check DNS"),
        None => format!("{name} at {}: {silence}", server.address),
    }
}

/// For a command whose call has failed: a server that is deaf to it, if none answers at all.
pub(crate) fn find_deaf(flag: &MapFlag) -> Option<String> {
    let map = flag.open(None).ok()?.latest();
    let host = node::calling_host(&map, flag.secret().ok()?, Config::new).ok()?;
    let survey = Survey::take(&host.client(), &map);
    let has_heard_any = !survey.servers.is_empty() || !survey.denials.is_empty();
    drop(host);
    let silent = Vec::from_iter(map.servers.iter().filter(|_| !has_heard_any).take(THREADS_MAX));
    let is_deaf = |(_, why): &&(_, Silence)| matches!(why, Silence::Deaf | Silence::WireVersion(_));
    examine(&silent).iter().find(is_deaf).map(describe)
}
