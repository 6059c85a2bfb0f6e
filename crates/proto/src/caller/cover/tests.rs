use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::index::sample;

use super::*;
use crate::wire::Report;
use crate::{Downlink, MethodId, Origin, Replicas, Settings};

const NOW: Time = Time::from_nanos(1_000_000_000);
const GET: MethodId = MethodId::new("cache", "get");
const RANK: MethodId = MethodId::new("ranker", "rank");
const PAGES: usize = 200;

struct Fleet {
    origin: Arc<Origin>,
    routes: Vec<Arc<Route>>,
    random: StdRng,
}

impl Fleet {
    fn new(servers: u16) -> Self {
        let settings = Settings::default();
        let origin = Origin::new(&settings, None, Arc::new(Downlink::new(&settings, 1)));
        let route = |port| Arc::new(Route::new(([10, 0, 0, 1], port).into(), 0, 0));
        let routes = (0..servers).map(route).collect();
        Self { origin: Arc::new(origin), routes, random: StdRng::seed_from_u64(1) }
    }

    /// A cache's replicas are neighbours, and a ranker's are scattered.
    fn call(&mut self, method: MethodId) -> Call {
        let count = self.routes.len();
        let scattered = sample(&mut self.random, count, 3).into_vec();
        let (servers, bytes) = match method {
            GET => ((0..3).map(|step| (scattered[0] + step) % count).collect(), 50),
            _ => (scattered, 9000),
        };
        let routes = servers.into_iter().map(|server| Arc::clone(&self.routes[server]));
        Call {
            replicas: Arc::new(Replicas::new(Arc::clone(&self.origin), routes)),
            first_replica: 0,
            stripe: 0,
            siblings: 0,
            started_at: NOW,
            method,
            is_write: false,
            payload: vec![0; bytes].into(),
            is_traced: false,
            deadline: Time::NEVER,
            priority: 0,
            may_hedge: true,
            may_retry: true,
        }
    }

    fn plan(&mut self, gets: usize, ranks: usize) -> Vec<(Call, usize)> {
        let methods = std::iter::repeat_n(GET, gets).chain(std::iter::repeat_n(RANK, ranks));
        let mut calls: Vec<_> = methods.map(|method| self.call(method)).zip(0..).collect();
        plan_page(NOW, &mut calls, &mut self.random);
        calls
    }

    /// For each of many pages, how many calls each server got.
    fn pages(&mut self, gets: usize, ranks: usize) -> Vec<Vec<usize>> {
        let page = |_| {
            let mut counts = vec![0; self.routes.len()];
            for (call, _) in self.plan(gets, ranks) {
                counts[usize::from(call.replicas.routes[call.first_replica].address.port())] += 1;
            }
            counts
        };
        (0..PAGES).map(page).collect()
    }
}

fn mean(pages: &[Vec<usize>], figure: impl Fn(&[usize]) -> usize) -> f64 {
    pages.iter().map(|counts| figure(counts)).sum::<usize>() as f64 / pages.len() as f64
}

#[test]
fn a_page_touches_few_servers_of_a_fleet_and_gives_none_many_calls() {
    let pages = Fleet::new(1000).pages(270, 30);
    let touched = mean(&pages, |counts| counts.iter().filter(|&&calls| calls > 0).count());
    assert!(touched < 180.0, "{touched}, where a draw for each call touches 259");
    assert!(pages.iter().flatten().all(|&calls| calls <= 5));
}

#[test]
fn a_few_servers_that_use_two_lanes_each_load_all_lanes_alike() {
    for (lanes, servers) in (1..=32).flat_map(|lanes| (1..=40).map(move |it| (lanes, it))) {
        for stripes in [1, 2] {
            let mut sessions = vec![0; lanes];
            for lane in (0..servers).map(|number| Route::deal_lane(number, lanes)) {
                (0..stripes).for_each(|stripe| sessions[(lane + stripe) % lanes] += 1);
            }
            let spread = sessions.iter().max().unwrap() - sessions.iter().min().unwrap();
            assert!(spread <= 1 + lanes % stripes, "{servers} servers: {sessions:?}");
        }
    }
}

#[test]
fn a_small_cluster_shares_each_page_evenly() {
    for counts in Fleet::new(8).pages(270, 30) {
        assert!(counts.iter().all(|calls| (33..=42).contains(calls)), "{counts:?}");
    }
    assert!(Fleet::new(3).pages(0, 3).iter().all(|counts| counts == &[1, 1, 1]));
}

#[test]
fn a_loaded_server_gets_few_calls_and_a_silent_one_none() {
    for servers in [8, 1000] {
        let mut fleet = Fleet::new(servers);
        // Every fourth server has a queue nearly a third of the time.
        let report = Report { load: u8::MAX / 10 * 3, ..Report::NONE };
        fleet.routes.iter().step_by(4).for_each(|it| it.note_report(NOW, GET.service, report));
        fleet.routes[1].note_silence(NOW);
        let pages = fleet.pages(300, 0);
        let loaded = mean(&pages, |counts| counts.iter().step_by(4).sum());
        assert!(loaded > 0.0 && loaded < 12.0, "{loaded}, where an even share is 75");
        assert!(pages.iter().all(|counts| counts[1] == 0));
    }
}

#[test]
fn a_servers_many_calls_use_its_lanes_and_its_few_calls_share_one() {
    let stripes = |servers, gets, lanes| {
        let mut fleet = Fleet::new(servers);
        fleet.routes.iter().for_each(|route| route.lanes.store(lanes, Relaxed));
        let stripes = fleet.plan(gets, 0).into_iter().map(|(call, _)| call.stripe);
        stripes.collect::<std::collections::BTreeSet<_>>().len()
    };
    assert_eq!([stripes(3, 9000, 2), stripes(3, 9000, 16), stripes(3, 300, 16)], [2, 5, 1]);
    assert_eq!(stripes(1000, 300, 16), 1);
}

#[test]
fn large_requests_start_first_and_the_rest_keep_their_order() {
    let order: Vec<_> = Fleet::new(8).plan(3, 2).into_iter().map(|(_, number)| number).collect();
    assert_eq!(order, [3, 4, 0, 1, 2]);
}

#[test]
fn small_calls_of_one_method_start_together_whatever_their_sizes() {
    let mut fleet = Fleet::new(8);
    let mut call = |(method, bytes)| Call { payload: vec![0; bytes].into(), ..fleet.call(method) };
    let asked = [(GET, 20), (RANK, 90), (GET, 70), (RANK, 10), (GET, 900)];
    let mut calls = Vec::from_iter(asked.map(&mut call).into_iter().zip(0..));
    plan_page(NOW, &mut calls, &mut fleet.random);
    assert_eq!(Vec::from_iter(calls.into_iter().map(|(_, number)| number)), [4, 0, 2, 1, 3]);
}

#[test]
fn a_call_starts_at_its_preferred_replica_alone_or_in_a_page() {
    let mut fleet = Fleet::new(3);
    let mut calls = Vec::from_iter((0..60).map(|number| (fleet.call(GET), number % 3)));
    for (call, preferred) in &mut calls {
        call.replicas = Arc::new(call.replicas.preferring(*preferred));
        assert_eq!(call.replicas.choose(NOW, GET.service, fleet.random.random()), *preferred);
    }
    plan_page(NOW, &mut calls, &mut fleet.random);
    assert!(calls.iter().all(|(call, preferred)| call.first_replica == *preferred));
    assert_eq!(calls[0].0.replicas.preferring(3).preferred(), None);
}

/// The first replicas of a page's 300 reads and of as many single ones. Servers 0 to 49 are near,
/// and each shares its shards with the servers that are 50 and 100 further on.
fn reads_in_a_cell(fleet: &mut Fleet) -> [Vec<usize>; 2] {
    let call = |number: usize| {
        let routes = [0, 50, 100].map(|cell| Arc::clone(&fleet.routes[cell + number % 50]));
        let replicas = Arc::new(Replicas::new(Arc::clone(&fleet.origin), routes).with_near(1));
        (Call { replicas, ..fleet.call(GET) }, ())
    };
    let mut calls = Vec::from_iter((0..300).map(call));
    plan_page(NOW, &mut calls, &mut fleet.random);
    let server = |call: &Call, replica: usize| call.replicas.routes[replica].address.port().into();
    let mut alone = |call: &Call| call.replicas.choose(NOW, GET.service, fleet.random.random());
    [
        calls.iter().map(|(call, _)| server(call, call.first_replica)).collect(),
        calls.iter().map(|(call, _)| server(call, alone(call))).collect(),
    ]
}

#[test]
fn calls_stay_near_but_for_those_of_a_silent_or_more_loaded_server() {
    let mut fleet = Fleet::new(150);
    let report = Report { load: u8::MAX / 10 * 3, ..Report::NONE };
    fleet.routes[1].note_silence(NOW);
    fleet.routes[2].note_report(NOW, GET.service, report);
    // To leave this one would gain nothing.
    [3, 53, 103].iter().for_each(|&it| fleet.routes[it].note_report(NOW, GET.service, report));
    let mut counts = [[0; 150]; 2];
    for _ in 0..PAGES {
        for (counts, servers) in counts.iter_mut().zip(reads_in_a_cell(&mut fleet)) {
            servers.into_iter().for_each(|server| counts[server] += 1);
        }
    }
    for counts in counts {
        let whole = 6 * PAGES;
        assert!((3..50).all(|server| counts[server] == whole), "{counts:?}");
        assert!(counts[1] == 0 && counts[51].min(counts[101]) > whole / 3, "{counts:?}");
        assert!((1..whole / 6).contains(&counts[2]), "{counts:?}");
    }
}
