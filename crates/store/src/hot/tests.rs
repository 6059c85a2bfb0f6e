use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::wire::Known;
use crate::{Seen, Time};

const KEY: &[u8] = b"celebrity";
const HASH: u64 = 7;

type Keys = HotKeys<&'static str, u32>;

fn us(micros: u64) -> Time {
    Duration::from_micros(micros)
}

/// The share of one key's calls that find it hot, over a second in which the core also has 40,000
/// reads of other keys. Both come at random.
fn hot_share(calls_a_second: u32, stands_for: u8, bytes: usize) -> f64 {
    let (mut heat, mut random) = (Heat::new(), StdRng::seed_from_u64(1));
    let (mut calls, mut hot) = (0, 0);
    for now in (0..1_000_000).map(us) {
        if random.random_ratio(40_000, 1_000_000) {
            assert!(!heat.note_reads(now, random.random(), 1, (1000, 1)));
        }
        if random.random_ratio(calls_a_second, 1_000_000) {
            calls += 1;
            hot += u32::from(heat.note_reads(now, HASH, stands_for, (bytes, 1)));
        }
    }
    f64::from(hot) / f64::from(calls)
}

#[test]
fn a_key_is_hot_by_its_rate_and_its_size() {
    assert_eq!([hot_share(3000, 1, 100), hot_share(100, 1, 50_000)], [0.0; 2]);
    assert!(hot_share(12_000, 1, 100) > 0.98 && hot_share(1000, 1, 50_000) > 0.95);
}

#[test]
fn a_key_stays_hot_on_few_calls_that_stand_for_many_reads() {
    assert!(hot_share(2000, 10, 100) > 0.98);
}

#[test]
fn a_key_that_shares_its_calls_is_hot_by_its_part_of_them_and_by_its_size() {
    let is_hot = |bytes, keys| {
        let mut heat = Heat::new();
        (0..10_000).any(|read| heat.note_reads(us(100 * read), HASH, 1, (bytes, keys)))
    };
    assert_eq!([is_hot(100, 1), is_hot(100, 10), is_hot(2000, 10)], [true, false, true]);
}

#[test]
fn a_flood_is_found_at_once_and_forgotten_soon_after_it_ends() {
    let mut heat = Heat::new();
    assert_eq!((0..).position(|_| heat.note_reads(us(1), HASH, 1, (0, 1))), Some(16));
    assert!((0..1_000_000).all(|at| heat.note_reads(us(at), HASH, 1, (0, 1))));
    assert!(heat.note_reads(us(1_090_000), HASH, 1, (0, 1)));
    assert!(!heat.note_reads(us(1_110_000), HASH, 1, (0, 1)));
}

fn at(position: u64) -> Basis {
    Basis { known: Known::default(), seen: Seen { position, fingerprint: 9 }, is_checked: true }
}

fn hot_keys() -> Keys {
    let mut keys = Keys::default();
    keys.note_hot(us(0), KEY);
    keys
}

/// A read that has 20 ms, and is named by its start.
fn read(keys: &mut Keys, now: u32, basis: Basis) -> Shared<&'static str, u32> {
    let start = us(now.into());
    keys.share((start, start + us(20_000)), (KEY, basis), now)
}

fn fetched(position: u64, keep_ms: u8) -> Option<Fetched<&'static str>> {
    Some(Fetched { answer: "value", seen: at(position).seen, keep_ms })
}

fn is_fetch(shared: Shared<&str, u32>) -> bool {
    matches!(shared, Shared::Fetch { .. })
}

#[test]
fn one_fetch_answers_the_reads_of_its_time_and_the_next_says_how_many() {
    let mut keys = hot_keys();
    assert_eq!(read(&mut keys, 100, at(5)), Shared::Fetch { id: 1, stands_for: 1 });
    assert_eq!(read(&mut keys, 200, at(5)), Shared::Joined);
    let settled = keys.settle(us(10), 1, fetched(6, 10));
    assert_eq!((settled.ended, settled.kept_until), (vec![100, 200], Some(us(10_100))));
    assert_eq!(read(&mut keys, 10_099, at(6)), Shared::Kept("value", 10_099));
    assert_eq!(read(&mut keys, 10_100, at(6)), Shared::Fetch { id: 2, stands_for: 3 });
}

#[test]
fn a_session_that_knows_more_shares_neither_a_fetch_nor_its_answer() {
    let of_another_log = Basis { seen: Seen { fingerprint: 8, ..at(5).seen }, ..at(5) };
    let of_a_later_epoch = Basis { known: Known { epoch: 2.into(), ..Known::default() }, ..at(5) };
    for basis in [at(6), of_another_log, of_a_later_epoch, Basis { is_checked: false, ..at(5) }] {
        for has_answer in [false, true] {
            let mut keys = hot_keys();
            read(&mut keys, 0, at(5));
            if has_answer {
                keys.settle(us(10), 1, fetched(5, 10));
            }
            assert!(!is_fetch(read(&mut keys, 1, at(5))));
            assert!(is_fetch(read(&mut keys, 2, basis)), "{basis:?}");
        }
    }
}

#[test]
fn a_slow_answer_is_not_given_to_a_read_that_began_after_its_time() {
    let mut keys = hot_keys();
    [0, 9_999, 10_000].into_iter().for_each(|now| _ = read(&mut keys, now, at(5)));
    let settled = keys.settle(us(10), 1, fetched(5, 10));
    assert_eq!((settled.ended, settled.again), (vec![0, 9_999], vec![10_000]));
}

#[test]
fn a_read_neither_outwaits_its_deadline_nor_fails_by_anothers() {
    let mut keys = hot_keys();
    [7, 7, 8].into_iter().for_each(|now| _ = read(&mut keys, now, at(5)));
    assert!(is_fetch(keys.share((us(9), us(5000)), (KEY, at(5)), 9)));
    let settled = keys.settle(us(10), 1, None);
    assert_eq!((settled.ended, settled.again), (vec![7, 7], vec![8]));
}

#[test]
fn nothing_is_shared_once_a_server_says_that_the_key_has_cooled() {
    let mut keys = hot_keys();
    [0, 1].into_iter().for_each(|now| _ = read(&mut keys, now, at(5)));
    assert_eq!(keys.settle(us(10), 1, fetched(5, 0)).again, [1]);
    assert!([2, 3].into_iter().all(|now| is_fetch(read(&mut keys, now, at(5)))));
    keys.expire(us(999_999));
    assert!(keys.has(KEY));
    keys.expire(us(1_000_000));
    assert!(keys.is_empty());
    assert_eq!(keys.settle(us(10), 2, fetched(5, 10)).ended, [2]);
}

#[test]
fn keys_and_the_reads_of_one_fetch_are_bounded() {
    let mut keys = hot_keys();
    assert_eq!((0..1000).filter(|_| is_fetch(read(&mut keys, 0, at(5)))).count(), 4);
    (1..100u8).for_each(|number| keys.note_hot(us(number.into()), &[number]));
    assert!((1..100).filter(|&number| keys.has(&[number])).eq(84..100) && !keys.has(KEY));
}

#[test]
fn a_repeated_key_is_shared_only_if_its_server_calls_it_hot() {
    for (keep_ms, shared) in [(0, 1), (10, 3)] {
        let mut keys = Keys::default();
        keys.suspect(us(0), KEY, 3);
        let reads = [(); 3].map(|()| read(&mut keys, 0, at(5)));
        assert_eq!(reads, [Shared::Fetch { id: 1, stands_for: 3 }, Shared::Joined, Shared::Joined]);
        assert_eq!(keys.settle(us(10), 1, fetched(5, keep_ms)).ended.len(), shared);
        keys.suspect(us(1), KEY, 3);
        assert_eq!(is_fetch(read(&mut keys, 1, at(5))), keep_ms == 0);
    }
}

#[test]
fn a_key_is_repeated_only_beyond_what_chance_brings_to_one_shard() {
    let names = Vec::from_iter((0..100u8).map(|number| [number]));
    let page = |shards: usize, repeats| {
        let others = names.iter().map(|name| (usize::from(name[0]) % shards, &name[..]));
        let reads = Vec::from_iter(others.chain(std::iter::repeat_n((5, KEY), repeats)));
        repeated(&reads, shards) == [((5, KEY), repeats)]
    };
    assert_eq!([page(1000, 2), page(1000, 3), page(1000, 300)], [false, true, true]);
    assert_eq!([page(8, 14), page(8, 300)], [false, true]);
}

#[test]
fn a_failed_fetch_ends_all_the_reads_whose_time_is_up() {
    let mut keys = hot_keys();
    for start in (0..250).chain([10_000]) {
        let now = us(start.into());
        keys.share((now, now + us(20_000)), (KEY, at(5)), start);
    }
    assert_eq!(keys.settle(us(20_000), 1, None).again, [10_000]);
}
