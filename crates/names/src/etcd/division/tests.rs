use super::*;
use crate::Shards;
use crate::etcd::told::Told;

#[test]
fn a_caller_keeps_a_change_that_etcd_has_lost_until_no_host_has_put_it_back() {
    let [first, second] = [(2, 1), (4, 2)].map(|(count, changes)| Some(Agreed { count, changes }));
    let (mut told, start) = (Told::default(), Instant::now());
    let mut hear = |leases: u32, found| {
        told.hear(start + leases * LEASE_TIME, (&hosts(&[(2, 2), (4, 4)]), found));
        told.agreed
    };
    assert_eq!([hear(0, first), hear(0, second)], [first, second]);
    assert_eq!([hear(5, None), hear(5, first), hear(5, second)], [second; 3]);
    assert_eq!([hear(9, first), hear(10, first)], [second, first]);
    assert_eq!([hear(10, None), hear(11, None)], [first; 2]);
    told.hear(start + 11 * LEASE_TIME, (&hosts(&[(4, 4)]), None));
    assert_eq!(told.agreed, None);
}

#[test]
fn the_division_outlasts_etcds_data_and_gives_its_hosts_time_to_return() {
    let whole =
        |count: u16| (([10, 0, 0, 1], count).into(), Shards::of(count.into(), 0..count.into()));
    let (mut division, start) = (Division::default(), Instant::now());
    let mut next = |leases: u32, counts: &[u16], agreed| {
        let listing = counts.iter().copied().map(whole).collect();
        division.next(start + leases * LEASE_TIME, (&listing, agreed), 4, Occasion::Returning)
    };
    let [first, second] = [(2, 0), (4, 1)].map(|(count, changes)| Some(Agreed { count, changes }));
    assert_eq!(next(0, &[4], None), agreed(4, 0));
    assert_eq!(next(0, &[2], None), first);
    assert_eq!(next(0, &[2, 4], first), None);
    assert_eq!(next(5, &[4], None), first);
    assert_eq!(next(5, &[4], first), None);
    assert_eq!(next(6, &[2, 4], first), None);
    assert_eq!(next(7, &[4], first), None);
    assert_eq!(next(8, &[4], first), second);
    assert_eq!(next(20, &[2, 4], second), None);
    assert_eq!(next(20, &[2, 4], first), second);
}

fn agreed(count: usize, changes: u32) -> Option<Agreed> {
    Some(Agreed { count, changes })
}

/// Each host is its number of shards, and how many of them it serves.
fn hosts(hosts: &[(u16, usize)]) -> Listing {
    let host = |&(count, served): &(u16, usize)| {
        (([10, 0, 0, 1], count).into(), Shards::of(count.into(), 0..served))
    };
    hosts.iter().map(host).collect()
}

#[test]
fn only_a_whole_division_is_taken_up_and_at_once_only_if_the_old_was_given_up() {
    let start = Instant::now();
    let now_and_later = |listed: &[_], replaced| {
        let (mut division, occasion) = (Division::default(), Occasion::Change { replaced });
        [start, start + LEASE_TIME]
            .map(|now| division.next(now, (&hosts(listed), agreed(2, 0)), 4, occasion))
    };
    assert_eq!(now_and_later(&[(4, 3)], None), [None; 2]);
    assert_eq!(now_and_later(&[(2, 0), (4, 3)], None), [None; 2]);
    assert_eq!(now_and_later(&[(4, 4)], None), [None, agreed(4, 1)]);
    assert_eq!(now_and_later(&[(2, 0), (4, 4)], None), [agreed(4, 1); 2]);
    assert_eq!(now_and_later(&[(4, 4)], Some(2)), [agreed(4, 1); 2]);
}

#[test]
fn a_new_host_that_is_first_at_an_emptied_etcd_takes_nobody_to_part_of_a_division() {
    let (start, known, found) = (Instant::now(), agreed(2, 0), agreed(4, 0));
    let mut told = Told { agreed: known, ..Told::default() };
    for now in [start, start + 2 * LEASE_TIME] {
        told.hear(now, (&hosts(&[(4, 1)]), found));
        assert_eq!(told.agreed, known);
    }
    let mut old = Division { agreed: known, ..Division::default() };
    let mut next = |it| old.next(start, (&hosts(&[(4, it)]), found), 2, Occasion::Returning);
    assert_eq!([next(1), next(4)], [agreed(2, 1); 2]);
}

#[test]
fn a_running_caller_waits_out_the_trial_of_a_whole_division() {
    let (start, known) = (Instant::now(), agreed(2, 9));
    let mut told = Told { agreed: known, ..Told::default() };
    let mut hear = |leases: u32, listed: &[_], found| {
        told.hear(start + leases * LEASE_TIME, (&hosts(listed), found));
        told.agreed
    };
    assert_eq!(hear(0, &[(2, 2)], None), known);
    let heard = [5, 6, 7].map(|leases| hear(leases, &[(4, 4)], agreed(4, 0)));
    assert_eq!(heard, [known, known, agreed(4, 0)]);
}

/// The keys of a service. A host is its number of shards, those that it serves, and a revision.
fn keys(record: Option<Record>, revision: i64, hosts: &[Host]) -> Vec<KeyValue> {
    let pair = |name: &str, value: String, mod_revision| KeyValue {
        key: format!("a/{name}").into(),
        value: value.into(),
        mod_revision,
        ..KeyValue::default()
    };
    let hosts = hosts.iter().enumerate().map(|(port, (count, served, revision))| {
        let value = toml::to_string(&Shards::of(*count, served.clone())).unwrap();
        pair(&format!("10.0.0.1:{port}"), value, *revision)
    });
    hosts.chain(record.map(|it| pair(KEY, toml::to_string(&it).unwrap(), revision))).collect()
}

type Host = (usize, std::ops::Range<usize>, i64);

fn settled(count: usize, changes: u32) -> Option<Record> {
    Some(Record { agreed: Agreed { count, changes }, is_roll_call: false, trial_ms: None })
}

#[test]
fn a_trial_that_was_never_whole_overrules_no_restored_division() {
    let after_restore = |served: usize| {
        let (mut host, now) = (Division::default(), Instant::now());
        for served in [served, 1] {
            host.plan(now, &keys(settled(4, 0), 1, &[(4, 0..served, 2)]), 4, Occasion::Routine);
        }
        let restored = keys(settled(2, 0), 1, &[(2, 0..2, 2)]);
        (host.plan(now, &restored, 4, Occasion::Returning), host.agreed)
    };
    assert_eq!(after_restore(1), (None, agreed(2, 0)));
    assert_eq!(after_restore(4).0, settled(4, 1));
}

/// What a host writes, and which number it uses, if it remembers a trial of 4 shards and finds
/// one of 2. Each is its date, and how many of its shards were served.
fn meet(known: (u64, usize), found: (Option<u64>, usize)) -> (Option<Record>, Option<Agreed>) {
    let trial = |count, trial_ms| settled(count, 0).map(|it| Record { trial_ms, ..it });
    let (mut host, now, own) = (Division::default(), Instant::now(), trial(4, Some(known.0)));
    host.plan(now, &keys(own, 1, &[(4, 0..known.1, 2)]), 4, Occasion::Routine);
    assert_eq!(host.plan(now, &[], 4, Occasion::Returning), own, "it puts its date back");
    let pairs = keys(trial(2, found.0), 1, &[(2, 0..found.1, 2), (4, 0..1, 3)]);
    (host.plan(now, &pairs, 4, Occasion::Returning), host.agreed)
}

#[test]
fn a_trial_without_a_date_takes_nobody_from_a_whole_division_to_part_of_one() {
    assert_eq!(meet((5, 4), (None, 1)).0, settled(4, 1));
    for (known, found) in [(1, 1), (4, 2)] {
        assert_eq!(meet((5, known), (None, found)), (None, agreed(2, 0)));
    }
}

/// The test above demands the opposite of the same keys, for an etcd that was restored.
#[test]
#[ignore = "known bug: an-undated-division-beats-a-trial"]
fn a_whole_newcomer_of_an_earlier_release_overrules_no_whole_trial() {
    assert_eq!(meet((5, 4), (None, 2)).0, settled(4, 1));
}

#[test]
fn of_two_trials_the_earlier_stands() {
    for (known, found) in [(1, 1), (4, 1), (4, 2)] {
        assert_eq!(meet((5, known), (Some(4), found)), (None, agreed(2, 0)));
        assert_eq!(meet((5, known), (Some(6), found)).0, settled(4, 1));
    }
}

#[test]
#[ignore = "known bug: a-wrong-clock-revives-an-old-division"]
fn a_trial_whose_clock_was_behind_overrules_no_restored_one() {
    assert_eq!(meet((3, 4), (Some(4), 2)).0, None);
}

#[test]
fn an_outage_of_etcd_does_not_use_up_the_old_hosts_time_to_return() {
    let start = Instant::now();
    // etcd answers once, and then every second from the hundredth.
    let seconds_until = |has_moved: &mut dyn FnMut(Instant) -> bool| {
        (0..1).chain(100..200).find(|&it| has_moved(start + Duration::from_secs(it)))
    };
    for record in [settled(4, 0), settled(2, 9)] {
        let (mut host, pairs) = (Division::default(), keys(record, 1, &[(4, 0..4, 2)]));
        let seconds = seconds_until(&mut |now| {
            host.note_contact(now);
            host.plan(now, &pairs, 4, Occasion::Routine).is_some()
        });
        assert_eq!(seconds, Some(118));
        // No renewal comes before a withdrawal's look.
        let mut host = Division::default();
        let seconds =
            seconds_until(&mut |now| host.plan(now, &pairs, 4, Occasion::Routine).is_some());
        assert_eq!(seconds, Some(118));
    }
    let mut told = Told { agreed: agreed(2, 9), ..Told::default() };
    let mut clock = Clock::default();
    let seconds = seconds_until(&mut |now| {
        told.hear(clock.tick(now), (&hosts(&[(4, 4)]), agreed(4, 0)));
        told.agreed == agreed(4, 0)
    });
    assert_eq!(seconds, Some(138));
}

fn calling(count: usize, changes: u32) -> Option<Record> {
    settled(count, changes).map(|it| Record { is_roll_call: true, ..it })
}

#[test]
fn a_roll_call_that_was_just_seen_unanswered_is_not_made_again() {
    let (mut host, start) = (Division::default(), Instant::now());
    let mut plan = |seconds, record, revision, answered| {
        let pairs = keys(record, revision, &[(4, 0..0, 5), (2, 0..2, answered)]);
        host.plan(start + Duration::from_secs(seconds), &pairs, 2, Occasion::Routine)
    };
    assert_eq!(plan(0, settled(4, 9), 1, 2), None);
    assert_eq!(plan(2, calling(4, 9), 4, 2), None);
    assert_eq!(plan(2, calling(4, 9), 4, 6), settled(2, 10));
}

/// A host of 4 shards looks once a second. This is when it first writes, and what.
fn first_write(host: &mut Division, start: Instant, pairs: &[KeyValue]) -> Option<(u64, Record)> {
    (0..100).find_map(|it| {
        Some((it, host.plan(start + Duration::from_secs(it), pairs, 4, Occasion::Routine)?))
    })
}

#[test]
fn a_spare_that_withdraws_takes_no_time_from_hosts_that_have_vanished() {
    let seconds_until_change = |other_serves| {
        let (mut host, start) = (Division::default(), Instant::now());
        let before = [(4, 0..4, 2), (2, 0..1, 2), (2, other_serves, 2)];
        host.plan(start, &keys(settled(2, 9), 1, &before), 4, Occasion::Routine);
        let after = keys(calling(2, 9), 4, &[(4, 0..4, 5), (2, 0..0, 3)]);
        first_write(&mut host, start, &after).unwrap().0
    };
    assert_eq!([0..2, 1..2].map(seconds_until_change), [20, 0]);
}

/// A live replica of 2 shards has lapsed just before the new host's first look.
#[test]
#[ignore = "known bug: a-spare-gives-up-its-division"]
fn a_spare_that_withdraws_takes_no_time_from_a_host_that_no_new_one_has_seen() {
    let pairs = keys(calling(2, 9), 4, &[(4, 0..4, 5), (2, 0..0, 3)]);
    assert_eq!(first_write(&mut Division::default(), Instant::now(), &pairs).unwrap().0, 20);
}

#[test]
#[ignore = "known bug: a-reshard-waits-after-a-loss"]
fn hosts_that_start_after_a_loss_and_a_drain_get_callers_at_once() {
    let mut pairs = keys(calling(2, 9), 4, &[(4, 0..4, 5), (2, 0..0, 3)]);
    let key = format!("a/{LOST_KEY}").into();
    pairs.push(KeyValue { key, value: "2".into(), ..KeyValue::default() });
    let written = first_write(&mut Division::default(), Instant::now(), &pairs);
    assert_eq!(written.map(|it| it.0), Some(0));
}

#[test]
fn a_host_that_withdraws_neither_begins_nor_ends_a_trial() {
    let (mut host, start) = (Division::default(), Instant::now());
    assert_eq!(host.plan(start, &[], 4, Occasion::Leaving), None);
    let pairs = keys(settled(4, 0), 1, &[(4, 0..4, 2)]);
    let (seconds, _) = first_write(&mut host, start, &pairs).unwrap();
    let end = start + Duration::from_secs(seconds);
    assert_eq!(host.plan(end, &pairs, 4, Occasion::Leaving), None);
}

#[test]
fn a_division_that_replaced_one_on_trial_is_on_trial_until_it_gets_its_date() {
    let (start, pairs) = (Instant::now(), keys(settled(4, 1), 1, &[(4, 0..4, 2)]));
    let lost = agreed(2, changes_after_trial() - 60);
    let (seconds, dated) = first_write(&mut Division::default(), start, &pairs).unwrap();
    assert_eq!((seconds, dated.agreed.count), (20, 4));
    assert!(!lost.unwrap().contradicts(Some(dated.agreed)));

    let mut told = Told { agreed: lost, ..Told::default() };
    told.hear(start, (&hosts(&[]), None));
    told.hear(start + LEASE_TIME, (&hosts(&[(4, 4)]), agreed(4, 1)));
    assert_eq!(told.agreed, lost);
}

#[test]
fn a_division_stays_given_up_when_new_hosts_take_its_addresses() {
    let (mut host, start) = (Division::default(), Instant::now());
    let pairs = |served| keys(settled(2, 9), 1, &[(4, 0..served, 2)]);
    host.plan(start, &pairs(1), 4, Occasion::Change { replaced: Some(2) });
    assert_eq!(first_write(&mut host, start, &pairs(4)), Some(0).zip(calling(2, 9)));
}

#[test]
fn a_roll_call_that_may_be_old_is_made_again() {
    let (mut host, start) = (Division::default(), Instant::now());
    let mut plan = |seconds, record, revision, [other, own]: [i64; 2]| {
        let pairs = keys(record, revision, &[(2, 0..1, other), (2, 1..2, own)]);
        host.plan(start + Duration::from_secs(seconds), &pairs, 2, Occasion::Routine)
    };
    assert_eq!(plan(0, settled(4, 9), 1, [2, 3]), None);
    assert_eq!(plan(3, calling(4, 9), 4, [5, 3]), None);
    assert_eq!(plan(3, calling(4, 9), 4, [5, 6]), calling(4, 9));
    assert_eq!(plan(3, calling(4, 9), 7, [5, 8]), None);
    // Hosts that always take this long get their callers in the end.
    assert_eq!(plan(6, calling(4, 9), 7, [9, 8]), calling(4, 9));
    assert_eq!(plan(9, calling(4, 9), 10, [11, 12]), settled(2, 10));
}

#[test]
#[ignore = "known bug: a-wrong-clock-revives-an-old-division"]
fn a_late_host_whose_clock_was_ahead_takes_nobody_to_part_of_a_division() {
    let (today, day) = (changes_after_trial(), 86_400);
    let mut late = Division { agreed: agreed(2, today + day), ..Division::default() };
    let pairs = keys(settled(4, today), 1, &[(4, 0..4, 2), (2, 1..2, 3)]);
    let written = late.plan(Instant::now(), &pairs, 2, Occasion::Returning);
    assert!(written.is_none_or(|it| it.agreed.count == 4), "{written:?}");
}
