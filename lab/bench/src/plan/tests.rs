use super::*;

const SLICE: Size = Size { servers: 1, shards: 1, cores: 16, whole_pages: false };
const CLUSTER: Size = Size { servers: 8, shards: 8, cores: 2, whole_pages: true };

/// One measured second of the peak, with no warm-up.
fn plan(size: Size, event: &str) -> Plan {
    let text = format!("{}\n{event}", include_str!("../../../../workloads/peak.toml"));
    let workload = Workload { warmup_seconds: 0.0, seconds: 1.0, ..text.parse().unwrap() };
    Plan::new(workload, size)
}

/// Every call that two streams make, with its time.
fn calls(plan: &Plan) -> Vec<(u64, Call)> {
    let (mut all, mut page) = (Vec::new(), Vec::new());
    for arrivals in [0, 1].map(|stream| Arrivals::new(plan, stream, 0.5)) {
        let mut due_ns = arrivals.first_ns(plan);
        while due_ns < plan.end_ns() {
            let (next_ns, mut random) = arrivals.advance(plan, due_ns);
            if !plan.size.whole_pages {
                arrivals.draw_calls(plan, due_ns, &mut random, &mut page);
            } else if arrivals.keeps_page(plan, due_ns, &mut random) {
                plan.draw_page(due_ns, &mut random, &mut page);
            }
            all.extend(page.drain(..).map(|call| (due_ns, call)));
            due_ns = next_ns;
        }
    }
    all
}

#[track_caller]
fn assert_near(
    calls: &[(u64, Call)],
    counts: impl Fn(u64, Call) -> bool,
    expected: f64,
    error: f64,
) {
    let count = calls.iter().filter(|&&(at_ns, call)| counts(at_ns, call)).count() as f64;
    assert!((count / expected - 1.0).abs() < error, "{count}, not {expected}");
}

#[test]
fn a_slice_gets_one_servers_calls_in_the_workloads_mix() {
    let calls = calls(&plan(SLICE, ""));
    assert_near(&calls, |_, _| true, 600_000.0, 0.005);
    assert_near(&calls, |_, call| call.service == 5, 20_000.0, 0.03);
    assert_near(&calls, |_, call| matches!(call.operation, Operation::Write(_)), 1440.0, 0.1);
    // The harmonic number of 250,000 keys with exponent 1.2 is 5.175.
    let top = |call: Call| {
        matches!(call.operation, Operation::Read(Key(0), _) | Operation::Write(Key(0)))
    };
    assert_near(&calls, |_, call| top(call), 200_000.0 / 5.175, 0.02);
}

#[test]
fn a_surge_multiplies_its_target_only_while_it_is_on() {
    let surge = "[[event]]\nkind = 'surge'\nat = 0\nfor_ms = 50\nevery_ms = 100\nfactor = 3\n";
    let on = |at_ns: u64| at_ns % 100_000_000 < 50_000_000;
    for (size, error) in [(SLICE, 0.03), (CLUSTER, 0.1)] {
        let pages = calls(&plan(size, surge));
        assert_near(&pages, |at_ns, _| on(at_ns), 900_000.0, error);
        assert_near(&pages, |at_ns, _| !on(at_ns), 300_000.0, error);
        let ads = calls(&plan(size, &format!("{surge}service = 'ads-rank'")));
        assert_near(&ads, |at_ns, call| on(at_ns) && call.service == 5, 30_000.0, error);
        assert_near(&ads, |at_ns, call| on(at_ns) && call.service == 4, 20_000.0, error);
    }
}

#[test]
fn a_hot_key_takes_its_share_of_one_cache() {
    let plan = plan(SLICE, "[[event]]\nkind = 'hot_key'\nat = 0.5\nservice = 'graph'\nshare = 0.5");
    let hot =
        |call: Call| matches!(call.operation, Operation::Read(key, _) if key == Key::new(1, 0, 0));
    assert_near(&calls(&plan), |_, call| hot(call), 41_000.0, 0.03);
}

#[test]
fn the_seed_decides_the_load() {
    let mut plan = plan(CLUSTER, "");
    let first = format!("{:?}", &calls(&plan)[..1000]);
    assert_eq!(first, format!("{:?}", &calls(&plan)[..1000]));
    plan.workload.seed += 1;
    assert_ne!(first, format!("{:?}", &calls(&plan)[..1000]));
}

#[test]
fn an_events_servers_shrink_with_the_fleet_to_at_least_one() {
    for (servers, expected) in [("servers = 10", 1), ("servers = 250", 2), ("", 8)] {
        let plan =
            plan(CLUSTER, &format!("[[event]]\nkind = 'loss'\nat = 0\npercent = 1\n{servers}"));
        assert_eq!(plan.event_servers(0).len(), expected);
    }
}

#[test]
fn servers_share_a_shard_only_with_their_four_neighbours() {
    let placement = Placement::new(8);
    let apart: Vec<_> = (0..8).filter(|&other| !placement.share_a_shard(7, other)).collect();
    assert_eq!(apart, [2, 3, 4]);
}

#[test]
fn a_fault_waits_rather_than_take_a_second_replica_of_a_shard() {
    let plan = plan(CLUSTER, "[[event]]\nkind = 'pause'\nat = 0.5\nfor_ms = 1");
    let (mut queue, mut hit) = (FaultQueue::new(&plan), Vec::new());
    assert!(queue.strike(plan.end_ns() / 2 - 1).is_none());
    while queue.waiting().next().is_some() {
        let strikes = std::iter::from_fn(|| queue.strike(plan.end_ns() / 2));
        let down: Vec<_> = strikes.map(|strike| strike.server).collect();
        match down[..] {
            [_] => {}
            [one, other] => assert!(!Placement::new(8).share_a_shard(one, other)),
            _ => panic!("{down:?} went down at once"),
        }
        down.iter().for_each(|&server| queue.caught_up(server));
        hit.extend(down);
    }
    hit.sort_unstable();
    assert_eq!(hit, [0, 1, 2, 3, 4, 5, 6, 7]);
}

fn racked_plan(servers: usize, events: &str) -> Plan {
    let text = format!("{}\n{events}", include_str!("../../../../workloads/rack-dead.toml"));
    Plan::new(text.parse().unwrap(), Size { servers, shards: servers, ..CLUSTER })
}

fn all_strikes(plan: &Plan) -> Vec<usize> {
    let mut queue = FaultQueue::new(plan);
    std::iter::from_fn(|| queue.strike(plan.end_ns())).map(|strike| strike.server).collect()
}

#[test]
fn no_rack_has_two_replicas_of_a_shard_however_many_servers_run() {
    for servers in (3..130).chain([999, 1000]) {
        let (racks, placement) = (racked_plan(servers, "").racks(), Placement::new(servers));
        for shard in 0..servers {
            let [a, b, c] = placement.replicas(shard).map(|server| racks.of(server));
            assert!(a != b && b != c && c != a, "shard {shard} of {servers}");
        }
    }
}

#[test]
fn a_rack_dies_whole_and_is_the_same_share_of_a_smaller_fleet() {
    for (servers, expected) in [(1000, 40), (100, 4), (8, 1)] {
        let plan = racked_plan(servers, "");
        let (dead, racks) = (all_strikes(&plan), plan.racks());
        assert_eq!(dead.len(), expected);
        assert!(dead.iter().all(|&server| racks.of(server) == racks.of(dead[0])));
    }
}

#[test]
fn only_a_fault_that_may_overlap_takes_further_replicas_and_none_hits_a_server_that_is_down() {
    let pause = "[[event]]\nkind = 'pause'\nat = 0.5";
    assert_eq!(all_strikes(&racked_plan(5, pause)).len(), 1);
    let mut hit = all_strikes(&racked_plan(5, &format!("{pause}\nmay_overlap = true")));
    hit.sort_unstable();
    assert_eq!(hit, [0, 1, 2, 3, 4]);
}

fn bundled(event: &str) -> Vec<(u64, Call)> {
    let workload = plan(SLICE, event).workload;
    calls(&Plan::new(Workload { bundling: crate::workload::Bundling::Cover, ..workload }, SLICE))
}

#[test]
fn bundles_have_the_same_calls_in_as_many_groups_as_a_page_has_servers() {
    let calls = bundled("");
    for (service, per_page) in [100.0, 80.0, 60.0, 30.0, 20.0, 10.0].into_iter().enumerate() {
        assert_near(&calls, |_, call| call.service == service, 2000.0 * per_page, 0.03);
    }
    assert_near(&calls, |_, call| matches!(call.operation, Operation::Write(_)), 1440.0, 0.1);
    // The best cover of 270 reads has 160 servers, and 30 large requests have nearly one each.
    let groups_a_page = calls.chunk_by(|one, next| one.0 == next.0).count() / 2000;
    assert!((185..200).contains(&groups_a_page), "{groups_a_page}");
}

/// A slice in bundles, whose server holds its share of 16 copies.
fn slice_of_a_cell(event: &str) -> Plan {
    let (workload, bundling) = (plan(SLICE, event).workload, crate::workload::Bundling::Cover);
    Plan::new(Workload { bundling, copies: Some(16), ..workload }, Size { shards: 16, ..SLICE })
}

#[test]
fn a_server_in_a_cell_gets_the_same_calls_in_fewer_groups_from_fewer_builders() {
    let plan = slice_of_a_cell("");
    let calls = calls(&plan);
    let is_write = |call: Call| matches!(call.operation, Operation::Write(_));
    assert_near(&calls, |_, _| true, 600_000.0, 0.02);
    assert_near(&calls, |_, call| is_write(call) && call.shard == 0, 1440.0, 0.1);
    for shard in 1..16 {
        assert_near(&calls, |_, call| call.service == 0 && call.shard == shard, 12_475.0, 0.05);
    }
    assert!(calls.iter().all(|&(_, call)| !is_write(call) || call.shard == 0));
    // 270 reads touch nearly all 62 servers of a cell, and 30 large requests about 24 of them.
    let groups_a_page = calls.chunk_by(|one, next| one.0 == next.0).count() / 2000;
    assert!((82..92).contains(&groups_a_page), "{groups_a_page}");
    assert_eq!(plan.callers_among(2000), 125);
}

#[test]
fn each_shard_that_a_slices_server_does_not_lead_gets_as_many_writes_as_its_own() {
    let surge = "[[event]]\nkind = 'surge'\nat = 0.5\nfactor = 3";
    for (event, expected) in [("", 1440.0), (surge, 2880.0)] {
        let mut counts = [0.0f64; 16];
        slice_of_a_cell(event).writes_elsewhere().for_each(|(_, key)| counts[key.shard()] += 1.0);
        assert_eq!(counts[0], 0.0);
        assert!(counts[1..].iter().all(|it| (it / expected - 1.0).abs() < 0.1), "{counts:?}");
    }
    assert_eq!(plan(SLICE, "").writes_elsewhere().count(), 0);
}

#[test]
fn a_services_surge_changes_only_its_own_calls_in_bundles() {
    for factor in [0.5, 3.0] {
        let event = "[[event]]\nkind = 'surge'\nservice = 'graph'\nat = 0\nfor_ms = 1000";
        let calls = bundled(&format!("{event}\nfactor = {factor:?}"));
        assert_near(&calls, |_, call| call.service == 1, 160_000.0 * factor, 0.02);
        assert_near(&calls, |_, call| call.service == 0, 200_000.0, 0.02);
    }
}
