//! What a session can do on a healthy cluster.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use futures_lite::future::block_on;
use oncue::{CallError, Config, Cores, ErrorKind, Host, Outcome};
use oncue_cache::{
    Cache, Change, Found, Item, ItemRef, Portion, Quota, ReadSink, Reply, VALUE_BYTES_MAX, Value,
    Write,
};
use oncue_testing::wait_until;

use crate::harness::{Cluster, PATIENCE, get, insist, write};

#[test]
fn one_two_or_more_servers_read_their_own_writes() {
    for servers in [1, 2, 3, 5] {
        let cluster = Cluster::new(servers, servers);
        let session = cluster.session();
        let keys: Vec<_> = (0..40).map(|number| format!("k{number}")).collect();
        for key in &keys {
            write(&session, Write::set(key.as_str(), key.as_str()));
            assert_eq!(get(&session, key), Some(key.clone().into()));
        }
        for (key, outcome) in keys.iter().zip(block_on(session.get_many(&keys))) {
            assert!(
                outcome.is_busy()
                    || outcome.into_result().unwrap().unwrap().value == key.as_bytes()
            );
        }
        assert_eq!(block_on(session.get_many(&keys[..0])), []);
        let stranger = cluster.session();
        assert_eq!(insist(|| stranger.get_linearizable(b"k39")).unwrap().value, b"k39");
        assert_eq!(
            get(&cluster.session_of(Cache::new(&cluster.map, "other").unwrap()), "k0"),
            None
        );
    }
}

#[test]
fn a_batch_gives_each_key_one_outcome_whatever_its_size_and_replica() {
    let cluster = Cluster::new(3, 2);
    let session = cluster.session();
    let length_of = |number: usize| match number {
        0..4 => VALUE_BYTES_MAX - 1024 * (number % 2) - 21 * (number / 2),
        4..20 => 30_000,
        _ => number % 7,
    };
    let value_of =
        |number| Vec::from_iter((0..length_of(number)).map(|at| (at % 251 + number) as u8));
    let keys = Vec::from_iter((0..600).map(|number| format!("k{number}")));
    let is_stored = |number: usize| number < 20 || number.is_multiple_of(3);
    for number in (0..keys.len()).filter(|&number| is_stored(number)) {
        write(&session, Write::set(keys[number].as_str(), value_of(number)));
    }
    for server in 0..3 {
        let reader = cluster.session_at(server, &session);
        let mut unread = Vec::from_iter(0..keys.len());
        wait_until("every key is read", || {
            let asked = std::mem::take(&mut unread);
            let mut batch =
                reader.get_batch(asked.iter().map(|&it| keys[it].clone().into()).collect());
            let mut named = Vec::new();
            while let Some(Portion { indexes, outcome }) = block_on(batch.next()) {
                named.extend(indexes.iter().copied());
                let numbers = indexes.iter().map(|&index| asked[index]);
                let Outcome::Response(entries) = outcome else {
                    unread.extend(numbers);
                    continue;
                };
                let values = entries.unwrap().into_iter().map(|it| Some(it?.value.to_vec()));
                assert!(values.eq(numbers.map(|it| is_stored(it).then(|| value_of(it)))));
            }
            named.sort_unstable();
            assert!(named.into_iter().eq(0..asked.len()));
            unread.is_empty()
        });
    }
}

/// Each call ends in one portion.
#[test]
fn a_large_value_costs_the_small_ones_of_its_shard_no_calls() {
    let cluster = Cluster::new(3, 1);
    let session = cluster.session();
    let lengths = [100_000, 40_000, 30_000, 30_000, 100_000].into_iter().chain([0, 10].repeat(20));
    let key = |number| bytes::Bytes::from(format!("k{number}"));
    let stored = Vec::from_iter(lengths.enumerate().map(|(number, length)| (key(number), length)));
    stored.iter().for_each(|(key, it)| _ = write(&session, Write::set(&key[..], vec![7; *it])));
    let mut batch = session.get_batch((0..100).map(key).collect());
    let mut calls = Vec::from_iter(std::iter::from_fn(|| block_on(batch.next())).map(|portion| {
        let Outcome::Response(Ok(entries)) = portion.outcome else { panic!("{portion:?}") };
        let lengths = entries.into_iter().map(|entry| Some(entry?.value.len()));
        assert!(lengths.eq(portion.indexes.iter().map(|&index| Some(stored.get(index)?.1))));
        portion.indexes
    }));
    calls.sort();
    assert_eq!(calls, [vec![0], [1].into_iter().chain(5..100).collect(), vec![2, 3], vec![4]]);
}

/// What is left of it. It has nothing to spare for values of unknown size.
struct Tight(Mutex<usize>);

impl Quota for Tight {
    fn take(&self, bytes: usize) -> Result<(), CallError> {
        let (mut left, message) = (self.0.lock().unwrap(), "no room".into());
        *left = left.checked_sub(bytes).ok_or(CallError { kind: ErrorKind::Service, message })?;
        Ok(())
    }

    fn take_spare(&self, _: usize) -> usize {
        0
    }

    fn give_back(&self, bytes: usize) {
        *self.0.lock().unwrap() += bytes;
    }
}

#[test]
fn a_batch_fetches_no_value_that_its_quota_has_no_room_for() {
    let cluster = Cluster::new(3, 1);
    let session = cluster.session();
    for (key, bytes) in [("small", 10), ("medium", 30_000), ("large", 500_000)] {
        write(&session, Write::set(key, vec![7; bytes]));
    }
    for (key, room, expected) in [
        ("small", 0, None),
        ("small", 100, Some(10)),
        ("medium", 29_000, None),
        ("large", 499_000, None),
        ("large", 550_000, Some(500_000)),
    ] {
        let quota = Arc::new(Tight(room.into()));
        let mut batch = session.with_quota(quota.clone()).get_batch(vec![key.into()]);
        let Outcome::Response(entries) = block_on(batch.next()).unwrap().outcome else { panic!() };
        let bytes = entries.map(|it| it[0].as_ref().unwrap().value.len()).map_err(|it| it.message);
        assert_eq!(bytes, expected.ok_or("no room".into()), "{key} in {room} bytes");
        assert_eq!(*quota.0.lock().unwrap(), room);
    }
}

#[test]
fn a_small_batch_does_not_wait_for_a_siblings_large_values() {
    let keys = (0..31).map(|number| format!("k{number}").into());
    a_small_batch_passes(&Cluster::new(3, 2), keys.collect(), 70_000);
}

#[test]
fn a_small_batch_does_not_wait_for_a_siblings_values_from_many_shards() {
    let key_in = |shard| {
        let mut keys = (0..).map(|number| bytes::Bytes::from(format!("k{number}")));
        keys.find(|key| oncue_cache::shard_of(key, 31) == shard).unwrap()
    };
    a_small_batch_passes(&Cluster::new(3, 31), (0..31).map(key_in).collect(), 60_000);
}

/// The link is so slow that the values of `keys` take 3 s or more.
fn a_small_batch_passes(cluster: &Cluster, keys: Vec<bytes::Bytes>, value_bytes: usize) {
    let writer = cluster.session();
    keys.iter().for_each(|key| _ = write(&writer, Write::set(&key[..], vec![7; value_bytes])));
    write(&writer, Write::set("small", vec![7; 2000]));
    let config = Config { link_gbit: 0.005, ..Config::new(([127, 0, 0, 1], 0).into()) };
    let host = Host::bind(Config { cores: Cores::Floating(1), ..config }).unwrap().start().unwrap();
    let cache = Cache::new(&cluster.map, "test").unwrap().with_timeouts(PATIENCE, PATIENCE);
    let (session, large_ended) = (cache.session(host.client()), AtomicU64::new(0));
    session.observe(&writer.position()).unwrap();
    let read = |keys| {
        let mut batch = session.sibling().get_batch(keys);
        std::iter::from_fn(move || block_on(batch.next()))
    };
    // The transport has to learn what size to expect.
    read(keys.clone()).for_each(drop);
    let ended = || large_ended.load(Ordering::Relaxed);
    std::thread::scope(|scope| {
        scope.spawn(|| read(keys).for_each(|_| _ = large_ended.fetch_add(1, Ordering::Relaxed)));
        wait_until("the large values are coming", || ended() >= 4);
        let before = ended();
        assert!(
            read(vec!["small".into()]).all(|it| matches!(it.outcome, Outcome::Response(Ok(_))))
        );
        assert!(ended() < before + 20, "it waited from {before} to {}", ended());
    });
}

#[test]
fn pipelined_writes_keep_their_order() {
    let cluster = Cluster::new(3, 1);
    let session = cluster.session();
    // Large enough that the leader has the pipeline split.
    let start = vec![0; 100_000];
    write(&session, Write::set("k", start.clone()));
    let append = |byte| session.write(Write::new("k", Change::Append(vec![byte])));
    let pending: Vec<_> = (0..=255).map(|byte| (byte, append(byte))).collect();
    let saved =
        |(byte, pending)| matches!(block_on(pending), Outcome::Response(Ok(_))).then_some(byte);
    let saved: Vec<u8> = pending.into_iter().filter_map(saved).collect();
    assert!(!saved.is_empty() && get(&session, "k") == Some([start, saved].concat()));
}

#[test]
fn the_largest_value_goes_in_and_comes_out_of_every_replica() {
    let cluster = Cluster::new(3, 1);
    let session = cluster.session();
    let key = "k".repeat(250);
    for length in [VALUE_BYTES_MAX, VALUE_BYTES_MAX - 1024, VALUE_BYTES_MAX - 1025] {
        let value: Vec<u8> = (0..length).map(|n| (n % 251) as u8).collect();
        write(&session, Write::set(key.as_str(), value.clone()));
        for server in 0..3 {
            assert!(get(&cluster.session_at(server, &session), &key) == Some(value.clone()));
        }
    }
}

#[test]
fn mistakes_get_errors_that_say_what_to_change() {
    let cluster = Cluster::new(1, 1);
    let session = cluster.session();
    let error = |write| block_on(session.write(write)).into_result().unwrap_err().to_string();
    assert!(error(Write::set("k", vec![0; VALUE_BYTES_MAX + 1])).contains("split it"));
    assert!(error(Write::set("", "v")).contains("from 1 to 250"));
    assert!(session.observe(&"other@0:5".parse().unwrap()).is_err());

    let mut other_map = cluster.map.clone();
    other_map.caches[0].shards.push(vec![0].into());
    let misled = cluster.session_of(Cache::new(&other_map, "test").unwrap());
    assert!(
        block_on(misled.get(b"k"))
            .into_result()
            .unwrap_err()
            .to_string()
            .contains("same cluster's map")
    );
    assert!(
        block_on(misled.write(Write::delete("k")))
            .into_result()
            .unwrap_err()
            .to_string()
            .contains("same cluster's map")
    );
}

#[test]
fn values_expire_and_delayed_flushes_happen_without_further_writes() {
    let cluster = Cluster::new(3, 2);
    let session = cluster.session();
    let ttl = Some(Duration::from_millis(200));
    write(&session, Write::new("brief", Change::Set(Value { ttl, ..Value::default() })));
    write(&session, Write::set("lasting", "v"));
    wait_until("it expires", || get(&session, "brief").is_none());
    assert!(get(&session, "lasting").is_some());
    insist(|| session.flush_all(Duration::from_millis(200)));
    wait_until("it is flushed", || get(&session, "lasting").is_none());
}

struct Forward(mpsc::Sender<(u64, Outcome<Option<Item>>)>);

impl ReadSink for Forward {
    fn finish(&self, token: u64, outcome: Outcome<Option<ItemRef<'_>>>) {
        self.0.send((token, outcome.and_then(|item| Ok(item.map(Item::from))))).unwrap();
    }
}

#[test]
fn a_page_reads_and_writes_with_one_outcome_for_each_however_many_calls_it_takes() {
    let cluster = Cluster::configured(3, 2, |_| {});
    let (session, large) = (cluster.session(), vec![7; VALUE_BYTES_MAX]);
    write(&session, Write::set("large", large.clone()));
    let written = unrefused(|| {
        let mut page = cluster.client().page();
        let writes = ["old", "new"].map(|it| session.write_in(&mut page, Write::set("k", it)));
        block_on(page.all());
        writes.map(|handle| page.take(handle).outcome)
    });
    for outcome in written {
        assert!(matches!(outcome, Outcome::Response(Ok(Reply::Stored { .. }))), "{outcome:?}");
    }
    let read = unrefused(|| {
        let mut page = cluster.client().page();
        let reads = ["k", "large", "absent", ""].map(|it| session.get_in(&mut page, it.as_bytes()));
        block_on(page.all());
        reads.map(|handle| page.take(handle).outcome)
    });
    let values = read.map(|outcome: Outcome<Option<Found>>| {
        let Outcome::Response(result) = outcome else { panic!("{outcome:?}") };
        Some(result.ok()?.map(|found| found.item().value.to_vec()))
    });
    assert!(values == [Some(Some(b"new".into())), Some(Some(large)), Some(None), None]);
}

/// Repeats a page for as long as a call of it is `Busy`, as a read is that meets an election.
fn unrefused<T, const N: usize>(mut page: impl FnMut() -> [Outcome<T>; N]) -> [Outcome<T>; N] {
    let mut outcomes = None;
    wait_until("no call is refused", || !outcomes.insert(page()).iter().any(Outcome::is_busy));
    outcomes.unwrap()
}

#[test]
fn a_read_of_two_calls_has_one_deadline() {
    let cluster = Cluster::configured(1, 1, |config| {
        config.read_hook = Some(Arc::new(|_, _| std::thread::sleep(Duration::from_millis(600))));
    });
    let (session, (sender, receiver)) = (cluster.session(), mpsc::channel());
    write(&session, Write::set("k", vec![0; VALUE_BYTES_MAX]));
    // There is time for either part of the value, but not for both.
    let client = cluster.client().with_timeout(Duration::from_millis(1000)).with_hedging(false);
    session.reader(Arc::new(Forward(sender))).start(&client, 0, b"k", 0);
    assert!(!matches!(receiver.recv().unwrap().1, Outcome::Response(_)));
}

#[test]
fn a_reader_runs_the_hook() {
    static KEY: AtomicU64 = AtomicU64::new(0);
    let cluster = Cluster::configured(3, 1, |config| {
        config.read_hook = Some(Arc::new(|_, key| KEY.store(key[0].into(), Ordering::Relaxed)));
    });
    let (session, (sender, receiver)) = (cluster.session(), mpsc::channel());
    let Reply::Stored { cas } = write(&session, Write::set("k", "v")) else { panic!("not stored") };
    let (client, reader) = (cluster.client(), session.reader(Arc::new(Forward(sender))));
    let item = insist(|| {
        reader.start(&client, 0, b"k", 5);
        let (token, outcome) = receiver.recv().unwrap();
        assert_eq!(token, 5);
        std::future::ready(outcome)
    });
    assert_eq!(item, Some(Item { value: b"v".into(), flags: 0, cas }));
    assert_eq!(KEY.load(Ordering::Relaxed), u64::from(b'k'));
}

#[test]
fn at_the_memory_limit_only_writes_that_free_memory_run() {
    let cluster = Cluster::configured(3, 1, |config| config.memory_limit_bytes = 10_000);
    let session = cluster.session();
    write(&session, Write::set("large", vec![1; 10_000]));
    cluster.await_problem(0, "memory limit");
    // A write times out if one of its attempts was slow, even though the next is refused.
    let mut outcomes = (0..4).map(|_| block_on(session.write(Write::set("more", "v"))));
    let outcome = outcomes.find(|outcome| *outcome != Outcome::Timeout);
    assert_eq!(outcome, Some(Outcome::Busy(oncue::Refusal::Full)));
    write(&session, Write::set("large", vec![2; 9_999]));
    assert_eq!((get(&session, "large").is_some(), get(&session, "more")), (true, None));
    assert_eq!(write(&session, Write::delete("large")), Reply::Deleted);
    write(&session, Write::set("more", "v"));
}
