//! `oncue shard`.

use oncue_cache::ShardMap;
use oncue_testing::wait_until;

use crate::support::{Cluster, SHARDS, kill, oncue, respawn};

#[test]
fn a_stopped_shard_says_why_and_goes_on_once_a_replica_is_trusted() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    let shard = |arguments: &[&str]| {
        let output = oncue(&[&["shard"], arguments, &["--map", &cluster.map]].concat());
        (
            output.status.success(),
            String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
        )
    };
    let (request, reply) = cluster.connect(0).fill(50);
    let keys_on_s2 = |text: &str| -> u32 {
        let lines = text.lines().filter(|line| line.contains(" on s2: "));
        lines
            .map(|line| {
                line.split(", ").nth(1).unwrap().trim_end_matches(" keys").parse::<u32>().unwrap()
            })
            .sum()
    };
    wait_until(
        "s2 has every key",
        || matches!(shard(&["status"]), (true, text) if keys_on_s2(&text) == 50),
    );
    assert!(
        matches!(shard(&["trust", "default/0", "--server", "s9"]), (false, text) if text.contains("--server"))
    );

    // Two servers die. One stays dead, and the other comes back with nothing.
    for server in &cluster.nodes.servers[..2] {
        kill(server.pid);
    }
    wait_until("one replica is too few to trust", || {
        let (is_done, text) = shard(&["trust", "default/0", "--server", "s2", "--force"]);
        assert!(!is_done, "{text}");
        text.contains("too few replicas")
    });
    std::fs::remove_dir_all(&cluster.nodes.servers[1].data_dir).unwrap();
    let _restarted = respawn(&cluster.nodes.servers[1].command);
    wait_until("it says why", || {
        let (healthy, text) = shard(&["status", "--timeout-ms", "500"]);
        !healthy
            && text.matches("cannot safely go on without s0,").count() == 2 * SHARDS
            && text.contains("s0 at ")
    });

    for number in 0..SHARDS {
        let name = format!("default/{number}");
        // Each command waits for the dead server, by default for two seconds.
        let haste = if number < 3 { &[][..] } else { &["--timeout-ms", "400"] };
        let words = [&["trust", &name, "--server", "s2", "--force"], haste].concat();
        wait_until("it is trusted", || shard(&words).0);
    }
    wait_until("both are ready", || {
        (1..3).all(|server| cluster.http(server, "/ready").contains(" 200 "))
    });
    cluster.connect(0).expect(&request, &reply);
}

#[test]
fn a_map_that_another_trust_has_changed_is_named_by_the_status() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    let status = |map: &str| oncue(&["shard", "status", "--map", map]);
    wait_until("all is well", || status(&cluster.map).status.success());
    let mut map = ShardMap::load(cluster.map.as_ref()).unwrap();
    map.caches[0].epochs[0].nonce ^= 1;
    let rival = folder.path().join("rival.toml");
    map.save(&rival).unwrap();
    let output = status(rival.to_str().unwrap());
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(!output.status.success() && text.contains("give every node the other copy"), "{text}");
}
