//! Predictions and shares, with time supplied by hand.

use std::time::Duration;

use oncue_proto::{Commitment, MethodId, Target, Time, Workers};
use oncue_sched::{
    Course, Lanes, Lending, MethodSpec, Picker, Planner, Presence, Queue, Reviewer, Scheduler,
    ServiceSpec, Work,
};

const COST: Duration = Duration::from_micros(100);
const WAIT_MAX: Duration = Duration::from_millis(1);

/// Eight cores: six guaranteed to `big` and two to `small`.
fn untrained(lending: Lending) -> (Scheduler, [Target; 2]) {
    let spec = |name, guaranteed_cores| {
        let methods = vec![MethodSpec { name: "run", is_write: false }];
        ServiceSpec { name, guaranteed_cores, methods }
    };
    let scheduler = Scheduler::new(&[spec("big", 6.0), spec("small", 2.0)], 8, lending, WAIT_MAX);
    let targets =
        ["big", "small"].map(|name| scheduler.find(MethodId::new(name, "run"), false).unwrap());
    (scheduler, targets)
}

/// The same, having learned that requests take 100 µs.
fn scheduler(lending: Lending) -> (Scheduler, [Target; 2]) {
    let (scheduler, targets) = untrained(lending);
    for &target in targets.iter().cycle().take(1000) {
        scheduler.settle(scheduler.claim(0, target, Commitment::Committed), COST);
    }
    (scheduler, targets)
}

fn cores_after_review(scheduler: &Scheduler, availability: [f64; 8]) -> Vec<f64> {
    let mut reviewer = Reviewer::new(scheduler);
    let presences = availability.map(|share| {
        let (presence, second) = (Presence::default(), Duration::from_secs(1));
        (0..100).for_each(|_| presence.note_sample(second.mul_f64(share), second));
        presence
    });
    for second in [1, 2] {
        reviewer.review(Time::ZERO + Duration::from_secs(second), scheduler, presences.iter());
    }
    scheduler.loads().map(|load| load.cores).collect()
}

fn queue(scheduler: &Scheduler, target: Target, commitment: Commitment, count: usize) {
    (0..count).for_each(|_| drop(scheduler.claim(0, target, commitment)));
}

#[test]
fn long_calls_leave_a_core_free_whatever_has_become_of_their_mean_cost() {
    let (scheduler, [big, _]) = untrained(Lending::Lent);
    let learn = |millis| {
        let took = Duration::from_millis(millis);
        (0..200)
            .for_each(|_| scheduler.settle(scheduler.claim(0, big, Commitment::Committed), took));
    };
    learn(12);
    queue(&scheduler, big, Commitment::Committed, 5);
    learn(8);
    assert_eq!(scheduler.start_in(big, Commitment::Committed), Duration::ZERO);
    queue(&scheduler, big, Commitment::Committed, 1);
    assert!(scheduler.start_in(big, Commitment::Committed) > WAIT_MAX);
}

#[test]
fn a_request_starts_when_one_core_is_free() {
    let (scheduler, [_, small]) = scheduler(Lending::Lent);
    let start_us = |behind| scheduler.start_in(small, behind).as_secs_f64() * 1e6;
    queue(&scheduler, small, Commitment::Committed, 1);
    assert_eq!(start_us(Commitment::Committed), 0.0);
    queue(&scheduler, small, Commitment::Committed, 4);
    queue(&scheduler, small, Commitment::Announced, 4);
    assert_eq!(start_us(Commitment::Committed).round(), 200.0);
    assert_eq!(start_us(Commitment::Announced).round(), 400.0);
}

#[test]
fn idle_cores_are_counted_on_until_their_owner_has_work() {
    let (scheduler, [big, _]) = scheduler(Lending::Lent);
    assert_eq!(cores_after_review(&scheduler, [1.0; 8]), [8.0, 8.0]);
    queue(&scheduler, big, Commitment::Committed, 100);
    assert_eq!(cores_after_review(&scheduler, [1.0; 8]), [8.0, 2.0]);
    assert_eq!(cores_after_review(&self::scheduler(Lending::Fixed).0, [1.0; 8]), [6.0, 2.0]);
}

#[test]
fn a_host_is_short_of_cores_while_several_are_overdue() {
    let (scheduler, _) = scheduler(Lending::Lent);
    let is_short = |late_cores: usize, late_us| {
        let presences: [Presence; 8] = Default::default();
        presences[..late_cores].iter().for_each(|core| core.expect_back_at(Time::ZERO));
        let now = Time::ZERO + Duration::from_micros(late_us);
        Reviewer::new(&scheduler).review(now, &scheduler, presences.iter());
        scheduler.is_short_of_cores()
    };
    assert!(is_short(2, 250));
    assert!(!is_short(1, 5000));
    assert!(!is_short(4, 150));
}

#[test]
fn cores_that_the_kernel_takes_away_put_the_start_back() {
    let (scheduler, [big, _]) = scheduler(Lending::Lent);
    queue(&scheduler, big, Commitment::Committed, 23);
    let start_us = |availability| {
        cores_after_review(&scheduler, availability);
        (scheduler.start_in(big, Commitment::Committed).as_secs_f64() * 1e6).round()
    };
    assert_eq!([start_us([1.0; 8]), start_us([0.5; 8])], [200.0, 500.0]);
}

#[test]
fn nobody_waits_for_work_that_went_missing_with_its_core() {
    let (scheduler, [big, _]) = scheduler(Lending::Lent);
    let presences: [Presence; 8] = Default::default();
    for presence in &presences[..4] {
        presence.note_running(Some(&scheduler.claim(0, big, Commitment::Committed)));
        presence.expect_back_at(Time::ZERO);
    }
    let backlog_at = |millis| {
        let now = Time::ZERO + Duration::from_millis(millis);
        Reviewer::new(&scheduler).review(now, &scheduler, presences.iter());
        scheduler.loads().next().unwrap().backlog.div_duration_f64(COST).round()
    };
    assert_eq!([0, 1].map(backlog_at), [4.0, 0.0]);
}

#[test]
fn one_stall_does_not_poison_a_cost() {
    let (scheduler, [big, _]) = scheduler(Lending::Lent);
    scheduler.settle(scheduler.claim(0, big, Commitment::Committed), Duration::from_millis(27));
    assert!(scheduler.cost(big) < COST * 5 / 4);
}

#[test]
fn a_cheap_method_that_turns_slow_is_soon_known_to_be_long() {
    for (cheap_us, slow_us) in [(2, 5003), (20, 3000), (100, 3000), (100, 90_001)] {
        let (scheduler, [big, _]) = untrained(Lending::Lent);
        for run_us in [vec![cheap_us; 1001], vec![slow_us; 17]].concat() {
            let claim = scheduler.claim(0, big, Commitment::Committed);
            scheduler.settle(claim, Duration::from_micros(run_us));
        }
        assert!(is_held_back(&scheduler, big), "from {cheap_us} µs to {slow_us}");
    }
}

/// Runs one call in these turns. Returns whether the method was held back after each.
fn run_call(scheduler: &Scheduler, target: Target, turns_us: &[u64]) -> Vec<bool> {
    let mut course = Course::default();
    let turn = |(number, &took_us)| {
        let (took, goes_on) = (Duration::from_micros(took_us), number + 1 < turns_us.len());
        let claim = scheduler.claim(0, target, Commitment::Committed);
        scheduler.settle_turn(claim, took, Course { goes_on, ..course });
        course = course.after(took);
        is_held_back(scheduler, target)
    };
    turns_us.iter().enumerate().map(turn).collect()
}

/// Each call has short turns as well as its long one, and those must not let the long one go.
#[test]
fn a_cheap_method_that_awaits_and_turns_slow_is_soon_known_to_be_long() {
    for turns_us in [&[1, 20_000][..], &[20_000, 1], &[1, 1, 20_000, 1]] {
        let (scheduler, [big, _]) = untrained(Lending::Lent);
        (0..1001).for_each(|_| drop(run_call(&scheduler, big, &[1])));
        (0..4).for_each(|_| drop(run_call(&scheduler, big, turns_us)));
        for _ in 4..17 {
            assert!(!run_call(&scheduler, big, turns_us).contains(&false), "{turns_us:?}");
        }
        assert_eq!(run_call(&scheduler, big, &[1, 1]), [true, false], "it is cheap again");
    }
}

#[test]
fn a_handler_that_awaits_often_and_then_works_in_long_turns_is_held_back() {
    let (scheduler, [big, _]) = untrained(Lending::Lent);
    (0..1001).for_each(|_| drop(run_call(&scheduler, big, &[1])));
    let turns_us = [vec![1; 100], vec![2000; 20], vec![1]].concat();
    assert!(!run_call(&scheduler, big, &turns_us)[104..].contains(&false));
}

#[test]
fn a_handler_that_yields_often_is_not_held_back_for_the_stalls_that_it_meets() {
    let (scheduler, [big, _]) = scheduler(Lending::Lent);
    let turns_us = [vec![100; 50], vec![5000]].concat().repeat(10);
    for _ in 0..5 {
        assert!(!run_call(&scheduler, big, &turns_us).contains(&true));
    }
}

/// Until it is, its calls may take every core.
#[test]
fn a_cheap_method_that_turns_slow_is_held_back_after_its_first_long_run() {
    let (scheduler, [big, _]) = untrained(Lending::Lent);
    for run_us in [vec![2; 1001], vec![20_000]].concat() {
        let claim = scheduler.claim(0, big, Commitment::Committed);
        scheduler.settle(claim, Duration::from_micros(run_us));
    }
    assert!(is_held_back(&scheduler, big));
}

/// Whether its next request goes to its service's long queue, and not to a lane's.
fn is_held_back(scheduler: &Scheduler, target: Target) -> bool {
    let claim = scheduler.claim(0, target, Commitment::Committed);
    let queue = scheduler.queue_for(Time::ZERO, &claim, 0, 8);
    scheduler.release(claim);
    queue >= 8
}

/// A page of 200 calls of 2 µs has 20 ms, and is refused if its forecast is over that.
#[test]
fn a_short_run_of_slow_calls_does_not_make_the_next_cheap_page_look_hopeless() {
    for slow_us in [3001, 5003, 10_007] {
        let (scheduler, [big, _]) = untrained(Lending::Lent);
        let run = |run_us| {
            let claim = scheduler.claim(0, big, Commitment::Committed);
            scheduler.settle(claim, Duration::from_micros(run_us));
        };
        [vec![2; 1001], vec![slow_us; 20]].concat().into_iter().for_each(run);
        queue(&scheduler, big, Commitment::Deferred, 200);
        let forecast = scheduler.start_in(big, Commitment::Deferred);
        assert!(forecast < Duration::from_millis(10), "{forecast:?} after runs of {slow_us} µs");
        run(2);
        assert!(!is_held_back(&scheduler, big));
    }
}

#[test]
fn a_long_run_of_slow_calls_is_soon_forgotten_once_cheap_ones_run_again() {
    let (scheduler, [big, _]) = untrained(Lending::Lent);
    for run_us in [vec![2; 1001], vec![10_007; 200], vec![2; 20]].concat() {
        let claim = scheduler.claim(0, big, Commitment::Committed);
        scheduler.settle(claim, Duration::from_micros(run_us));
    }
    queue(&scheduler, big, Commitment::Deferred, 200);
    let forecast = scheduler.start_in(big, Commitment::Deferred);
    assert!(forecast < Duration::from_millis(20), "{forecast:?}");
}

/// Outside an overload, only this wait gets a request refused as it comes.
#[test]
fn the_least_wait_goes_by_the_quickest_run_once_there_have_been_enough() {
    let least_ms = |runs_us: &[Vec<u64>]| {
        let (scheduler, [big, _]) = untrained(Lending::Lent);
        for run_us in runs_us.concat() {
            let claim = scheduler.claim(0, big, Commitment::Committed);
            scheduler.settle(claim, Duration::from_micros(run_us));
        }
        let mut claim = scheduler.claim(0, big, Commitment::Deferred);
        scheduler.resize(&mut claim, 200);
        let wait = scheduler.least_wait(big);
        scheduler.release(claim);
        assert!(scheduler.least_wait(big).is_zero());
        wait.as_millis()
    };
    assert_eq!(least_ms(&[vec![10_000; 200]]), 250);
    assert_eq!(least_ms(&[vec![10_000; 20]]), 0);
    assert_eq!(least_ms(&[vec![2], vec![10_000; 200]]), 0);
}

#[test]
fn a_new_methods_cost_is_learned_in_three_runs_and_a_stall_in_its_first_is_forgotten() {
    let cost_after = |runs_us: &[u64]| {
        let (scheduler, [big, _]) = untrained(Lending::Lent);
        for &run_us in runs_us {
            let claim = scheduler.claim(0, big, Commitment::Committed);
            scheduler.settle(claim, Duration::from_micros(run_us));
        }
        scheduler.cost(big).as_micros()
    };
    assert_eq!([cost_after(&[5000; 3]), cost_after(&[27_000, 2])], [5000, 2]);
}

#[test]
fn a_core_divides_its_time_by_the_shares_whatever_requests_cost() {
    let mut picker = Picker::new(&scheduler(Lending::Lent).0, 0);
    let costs = [Duration::from_micros(3), Duration::from_micros(300)];
    // Having had the core to itself earns the other service no lasting claim on it.
    (0..10_000).for_each(|_| picker.charge(1, costs[1]));
    let mut used = [Duration::ZERO; 2];
    for _ in 0..1_000_000 {
        let service = picker.order().next().unwrap();
        picker.charge(service, costs[service]);
        used[service] += costs[service];
    }
    assert!((used[0].div_duration_f64(used[1]) - 3.0).abs() < 0.05, "{used:?}");
}

#[test]
fn long_requests_run_oldest_first_then_by_share_until_one_is_nearly_too_late() {
    let (scheduler, [big, small]) = scheduler(Lending::Lent);
    let mut picker = Picker::new(&scheduler, 0);
    picker.charge(big.service, COST);
    let at = |micros| Time::ZERO + Duration::from_micros(micros);
    let first_at = |micros| {
        let mut queue = Queue::new(2, WAIT_MAX);
        for (since_us, target) in [(0, big), (10, small)] {
            let claim = scheduler.claim(0, target, Commitment::Committed);
            queue.push(at(since_us), Work::Resume { task: (), claim });
        }
        queue.pop(at(micros), picker.order()).unwrap().claim().target
    };
    assert_eq!([100, 600, 705].map(first_at), [big, small, big]);
}

#[test]
fn a_method_runs_at_once_only_while_it_is_known_to_be_brief() {
    let (scheduler, [target, _]) = untrained(Lending::Lent);
    let runs_at_once_after = |runs, took_us, course| {
        for _ in 0..runs {
            let claim = scheduler.claim(0, target, Commitment::Committed);
            scheduler.settle_turn(claim, Duration::from_micros(took_us), course);
        }
        scheduler.runs_at_once(target)
    };
    let (plain, waits) = (Course::default(), Course { goes_on: true, ..Course::default() });
    assert!(!runs_at_once_after(1, 10, plain), "it has hardly run");
    assert!(runs_at_once_after(100, 10, plain));
    assert!(!runs_at_once_after(1, 10, waits));
    assert!(runs_at_once_after(100, 10, plain));
    assert!(!runs_at_once_after(1, 5000, plain));
    assert!(runs_at_once_after(1000, 10, plain));
    assert!(!runs_at_once_after(300, 97, plain));
}

/// Two lanes, and the long queues of two services. Each task is the number of its lane.
struct TwoLanes([Queue<usize>; 4]);

impl Lanes for TwoLanes {
    type Task = usize;

    fn count(&self) -> usize {
        2
    }

    fn shared_at(&self, queue: usize) -> Time {
        self.0[queue].shared_at()
    }

    fn with_queue<T>(
        &mut self,
        queue: usize,
        action: impl FnOnce(&mut Queue<usize>) -> Option<T>,
    ) -> Option<T> {
        action(&mut self.0[queue])
    }

    fn push(&mut self, now: Time, queue: usize, work: Work<usize>) -> Result<(), Work<usize>> {
        self.0[queue].push(now, work);
        Ok(())
    }

    /// Both were left at time zero.
    fn take_over(&mut self, _: usize, now: Time, left_for: Duration) -> bool {
        now - Time::ZERO > left_for
    }
}

#[test]
fn after_a_handler_a_core_with_a_queue_reads_a_left_lane_but_runs_its_work_only_if_far_behind() {
    let (scheduler, [big, _]) = scheduler(Lending::Lent);
    let at = |micros| Time::ZERO + Duration::from_micros(micros);
    let (claim, presence) =
        (|| scheduler.claim(0, big, Commitment::Committed), Presence::default());
    let lanes_chosen_at = |micros| {
        let mut planner = Planner::new(&scheduler, 0, 2);
        let (mut lanes, now) = (TwoLanes([(); 4].map(|()| Queue::new(2, WAIT_MAX))), at(micros));
        for (task, since) in [(0, now), (1, Time::ZERO)] {
            lanes.0[task].push(since, Work::Resume { task, claim: claim() });
        }
        planner.end_turn(now, claim(), &scheduler, &presence);
        let mut scan = planner.begin_scan(now, false, &scheduler, &lanes).unwrap();
        let read = planner.next_left_lane(&mut scan, &mut lanes).unwrap_or(0);
        match planner.pick(now, &scheduler, &mut lanes, |_| true) {
            Some(Work::Resume { task, .. }) => (read, task),
            _ => panic!("there is work"),
        }
    };
    assert_eq!([80, 120, 180].map(lanes_chosen_at), [(0, 0), (1, 0), (1, 1)]);
}

#[test]
fn queued_work_whose_method_turns_long_waits_for_room_and_lets_its_neighbours_pass() {
    let (scheduler, [big, small]) = scheduler(Lending::Lent);
    let (now, presence) = (Time::ZERO, Presence::default());
    let claim = |target| scheduler.claim(0, target, Commitment::Committed);
    let mut lanes = TwoLanes([(); 4].map(|()| Queue::new(2, WAIT_MAX)));
    for (task, target) in [small, small, small, big].into_iter().enumerate() {
        lanes.0[0].push(now + COST * task as u32, Work::Resume { task, claim: claim(target) });
    }
    scheduler.settle(claim(small), 5 * WAIT_MAX);
    let mut planners = [(); 3].map(|()| Planner::new(&scheduler, 0, 2));
    let mut pick = |planner: &mut Planner| match planner.pick(now, &scheduler, &mut lanes, |_| true)
    {
        Some(Work::Resume { task, claim }) => (task, claim),
        _ => panic!("there is work"),
    };
    // Its neighbour's guarantee leaves it two cores.
    let [(0, first), (1, _), (3, _)] = planners.each_mut().map(&mut pick) else {
        panic!("the third has to wait")
    };
    planners[0].end_turn(now, first, &scheduler, &presence);
    assert_eq!(pick(&mut planners[0]).0, 2);
}

const BRIEF: Duration = Duration::from_micros(20);

fn with_a_brief_method() -> (Scheduler, Target) {
    let (scheduler, [target, _]) = untrained(Lending::Lent);
    (0..100).for_each(|_| scheduler.settle(scheduler.claim_turn(0, target), BRIEF));
    assert!(scheduler.runs_at_once(target));
    (scheduler, target)
}

#[test]
fn a_stall_in_a_handler_leaves_a_brief_method_brief() {
    // Only some runs are learned from, by the work that has gone before them.
    for earlier_runs in 0..10 {
        let (scheduler, target) = with_a_brief_method();
        for took in [vec![BRIEF; earlier_runs], vec![3 * WAIT_MAX]].concat() {
            scheduler.settle(scheduler.claim_turn(0, target), took);
        }
        assert!(scheduler.is_brief(target), "after {earlier_runs}");
    }
}

#[test]
fn a_stall_in_a_send_does_not_make_its_method_slow() {
    let ((scheduler, target), presence) = (with_a_brief_method(), Presence::default());
    let (mut planner, claim) = (Planner::new(&scheduler, 0, 2), scheduler.claim_turn(0, target));
    planner.begin_turn(Time::ZERO, &claim, &scheduler, &presence);
    planner.note_run(target, BRIEF, Course::default());
    planner.end_turn(Time::ZERO + 3 * WAIT_MAX, claim, &scheduler, &presence);
    assert!(scheduler.runs_at_once(target) && !is_held_back(&scheduler, target));
}
