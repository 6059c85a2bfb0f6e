//! Times are in microseconds. The limit is 1,000, the round trip 50, and the host has four lanes.

use std::cell::Cell;

use super::*;
use crate::MethodId;

const NOW: Time = Time::from_nanos(1_000_000_000);
const NEXT_STATE: Verdict = Verdict::Wait(Wait::NextState);
const GRANT: Verdict = Verdict::Grant { count: 1 };
const BUSY: Verdict = Verdict::Refuse(Reason::Busy);
const WHOLE: State<'_> = State::Whole { arrived_at: NOW };

fn us(micros: u64) -> Duration {
    Duration::from_micros(micros)
}

/// A host, and one read that has come to it.
#[derive(Clone)]
struct Scene {
    grants: Grants,
    head: Announce,
    waited: u64,
    was_granted: bool,
    /// The start behind each [`Commitment`], from `Deferred` to `Committed`.
    starts: [u64; 4],
    cost: u64,
    interval: u64,
    granted_ahead: u64,
    has_granted_tail: bool,
    is_eldest: bool,
    is_eldest_overdue: bool,
    deferred_priority: Option<u8>,
    sheds: bool,
    keeps_losing: bool,
    link_has_room: bool,
    is_lane_behind: bool,
    starts_asked: Cell<u32>,
}

/// With a queue of this long, all of it admitted.
fn behind(queue: u64) -> Scene {
    let head = Announce {
        attempt: 0,
        method: MethodId::new("service", "read"),
        kind: Kind::Read,
        is_traced: false,
        priority: 100,
        size: 100,
        prefix: 0,
        response_grant: 0,
        timeout: us(20_000),
        sent_at: 0,
        round_trip_us: 50,
        moves_after_us: u16::MAX,
        siblings: 0,
    };
    Scene {
        grants: Grants::Cpu,
        head,
        waited: 0,
        was_granted: false,
        starts: [queue; 4],
        cost: 40,
        interval: 10,
        granted_ahead: 0,
        has_granted_tail: false,
        is_eldest: true,
        is_eldest_overdue: false,
        deferred_priority: None,
        sheds: false,
        keeps_losing: false,
        link_has_room: true,
        is_lane_behind: false,
        starts_asked: Cell::new(0),
    }
}

#[rustfmt::skip]
impl Forecast for Scene {
    fn now(&self) -> Time { NOW }
    fn start_in(&self, behind: Commitment) -> Duration {
        self.starts_asked.update(|it| it + 1);
        us(self.starts[behind as usize])
    }
    fn cost(&self) -> Duration { us(self.cost) }
    fn interval(&self) -> Duration { us(self.interval) }
    fn is_brief(&self) -> bool { self.cost <= 30 }
    fn runs_inline(&self) -> bool { self.is_brief() }
    fn granted_ahead(&self) -> Duration { us(self.granted_ahead) }
    fn has_granted_tail(&self) -> bool { self.has_granted_tail }
    fn is_eldest(&self) -> bool { self.is_eldest }
    fn is_eldest_overdue(&self) -> bool { self.is_eldest_overdue }
    fn deferred_priority(&self) -> Option<u8> { self.deferred_priority }
    fn sheds(&self, _: &Announce) -> bool { self.sheds }
    fn keeps_losing(&self) -> bool { self.keeps_losing }
    fn pressure(&self) -> f32 { 1.0 }
    fn window_bytes(&self) -> u32 { 64_000 }
    fn transfer_time(&self, bytes: u32) -> Duration { us(u64::from(bytes) / 1000) }
    fn link_has_room(&self, _: u32) -> bool { self.link_has_room }
    fn uplink_wait(&self) -> Duration { Duration::ZERO }
    fn is_lane_behind(&self) -> bool { self.is_lane_behind }
}

impl Scene {
    fn with(mut self, change: impl FnOnce(&mut Self)) -> Self {
        change(&mut self);
        self
    }

    fn decide(&self, state: State<'_>) -> Verdict {
        let bounds = Bounds::new(&Settings { grants: self.grants, ..Settings::default() }, 4);
        let (announced_at, was_granted) = (NOW - us(self.waited), self.was_granted);
        let batch =
            Batch { head: &self.head, announced_at, was_granted, was_let_in: was_granted, state };
        decide(&bounds, self, batch)
    }
}

/// The longest queue behind which a request in this `state` is queued, granted or prompt.
fn longest_queue(state: State<'_>, change: impl Fn(&mut Scene)) -> Option<u64> {
    (0..5000).rfind(|&queue| match behind(queue).with(&change).decide(state) {
        Verdict::Queue { .. } | Verdict::Grant { .. } => true,
        Verdict::Wait(Wait::Core(Class::Prompt)) => matches!(state, State::Announced),
        _ => false,
    })
}

fn first(class: Class) -> State<'static> {
    State::First { class, missing_bytes: 100 }
}

#[test]
fn a_grant_is_timed_for_its_bytes_to_land_on_a_short_queue() {
    assert_eq!(longest_queue(first(Class::Prompt), |_| {}), Some(50 + 500));
    assert_eq!(longest_queue(first(Class::Deferred), |_| {}), Some(50 + 250));
    assert_eq!(longest_queue(first(Class::Deferred), |it| it.is_eldest = false), Some(50 + 125));
    // Bytes that have further to come, or that take longer, are asked for sooner.
    assert_eq!(longest_queue(first(Class::Prompt), |it| it.head.round_trip_us = 400), Some(900));
    let large = State::First { class: Class::Prompt, missing_bytes: 200_000 };
    assert_eq!(longest_queue(large, |_| {}), Some(50 + 200 + 500));
    assert_eq!(behind(9000).decide(first(Class::Continuing)), GRANT);
}

#[test]
fn a_deferred_request_waits_for_the_prompt_ones_until_it_starves() {
    let crowded = behind(0).with(|it| it.starts = [5000, 5000, 0, 0]);
    assert_eq!(crowded.decide(first(Class::Prompt)), GRANT);
    assert_eq!(crowded.clone().with(|it| it.waited = 10_000).decide(first(Class::Deferred)), DEFER);
    let starving = crowded.with(|it| it.waited = 10_001);
    assert_eq!(starving.decide(first(Class::Deferred)), GRANT);
    assert_eq!(starving.with(|it| it.keeps_losing = true).decide(first(Class::Deferred)), DEFER);
    assert_eq!(longest_queue(first(Class::Deferred), |it| it.waited = 10_001), Some(50 + 562));
}

#[test]
fn grants_are_paced_only_on_a_long_path() {
    let ahead = behind(0).with(|it| it.granted_ahead = 541);
    assert_eq!(ahead.decide(first(Class::Prompt)), GRANT);
    let far = ahead.with(|it| it.head.round_trip_us = 2000);
    assert_eq!(far.decide(first(Class::Prompt)), Verdict::Wait(Wait::Core(Class::Prompt)));
    assert_eq!(far.with(|it| it.granted_ahead = 540).decide(first(Class::Prompt)), GRANT);
}

#[test]
fn a_request_joins_only_a_queue_that_lets_it_start_within_the_limit() {
    assert_eq!(longest_queue(WHOLE, |_| {}), Some(562));
    assert_eq!(longest_queue(WHOLE, |it| it.was_granted = true), Some(1000));
    assert_eq!(longest_queue(WHOLE, |it| it.has_granted_tail = true), Some(750));
    assert_eq!(longest_queue(WHOLE, |it| it.head.timeout = us(300)), Some(300));
    assert_eq!(longest_queue(State::Whole { arrived_at: NOW - us(350) }, |_| {}), Some(300));
    assert_eq!(longest_queue(State::Whole { arrived_at: NOW - us(751) }, |_| {}), None);
    assert_eq!(longest_queue(State::Announced, |_| {}), Some(50 + 1000));
}

#[test]
fn brief_reads_run_inline_without_a_forecast_until_a_core_has_enough() {
    let read = |in_socket, work| State::JustRead {
        arrived_at: NOW - us(in_socket),
        inline_work: us(work),
        own: us(work),
    };
    let brief = behind(9000).with(|it| it.cost = 2);
    assert_eq!(brief.decide(read(501, 249)), Verdict::Run);
    assert_eq!(brief.decide(read(502, 249)), NEXT_STATE);
    assert_eq!(brief.decide(read(0, 250)), NEXT_STATE);
    let behind_others = |work| State::JustRead { arrived_at: NOW, inline_work: work, own: us(0) };
    assert_eq!(
        [750, 751].map(|it| brief.decide(behind_others(us(it)))),
        [Verdict::Run, NEXT_STATE]
    );
    assert_eq!(brief.starts_asked.get(), 0);
    assert_eq!(brief.with(|it| it.head.siblings = 125).decide(read(0, 0)), NEXT_STATE);
    assert_eq!(behind(0).decide(read(0, 0)), NEXT_STATE);
}

#[test]
fn a_run_is_forecast_once_and_is_as_long_as_its_last_read_can_bear() {
    let read = |fits_last_run| State::Unrecorded { arrived_at: NOW, fits_last_run };
    let run = |count, start_in| Verdict::Queue { count, start_in: us(start_in) };
    assert_eq!(behind(0).decide(read(false)), run(3, 0));
    assert_eq!(behind(500).decide(read(false)), run(2, 500));
    assert_eq!(behind(563).decide(read(false)), NEXT_STATE);
    assert_eq!(behind(0).with(|it| it.cost = 1).decide(read(false)), run(64, 0));
    let scene = behind(563);
    assert_eq!((scene.decide(read(true)), scene.starts_asked.get()), (run(1, 0), 0));
    assert_eq!(scene.with(|it| it.sheds = true).decide(read(true)), NEXT_STATE);
}

#[test]
fn a_tail_is_granted_as_far_as_the_cores_the_link_and_the_deadline_allow() {
    let count = |scene: Scene, calls, bytes| {
        let tail = &VecDeque::from(vec![bytes; calls]);
        scene.decide(State::Chosen { class: Class::Deferred, tail })
    };
    let grant = |count| Verdict::Grant { count };
    assert_eq!(count(behind(0), 200, 100), grant(63));
    assert_eq!(count(behind(300), 200, 100), grant(38));
    assert_eq!(count(behind(0), 200, 4000), grant(8));
    assert_eq!(count(behind(0), 5, 100), grant(6));
    assert_eq!(count(behind(0).with(|it| it.waited = 17_300), 200, 100), grant(7));
}

#[test]
fn a_new_request_yields_to_deferred_ones_only_if_it_is_long_or_starts_are_far_apart() {
    let scene = behind(0).with(|it| {
        (it.starts, it.deferred_priority, it.interval) = ([5000, 0, 0, 0], Some(100), 282);
    });
    let long =
        scene.clone().with(|it| (it.cost, it.interval, it.deferred_priority) = (250, 16, None));
    for scene in [&scene, &long] {
        assert_eq!((scene.decide(WHOLE), scene.decide(State::Announced)), (DEFER, DEFER));
    }
    let changes: [fn(&mut Scene); 5] = [
        |it| it.interval = 281,
        |it| it.head.priority = 240,
        |it| it.deferred_priority = Some(63),
        |it| it.was_granted = true,
        |it| it.keeps_losing = true,
    ];
    for change in changes {
        assert!(matches!(scene.clone().with(change).decide(WHOLE), Verdict::Queue { .. }));
    }
}

#[test]
fn the_next_request_is_granted_as_one_starts_if_it_will_not_wait_beyond_the_limit() {
    let on_one_core =
        |cost| longest_queue(first(Class::Deferred), |it| (it.cost, it.interval) = (cost, cost));
    assert_eq!([600, 1050, 1051].map(on_one_core), [50 + 600, 50 + 1050, 50 + 250].map(Some));
}

#[test]
fn a_long_request_waits_for_another_lanes_elder_one_until_that_is_overdue() {
    let younger = behind(0).with(|it| (it.cost, it.is_eldest) = (3000, false));
    assert_eq!(younger.decide(first(Class::Deferred)), DEFER);
    assert_eq!(
        younger.with(|it| it.is_eldest_overdue = true).decide(first(Class::Deferred)),
        GRANT
    );
}

#[test]
fn a_read_is_redirected_only_if_that_saves_time_and_frees_a_core() {
    let invited = |queue| behind(queue).with(|it| it.head.moves_after_us = 300);
    assert_eq!(invited(301).decide(WHOLE), Verdict::Redirect { wait: us(301) });
    let changes: [fn(&mut Scene); 5] = [
        |it| it.starts = [300; 4],
        |it| it.cost = 30,
        |it| it.head.siblings = 1,
        |it| it.was_granted = true,
        |it| it.is_lane_behind = true,
    ];
    for change in changes {
        assert!(matches!(invited(301).with(change).decide(WHOLE), Verdict::Queue { .. }));
    }
    // A brief read's response can still be long.
    let answered = invited(0).with(|it| (it.cost, it.waited) = (1, 301));
    assert_eq!(answered.decide(State::Answered), Verdict::Redirect { wait: us(301) });
}

#[test]
fn a_late_request_is_refused_if_it_is_shed_or_its_answer_could_not_be_in_time() {
    let late = |start_in| State::Late { wait: us(start_in), soonest_start: NOW + us(start_in) };
    let latest = 20_000 - 50 - 2500 - 40;
    assert_eq!(behind(0).decide(late(latest - 1)), DEFER);
    assert_eq!(behind(0).decide(late(latest)), BUSY);
    let shed = behind(0).with(|it| it.sheds = true);
    assert_eq!(shed.decide(late(2000)), Verdict::Refuse(Reason::Overloaded));
    // The rest of its page may have been served.
    assert_eq!(shed.with(|it| it.was_granted = true).decide(late(2000)), DEFER);
}

#[test]
fn a_small_late_request_of_the_top_priority_does_not_wait_for_spare_time() {
    let deferred = |missing_bytes| State::Deferred { missing_bytes };
    let urgent = |it: &mut Scene| (it.head.priority, it.waited) = (u8::MAX, 3000);
    assert_eq!(longest_queue(deferred(8000), urgent), Some(50 + 562));
    assert_eq!(longest_queue(deferred(8001), urgent), None);
    let decide = |change: fn(&mut Scene)| behind(0).with(urgent).with(change).decide(deferred(1));
    assert_eq!(decide(|it| it.waited = 2999), DEFER);
    assert_eq!(decide(|it| it.head.priority = 254), DEFER);
    assert_eq!(decide(|it| it.link_has_room = false), Verdict::Wait(Wait::Link));
}

#[test]
fn the_policies_that_rank_by_size_grant_or_refuse_and_never_wait_for_a_core() {
    let prompt = Verdict::Wait(Wait::Core(Class::Prompt));
    for (grants, announced) in [(Grants::Size, prompt), (Grants::SizeEarly, DEFER)] {
        let scene = behind(5000).with(|it| it.grants = grants);
        assert_eq!(scene.decide(State::Announced), announced);
        assert_eq!(scene.decide(first(Class::Prompt)), GRANT);
        assert_eq!(scene.decide(State::Late { wait: us(5000), soonest_start: NOW }), BUSY);
    }
}

#[test]
fn a_cost_of_over_half_the_timeout_keeps_no_request_from_a_free_core() {
    let late = |start_in| State::Late { wait: us(start_in), soonest_start: NOW + us(start_in) };
    let costly = |queue| behind(queue).with(|it| it.cost = 30_000);
    let latest = 20_000 - 50 - 2500 - 10_000;
    assert_eq!((costly(0).decide(late(latest - 1)), costly(0).decide(late(latest))), (DEFER, BUSY));
    assert_eq!(costly(1).decide(late(0)), BUSY);
}
