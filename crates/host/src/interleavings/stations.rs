//! Work that is left for a lane is never forgotten: not by a core that is stepping it, not by one
//! that is going to sleep, and not by a host that is stopping.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use oncue_proto::{Arrival, Counters, Machine, Server, Time, Transmit};
use oncue_sched::{Lending, Scheduler};
use oncue_sync::explore::{schedules, scope};
use socket2::{Domain, Socket, Type};

use crate::lane::{Half, Lane, Station};
use crate::{Config, Cores, Runtime};

const NOW: Time = Time::from_nanos(1_000_000_000);

fn loopback() -> SocketAddr {
    ([127, 0, 0, 1], 0).into()
}

/// Gives back whatever it is given.
#[derive(Default)]
struct Echo(Vec<u8>);

impl Machine for Echo {
    fn handle_datagram(&mut self, _: Time, _: Arrival, datagram: &[u8]) {
        self.0.extend(datagram);
    }

    fn handle_timers(&mut self, _: Time) {}

    fn poll_transmit(&mut self, _: Time, _: &mut Transmit) -> bool {
        false
    }

    fn due_at(&self) -> Time {
        Time::NEVER
    }

    fn counters(&self) -> Counters {
        Counters::default()
    }
}

impl Half for Echo {
    type Input = u8;
    type Output = u8;

    fn apply(&mut self, _: Time, input: u8) {
        self.0.push(input);
    }

    fn poll_output(&mut self) -> Option<u8> {
        self.0.pop()
    }
}

fn step(station: &Station<Echo>) -> Vec<u8> {
    let mut outputs = Vec::new();
    station.step(NOW, &mut outputs, &mut Transmit::default());
    outputs
}

#[test]
fn a_station_stays_due_until_it_has_taken_everything() {
    schedules(|| {
        let station = Station::new(Echo::default());
        let mut outputs = scope(|scope| {
            scope.spawn(|| {
                station.post(0, 1).unwrap();
                station.kick();
            });
            let arrival = Arrival { remote: loopback(), local: None, at: NOW, has_more: false };
            let station = &station;
            scope.spawn(move || station.deliver(NOW, arrival, &[2]));
            let cores = [(); 2].map(|()| scope.spawn(|| step(station)));
            cores.map(|core| core.join().unwrap()).concat()
        });
        while station.due_at() <= NOW {
            outputs.extend(step(&station));
        }
        outputs.sort_unstable();
        assert_eq!(outputs, [1, 2]);
    });
}

#[test]
fn a_datagram_does_not_overtake_one_that_found_the_lock_taken() {
    schedules(|| {
        let station = Station::new(Echo::default());
        let arrival = Arrival { remote: loopback(), local: None, at: NOW, has_more: false };
        scope(|scope| {
            let busy = station.lock_briefly();
            station.deliver(NOW, arrival, &[1]);
            let second = scope.spawn(|| station.deliver(NOW, arrival, &[2]));
            drop(busy);
            second.join().unwrap();
        });
        // The machine gives its outputs last first.
        assert_eq!(step(&station), [2, 1]);
    });
}

/// A host whose cores have not started, so that the test's threads can stand in for them.
fn unstarted_host() -> Runtime {
    Runtime::bind(Config { cores: Cores::Floating(1), ..Config::new(loopback()) }).unwrap()
}

#[test]
fn a_core_that_goes_to_sleep_sees_new_work_or_is_woken() {
    schedules(|| {
        let host = unstarted_host();
        let dialer = host.dialer();
        scope(|scope| {
            let caller = scope.spawn(|| dialer.cancel(crate::Ticket::default()));
            // The kernel's wait cannot be scheduled, so the core waits here, just before it.
            dialer.sleep.sleep(Default::default(), || {
                let sees_work = dialer.callers[0].due_at() <= NOW;
                caller.join().unwrap();
                assert!(sees_work || dialer.sleep.has_rung());
                Duration::ZERO
            });
        });
    });
}

#[test]
fn one_core_takes_over_a_lane_and_each_drop_is_counted_once() {
    schedules(|| {
        let host = unstarted_host();
        let (settings, link) = (Config::new(loopback()).settings(), &host.dialer().link);
        let workers =
            Arc::new(Scheduler::new(&[], 1, Lending::Lent, std::time::Duration::from_millis(1)));
        let server = Server::new(settings, 0, workers, Arc::clone(link), [0; 32]);
        let lane = &Lane::new(
            Socket::new(Domain::IPV4, Type::DGRAM, None).unwrap(),
            server,
            0,
            Duration::from_millis(1),
        );
        let visit = |drops| (lane.take_over(NOW, Duration::from_millis(1)), lane.note_drops(drops));
        let visits = scope(|scope| {
            [3, 5, 5].map(|drops| scope.spawn(move || visit(drops))).map(|it| it.join().unwrap())
        });
        assert_eq!(visits.iter().filter(|(has_taken_over, _)| *has_taken_over).count(), 1);
        assert_eq!(visits.iter().map(|(_, new_drops)| new_drops).sum::<u32>(), 5);
    });
}
