//! What all cores count together, under many schedules: `cargo xtask interleavings`.

use oncue_proto::Commitment::Committed;
use oncue_sync::explore::{schedules, scope};

use crate::ledger::Ledger;
use crate::long_turns::LongTurns;

/// Work that stayed on the books would make a service look busy, and refuse calls, for ever.
#[test]
fn the_backlog_is_exact_once_the_cores_have_finished() {
    schedules(|| {
        let ledger = &Ledger::new(1, 1);
        scope(|scope| {
            for cost_ns in [20_000, 50_000, 70_000] {
                scope.spawn(move || {
                    ledger.add(0, 0, Committed, cost_ns);
                    ledger.add(0, 0, Committed, -cost_ns);
                });
            }
        });
        assert_eq!(ledger.backlog_ns(0, Committed), 0.0);
        // The figure above hides a sum that is too low.
        ledger.add(0, 0, Committed, 1_000_000);
        assert_eq!(ledger.backlog_ns(0, Committed), 1_000_000.0);
    });
}

#[test]
fn cores_that_race_for_the_last_long_turn_do_not_both_get_it() {
    schedules(|| {
        let long_turns = &LongTurns::new(vec![1.0, 1.0, 2.0], 5);
        assert!(long_turns.try_begin(0) && long_turns.try_begin(1));
        scope(|scope| {
            for service in [0, 0, 1] {
                scope.spawn(move || long_turns.try_begin(service));
            }
        });
        assert!(long_turns.running(0) + long_turns.running(1) <= 3);
    });
}
