//! Clients that have seen writes which the shard has lost without noticing.

use std::fs;
use std::process::Command;

use futures_lite::future::block_on;
use oncue::Outcome;
use oncue_cache::{Position, Session, VALUE_BYTES_MAX, Write};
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

fn term(cluster: &Cluster) -> u64 {
    let replicas = (0..3).flat_map(|server| cluster.server(server).status());
    replicas.filter(|it| it.cache == "test").map(|it| it.log_end.0).max().unwrap()
}

/// An answer from a later leader leaves the position before it to be checked, so each election
/// `since` that term may have added one.
#[track_caller]
fn expect_one_place(session: &Session, cluster: &Cluster, since: u64) {
    let position = session.position().to_string();
    let places = position.matches(':').count() as u64;
    if places > 1 {
        // A status is some moments old.
        std::thread::sleep(std::time::Duration::from_secs(1));
    }
    let elections = term(cluster) - since;
    assert!((1..=1 + elections).contains(&places), "{position} after {elections} elections");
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
fn a_token_of_another_log_is_not_hidden_by_a_reply_that_was_on_its_way() {
    let mut cluster = Cluster::new(3, 1);
    let lost = lose_a_write(&mut cluster).0.position();
    for _ in 0..5 {
        let session = cluster.session();
        let earlier = session.get(b"other");
        session.observe(&lost).unwrap();
        _ = block_on(earlier);
        expect_errors(&session);
    }
}

#[test]
fn a_write_is_held_against_every_token_that_its_session_has_observed() {
    let mut cluster = Cluster::new(3, 1);
    let early = cluster.session();
    write(&early, Write::set("early", "v"));
    let (writer, other) = lose_a_write(&mut cluster);
    let since = term(&cluster);
    let sound = [(); 3].map(|()| {
        write(&other, Write::set("other", "w"));
        other.position()
    });
    // The second is too large for one call.
    for value in [vec![1], vec![2; VALUE_BYTES_MAX]] {
        let [misled, well_led] = [(); 2].map(|()| cluster.session());
        let tokens = [early.position(), writer.position(), other.position()];
        tokens.iter().for_each(|token| misled.observe(token).unwrap());
        expect_error(|| misled.write(Write::set("k", value.clone())));

        sound.iter().for_each(|token| well_led.observe(token).unwrap());
        write(&well_led, Write::set("k", value.clone()));
        expect_one_place(&well_led, &cluster, since);
        assert_eq!(get(&well_led, "k"), Some(value));
    }
}

/// Each is of a span of its own, as if leaders had come and gone, and is of an earlier epoch, which
/// any log holds. They are more than one call can check.
#[test]
fn a_token_of_another_log_is_not_crowded_out_by_those_of_other_spans() {
    let mut cluster = Cluster::new(3, 1);
    let (writer, other) = lose_a_write(&mut cluster);
    let crowd: Vec<_> = (1..200u64).map(|span| format!("0:{span}.{:x}", span << 32)).collect();
    let crowd = format!("test@{}", crowd.join(",")).parse().unwrap();
    let crowded = |tokens: &[Position]| {
        let session = cluster.session();
        [&crowd].into_iter().chain(tokens).for_each(|token| session.observe(token).unwrap());
        session
    };
    let since = term(&cluster);
    let sound = [(); 2].map(|()| {
        write(&other, Write::set("other", "w"));
        other.position()
    });
    expect_errors(&crowded(&[writer.position(), sound[0].clone(), sound[1].clone()]));

    let [reader, writer] = [(); 2].map(|()| crowded(&sound));
    assert_eq!(get(&reader, "other"), Some(b"w".into()));
    write(&writer, Write::set("other", "x"));
    for session in [reader, writer] {
        expect_one_place(&session, &cluster, since);
    }
}

#[test]
fn tokens_of_earlier_leaders_are_checked_once_and_then_dropped() {
    let mut cluster = Cluster::new(3, 1);
    let (writer, mut since) = (cluster.session(), 0);
    let tokens = [1, 2, 3].map(|round| {
        cluster.stop_all();
        cluster.start_all();
        since = term(&cluster);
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
        expect_one_place(&reader, &cluster, since);
    }
}
