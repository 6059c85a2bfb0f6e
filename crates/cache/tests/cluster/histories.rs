//! Clients that have seen writes which the shard has lost without noticing.

use std::fs;
use std::process::Command;

use futures_lite::future::block_on;
use oncue::Outcome;
use oncue_cache::{Session, Write};
use oncue_testing::wait_until;

use crate::harness::{Cluster, get, insist, write};

/// Returns the session that saved `k`, and one that has made the log without it far longer.
fn lose_a_write(cluster: &mut Cluster) -> (Session, Session) {
    cluster.stop_all();
    for server in 0..3 {
        let folders = [server, server + 10].map(|server| cluster.folder(server));
        assert!(Command::new("cp").arg("-r").args(folders).status().unwrap().success());
    }
    cluster.start_all();
    let writer = cluster.session();
    write(&writer, Write::set("k", "lost"));
    for server in 0..3 {
        cluster.empty(server);
        fs::rename(cluster.folder(server + 10), cluster.folder(server)).unwrap();
    }
    cluster.start_all();
    let other = cluster.session();
    (0..100).for_each(|_| _ = write(&other, Write::set("other", "v")));
    (writer, other)
}

fn expect_error<T, Call: Future<Output = Outcome<T>>>(mut call: impl FnMut() -> Call) {
    wait_until("the call fails", || match block_on(call()) {
        Outcome::Response(Ok(_)) => panic!("it was answered from another log"),
        Outcome::Response(Err(error)) => error.message.contains("start a new session"),
        Outcome::Busy(_) | Outcome::Timeout => false,
    });
}

fn expect_errors(session: &Session) {
    expect_error(|| session.write(Write::set("k", "again")));
    expect_error(|| session.get_linearizable(b"k"));
    expect_error(|| session.get(b"k"));
    expect_error(|| async { session.get_many(["k"]).await.remove(0) });
    expect_error(|| async { session.get_batch(vec!["k".into()]).next().await.unwrap().outcome });
}

#[test]
fn a_client_that_saw_lost_writes_is_refused_however_long_the_log_grows() {
    let mut cluster = Cluster::new(3, 1);
    let (writer, other) = lose_a_write(&mut cluster);
    expect_errors(&writer);
    write(&other, Write::set("other", "w"));
    assert_eq!([get(&other, "k"), get(&other, "other")], [None, Some(b"w".into())]);
}

#[test]
fn a_token_of_another_log_is_not_hidden_by_a_later_position() {
    let mut cluster = Cluster::new(3, 1);
    let (writer, other) = lose_a_write(&mut cluster);
    let [lost, later] = [&writer, &other].map(Session::position);
    for (session, token) in [(writer, later), (other, lost)] {
        session.observe(&token.to_string().parse().unwrap()).unwrap();
        expect_errors(&session);
        let heir = cluster.session();
        heir.observe(&session.position().to_string().parse().unwrap()).unwrap();
        expect_errors(&heir);
    }
    assert_eq!(get(&cluster.session(), "other"), Some(b"v".into()));
}

#[test]
fn tokens_of_earlier_leaders_are_checked_once_and_then_dropped() {
    let mut cluster = Cluster::new(3, 1);
    let writer = cluster.session();
    let tokens = [1, 2, 3].map(|round| {
        cluster.stop_all();
        cluster.start_all();
        write(&writer, Write::set("k", [round]));
        writer.position()
    });
    let reads: [fn(&Session) -> Vec<u8>; 3] = [
        |session| get(session, "k").unwrap(),
        |session| insist(|| async { session.get_many(["k"]).await.remove(0) }).unwrap().value,
        |session| {
            let portion = block_on(session.get_batch(vec!["k".into()]).next()).unwrap();
            portion.outcome.into_result().unwrap().remove(0).unwrap().value.into()
        },
    ];
    for read in reads {
        let reader = cluster.session();
        tokens.iter().for_each(|token| reader.observe(token).unwrap());
        assert_eq!(reader.position().to_string().matches(':').count(), 3);
        assert_eq!(read(&reader), [3]);
        assert_eq!(reader.position().to_string().matches(':').count(), 1);
    }
}
