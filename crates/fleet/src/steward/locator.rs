//! Finds servers that have new addresses. Where two names point to one, it asks who answers there.

use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use futures_lite::future::block_on;
use oncue::Client;
use oncue_cache::{ServerEntry, ShardMap};

use super::survey::{CALL_TIME, Survey};
use crate::{MapSource, hosts};

/// A steward's end of a thread that may wait long for DNS.
pub(super) struct Locator {
    questions: SyncSender<Vec<ServerEntry>>,
    answers: Receiver<Vec<ServerEntry>>,
}

impl Locator {
    /// Also returns the thread's work. `find` gives those servers that have moved, as they are now.
    pub(super) fn new(
        find: impl Fn(Vec<ServerEntry>) -> Vec<ServerEntry>,
    ) -> (Self, impl FnOnce()) {
        let ((questions, asked), (answer, answers)) = (sync_channel(0), sync_channel(1));
        let work = move || asked.into_iter().for_each(|silent| drop(answer.send(find(silent))));
        (Self { questions, answers }, work)
    }

    /// Gives silent servers the addresses that have been found for them, and says whether there
    /// were any. It never waits.
    pub(super) fn relocate(&self, map: &mut ShardMap, survey: &Survey) -> bool {
        let mut has_moved = false;
        for found in self.answers.try_recv().into_iter().flatten() {
            // The map may have changed during the look-up.
            let is_it = |it: &ServerEntry| {
                (&it.name, &it.host, it.relocations)
                    == (&found.name, &found.host, found.relocations)
                    && it.address != found.address
            };
            let is_heard = |it: &ServerEntry| {
                (it.name == found.name || it.address == found.address) && survey.hears(&it.name)
            };
            if let Some(index) = map.servers.iter().position(is_it)
                && !map.servers.iter().any(is_heard)
            {
                hosts::relocate(map, index, found.address);
                has_moved = true;
            }
        }
        let silent = map.servers.iter().filter(|it| it.host.is_some() && !survey.hears(&it.name));
        drop(self.questions.try_send(silent.cloned().collect()));
        has_moved
    }
}

/// Those of these servers whose names point to an address that is free, or at which they answer.
/// Also returns the version of the latest map that any of them has.
pub(super) fn find(
    client: &Client,
    map: &ShardMap,
    silent: &[ServerEntry],
) -> (Vec<ServerEntry>, u64) {
    let found = hosts::look_up(silent);
    let mut moved = Vec::from_iter(silent.iter().filter_map(|server| {
        Some(ServerEntry { address: hosts::new_address(&found, server)?, ..server.clone() })
    }));
    let survey = ask(client, map, &moved);
    let is_free = |server: &ServerEntry| map.servers.iter().all(|it| it.address != server.address);
    moved.retain(|server| is_free(server) || survey.hears(&server.name));
    (moved, survey.latest_version())
}

/// Settles which server has an address, among the names that this process looks up for itself.
pub(super) fn settle_contests(client: &Client, source: &MapSource) {
    let contenders = source.contenders();
    let survey = ask(client, &source.latest(), &contenders);
    for server in contenders.iter().filter(|server| survey.hears(&server.name)) {
        source.change_hosts(|hosts| hosts.note_arrival(server));
    }
}

fn ask(client: &Client, map: &ShardMap, servers: &[ServerEntry]) -> Survey {
    block_on(Survey::ask(client, map, &Vec::from_iter(servers), CALL_TIME))
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    #[test]
    fn a_steward_goes_on_while_a_look_up_waits_and_gets_its_answer_later() {
        let at = |last| ServerEntry {
            host: Some("h".into()),
            ..ServerEntry::new("s0", ([127, 0, 0, last], 1).into())
        };
        let (mut map, survey) = (ShardMap::spread(vec![at(1)], &["a"], 1), Survey::default());
        let ((begin, begun), (answer, answers)) = (channel(), channel());
        let (locator, work) = Locator::new(move |_| {
            _ = begin.send(());
            answers.recv().unwrap_or_default()
        });
        std::thread::spawn(work);
        while begun.try_recv().is_err() {
            assert!(!locator.relocate(&mut map, &survey));
        }
        assert!(!locator.relocate(&mut map, &survey));
        answer.send(vec![at(2)]).unwrap();
        while !locator.relocate(&mut map, &survey) {}
        assert_eq!(map.servers, [at(2)]);
    }
}
