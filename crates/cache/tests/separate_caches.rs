//! Rights are given for each cache's service, so one cache's methods must reach no other's shards.

use std::time::Duration;

use futures_lite::future::block_on;
use oncue::{Binding, Config, ErrorKind, Host, Outcome, RawMethod};
use oncue_cache::{Server, ServerConfig, ServerEntry, ShardMap};
use oncue_store::wire::{Addressed, GetRequest};
use oncue_testing::wait_until;
use zerocopy::{FromZeros, IntoBytes};

#[test]
fn one_caches_methods_reach_no_shard_of_another() {
    let (folder, memory) =
        (tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
    let (path, patience) = (folder.path().join("s0"), Duration::from_secs(20));
    let config = Config { core_wait_max: patience, ..Config::new(([127, 0, 0, 1], 0).into()) };
    let binding = Host::bind(config).unwrap();
    let map = ShardMap::spread(vec![ServerEntry::new("s0", binding.address())], &["a", "b"], 1);
    oncue_cache::import(&map, std::slice::from_ref(&path), |_, _, _| Ok(())).unwrap();
    let config = ServerConfig::new(map.clone(), "s0", path);
    let config = ServerConfig { memory_dir: memory.path().into(), ..config };
    let server = Server::start(config, binding.client()).unwrap();
    let host = server.services().into_iter().fold(binding, Binding::service).start().unwrap();
    wait_until("it is ready", || server.is_ready());

    let client = host.client().with_timeout(patience);
    let replicas = client.shard(&[host.address()]).unwrap();
    let shard_id = map.shard_id(&map.caches[1], 0).into();
    // The shard after the last of `a` would be the first of `b`.
    for (cache, shard) in [("b", 0), ("a", 1)] {
        let get = GetRequest { shard_id, shard: shard.into(), ..GetRequest::new_zeroed() };
        let get = [get.as_bytes(), b"key"].concat();
        let header = Addressed { shard_id, ..Addressed::new_zeroed() };
        for (method, request) in
            [("get", &get[..]), ("barrier", header.as_bytes()), ("write", header.as_bytes())]
        {
            let raw = RawMethod::raw_to_call(cache, method, true);
            let Outcome::Response(result) = block_on(client.call(&replicas, raw, request.into()))
            else {
                panic!("{cache}/{method} has no answer");
            };
            let expected = (cache == "a").then_some(ErrorKind::UnknownMethod);
            assert_eq!(result.err().map(|it| it.kind), expected, "{cache}/{method}");
        }
    }
}
