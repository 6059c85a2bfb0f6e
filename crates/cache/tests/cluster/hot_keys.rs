//! Reads of a key that its servers call hot. The key is large, so that any machine reads it often
//! enough for that.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::{Duration, Instant};

use futures_lite::future::block_on;
use oncue::Outcome;
use oncue_cache::{
    Cache, Change, Entry, ItemRef, Portion, ReadSink, Reader, Reply, Session, Value, Write,
};
use oncue_history::{Ending, Event, Record};
use oncue_testing::wait_until;
use parking_lot::Mutex;

use crate::harness::{Cluster, insist, write};

const KEYS: [&str; 2] = ["celebrity", "neighbour"];
const VALUE_BYTES: usize = 200_000;

fn set(key: usize, id: u32, ttl: Option<Duration>) -> Write {
    let bytes = vec![id as u8; if key == 0 { VALUE_BYTES } else { 1 }];
    Write::new(KEYS[key], Change::Set(Value { bytes, flags: id, ttl }))
}

/// Reads the celebrity until the session's reads of it are shared.
fn heat(cache: &Cache, session: &Session) {
    let before = cache.reads_answered_at_caller();
    wait_until("the key is hot", || {
        block_on(session.get_many([KEYS[0]; 8]));
        cache.reads_answered_at_caller() > before
    });
    heat_in_batches(cache, session);
}

fn heat_in_batches(cache: &Cache, session: &Session) {
    let before = cache.reads_answered_at_caller();
    wait_until("the key is hot in batches", || {
        read_batches(session, &[KEYS[0]]);
        cache.reads_answered_at_caller() > before
    });
}

/// What four batches of these keys find of the first, when they are under way together.
fn read_batches(session: &Session, keys: &[&'static str]) -> Vec<Option<Entry>> {
    let start = |()| session.get_batch(keys.iter().map(|&key| key.into()).collect());
    let mut found = Vec::new();
    // The last is awaited first, so it must not need the first to be awaited.
    for mut batch in [(); 4].map(start).into_iter().rev() {
        while let Some(Portion { indexes, outcome }) = block_on(batch.next()) {
            if indexes[0] == 0 && !outcome.is_busy() {
                found.push(outcome.into_result().unwrap().swap_remove(0));
            }
        }
    }
    found
}

fn hot_cluster() -> (Cluster, Cache, Session) {
    let cluster = Cluster::new(3, 1);
    let cache = Cache::new(&cluster.map, "test").unwrap();
    let session = cluster.session_of(cache.clone());
    write(&session, set(0, 1, None));
    (cluster, cache, session)
}

#[test]
fn the_reads_of_a_hot_key_share_one_copy_of_its_value() {
    let (cluster, cache, session) = hot_cluster();
    heat(&cache, &session);
    wait_until("two reads of a page have the same bytes", || {
        let mut page = cluster.client().page();
        let reads = [(); 8].map(|()| session.get_in(&mut page, KEYS[0].as_bytes()));
        block_on(page.all());
        let found = reads.map(|read| page.take(read).outcome.into_result().ok().flatten());
        let values = Vec::from_iter(found.iter().flatten().map(|it| it.item().value));
        assert!(values.iter().all(|value| *value == [1; VALUE_BYTES]));
        values.windows(2).any(|pair| std::ptr::eq(pair[0], pair[1]))
    });
}

/// One client, whose every call is recorded.
struct Witness<'a> {
    client: u32,
    session: Session,
    history: &'a History,
}

struct History {
    began_at: Instant,
    records: Mutex<Vec<Record>>,
    writes: AtomicU32,
}

impl Witness<'_> {
    fn record(&self, key: usize, call: impl FnOnce() -> Vec<Event>) {
        let now_ns = || self.history.began_at.elapsed().as_nanos() as u64;
        let (start_ns, events, end_ns) = (now_ns(), call(), now_ns());
        let (client, key) = (self.client, key as u64);
        let record = |event| Record { client, shard: 0, key, start_ns, end_ns, event };
        self.history.records.lock().extend(events.into_iter().map(record));
    }

    fn write(&self, key: usize) {
        self.record(key, || {
            let id = self.history.writes.fetch_add(1, SeqCst) + 1;
            let Reply::Stored { cas } = write(&self.session, set(key, id, None)) else { panic!() };
            vec![Event::Write { id, ending: Ending::Saved { version: cas } }]
        });
    }

    /// In batches, then alone, and then in a page.
    fn read(&self, key: usize) {
        let event = |item: Option<oncue_cache::Item>| {
            let item = item.expect("it has been written");
            assert!(item.value.iter().all(|&byte| byte == item.flags as u8));
            Event::Read { saw: item.flags, version: item.cas }
        };
        self.record(key, || {
            let item = |Entry { value, flags, cas, .. }| oncue_cache::Item {
                value: value.into(),
                flags,
                cas,
            };
            let entries = read_batches(&self.session, &[KEYS[key]]).into_iter();
            entries.map(|entry| event(entry.map(item))).collect()
        });
        self.record(key, || vec![event(insist(|| self.session.get(KEYS[key].as_bytes())))]);
        self.record(key, || {
            let outcomes = block_on(self.session.get_many([KEYS[key]; 4])).into_iter();
            outcomes.filter(|it| !it.is_busy()).map(|it| event(it.into_result().unwrap())).collect()
        });
    }

    fn read_latest(&self) {
        self.record(0, || {
            let item = insist(|| self.session.get_linearizable(KEYS[0].as_bytes())).unwrap();
            vec![Event::LinearizableRead { saw: item.flags, version: item.cas }]
        });
    }

    fn take_token(&self, from: &Self) {
        self.record(0, || {
            self.session.observe(&from.session.position()).unwrap();
            vec![Event::Token { from: from.client }]
        });
    }
}

/// Each way of learning of a write comes while the reader has just kept the value before it.
#[test]
fn a_hot_key_that_is_being_written_keeps_every_promise_on_reads() {
    let cluster = Cluster::new(3, 1);
    let cache = Cache::new(&cluster.map, "test").unwrap();
    let history = History { began_at: Instant::now(), records: Mutex::default(), writes: 0.into() };
    let [reader, writer, crowd] = [1, 2, 3].map(|client| Witness {
        client,
        session: cluster.session_of(cache.clone()),
        history: &history,
    });
    [0, 1].into_iter().for_each(|key| writer.write(key));
    [&reader, &crowd].into_iter().for_each(|it| it.take_token(&writer));
    let is_over = AtomicBool::new(false);
    let ways: [&(dyn Fn() + Sync); 4] =
        [&|| reader.write(0), &|| reader.take_token(&writer), &|| reader.read_latest(), &|| {
            reader.read(1)
        }];
    std::thread::scope(|scope| {
        for witness in [&reader, &crowd] {
            scope.spawn(|| {
                std::iter::repeat_with(|| witness.read(0)).find(|()| is_over.load(SeqCst))
            });
        }
        let rounds = scope.spawn(|| {
            for learn in ways.iter().cycle().take(100) {
                heat(&cache, &reader.session);
                [0, 1].into_iter().for_each(|key| writer.write(key));
                learn();
                reader.read(0);
            }
        });
        let result = rounds.join();
        is_over.store(true, SeqCst);
        result.unwrap();
    });
    let findings = oncue_history::check(history.records.into_inner());
    assert_eq!(findings.broken(), [], "{findings:?}");
}

#[test]
fn a_session_that_learns_nothing_sees_a_hot_keys_change_once_its_copy_has_lapsed() {
    let (cluster, cache, reader) = hot_cluster();
    heat(&cache, &reader);
    write(&cluster.session(), Write::delete(KEYS[0]));
    wait_until("it is gone", || insist(|| reader.get(KEYS[0].as_bytes())).is_none());
    wait_until("it is gone for batches", || read_batches(&reader, &KEYS) == [const { None }; 4]);
}

#[test]
fn batches_share_all_that_is_known_of_a_hot_key_of_any_size() {
    let (_cluster, cache, session) = hot_cluster();
    for bytes in [VALUE_BYTES, 30_000, 1_000_000, oncue_cache::VALUE_BYTES_MAX, 0] {
        let value = Value { bytes: vec![7; bytes], flags: 3, ttl: Some(Duration::from_secs(900)) };
        write(&session, Write::new(KEYS[0], Change::Set(value)));
        // The largest takes two messages, and is not kept. The smallest may soon cool.
        if (1..oncue_cache::VALUE_BYTES_MAX).contains(&bytes) {
            heat_in_batches(&cache, &session);
        }
        let entries = Vec::from_iter((0..10).flat_map(|_| read_batches(&session, &KEYS)));
        assert!(!entries.is_empty());
        for Entry { value, flags, ttl_s, .. } in entries.into_iter().map(Option::unwrap) {
            assert!(value == vec![7; bytes] && flags == 3 && ttl_s > Some(800), "{bytes} bytes");
        }
    }
}

#[test]
fn a_key_that_is_seldom_read_is_never_answered_at_its_caller() {
    let (_cluster, cache, session) = hot_cluster();
    write(&session, set(1, 2, None));
    for _ in 0..20 {
        block_on(session.get_many([KEYS[1]; 3]));
        read_batches(&session, &[KEYS[1]]);
        std::thread::sleep(Duration::from_millis(5));
    }
    assert_eq!(cache.reads_answered_at_caller(), 0);
}

/// Starts a read whenever one ends, as a closed loop does.
struct Chain {
    reader: Mutex<Option<(Reader, oncue::Client)>>,
    ended: AtomicU32,
}

impl Chain {
    /// It holds its lock meanwhile, so a sink that was called from within `start` would hang.
    fn start(&self) {
        self.reader.lock().iter().for_each(|it| it.0.start(&it.1, 0, KEYS[0].as_bytes(), 0));
    }
}

impl ReadSink for Chain {
    fn finish(&self, _: u64, _: Outcome<Option<ItemRef<'_>>>) {
        self.ended.fetch_add(1, SeqCst);
        self.start();
    }
}

#[test]
fn a_sink_is_not_told_of_a_kept_answer_from_within_the_call_that_asks_for_it() {
    let (cluster, cache, session) = hot_cluster();
    heat(&cache, &session);
    let chain = Arc::new(Chain { reader: Mutex::default(), ended: 0.into() });
    *chain.reader.lock() = Some((session.reader(chain.clone()), cluster.client()));
    let before = cache.reads_answered_at_caller();
    chain.start();
    wait_until("many were kept", || cache.reads_answered_at_caller() > before + 1000);
    assert!(chain.ended.load(SeqCst) >= 1000);
    chain.reader.lock().take();
}
