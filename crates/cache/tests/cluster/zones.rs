//! A caller that names its failure domain reads there.

use oncue_cache::{Cache, Locality, Write};

use crate::harness::{Cluster, get, write};

/// How many of 200 reads, each of a key that was just written, reach the two other zones.
fn reads_in_other_zones(copies: Option<u8>) -> u64 {
    let mut cluster = Cluster::stopped(6, 1, |_| {});
    for (number, server) in cluster.map.servers.iter_mut().enumerate() {
        server.domain = Some(format!("z{}", number % 3));
    }
    cluster.map.caches[0].copies = copies;
    cluster.start_all();
    let locality = Locality { domain: Some("z0".into()), number: 0 };
    let session = cluster.session_of(Cache::near(&cluster.map, "test", locality).unwrap());
    for number in 0..200 {
        write(&session, Write::set("key", [number]));
        assert_eq!(get(&session, "key"), Some(vec![number]));
    }
    let services = [1, 2, 4, 5].into_iter().flat_map(|it| cluster.host(it).stats().services);
    services.flat_map(|it| it.methods).filter(|it| it.name == "get").map(|it| it.answered).sum()
}

#[test]
#[ignore = "known bug, at times: passed-on-reads-leave-their-zone"]
fn a_read_that_a_copy_passes_on_stays_in_its_zone() {
    let [without, with] = [None, Some(6)].map(reads_in_other_zones);
    assert!(with < without + 40, "{with} reads left it with six copies, and {without} with three");
}
