//! One server pulses, and another watches it.

use super::*;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

struct Scene {
    leader: Health,
    follower: Health,
    watch: Watch,
    now: Time,
    pulses: u64,
    reports: Vec<Time>,
}

#[derive(Clone, Copy, PartialEq)]
enum Leader {
    Writes,
    Idles,
    Stalls,
    /// It writes, and the follower stalls.
    GoesUnread,
}

impl Scene {
    fn settled() -> Self {
        let (leader, follower, watch) = (Health::new(0), Health::new(1), Watch::default());
        let mut scene = Self { leader, follower, watch, now: START, pulses: 0, reports: vec![] };
        scene.run(Leader::Writes, ms(10_000));
        scene
    }

    /// Returns how long after its start each silence was reported.
    fn run(&mut self, leader: Leader, time: Duration) -> Vec<Duration> {
        let start = self.now;
        while self.now < start + time {
            self.now += TICK;
            let now = self.now;
            if leader != Leader::GoesUnread
                && self.watch.look(&self.follower, now) == Finding::Silent
            {
                self.reports.push(now - start);
            }
            if leader == Leader::Writes {
                self.leader.note_clients(now);
            }
            if [Leader::Writes, Leader::Idles].contains(&leader) {
                self.leader.pulse_if_due(now, |pulse| {
                    self.follower.hear(Pulse::split(pulse).unwrap().0, now);
                    self.pulses += 1;
                    true
                });
            }
        }
        std::mem::take(&mut self.reports)
    }
}

#[test]
fn a_death_is_reported_once_within_10_ms() {
    assert_eq!(Scene::settled().run(Leader::Stalls, ms(5_000)), [ms(8)]);
}

#[test]
fn a_link_that_falls_idle_stops_its_pulses_and_is_not_reported() {
    let mut scene = Scene::settled();
    assert_eq!(scene.run(Leader::Idles, ms(250)), []);
    let pulses = scene.pulses;
    assert_eq!((scene.run(Leader::Idles, ms(5_000)), scene.pulses), (vec![], pulses));
    assert!(!scene.leader.is_pulsing(scene.now) && !scene.follower.is_pulsing(scene.now));
    scene.run(Leader::Writes, ms(10));
    assert_eq!(scene.run(Leader::Stalls, ms(80)), [], "a flood may have begun");
}

#[test]
fn a_death_soon_after_an_outage_or_an_overload_is_reported_as_quickly() {
    let mut scene = Scene::settled();
    scene.run(Leader::Stalls, ms(2_000));
    scene.run(Leader::Writes, ms(600));
    assert_eq!(scene.run(Leader::Stalls, ms(500)), [ms(8)]);
    scene.leader.set_overloaded(true);
    scene.run(Leader::Writes, ms(10));
    scene.leader.set_overloaded(false);
    scene.run(Leader::Writes, ms(600));
    assert_eq!(scene.run(Leader::Stalls, ms(500)), [ms(8)]);
}

#[test]
fn a_stall_of_its_own_is_not_blamed_on_the_peer() {
    let mut scene = Scene::settled();
    scene.run(Leader::GoesUnread, ms(50));
    assert_eq!(scene.run(Leader::Writes, ms(100)), []);
}

#[test]
fn stalls_that_grow_are_not_reported_and_are_forgotten() {
    let mut scene = Scene::settled();
    for stall_ms in [4, 10, 24, 60] {
        assert_eq!(scene.run(Leader::Stalls, ms(stall_ms)), []);
        scene.run(Leader::Writes, ms(200));
    }
    scene.run(Leader::Writes, ms(8_000));
    assert_eq!(scene.run(Leader::Stalls, ms(1_000)), [ms(10)]);
}

#[test]
fn rare_stalls_draw_few_reports_in_an_hour_and_outages_count_for_nothing() {
    let (mut scene, mut reports) = (Scene::settled(), 0);
    for _ in 0..10 {
        assert_eq!(scene.run(Leader::Stalls, ms(500)), [ms(8)]);
        scene.run(Leader::Writes, ms(10_000));
    }
    for _ in 0..360 {
        reports += scene.run(Leader::Stalls, ms(30)).len();
        scene.run(Leader::Writes, ms(10_000));
    }
    assert!((1..=10).contains(&reports), "{reports}");
}

#[test]
fn no_stall_of_an_overloaded_server_is_reported_and_a_few_refusals_are_no_overload() {
    for (refused_a_tick, ticks, reports) in [(12, 1, 1), (1, 500, 0)] {
        let (mut scene, mut overload) = (Scene::settled(), Overload::default());
        for tick in 1..=ticks {
            scene.leader.set_overloaded(overload.judge(refused_a_tick * tick, scene.now));
            scene.run(Leader::Writes, TICK);
        }
        assert_eq!(scene.run(Leader::Stalls, ms(88)).len(), reports);
        assert!(!overload.judge(refused_a_tick * ticks, scene.now + ms(400)));
    }
}

#[test]
fn a_server_with_many_links_sends_no_more_pulses_than_one_with_a_few() {
    let mut scene = Scene::settled();
    scene.leader.share_pulses(200);
    scene.pulses = 0;
    scene.run(Leader::Writes, ms(1_000));
    assert!(200 * scene.pulses <= 8_400, "{}", scene.pulses);
}
