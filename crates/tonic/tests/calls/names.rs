//! A channel to a service that is found by name.

use oncue_names::{Names, Shards, shard_of};
use oncue_tonic::{Channel, keyed};
use oncue_tonic_fixture::notes_client::NotesClient;
use tonic::{Code, Response};

use crate::{caller, note, schema, serve};

#[tokio::test]
async fn a_channel_to_a_name_routes_by_key_and_says_why_it_cannot() {
    let servers =
        [0, 1].map(|shard| serve(move |_| async move { Ok(Response::new(note([shard]))) }));
    let [first, second] = servers.each_ref().map(|server| server.address());
    let (file, caller) = (tempfile::NamedTempFile::new().unwrap(), caller());
    let text = format!(
        "[services]\nsharded.shards = [['{first}'], ['{second}']]\nstateless.hosts = ['{second}']"
    );
    std::fs::write(&file, text).unwrap();
    let (names, client) = (Names::open(&file).unwrap(), caller.client());
    let announce = |address, shard| names.announce("sharded", address, Shards::of(2, [shard]));
    let _kept = [announce(first, 0).unwrap(), announce(second, 1).unwrap()];
    let _stateless = names.announce("stateless", second, Shards::stateless()).unwrap();
    let [mut sharded, mut stateless, mut unknown] =
        ["sharded", "stateless", "unknown"].map(|name| {
            let hosts = names.find(name, &client).unwrap();
            NotesClient::new(crate::patient(Channel::new(&client, &schema(), hosts)))
        });

    for key in (0..20u32).map(u32::to_be_bytes) {
        let answer = sharded.get(keyed(key, note(""))).await.unwrap().into_inner();
        assert_eq!(answer, note([shard_of(key, 2) as u8]));
    }
    assert_eq!(stateless.get(note("")).await.unwrap().into_inner(), note([1]));
    assert_eq!(sharded.get(note("")).await.unwrap_err().code(), Code::InvalidArgument);
    assert_eq!(unknown.get(note("")).await.unwrap_err().code(), Code::Unavailable);
}
