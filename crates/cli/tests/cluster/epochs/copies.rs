//! Copies of all of a stopped cluster's folders, put back later.

use super::*;

impl Story {
    fn stop_all(&mut self) {
        (0..self.pids.len()).for_each(|server| self.stop(server, SIGKILL));
    }

    fn start_all(&mut self, start: fn(&mut Self, usize, DiskState), disk: DiskState) {
        self.stop_all();
        (0..self.pids.len()).for_each(|server| start(self, server, disk));
    }

    /// Copies every folder, and lets the cluster go on. Returns the latest map in the copies.
    fn copy_all(&mut self) -> ShardMap {
        self.stop_all();
        let maps = (0..self.pids.len()).map(|server| {
            self.disk(server).keep_copy().unwrap();
            ShardMap::load(&self.disk(server).path().join("last.toml")).unwrap()
        });
        let map = maps.max_by_key(|map| map.version).unwrap();
        self.start_all(Self::restart, Kept);
        let copied = self.saved.clone();
        self.save("later", "given up");
        self.saved = copied;
        map
    }

    fn await_status(&self, words: &str) {
        wait_until(words, || {
            String::from_utf8_lossy(&self.run("shard status").stdout).contains(words)
        });
    }
}

#[test]
fn folders_from_before_moves_are_not_given_up_and_come_back_with_their_map() {
    let mut story = Story::begin_with(&["--servers", "4", "--shards", "1"], "copied");
    let map = story.copy_all();
    for server in &map.servers[..3] {
        printed(story.run(&format!("cluster drain {}", server.name)));
        printed(story.run(&format!("cluster add {}={}", server.name, server.address)));
    }
    story.start_all(Story::reboot, Old);
    story.await_status("with the map that they had");
    let holder = ShardMap::load(Path::new(&story.cluster.map)).unwrap().caches[0].shards[0][0];
    let trust = format!("shard trust default/0 --server s{holder} --force");
    for command in [&trust, "cluster found --force"] {
        story.await_refusal(command, "default/0 has a more advanced copy on s");
    }

    story.stop_all();
    map.save(Path::new(&story.cluster.map)).unwrap();
    story.start_all(Story::reboot, Old);
    story.assert_all_are_read();
}

#[test]
fn folders_that_are_put_back_without_a_reboot_say_how_to_finish() {
    let mut story = Story::begin("copied");
    story.copy_all();
    story.start_all(Story::restart, Old);
    story.await_status("put back on purpose");
    story.start_all(Story::reboot, Old);
    story.assert_all_are_read();
}

#[test]
fn an_overruled_replica_keeps_what_has_rotted_in_its_log_or_its_snapshot() {
    let log = |story: &Story| story.disk(0).path().join("log/0000000000000001.raftlog");
    for file in [log, |story: &Story| story.await_snapshot(0)] {
        let mut story = Story::begin("first");
        story.stop(2, SIGKILL);
        story.save("k", "old");
        crate::support::rot(file(&story), "old-7");
        signal(story.pids[0].unwrap(), Signal::SIGSTOP);
        wait_until("it is frozen", || crate::support::is_frozen(story.pids[0].unwrap()));
        story.reboot(1, Empty);
        story.restart(2, Kept);
        story.trust_one_of(&[2]);
        signal(story.pids[0].unwrap(), Signal::SIGCONT);
        story.save("k", "new");
        wait_until("it has joined", || story.run("shard status").status.success());
        let export = story.export_with_last_write(0);
        assert!((0..20).all(|key| export.contains(&format!("\nold-{key}\r"))));
    }
}

/// s0 is killed at once, so that it has seldom saved that the last write was committed.
#[test]
fn an_overruled_replica_keeps_a_rotten_write_that_it_did_not_know_to_be_saved() {
    let mut story = Story::begin("first");
    story.stop(2, Signal::SIGKILL);
    story.save("k", "old");
    (0..2).for_each(|server| story.stop(server, Signal::SIGKILL));
    story.restart(0, Kept);
    story.await_page(0, "default/0");
    signal(story.pids[0].unwrap(), Signal::SIGSTOP);
    wait_until("it is frozen", || crate::support::is_frozen(story.pids[0].unwrap()));
    crate::support::rot(story.disk(0).path().join("log/0000000000000001.raftlog"), "old-19");
    story.reboot(1, Empty);
    story.restart(2, Kept);
    story.trust_one_of(&[2]);
    signal(story.pids[0].unwrap(), Signal::SIGCONT);
    story.save("k", "new");
    wait_until("it has joined", || story.run("shard status").status.success());
    // It finishes mending before it stops.
    story.stop(0, Signal::SIGTERM);
    let export = story.export_with_last_write(0);
    assert!((0..20).all(|key| export.contains(&format!("\nold-{key}\r"))), "{export}");
}
