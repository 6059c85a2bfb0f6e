//! A call ends once and truly, whether its lane ends it or a core that finds it overdue.

use std::sync::{Arc, Mutex};

use oncue_proto::{Buffer, Ending, Time};
use oncue_sync::explore::{schedules, scope};

use crate::lane::{Duties, Duty, Ended};
use crate::{Outcome, Sink};

const EARLY: Time = Time::from_nanos(1);
const LATE: Time = Time::from_nanos(2);

#[derive(Default)]
struct Told(Mutex<Vec<(u64, Outcome<Buffer>)>>);

impl Sink for Told {
    fn finish(&self, token: u64, outcome: Outcome<Buffer>) {
        self.0.lock().unwrap().push((token, outcome));
    }
}

impl Told {
    fn in_order(&self) -> Vec<(u64, Outcome<Buffer>)> {
        let mut told = self.0.lock().unwrap().clone();
        told.sort_by_key(|(token, _)| *token);
        told
    }
}

fn enter(duties: &Duties, sink: &Arc<Told>, calls: &[(u64, Time)]) -> Duty {
    let duty = duties.reserve().unwrap();
    duties.fill(duty, Arc::clone(sink) as _, calls.iter().copied().map(Some).collect(), false);
    duty
}

fn time_out(duties: &Duties, duty: Duty, position: usize) {
    let mut ended = vec![Ended::new(duty, position, Ending::Timeout)];
    // So that both ways to a sink are explored.
    duties.leave(&mut ended[..position]);
    duties.deliver(&mut ended, &mut Vec::new());
}

#[test]
fn an_overdue_call_is_refused_only_if_its_lane_will_not_start_it() {
    schedules(|| {
        let (duties, sink) = (Duties::new(), Arc::<Told>::default());
        let duty = enter(&duties, &sink, &[(0, EARLY), (1, LATE)]);
        let refused_until = scope(|scope| {
            scope.spawn(|| duties.end_overdue(EARLY));
            let refused_until = duties.start(duty);
            scope.spawn(|| time_out(&duties, duty, 1));
            time_out(&duties, duty, 0);
            refused_until
        });
        let told = Vec::from_iter(sink.in_order().iter().map(|it| (it.0, it.1.is_busy())));
        assert_eq!(told, [(0, refused_until >= EARLY), (1, false)]);
        assert_eq!((duties.due_at(), Arc::strong_count(&sink)), (Time::NEVER, 1));
    });
}

#[test]
fn an_overdue_call_does_not_end_the_next_one_in_its_slot() {
    schedules(|| {
        let (duties, sink) = (Duties::new(), Arc::<Told>::default());
        let first = enter(&duties, &sink, &[(0, EARLY)]);
        duties.start(first);
        scope(|scope| {
            scope.spawn(|| duties.end_overdue(EARLY));
            scope.spawn(|| time_out(&duties, first, 0));
            assert!(duties.start(enter(&duties, &sink, &[(1, LATE)])) < LATE);
        });
        assert_eq!((sink.in_order(), duties.due_at()), (vec![(0, Outcome::Timeout)], LATE));
        duties.end_all();
        assert_eq!(sink.in_order().len(), 2);
    });
}
