//! What is put into a queue comes out once, and no queue that holds something looks empty.

use std::iter::{from_fn, once};

use oncue_proto::{Claim, Commitment, Target, Time};
use oncue_sync::explore::{schedules, scope};

use crate::lane::{Queue, Work};
use crate::stripes::Stripes;

/// Three threads each put in a number, try to take one, and put in another.
fn assert_each_comes_out_once(
    push: impl Fn(u64) -> bool + Sync,
    pop: impl Fn() -> Option<u64> + Sync,
) {
    let work = |thread: u64| {
        let refused = |number| (!push(number)).then_some(number);
        Vec::from_iter([refused(2 * thread), pop(), refused(2 * thread + 1)].into_iter().flatten())
    };
    let mut numbers: Vec<_> = scope(|scope| {
        let threads = [0, 1, 2].map(|thread| scope.spawn(move || work(thread)));
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    numbers.extend(from_fn(&pop));
    numbers.sort_unstable();
    assert_eq!(numbers, [0, 1, 2, 3, 4, 5]);
}

#[test]
fn stripes_hide_nothing() {
    schedules(|| {
        let stripes = Stripes::new(4, 8);
        assert_each_comes_out_once(|number| stripes.push(0, number).is_ok(), || stripes.pop(0));
        assert!(stripes.is_empty());
    });
}

fn work(number: u64) -> Work {
    let target = Target { service: 0, method: 0, is_write: false };
    let claim =
        Claim { target, lane: 0, commitment: Commitment::Committed, requests: 1, cost_ns: number };
    Work::Resume { task: async_task::spawn(async {}, drop).0, claim }
}

#[test]
fn a_queue_hides_nothing() {
    schedules(|| {
        let queue = Queue::new(1, std::time::Duration::from_millis(1));
        assert_each_comes_out_once(
            |number| queue.push(Time::ZERO, work(number)).is_ok(),
            || queue.with(|it| it.pop(Time::ZERO, once(0))).map(|work| work.claim().cost_ns),
        );
        assert!(queue.is_empty());
    });
}
