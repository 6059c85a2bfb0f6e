use std::time::Duration;

use super::*;
use crate::{Change, Claim, Edit, Marks, VALUE_BYTES_MAX, Value, Write, encode};

fn two_keys() -> Table {
    let mut table = Table::new(1);
    table.insert(b"old", b"41").unwrap();
    table.insert(b"other", b"x").unwrap();
    table
}

fn apply(state: &mut State, time_ms: u64, action: Action) -> Option<Result<Vec<Reply>, Refusal>> {
    let data = encode(&Command { time_ms, action, skipped_ms: 0, dates: None }).into();
    let entry = Entry { index: state.summary.index + 1, term: 1, data, ..Entry::default() };
    state.apply(&entry).unwrap().map(|applied| applied.result)
}

fn run(state: &mut State, key: &str, change: Change) -> Reply {
    let writes = vec![Write::new(key, change)];
    let request =
        WriteRequest { client: 1, sequence: state.summary.index + 1, expires_ms: 1 << 40, writes };
    apply(state, 0, Action::Write(request)).unwrap().unwrap()[0]
}

fn get(state: &State, key: &str) -> Option<String> {
    state
        .view(0, (Epoch::FIRST, 0), (Time::ZERO, 0))
        .get(key.as_bytes())
        .map(|item| String::from_utf8(item.value.to_vec()).unwrap())
}

fn value(text: &str, ttl_ms: Option<u64>) -> Value {
    Value { bytes: text.into(), flags: 9, ttl: ttl_ms.map(Duration::from_millis) }
}

#[test]
fn an_export_leaves_out_a_late_write_that_a_lost_entry_may_have_overtaken() {
    use crate::dates::{Age, LeastAge};
    for (age_ms, expected) in [(1, "late"), (1_000, "41")] {
        let (mut state, mut replay) = (State::new(two_keys()), Replay::new(Unsure::LeftOut));
        replay.note_loss(&state);
        let writes = vec![Write::set("old", "late")];
        let action =
            Action::Write(WriteRequest { client: 1, sequence: 1, expires_ms: 1 << 40, writes });
        let least = Some(LeastAge { ms: age_ms, spans_terms: true, was_unread: false });
        let dates = Some(Dates { changes_max: 8, ages: vec![Age { most_ms: age_ms, least }] });
        let data = encode(&Command { time_ms: 5_000, action, skipped_ms: 0, dates }).into();
        replay.apply(&mut state, &Entry { index: 1, term: 1, data, ..Entry::default() }).unwrap();
        assert_eq!(get(&state, "old").unwrap(), expected);
    }
}

#[test]
fn operations_mean_what_they_do_in_memcached() {
    let state = &mut State::new(two_keys());
    let steps = [
        (Change::Replace(value("a", None)), Reply::NotStored, None),
        (Change::Append("a".into()), Reply::NotStored, None),
        (Change::Cas(value("a", None), 1), Reply::NotFound, None),
        (Change::Increment(1), Reply::NotFound, None),
        (Change::Touch(None), Reply::NotFound, None),
        (Change::Add(value("b", None)), Reply::Stored { cas: 2 }, Some("b")),
        (Change::Add(value("c", None)), Reply::NotStored, Some("b")),
        (Change::Append("c".into()), Reply::Stored { cas: 3 }, Some("bc")),
        (Change::Prepend("a".into()), Reply::Stored { cas: 4 }, Some("abc")),
        (Change::Append(vec![0; VALUE_BYTES_MAX]), Reply::TooLarge, Some("abc")),
        (Change::Increment(1), Reply::NotANumber, Some("abc")),
        (Change::Touch(None), Reply::Touched, Some("abc")),
        (Change::Cas(value("9", None), 3), Reply::Exists, Some("abc")),
        (Change::Cas(value("9", None), 4), Reply::Stored { cas: 5 }, Some("9")),
        (Change::Increment(u64::MAX), Reply::Number(8), Some("8")),
        (Change::Decrement(20), Reply::Number(0), Some("0")),
        (Change::Replace(value("z", None)), Reply::Stored { cas: 8 }, Some("z")),
        (Change::Delete, Reply::Deleted, None),
        (Change::Delete, Reply::NotFound, None),
        (Change::Set(value("gone", Some(0))), Reply::Stored { cas: 9 }, None),
    ];
    for (step, (change, reply, after)) in steps.into_iter().enumerate() {
        assert_eq!(run(state, "k", change), reply, "step {step}");
        assert_eq!(get(state, "k").as_deref(), after, "step {step}");
    }
}

#[test]
fn edits_keep_their_conditions_and_their_marks() {
    let state = &mut State::new(two_keys());
    let (claim, hour) =
        (Edit::Visit { touch: None, claim: Claim::Always }, Some(Duration::from_secs(3600)));
    let count =
        Edit::Count { step: 2, is_down: false, touch: Some(None), initial: Some((7, hour)) };
    let counted =
        |number, cas, old_ttl_s, is_new| Reply::Counted { number, cas, old_ttl_s, is_new };
    let visited = |was_claimed| Reply::Visited { was_claimed, old_ttl_s: Some(3600) };
    let if_due = |seconds| Edit::Visit {
        touch: None,
        claim: Claim::IfExpiresWithin(Duration::from_secs(seconds)),
    };
    let steps = [
        (None, claim.clone(), Reply::NotFound, "absent"),
        (None, Edit::Lease(hour), Reply::Stored { cas: 2 }, " claimed 3600"),
        (None, Edit::Lease(None), Reply::NotStored, " claimed 3600"),
        (Some(2), Edit::Refill(value("a", Some(1500))), Reply::Stored { cas: 3 }, "a 2"),
        (Some(2), Edit::Invalidate { touch: None }, Reply::Exists, "a 2"),
        (Some(3), Edit::Invalidate { touch: Some(hour) }, Reply::Deleted, "a stale 3600"),
        (Some(3), claim.clone(), Reply::Exists, "a stale 3600"),
        (Some(4), if_due(3600), visited(false), "a stale 3600"),
        (Some(4), claim.clone(), visited(false), "a stale claimed 3600"),
        (Some(4), claim, visited(true), "a stale claimed 3600"),
        (Some(9), Edit::Refill(value("b", None)), Reply::Exists, "a stale claimed 3600"),
        (Some(3), Edit::Refill(value("b", None)), Reply::Stored { cas: 5 }, "b stale claimed 3600"),
        (Some(5), Edit::Append("c".into()), Reply::Stored { cas: 6 }, "bc 3600"),
        (None, count.clone(), Reply::NotANumber, "bc 3600"),
        (Some(6), if_due(3601), visited(false), "bc claimed 3600"),
        (Some(6), Edit::Delete, Reply::Deleted, "absent"),
        (None, count.clone(), counted(7, 7, None, true), "7 3600"),
        (None, count, counted(9, 8, Some(3600), false), "9"),
    ];
    for (step, (cas, edit, reply, after)) in steps.into_iter().enumerate() {
        assert_eq!(run(state, "k", Change::edit(cas, edit)), reply, "step {step}");
        assert_eq!(describe(state, "k"), after, "step {step}");
        assert_eq!(describe(&through_snapshot(state), "k"), after, "step {step}");
    }
}

#[test]
fn a_time_to_live_runs_down_while_the_log_is_stuck() {
    let state = &mut State::new(two_keys());
    run(state, "k", Change::Set(value("a", Some(60_000))));
    let view = state.view(0, (Epoch::FIRST, 0), (Time::ZERO, 0));
    let ttl_s = |ms| view.entry(b"k", Time::from_millis(ms)).unwrap().ttl_s.unwrap();
    assert_eq!([0, 900, 1_500, 20_500].map(ttl_s), [60, 60, 59, 40]);
}

fn describe(state: &State, key: &str) -> String {
    let view = state.view(0, (Epoch::FIRST, 0), (Time::ZERO, 0));
    let Some(entry) = view.entry(key.as_bytes(), Time::ZERO) else { return "absent".into() };
    let Marks { is_stale, is_claimed } = entry.marks;
    let marks = [is_stale.then(|| "stale".into()), is_claimed.then(|| "claimed".into())];
    let ttl = entry.ttl_s.map(|seconds| seconds.to_string());
    Vec::from_iter([get(state, key)].into_iter().chain(marks).chain([ttl]).flatten()).join(" ")
}

fn through_snapshot(state: &State) -> State {
    let (snapshot, mut reader) = (
        Snapshot {
            state: state.clone(),
            epoch: crate::Epoch::FIRST,
            hashes: Vec::new(),
            date: None,
        },
        SnapshotReader::new(2),
    );
    snapshot.into_chunks().find_map(|chunk| reader.push(&chunk).unwrap()).unwrap().state
}

#[test]
fn a_header_that_was_saved_before_there_were_marks_has_none() {
    let header: crate::table::Header =
        crate::decode(&encode(&(5_u64, 6_u64, u32::MAX, 1_u8))).unwrap();
    assert_eq!((header.flags, header.marks, header.key_bytes), (u32::MAX, Marks::default(), 1));
}

#[test]
fn only_a_few_appends_to_a_large_value_run_together() {
    let state = &mut State::new(two_keys());
    let appends = vec![Write::new("k", Change::Append(vec![1])); 128];
    assert_eq!(state.affordable(&appends), 128);
    run(state, "k", Change::Set(value(&"v".repeat(1_000_000), None)));
    assert_eq!(state.affordable(&appends), 4);
}

#[test]
fn expiry_and_delayed_flushes_follow_log_time() {
    let state = &mut State::new(two_keys());
    run(state, "k", Change::Set(value("1", Some(100))));
    run(state, "k", Change::Increment(1));
    run(state, "old", Change::Touch(Some(Duration::from_millis(100))));
    run(state, "-", Change::FlushAll(Duration::from_millis(200)));
    apply(state, 99, Action::Tick);
    assert_eq!(
        (get(state, "k"), state.next_due_ms(), state.table.keys()),
        (Some("2".into()), Some(100), 3)
    );
    apply(state, 100, Action::Tick);
    assert_eq!((get(state, "k"), get(state, "old"), state.table.keys()), (None, None, 1));
    assert_eq!(state.next_due_ms(), Some(200));
    apply(state, 200, Action::Tick);
    assert_eq!((get(state, "other"), state.next_due_ms(), state.table.keys()), (None, None, 0));
}

#[test]
fn a_view_that_no_tick_replaces_answers_only_for_keys_that_are_not_overdue() {
    let state = &mut State::new(two_keys());
    let overdue = |state: &State, age_ms: u64| {
        let view = state.view(0, (Epoch::FIRST, 0), (Time::from_millis(7000), 0));
        let now = || Time::from_millis(7000 + age_ms);
        ["k", "old", "absent"].map(|key| view.is_overdue(key.as_bytes(), now))
    };
    run(state, "k", Change::Set(value("1", Some(900))));
    apply(state, 400, Action::Tick);
    assert_eq!([overdue(state, 599), overdue(state, 600)], [[false; 3], [true, false, false]]);
    run(state, "-", Change::FlushAll(Duration::from_millis(2000)));
    assert_eq!(
        [overdue(state, 2099), overdue(state, 2100)],
        [[true, false, false], [true, true, false]]
    );
}

/// An answer that is given at one age may be used until that age and its `keep_ms`.
#[test]
fn a_hot_value_is_read_no_later_than_any_other() {
    let state = &mut State::new(two_keys());
    run(state, "k", Change::Set(value("1", Some(900))));
    let view = state.view(0, (Epoch::FIRST, 0), (Time::ZERO, 0));
    for age_ms in 0..900 + LATENESS_MAX_MS {
        let keep_ms = u64::from(crate::hot::keep_ms(&view, b"k", Time::from_millis(age_ms)));
        assert!(age_ms + keep_ms <= 900.max(age_ms + 1), "{keep_ms} at {age_ms}");
        assert!(age_ms + keep_ms < 900 + LATENESS_MAX_MS, "{keep_ms} at {age_ms}");
        assert!(keep_ms > 0 || age_ms == 899 + LATENESS_MAX_MS, "it is not shared at {age_ms}");
    }
}

#[test]
fn a_request_runs_at_most_once_even_after_it_is_forgotten() {
    let state = &mut State::new(two_keys());
    let request = |sequence| {
        let writes = vec![Write::new("old", Change::Increment(1))];
        Action::Write(WriteRequest { client: 7, sequence, expires_ms: 50, writes })
    };
    assert_eq!(apply(state, 0, request(2)), Some(Ok(vec![Reply::Number(42)])));
    assert_eq!(apply(state, 50, request(2)), Some(Ok(vec![Reply::Number(42)])));
    assert_eq!(apply(state, 50, request(1)), Some(Err(Refusal::Invalid)));
    assert_eq!(apply(state, 51, request(2)), Some(Err(Refusal::Expired { time_ms: 51 })));
    assert_eq!((state.results.len(), get(state, "old")), (0, Some("42".into())));
}

#[test]
fn a_snapshot_keeps_keys_and_results_and_notices_a_missing_chunk() {
    let mut state = State::new(two_keys());
    run(&mut state, "old", Change::Delete);
    for number in 0..3_000 {
        run(&mut state, &format!("k{number}"), Change::Set(value(&"v".repeat(50), None)));
    }
    let chunks: Vec<_> =
        Snapshot { state, epoch: crate::Epoch::FIRST, hashes: Vec::new(), date: None }
            .into_chunks()
            .collect();
    let read = |skipped| {
        let mut reader = SnapshotReader::new(2);
        let mut kept = chunks.iter().enumerate().filter(|(number, _)| Some(*number) != skipped);
        kept.try_fold(None, |_, (_, chunk)| reader.push(chunk))
    };
    let Snapshot { state, epoch, .. } = read(None).unwrap().unwrap();
    assert_eq!((epoch, state.table.keys(), state.results.len()), (crate::Epoch::FIRST, 3_001, 1));
    assert_eq!((get(&state, "old"), get(&state, "other")), (None, Some("x".into())));
    assert!(read(Some(1)).is_err());
}

fn version_after_a_span(state: &mut State, nonce: u64, epoch_number: u32) -> u64 {
    apply(state, 0, Action::Open { nonce, epoch_number, pins_from: 0 });
    state.summary.last_cas
}

/// A client that cannot hold a version may drop it, and then write with no condition.
#[test]
fn versions_fit_in_32_bits_after_many_leaders_and_epochs() {
    let state = &mut State::new(two_keys());
    for span in 0..20_000_u64 {
        let nonce = xxhash_rust::xxh3::xxh3_64(&span.to_le_bytes());
        let version = version_after_a_span(state, nonce, 1 + (span / 2_000) as u32);
        assert!(u32::try_from(version).is_ok(), "{version} after {span} spans");
    }
}

#[test]
fn an_epoch_skips_what_it_gave_up_however_old_its_shard_is() {
    for last_cas in [1, 1 << 31, 1 << 50] {
        let state = &mut State::new(two_keys());
        state.summary.last_cas = last_cas;
        let first = version_after_a_span(state, 0, 2);
        assert!(first > last_cas + 50_000_000 && version_after_a_span(state, 0, 2) == first);
    }
}

#[test]
fn an_export_gives_no_key_more_time_than_a_delayed_flush_leaves() {
    let (mut state, initial) = (State::new(two_keys()), Table::new(1));
    run(&mut state, "k", Change::Set(value("1", Some(100))));
    run(&mut state, "old", Change::Touch(Some(Duration::from_millis(300))));
    run(&mut state, "-", Change::FlushAll(Duration::from_millis(200)));
    apply(&mut state, 50, Action::Tick);
    let (member, roster, limits) = Default::default();
    let settings = crate::Settings { rank: 0, replicas: 1, member, roster, initial, limits };
    let mut snapshot = crate::Snapshot::first(Table::new(1), crate::Epoch::FIRST);
    snapshot.state = state;
    let promises = crate::Save::beside_first(&snapshot).promises;
    let (snapshot, unsure) = ((Some(snapshot), true), Unsure::LeftOut);
    let (export, _) =
        crate::Recovery::salvage(settings, Some(promises), snapshot, [].into(), unsure);
    let clocks = crate::HostClocks { boot: 1, monotonic: Time::ZERO, wall: Duration::ZERO };
    let mut left = Vec::from_iter(export.values(clocks).map(|(_, value)| value.ttl));
    left.sort_unstable();
    assert_eq!(left, [50, 150, 150].map(|ms| Some(Duration::from_millis(ms))));
}

#[test]
fn counting_keeps_the_marks_except_in_a_log_of_format_11() {
    let former = |bytes: &[u8]| crate::decode::<Change>(bytes).unwrap();
    let count = Edit::Count { step: 1, is_down: false, touch: None, initial: None };
    for (change, number, is_stale) in [
        (Change::Increment(1), "42", true),
        (Change::Decrement(1), "40", true),
        (Change::edit(None, count), "42", true),
        (former(&[6, 1]), "42", false),
        (former(&[7, 1]), "40", false),
        (former(&[11, 0, 7, 1, 0, 0, 0]), "42", false),
    ] {
        let state = &mut State::new(two_keys());
        run(state, "old", Change::edit(None, Edit::Invalidate { touch: None }));
        run(state, "old", change);
        assert_eq!(get(state, "old").unwrap(), number);
        assert_eq!(state.table.get(b"old", 0).unwrap().header().marks.is_stale, is_stale);
    }
}

#[test]
fn a_released_claim_can_be_won_again() {
    let state = &mut State::new(two_keys());
    let cas = Some(state.table.get(b"old", 0).unwrap().header().cas);
    let claim = Change::edit(cas, Edit::Visit { touch: None, claim: Claim::Always });
    let visited = |was_claimed| Reply::Visited { was_claimed, old_ttl_s: None };
    assert_eq!(run(state, "old", claim.clone()), visited(false));
    assert_eq!(run(state, "old", claim.clone()), visited(true));
    assert_eq!(run(state, "old", Change::edit(cas, Edit::Release)), Reply::Touched);
    assert_eq!(run(state, "old", claim), visited(false));
}

#[test]
fn an_empty_value_that_is_claimed_is_told_from_a_lease() {
    let state = &mut State::new(Table::new(1));
    run(state, "value", Change::Set(Value { flags: 0, ..value("", None) }));
    run(state, "lease", Change::edit(None, Edit::Lease(None)));
    for key in ["value", "lease", "value"] {
        run(state, key, Change::edit(None, Edit::Visit { touch: None, claim: Claim::Always }));
        run(state, key, Change::Touch(None));
    }
    let settled = through_snapshot(state).table.items().filter(|item| item.is_settled());
    assert_eq!(Vec::from_iter(settled.map(|item| item.key().to_vec())), [b"value"]);
}

#[test]
#[ignore = "known bug: a-lost-version-can-come-again-by-chance"]
fn a_log_that_has_gone_back_takes_no_stale_cas_whatever_its_leader_draws() {
    let log_with = |nonce| {
        let mut state = State::new(Table::new(1));
        apply(&mut state, 0, Action::Open { nonce, epoch_number: 1, pins_from: 0 });
        run(&mut state, "k", Change::Set(value("v", None)))
    };
    let lost = log_with(7 << 32);
    assert_eq!((0..1 << 21).find(|&nonce| log_with(nonce) == lost), None);
}

#[test]
fn a_flush_in_doubt_takes_a_value_that_was_stored_before_it_was_due() {
    let state = &mut State::new(two_keys());
    run(state, "*", Change::FlushAll(Duration::from_secs(10)));
    // The outage took no time, but one of the two clocks that measured it has jumped.
    apply(state, 0, Action::Gap { missed_ms_max: 60_000 });
    run(state, "k", Change::Set(value("v", None)));
    apply(state, 10_000, Action::Tick);
    assert_eq!(get(state, "k"), None);
}

/// The reply to a late `set` of `k`, and the value that it leaves.
fn late_set(state: &mut State, base: u64, is_volatile: bool) -> (Reply, Option<String>) {
    let (writes, guard) = (
        vec![Write::set("k", "late")],
        crate::origins::Guard { base, horizon_ms: 0, is_held: false },
    );
    let request = WriteRequest { client: 9, sequence: 1, expires_ms: 1 << 40, writes };
    let origins = vec![Origin { connection: 1, age_ms: 0, guard: Some(guard) }];
    let replies = apply(state, 0, Action::Proxied { request, origins, is_volatile });
    (replies.unwrap().unwrap()[0], get(state, "k"))
}

#[test]
fn only_a_shard_that_has_had_no_write_can_judge_one_from_before_its_memory_began() {
    for (table, has_run) in [(Table::new(1), true), (two_keys(), false)] {
        let mut state = State::new(table);
        apply(&mut state, 0, Action::Tick);
        let was_empty = state.is_empty();
        apply(&mut state, 0, Action::Remember { changes_max: 8, was_empty });
        assert_eq!(late_set(&mut state, 0, false).1.is_some(), has_run);
    }
}

#[test]
fn a_late_write_that_has_a_rival_in_a_volatile_shard_leaves_neither_value_and_does_not_fail() {
    let mut state = State::new(Table::new(1));
    apply(&mut state, 0, Action::Remember { changes_max: 8, was_empty: true });
    run(&mut state, "k", Change::Set(Value::default()));
    assert!(matches!(late_set(&mut state, 1, true), (Reply::Stored { .. }, None)));
}

#[test]
fn a_short_version_names_only_the_value_that_it_was_taken_from() {
    let short = |mut change: Change| {
        change.take_version_for_short();
        change
    };
    for last_cas in [1, (1 << 32) - 3, (1 << 32) - 2, (1 << 32) - 1, 1 << 50] {
        let state = &mut State::new(Table::new(1));
        state.summary.last_cas = last_cas;
        run(state, "k", Change::Set(value("first", None)));
        let version = Change::short_version(state.summary.last_cas).into();
        let cas = |text| short(Change::Cas(value(text, None), version));
        assert!(matches!(run(state, "k", cas("second")), Reply::Stored { .. }), "{last_cas}");
        assert_eq!(run(state, "k", cas("stale")), Reply::Exists);
        assert_eq!(
            run(state, "k", short(Change::edit(Some(version), Edit::Delete))),
            Reply::Exists
        );
        run(state, "k", short(Change::edit(Some(version), Edit::Refill(value("old", None)))));
        assert!(state.table.get(b"k", 0).unwrap().header().marks.is_stale, "{last_cas}");
        let version = Some(Change::short_version(state.summary.last_cas).into());
        let is_wide = version != Some(state.summary.last_cas);
        assert!(!is_wide || run(state, "k", Change::edit(version, Edit::Delete)) == Reply::Exists);
        assert_eq!(run(state, "k", short(Change::edit(version, Edit::Delete))), Reply::Deleted);
    }
}

#[test]
fn late_loads_of_ten_times_the_memorys_limit_fail_only_for_a_rival() {
    check_late_loads(10);
}

#[test]
#[ignore = "known bug: a-late-load-outgrows-the-memory"]
fn late_loads_of_twenty_times_the_memorys_limit_fail_only_for_a_rival() {
    check_late_loads(20);
}

fn check_late_loads(times_the_limit: u64) {
    let requests = times_the_limit * 2_048 / 32;
    let mut state = State::new(Table::new(1));
    apply(&mut state, 0, Action::Remember { changes_max: 2_048, was_empty: true });
    run(&mut state, "k", Change::Set(value("rival", None)));
    let guard = Some(crate::origins::Guard { base: 1, horizon_ms: 0, is_held: true });
    let load = |state: &mut State, sequence: u64, keys: Vec<String>| {
        let origin = Origin { connection: 1 + sequence as u32 % 8, age_ms: 0, guard };
        let (origins, writes) = keys.into_iter().map(|key| (origin, Write::set(key, ""))).unzip();
        let request = WriteRequest { client: 900, sequence, expires_ms: 1 << 40, writes };
        let replies = apply(state, 0, Action::Proxied { request, origins, is_volatile: false });
        Vec::from_iter(replies.unwrap().unwrap().iter().map(|it| *it != OVERTAKEN_REPLY))
    };
    for sequence in 1..=requests {
        let keys = (0..32).map(|key| format!("{sequence}.{key}")).collect();
        assert_eq!(load(&mut state, sequence, keys), [true; 32], "{sequence}");
    }
    assert!(state.rivals.memory_bytes() <= 4 * 2_048 * CHANGE_BYTES);
    let keys = ["k", "1.0", "2.0", "new"].map(String::from).into();
    assert_eq!(load(&mut through_snapshot(&state), requests + 1, keys), [false, true, false, true]);
}

#[test]
fn an_entry_is_unconfirmed_beyond_the_commit_or_if_a_lost_one_may_have_replaced_it() {
    let entry = |&(index, term): &(u64, u64)| {
        let writes = vec![Write::set("k", "")];
        let action = Action::Write(WriteRequest { client: 1, sequence: 1, expires_ms: 1, writes });
        let data = encode(&Command { time_ms: 0, action, skipped_ms: 0, dates: None }).into();
        (index, Entry { index, term, data, ..Entry::default() })
    };
    let entries = [(1, 1), (2, 1), (4, 2), (6, 2), (7, 2)].iter().map(entry).collect();
    let commit_by = |term| if term == 1 { 1 } else { 6 };
    assert_eq!(crate::Recovery::unconfirmed_writes(None, &entries, commit_by), [2, 7].into());
}
