//! Whole runs of the shipped workloads, on a few servers.

use std::time::Duration;

use oncue_bench::measure::Report;
use oncue_bench::workload::{Bundling, Workload};
use oncue_proto::{Grants, Prefix};
use oncue_sim::{ComputeReplicas, Hardware, HotKeys, Options, SlowServers, measure};

fn workload(name: &str, scale: f64, seconds: f64) -> Workload {
    workload_with(name, "", scale, seconds)
}

fn workload_with(name: &str, more: &str, scale: f64, seconds: f64) -> Workload {
    let path = format!("{}/../../workloads/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let mut workload: Workload = (std::fs::read_to_string(path).unwrap() + more).parse().unwrap();
    workload.pages_per_server_per_second *= scale;
    workload.set_seconds(seconds);
    workload
}

fn on(servers: usize) -> Options {
    Options { servers: Some(servers), threads: Some(1), ..Options::default() }
}

/// Fails unless every promise was kept.
fn run(workload: &Workload, options: &Options) -> Report {
    let report = measure(workload, options, &mut |_| {}).unwrap();
    let calls = &report.calls;
    assert!(calls.responses > 0 && calls.wrong == 0 && calls.unresolved == 0, "{report}");
    assert!(calls.outcome_max_us <= 50_000 && report.servers.core_wait_max_us <= 1000, "{report}");
    report
}

#[test]
fn a_seed_repeats_a_run_exactly_on_any_number_of_threads() {
    let text = |seed, threads| {
        let workload = Workload { seed, ..workload("faults", 1.0, 0.001) };
        serde_json::to_string(&run(&workload, &Options { threads: Some(threads), ..on(32) }))
            .unwrap()
    };
    let first = text(1, 1);
    assert_eq!(first, text(1, 2));
    assert_ne!(first, text(2, 1).replace("\"seed\":2", "\"seed\":1"));
}

#[test]
fn a_long_round_trip_is_felt_by_every_call_and_repeats_on_any_number_of_threads() {
    let round_trip = Some(Duration::from_millis(2));
    let [first, second] = [1, 2].map(|threads| {
        let options = Options { round_trip, threads: Some(threads), ..on(16) };
        run(&workload("cache-only", 0.1, 0.05), &options)
    });
    assert!((2000..2600).contains(&first.calls.latency_us.p50.unwrap()), "{first}");
    assert!((1..=1003).contains(&first.servers.handler_wait_us.max.unwrap()), "{first}");
    assert_eq!(first.to_json(), second.to_json());
}

#[test]
fn reads_go_round_a_server_that_is_slow_and_reports_no_load() {
    let slow_servers = Some(SlowServers { one_in: 16, delay: Duration::from_millis(3) });
    for copies in [3, 6] {
        let mut workload = workload("cache-only", 0.05, 1.0);
        (workload.copies, workload.warmup_seconds) = (Some(copies), 1.0);
        let report = run(&workload, &Options { slow_servers, ..on(16) });
        // It holds a sixteenth of the replicas.
        assert!(report.calls.within_slo > 0.99, "{report}");
    }
}

/// A client's first write to a shard takes three round trips: the probe, the request and the
/// append. A large one waits for two grants besides.
#[test]
fn a_write_over_a_long_round_trip_does_not_wait_for_the_links_earlier_calls() {
    let options = Options { round_trip: Some(Duration::from_millis(2)), ..on(16) };
    let report = run(&workload("peak", 0.4, 0.02), &options);
    assert!(report.calls.write_latency_us.p50.is_some_and(|us| us < 10_000), "{report}");
    assert!(report.calls.write_latency_us.p99.is_some_and(|us| us < 18_000), "{report}");
}

/// One ranking call in a hundred takes over 500 µs, which makes its method long for a moment.
#[test]
fn a_slow_run_on_one_core_sends_back_nothing_that_another_has_picked() {
    let calm = Workload { events: Vec::new(), copies: Some(16), ..workload("herd", 1.0, 0.1) };
    let hardware = Hardware { stalls_per_second: 0.0, ..Hardware::default() };
    // With most seeds, pages that come together also make a few calls wait out their whole time.
    for seed in [calm.seed, 1, 2] {
        let options = Options { hardware: hardware.clone(), ..on(8) };
        let report = run(&Workload { seed, ..calm.clone() }, &options);
        assert_eq!(report.servers.server_counters["refused_early"], 0, "{report}");
        // No seed that was tried has had more.
        assert!(report.servers.refused_after_admission <= 11, "{report}");
    }
}

#[test]
fn cores_and_links_are_as_busy_as_the_workload_says() {
    // 30,000 calls a second, each with 4.8 µs of handler and 1,250 bytes each way.
    let report = run(&workload("peak", 0.05, 1.0), &on(1));
    let (cpu, link) = (report.servers.cpu, report.servers.link);
    assert!((0.009..0.011).contains(&cpu.handlers), "{report}");
    assert!([link.inward, link.outward].iter().all(|it| (0.027..0.036).contains(it)), "{report}");
}

#[test]
fn servers_catch_up_after_every_kind_of_fault() {
    let mut workload = workload("faults", 0.002, 4.0);
    workload.events.iter_mut().for_each(|event| event.for_ms = event.for_ms.map(|ms| ms / 5.0));
    let report = run(&workload, &on(3));
    let faults = &report.setting.faults;
    let kinds: Vec<_> = faults.iter().map(|fault| fault.kind).collect();
    assert_eq!(kinds, ["kill", "pause", "partition", "kill", "kill"]);
    assert!(faults.iter().all(|fault| fault.caught_up_at_seconds.is_some()), "{faults:?}");
    assert!(report.servers.write_gap_max_ms.unwrap() < 200.0, "{report}");
}

#[test]
fn uplinks_drop_packets_only_past_their_rate_and_repeat_on_any_number_of_threads() {
    let report = |scale, threads| {
        let mut workload = workload("oversubscribed", scale, 0.02);
        workload.fleet.rack_servers = 333;
        run(&workload, &Options { threads: Some(threads), ..on(12) })
    };
    let (light, heavy) = (report(0.25, 1), report(2.0, 1));
    assert!(light.servers.port_drops * 100 < heavy.servers.port_drops, "{light}\n{heavy}");
    assert_eq!(light.calls.responses, light.calls.offered, "{light}");
    assert!(heavy.servers.link.inward < 0.34, "{heavy}");
    assert_eq!(heavy.to_json(), report(2.0, 2).to_json());
}

/// Each of the three racks has an eighth of the default buffer, unless it is given more.
fn run_past_uplinks_with_their_usual_buffers() -> Report {
    let mut workload = workload("oversubscribed", 2.0, 0.2);
    workload.fleet.rack_servers = 333;
    workload.fleet.uplinks.as_mut().unwrap().buffer_kb *= 8;
    run(&workload, &on(12))
}

/// With no shedding, under a tenth of the calls are in time, and a fifth time out.
#[test]
fn uplinks_with_their_usual_buffers_do_not_collapse() {
    let report = run_past_uplinks_with_their_usual_buffers();
    assert!(report.calls.within_slo > 0.25, "{report}");
    assert!(report.calls.timeouts * 100 < report.calls.offered, "{report}");
}

#[test]
fn uplinks_with_their_usual_buffers_shed_what_they_cannot_carry() {
    let report = run_past_uplinks_with_their_usual_buffers();
    assert!(report.calls.within_slo > 0.4 && report.calls.pages_whole_5ms > 0.3, "{report}");
    assert!(report.calls.timeouts * 1000 < report.calls.offered, "{report}");
}

#[test]
fn a_network_that_loses_datagrams_and_is_not_full_gets_no_page_shed() {
    let loss = "[[event]]\nkind = 'loss'\nat = 0\npercent = 2";
    let report = run(&workload_with("peak", loss, 0.5, 0.4), &on(4));
    assert!(report.servers.builder_counters["hedges"] > 1000, "{report}");
    assert_eq!(report.servers.builder_counters["shed"], 0, "{report}");
}

#[test]
#[ignore = "known bug: full-uplinks-collapse"]
fn load_beyond_the_uplinks_is_refused_and_the_rest_stays_in_time() {
    let mut workload = workload("oversubscribed", 2.0, 0.2);
    workload.fleet.rack_servers = 333;
    let report = run(&workload, &on(12));
    // The uplinks can carry two thirds of this load.
    assert!(report.calls.within_slo > 0.5, "{report}");
    assert!(report.calls.timeouts * 1000 < report.calls.offered, "{report}");
}

#[test]
fn shards_that_lose_several_replicas_at_once_answer_nothing_wrong_and_recover() {
    let event =
        "[[event]]\nkind = 'kill'\nat = 0.1\nfor_ms = 100\nservers = 750\nmay_overlap = true";
    let report = run(&workload_with("peak", event, 0.002, 4.0), &on(4));
    let faults = &report.setting.faults;
    assert!(faults.len() == 3 && faults[0].at_seconds == faults[2].at_seconds, "{faults:?}");
    assert!(faults.iter().all(|fault| fault.caught_up_at_seconds.is_some()), "{faults:?}");
    assert!(report.servers.write_gap_max_ms.unwrap() >= 100.0, "{report}");
}

#[test]
fn an_incast_drops_packets_only_without_grants_or_with_a_full_prefix() {
    let drops = |grants, prefix| {
        let mut workload = workload("incast", 0.01, 0.05);
        workload.events[1].at = 0.5;
        let servers = run(&workload, &Options { grants, prefix, ..on(3) }).servers;
        servers.port_drops + servers.socket_drops
    };
    assert_eq!(drops(Grants::Cpu, Prefix::Adaptive), 0);
    assert!(drops(Grants::Cpu, Prefix::Fixed) > 0);
    assert!(drops(Grants::None, Prefix::Adaptive) > 0);
}

#[test]
fn an_overload_is_not_fed_by_retries_hedges_or_probes() {
    let report = run(&workload("hot-cpu", 3.0, 0.04), &on(3));
    let counters = &report.servers.builder_counters;
    assert!(report.calls.refusals > report.calls.offered / 10, "{report}");
    // A quarter of calls may move, and a twentieth do anything else. Some moves are on credit.
    let extras = counters["retries"] + counters["hedges"] + counters["probes"];
    assert!(extras < report.calls.offered * 3 / 10, "{extras} extras in {report}");
}

#[test]
fn far_beyond_capacity_every_call_starts_on_time_and_no_answer_is_wrong() {
    let report = run(&workload("peak", 2.5, 0.2), &on(1));
    assert!(report.calls.refusals > report.calls.offered / 10, "{report}");
}

#[test]
fn no_more_than_a_few_calls_time_out_as_an_overload_begins() {
    let report = run(&workload("peak", 5.0, 0.2), &on(1));
    assert!(report.calls.timeouts < report.calls.offered / 250, "{report}");
}

#[test]
#[ignore = "known bug, at times: overload-ends-in-timeouts"]
fn what_an_overload_cannot_serve_is_refused_and_does_not_time_out() {
    let report = run(&workload("peak", 5.0, 0.2), &on(1));
    assert!(report.calls.refusals > 0 && report.calls.timeouts == 0, "{report}");
}

/// A slice of so many `cores`, with its part of the load. Its transport is so many times `slower`
/// than the default, as it is on a virtual machine whose neighbours are busy.
fn run_on_a_slow_slice(mut workload: Workload, cores: usize, slower: f64) -> Report {
    let (share, mut options) = (cores as f64 / workload.fleet.cores as f64, on(1));
    workload.fleet.cores = cores;
    workload.pages_per_server_per_second *= share;
    workload.services.iter_mut().for_each(|service| service.guaranteed_cores *= share);
    let Hardware { send_ns, receive_ns, segment_ns, step_ns, look_up_ns, .. } =
        &mut options.hardware;
    for cost_ns in [send_ns, receive_ns, segment_ns, step_ns, look_up_ns] {
        *cost_ns = (*cost_ns as f64 * slower) as u64;
    }
    run(&workload, &options)
}

/// Each stop leaves a queue of brief reads, which feeds itself unless callers soon send less.
#[test]
fn a_swamped_server_lets_under_one_call_in_a_thousand_time_out() {
    let stops = "[[event]]\nkind = 'busy_cores'\nat = 0.1\nfor_ms = 4\nevery_ms = 170\ncores = 4";
    let report = run_on_a_slow_slice(workload_with("steady", stops, 1.4, 1.0), 4, 1.3);
    assert!(1000 * report.calls.timeouts <= report.calls.offered, "{report}");
    assert!((0.62..0.8).contains(&report.calls.within_slo), "{report}");
}

/// The worst neighbour's share of calls in time differs by over a point from seed to seed, so one
/// run says little.
#[test]
fn refusing_a_flood_takes_little_from_its_neighbours() {
    let worst_shares = Vec::from_iter((0..12).map(|seed| {
        let report =
            run_on_a_slow_slice(Workload { seed, ..workload("contended", 1.0, 0.6) }, 8, 1.7);
        let neighbours = report.calls.services.iter().filter(|(name, _)| *name != "ads-rank");
        neighbours.map(|(_, service)| service.within_slo).reduce(f64::min).unwrap()
    }));
    let mean = worst_shares.iter().sum::<f64>() / worst_shares.len() as f64;
    let misses = worst_shares.iter().filter(|&&it| it <= 0.985).count();
    assert!(mean > 0.986 && misses <= 3, "{worst_shares:?}");
}

#[test]
fn builders_that_fall_behind_make_calls_late_and_neither_wrong_nor_missing() {
    let (workload, mut slow) = (workload("peak", 0.1, 0.1), on(1));
    slow.hardware.generate_ns = 500_000;
    let late = measure(&workload, &slow, &mut |_| {}).unwrap().calls;
    assert!(late.outcome_max_us > 100_000, "they kept up: {late:?}");
    assert_eq!((late.wrong, late.unresolved), (0, 0), "{:?}", late.wrong_examples);
    assert_eq!(late.offered, run(&workload, &on(1)).calls.offered);
}

/// A replica that has just restarted sends reads elsewhere. The round trip is so long that a second
/// call would end after 28 ms or more, if it were given time of its own.
#[test]
fn a_read_that_goes_from_replica_to_replica_keeps_its_first_deadline() {
    let restart = "[[event]]\nkind = 'kill'\nat = 0.1\nfor_ms = 50\nservers = 1\ndisk = 'kept'";
    let options = Options { round_trip: Some(Duration::from_millis(14)), ..on(4) };
    let report = run(&workload_with("cache-only", restart, 0.02, 1.0), &options);
    // Writes have 22 ms, and reads 20.
    assert!(report.calls.timeouts > 0, "{report}");
    assert!((20_000..25_000).contains(&report.calls.outcome_max_us), "{report}");
}

#[test]
fn no_call_outlasts_its_deadline_in_an_overload() {
    let report = run(&workload("colocated", 2.5, 0.1), &on(4));
    // Some call lasts until its deadline, where one that a replica has refused ends as `Busy`.
    // Writes have 22 ms, and reads 20.
    let is_refused_at_last = report.calls.refusal_latency_us.max >= Some(20_000);
    assert!(report.calls.timeouts > 0 || is_refused_at_last, "{report}");
    assert!((20_000..25_000).contains(&report.calls.outcome_max_us), "{report}");
}

#[test]
fn a_full_page_rate_overflows_no_builders_port() {
    let mut workload = workload("peak", 1.0, 0.01);
    // Half as many builders as there should be, so that their pages overlap often.
    workload.fleet.builders /= 2;
    assert_eq!(run(&workload, &on(16)).servers.port_drops, 0);
}

#[test]
fn a_hot_key_hurts_no_other_service() {
    assert_a_hot_key_is_contained(ComputeReplicas::Ring);
}

#[test]
fn a_hot_key_hurts_no_other_service_when_replicas_are_scattered() {
    assert_a_hot_key_is_contained(ComputeReplicas::Scattered);
}

/// The same load as theirs, and the key is being written. The checker sees the shared answers.
#[test]
fn a_hot_key_that_is_shared_hurts_not_even_its_own_service() {
    let hot = "[[service]]\nname = 'hot'\nkind = 'cache'\ncalls_per_page = 20\n\
               guaranteed_cores = 1\nkeys_per_server = 10\nzipf = 0\nwrite_fraction = 0.002\n\
               value_bytes = 4000\nwork_us = 1\n\
               [[event]]\nkind = 'hot_key'\nat = 0\nservice = 'hot'\nshare = 1";
    for seed in [1, 3] {
        let report = run(&Workload { seed, ..workload_with("peak", hot, 0.7, 0.05) }, &on(24));
        // Its reads are 6.25% of all calls.
        assert!(report.calls.answered_at_caller > 0.055, "{report}");
        assert!(report.calls.services.values().all(|it| it.within_slo >= 0.999), "{report}");
    }
}

fn assert_a_hot_key_is_contained(compute_replicas: ComputeReplicas) {
    let options = Options { compute_replicas, hot_keys: HotKeys::Unshared, ..on(24) };
    // Its three replicas are asked for 7 Gbit/s each, on links that are nearly half full.
    let hot = "[[service]]\nname = 'hot'\nkind = 'cache'\ncalls_per_page = 20\n\
               guaranteed_cores = 1\nkeys_per_server = 10\nzipf = 0\nwrite_fraction = 0\n\
               value_bytes = 4000\nwork_us = 1\n\
               [[event]]\nkind = 'hot_key'\nat = 0\nservice = 'hot'\nshare = 1";
    let check = |seed, seconds| {
        let workload = Workload { seed, ..workload_with("peak", hot, 0.7, seconds) };
        let report = run(&workload, &options);
        assert!(report.servers.server_counters["deflected"] > 1000, "the key is not hot: {report}");
        for (name, service) in report.calls.services.iter().filter(|(name, _)| *name != "hot") {
            // These were late before they reached the transport, since their application stalled.
            let stalled = report.servers.builder_counters[&format!("stalled_in_making.{name}")];
            let in_time = service.within_slo * service.offered as f64;
            assert!(in_time >= 0.999 * (service.offered - stalled) as f64, "{name}: {report}");
        }
    };
    std::thread::scope(|scope| {
        for seed in [1, 3, 6, 7] {
            scope.spawn(move || [0.02, 0.2].map(|seconds| check(seed, seconds)));
        }
    });
}

#[test]
fn a_stall_near_capacity_starts_no_storm() {
    let stall = "[[event]]\nkind = 'busy_cores'\nat = 0.5\nfor_ms = 2\ncores = 16";
    for seed in 1..=4 {
        let calls = run(&Workload { seed, ..workload_with("peak", stall, 1.0, 0.1) }, &on(1)).calls;
        // The stall itself holds up 1,200 calls.
        let late = (1.0 - calls.within_slo) * calls.offered as f64;
        assert!((500.0..3000.0).contains(&late) && calls.refusals < 1000, "{late} late: {calls:?}");
    }
}

/// A host that sent each service's answers apart while it was behind would stay behind.
#[test]
fn a_busy_server_that_gets_bundles_sheds_nothing_for_short_stalls() {
    let stops = "[[event]]\nkind = 'busy_cores'\nat = 0.1\nfor_ms = 2\nevery_ms = 80\ncores = 8";
    let workload = workload_with("steady", stops, 1.25, 0.4);
    let workload = Workload { bundling: Bundling::Cover, copies: Some(16), ..workload };
    let report = run_on_a_slow_slice(workload, 8, 2.3);
    assert!(report.servers.cpu.handlers + report.servers.cpu.transport > 0.75, "{report}");
    assert_eq!(report.calls.responses, report.calls.offered, "{report}");
}

#[test]
fn reads_that_a_slow_handler_keeps_in_the_socket_are_refused_and_not_dropped() {
    let text = "
        name = 'slow'
        about = 'One caller, one core, and a handler that keeps that core from its socket.'
        seed = 1
        warmup_seconds = 0.1
        seconds = 1
        [fleet]
        servers = 3
        builders = 1
        cores = 1
        link_gbit = 10
        port_buffer_kb = 512
        mtu = 1500
        [pages]
        per_server_per_second = 1000
        [[service]]
        name = 'slow'
        kind = 'compute'
        calls_per_page = 1
        guaranteed_cores = 1
        request_bytes = 100
        response_bytes = 100
        work_us = 2000
    ";
    let report = run(&text.parse().unwrap(), &on(1));
    assert!(report.calls.refusals > 300 && report.calls.timeouts == 0, "{report}");
}

#[test]
fn servers_can_build_their_own_pages() {
    assert_eq!(run(&workload("colocated", 0.2, 0.02), &on(4)).setting.builders, 0);
}

#[test]
fn long_handlers_at_three_times_their_load_leave_a_cache_its_latency() {
    let mut workload = workload("slow", 1.0, 0.5);
    workload.services[1].calls_per_page *= 3.0;
    let report = run(&workload, &on(1));
    assert!(
        report.calls.services["profiles"].latency_us.p999.is_some_and(|it| it < 2000),
        "{report}"
    );
    assert!(report.servers.cpu.handlers > 0.625, "the model is short of its own cores: {report}");
}

/// The flood alone would take twice the host's cores, and the heavy neighbour needs half of them.
#[test]
fn a_flood_of_brief_reads_leaves_its_neighbours_their_shares() {
    let text = "
        name = 'flood'
        about = 'A flood of brief reads beside a heavy and a brief neighbour.'
        seed = 1
        warmup_seconds = 0.3
        seconds = 0.4
        [fleet]
        servers = 3
        builders = 200
        cores = 4
        link_gbit = 10
        port_buffer_kb = 512
        mtu = 1500
        [pages]
        per_server_per_second = 1000
        [[service]]
        name = 'flood'
        kind = 'compute'
        calls_per_page = 400
        guaranteed_cores = 0.5
        request_bytes = 50
        response_bytes = 50
        work_us = 8
        [[service]]
        name = 'heavy'
        kind = 'compute'
        calls_per_page = 18
        guaranteed_cores = 3
        request_bytes = 100
        response_bytes = 100
        work_us = 100
        [[service]]
        name = 'light'
        kind = 'compute'
        calls_per_page = 10
        guaranteed_cores = 0.5
        request_bytes = 50
        response_bytes = 50
        work_us = 2
    ";
    let report = run(&text.parse().unwrap(), &on(1));
    let within_slo = |service: &str| report.calls.services[service].within_slo;
    assert!(within_slo("flood") < 0.5, "{report}");
    assert!(within_slo("heavy") > 0.99 && within_slo("light") > 0.99, "{report}");
}

/// Every call that arrives in such a stall could still be answered, or refused, in time.
fn run_with_long_stalls() -> Report {
    let stops = "[[event]]\nkind = 'busy_cores'\nat = 0.1\nfor_ms = 12\nevery_ms = 150\ncores = 4";
    run_on_a_slow_slice(workload_with("steady", stops, 1.0, 0.6), 4, 1.0)
}

#[test]
fn most_refusals_after_a_long_stall_are_in_time() {
    let report = run_with_long_stalls();
    assert!(500 * report.calls.timeouts < report.calls.offered, "{report}");
    assert!(7 * report.calls.refusals < report.calls.offered, "{report}");
}

#[test]
#[ignore = "known bug: long-stalls-end-in-timeouts"]
fn a_stall_of_over_half_of_the_timeout_makes_no_call_time_out() {
    let report = run_with_long_stalls();
    assert_eq!(report.calls.timeouts, 0, "{report}");
}

#[test]
fn pages_are_whole_again_after_two_racks_have_lost_their_power_in_turn() {
    let kill = |at| format!("[[event]]\nkind = 'kill'\nat = {at}\nfor_ms = 400\nservers = 250\n");
    let report = run(&workload_with("peak", &(kill(0.1) + &kill(0.45)), 0.03, 3.0), &on(8));
    assert_eq!(report.setting.faults.len(), 4);
    assert!(report.calls.pages_whole_5ms > 0.97, "{report}");
}
