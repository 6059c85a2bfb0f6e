//! Reads that no follower can answer yet.

use futures_lite::future::block_on;
use oncue_cache::{Session, Write};

use crate::harness::{Cluster, get, write};

const WRITES_AHEAD: u64 = 50;

/// Stops each server in turn, so one of them leads. The reader has seen more than the others have,
/// as when a leader dies between answering a write and telling them that it is committed.
fn read_ahead_of_the_survivors(read: fn(&Session) -> Option<Vec<u8>>) {
    for victim in 0..3 {
        let mut cluster = Cluster::new(3, 1);
        let (writer, reader) = (cluster.session(), cluster.session());
        write(&writer, Write::set("k", "v"));
        let token = writer.position().to_string();
        let seen: u64 = token["test@0:".len()..token.find('.').unwrap()].parse().unwrap();
        reader.observe(&format!("test@0:{}", seen + WRITES_AHEAD).parse().unwrap()).unwrap();
        cluster.stop(victim);
        std::thread::scope(|scope| {
            scope.spawn(|| (0..WRITES_AHEAD).for_each(|_| _ = write(&writer, Write::delete("x"))));
            assert_eq!(read(&reader), Some(b"v".into()));
        });
    }
}

#[test]
fn a_read_does_not_wait_for_a_dead_leader() {
    read_ahead_of_the_survivors(|session| get(session, "k"));
}

#[test]
fn a_batch_does_not_wait_for_a_dead_leader() {
    read_ahead_of_the_survivors(|session| {
        let portion = block_on(session.get_batch(vec!["k".into()]).next()).unwrap();
        Some(portion.outcome.into_result().unwrap().remove(0)?.value.into())
    });
}

#[test]
fn a_read_that_has_the_time_waits_out_an_election() {
    read_ahead_of_the_survivors(|session| {
        Some(block_on(session.get(b"k")).into_result().unwrap()?.value)
    });
}
