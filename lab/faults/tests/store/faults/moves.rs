//! Shards that move, and faults in the middle of their moves.

use futures_lite::future::block_on;
use oncue::Method;
use oncue_cache::{Change, MoveEntry, Reply, ServerState, ShardMap, Write, admin, shard_of};
use oncue_fleet::steward::Survey;
use oncue_fleet::{edits, epochs};
use oncue_rig::DiskState::{Empty, Kept, Old};
use oncue_rig::Loss;
use oncue_store::{Answer, WriteRequest, decode, encode};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::cluster::{CACHE, Cluster, PATIENT_TIMEOUT, SHARDS, with_and_without_proofs};
use crate::fleet::{self, Home, neighbour, number};
use crate::trial::Trial;

/// How far a move has come when a fault strikes.
#[derive(Clone, Copy, Debug)]
enum Stage {
    /// The map asks for it.
    Asked,
    /// The shard has agreed, so the leaver is out, and the map does not say so yet.
    Agreed,
}

/// The servers of one move.
#[derive(Clone, Copy)]
struct Cast {
    newcomer: usize,
    leaver: usize,
    stayer: usize,
}

type Part = fn(Cast) -> usize;
const PARTS: [Part; 3] = [|cast| cast.newcomer, |cast| cast.leaver, |cast| cast.stayer];

fn has_agreed(cluster: &Cluster, map: &ShardMap, stayer: usize) -> bool {
    let status = block_on(admin::status(&cluster.host.client(), cluster.address(stayer)));
    let recorded = |shard| map.roster(&map.caches[0], shard).version;
    status
        .into_result()
        .is_ok_and(|all| all.iter().any(|it| it.roster.version > recorded(it.shard)))
}

/// Swaps a server for its neighbour, and returns while a move is at `stage`. If the moves were over
/// before they were seen, it swaps another.
fn catch_move(trial: &mut Trial, stage: Stage) -> Cast {
    loop {
        let holders = trial.cluster.holders();
        let chosen: Vec<_> = holders.choose_multiple(&mut trial.random, 2).copied().collect();
        let cast = Cast { newcomer: neighbour(chosen[0]), leaver: chosen[0], stayer: chosen[1] };
        trial.cluster.swap(cast.leaver);
        let mut is_caught = false;
        oncue_testing::wait_until("a move is seen", || {
            let map = trial.cluster.latest_map();
            is_caught = !map.caches[0].moves.is_empty()
                && (matches!(stage, Stage::Asked) || has_agreed(&trial.cluster, &map, cast.stayer));
            is_caught || map.replica_counts()[cast.leaver] == 0
        });
        if is_caught {
            println!("a move is {stage:?}");
            return cast;
        }
        trial.await_rest();
    }
}

/// Lets a fault last for a while, whether or not the shards can save.
fn await_writes(trial: &mut Trial) {
    let writes = trial.random.random_range(1..400);
    trial.await_more("writes end", writes, |tally| {
        tally.saved.iter().sum::<u64>() + tally.writes_refused + tally.writes_timed_out
    });
}

/// The sessions keep their first map, so they have to learn of each move from the servers.
#[test]
fn shards_spread_over_new_servers_and_leave_all_their_first_ones() {
    let Some(mut trial) = Trial::start_fleet(Home::File, false) else { return };
    (3..6).for_each(|server| trial.cluster.add(server));
    trial.await_rest();
    assert_eq!(trial.cluster.holders().len(), fleet::SERVERS);
    trial.cluster.drain(0);
    trial.cluster.drain(1);
    let heir = trial.cluster.map.servers[5].clone();
    trial.cluster.edit(|map| edits::replace(map, "s2", &heir));
    trial.await_map("s2 leaves the map", |map| map.server_index("s2").is_err());
    trial.await_rest();
    assert_eq!(trial.cluster.holders(), [3, 4, 5]);
    trial.cluster.await_status("the old servers let go", &[0, 1, 2], <[_]>::is_empty);
    trial.cluster.kill_all();
    trial.finish();
}

fn kill_each_part(stage: Stage) {
    with_and_without_proofs(|bring_back| {
        let Some(mut trial) = Trial::start_fleet(Home::Etcd, false) else { return };
        trial.cluster.disks.iter().for_each(|disk| disk.keep_copy().unwrap());
        for part in PARTS {
            let cast = catch_move(&mut trial, stage);
            let victim = part(cast);
            trial.cluster.nodes.kill(victim);
            await_writes(&mut trial);
            // The newcomer's empty disk is already the one that a shard can afford.
            let disks = if victim == cast.stayer { &[Kept][..] } else { &[Kept, Old, Empty] };
            bring_back(&mut trial.cluster, victim, *disks.choose(&mut trial.random).unwrap());
            trial.await_rest();
        }
        trial.finish();
    });
}

#[test]
fn each_part_in_a_move_dies_once_it_is_asked_for() {
    kill_each_part(Stage::Asked);
}

#[test]
fn each_part_in_a_move_dies_once_it_is_agreed() {
    kill_each_part(Stage::Agreed);
}

#[test]
fn every_server_and_etcd_die_in_the_middle_of_a_move() {
    let Some(mut trial) = Trial::start_fleet(Home::Etcd, false) else { return };
    for stage in [Stage::Asked, Stage::Agreed, Stage::Agreed] {
        catch_move(&mut trial, stage);
        (0..fleet::SERVERS).for_each(|server| trial.cluster.nodes.process(server).pause());
        trial.cluster.etcd().kill();
        (0..fleet::SERVERS).for_each(|server| trial.cluster.nodes.kill(server));
        trial.await_failures();
        (0..fleet::SERVERS).for_each(|server| trial.cluster.reboot(server, Kept));
        await_writes(&mut trial);
        trial.cluster.etcd().restart().unwrap();
        trial.await_rest();
    }
    trial.finish();
}

/// Clients and etcd still reach the victim, so it goes on acting on what it believes.
fn part_each_from_the_others(stage: Stage) {
    let Some(mut trial) = Trial::start_fleet(Home::Etcd, true) else { return };
    let loss = Loss { percent: 1.0, reorder_percent: 5.0, duplicate_percent: 5.0 };
    for part in PARTS {
        let victim = part(catch_move(&mut trial, stage));
        let others: Vec<_> = (0..fleet::SERVERS).filter(|&server| server != victim).collect();
        trial.cluster.network.partition(&[&[victim], &others]).unwrap();
        trial.cluster.network.set_loss(&others, loss).unwrap();
        trial.cluster.await_status("it stops answering", &[victim], |replicas| {
            replicas.iter().all(|it| !it.ready)
        });
        await_writes(&mut trial);
        trial.cluster.network.heal().unwrap();
        trial.await_rest();
    }
    trial.finish();
}

#[test]
fn each_part_in_a_move_is_cut_off_once_it_is_asked_for() {
    part_each_from_the_others(Stage::Asked);
}

#[test]
fn each_part_in_a_move_is_cut_off_once_it_is_agreed() {
    part_each_from_the_others(Stage::Agreed);
}

#[test]
fn a_move_whose_newcomer_never_comes_is_rolled_back() {
    with_and_without_proofs(|bring_back| {
        let Some(mut trial) = Trial::start_fleet(Home::File, false) else { return };
        trial.cluster.nodes.kill(3);
        trial.cluster.edit(|map| {
            map.servers[3].state = ServerState::Active;
            map.caches[0].moves.insert(0, MoveEntry { rank: 0, to: 3, is_called_off: false });
            Ok(())
        });
        trial.await_rest();
        assert_eq!(trial.cluster.holders(), [0, 1, 2]);
        bring_back(&mut trial.cluster, 3, Kept);
        trial.cluster.drain(0);
        trial.await_rest();
        assert_eq!(trial.cluster.holders(), [1, 2, 3]);
        trial.finish();
    });
}

/// Does as `docs/fleet.md` says for each shard that has stopped: trusts its longest log. Returns
/// how many it trusted, or `None` if none has stopped.
pub(super) fn trust_stopped(cluster: &Cluster, dead: usize) -> Option<usize> {
    let (client, map) = (cluster.host.client(), cluster.latest_map());
    let survey = Survey::take(&client, &map);
    if map.servers.iter().any(|server| number(server) != dead && !survey.hears(&server.name)) {
        return Some(0);
    }
    let source = &cluster.fleet().source;
    let members = survey.servers.values().flatten().filter(|it| it.is_member);
    let of = |shard| members.clone().filter(move |it| it.shard == shard);
    let trust = |shard| {
        let best = of(shard).max_by_key(|it| it.last_entry()).unwrap();
        let choice = epochs::choose(&map, &survey, (CACHE, shard), &best.server);
        let outcome = choice.and_then(|it| epochs::begin(source, &client, &[it]));
        usize::from(outcome.is_ok())
    };
    let stopped = (0..SHARDS).filter(|&shard| of(shard).filter(|it| it.ready).count() < 2);
    // Side by side, since each waits 4.2 s for warrants, and all 30 shards may have stopped.
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(stopped.map(|shard| scope.spawn(move || trust(shard))));
        threads.into_iter().map(|thread| thread.join().unwrap()).reduce(|sum, more| sum + more)
    })
}

/// The newcomer is paused, so that it is likely not to be admitted yet.
#[test]
fn a_stayer_that_dies_once_a_move_is_agreed_stops_no_shard() {
    with_and_without_proofs(|bring_back| {
        let Some(mut trial) = Trial::start_fleet(Home::Etcd, false) else { return };
        for _ in 0..2 {
            let Cast { newcomer, stayer, .. } = catch_move(&mut trial, Stage::Agreed);
            trial.cluster.nodes.process(newcomer).pause();
            trial.cluster.nodes.kill(stayer);
            trial.await_failures();
            trial.cluster.nodes.process(newcomer).resume();
            trial.await_progress();
            bring_back(&mut trial.cluster, stayer, Kept);
            trial.await_rest();
        }
        trial.finish();
    });
}

/// Like any reboot beside a dead replica, this needs an operator. No saved write is lost, but no
/// replica can know that.
#[test]
fn a_stayer_that_dies_as_the_newcomer_reboots_stops_the_shard_and_loses_nothing() {
    with_and_without_proofs(|bring_back| {
        let Some(mut trial) = Trial::start_fleet(Home::Etcd, false) else { return };
        let mut trusted = 0;
        while trusted == 0 {
            let Cast { newcomer, stayer, .. } = catch_move(&mut trial, Stage::Agreed);
            trial.cluster.nodes.process(newcomer).pause();
            trial.cluster.nodes.kill(stayer);
            trial.await_failures();
            trial.cluster.nodes.kill(newcomer);
            trial.cluster.reboot(newcomer, Kept);
            oncue_testing::wait_until("the shards go on without the stayer", || {
                let count = trust_stopped(&trial.cluster, stayer);
                count.inspect(|count| trusted += count).is_none()
            });
            trial.await_progress();
            bring_back(&mut trial.cluster, stayer, Kept);
            trial.await_rest();
        }
        trial.finish();
    });
}

fn repair_soon(trial: &Trial) {
    trial.cluster.edit(|map| {
        map.repair_after_seconds = Some(3);
        Ok(())
    });
}

#[test]
fn a_newcomer_that_dies_for_good_is_given_up_and_the_leaver_takes_its_place_again() {
    let Some(mut trial) = Trial::start_fleet(Home::Etcd, false) else { return };
    let Cast { newcomer, leaver, .. } = catch_move(&mut trial, Stage::Agreed);
    trial.cluster.nodes.kill(newcomer);
    // Not always the first three, since a move that was over before it was caught stays made.
    let holders_before = trial.cluster.holders();
    assert!(holders_before.contains(&leaver) && !holders_before.contains(&newcomer));
    trial.cluster.add(leaver);
    repair_soon(&trial);
    trial.await_map("it is given up", |map| map.servers[newcomer].state == ServerState::Gone);
    trial.await_rest();
    assert_eq!(trial.cluster.holders(), holders_before);
    trial.finish();
}

/// No replica that saw the first writes is left. Then one of them comes back, as if nothing had
/// happened.
#[test]
fn all_the_first_servers_die_for_good_one_by_one_and_are_copied_again_unasked() {
    with_and_without_proofs(|bring_back| {
        let Some(mut trial) = Trial::start_fleet(Home::Etcd, false) else { return };
        (3..6).for_each(|server| trial.cluster.add(server));
        trial.await_rest();
        repair_soon(&trial);
        for server in 0..3 {
            trial.cluster.nodes.kill(server);
            trial.await_map("it is given up", |map| map.servers[server].state == ServerState::Gone);
            trial.await_rest();
        }
        assert_eq!(trial.cluster.holders(), [3, 4, 5]);
        bring_back(&mut trial.cluster, 0, Kept);
        trial.await_map("it is taken back", |map| map.servers[0].state != ServerState::Gone);
        trial.await_rest();
        assert!(trial.cluster.holders().contains(&0));
        trial.finish();
    });
}

/// Sends one request to its shard's leader until that has saved it, as a client whose replies are
/// lost does.
fn send(cluster: &Cluster, shard: usize, request: &WriteRequest) -> Vec<Reply> {
    let (cache, client) = (&cluster.map.caches[0], cluster.host.client());
    let leader = cluster.address(number(&cluster.map.servers[cache.shards[shard][0]]));
    let (client, route) = (client.with_timeout(PATIENT_TIMEOUT), client.shard(&[leader]).unwrap());
    let mut message = cluster.map.shard_id(cache, shard).to_le_bytes().to_vec();
    message.resize(size_of::<oncue_store::wire::Addressed>(), 0);
    message.extend(encode(request));
    let mut replies = Vec::new();
    oncue_testing::wait_until("the request is saved", || {
        let call = client.call(&route, Method::raw_write(CACHE, "write"), message.clone().into());
        if let Ok(Ok(Answer::Done(said, _))) = block_on(call).into_result().map(|it| decode(&it)) {
            replies = said;
        }
        !replies.is_empty()
    });
    replies
}

/// A real request expires after three seconds, which a test cannot count on. So this one never
/// does.
#[test]
fn a_retry_gets_its_first_result_from_servers_that_never_saw_the_write() {
    let Some(mut trial) = Trial::start_fleet(Home::File, false) else { return };
    let shard = shard_of(b"count", SHARDS);
    let request = |client, write| WriteRequest {
        client,
        sequence: 1,
        expires_ms: u64::MAX / 2,
        writes: vec![write],
    };
    let increment = |client| request(client, Write::new("count", Change::Increment(1)));
    send(&trial.cluster, shard, &request(1, Write::set("count", "0")));
    assert_eq!(send(&trial.cluster, shard, &increment(2)), [Reply::Number(1)]);
    // More than the logs keep, so that the result can travel only in a snapshot.
    let filler = |number| format!("filler{number}");
    let filler = (0..).map(filler).find(|it| shard_of(it.as_bytes(), SHARDS) == shard).unwrap();
    for client in 100..150 {
        send(&trial.cluster, shard, &request(client, Write::set(&*filler, vec![7; 400_000])));
    }
    (0..3).for_each(|server| trial.cluster.swap(server));
    trial.await_rest();
    trial.cluster.kill_all();
    assert_eq!(send(&trial.cluster, shard, &increment(2)), [Reply::Number(1)]);
    assert_eq!(send(&trial.cluster, shard, &increment(3)), [Reply::Number(2)]);
    trial.finish();
}
