//! The ledger, under many schedules: `cargo xtask interleavings`.

use oncue_proto::Commitment::Committed;
use oncue_sync::explore::{schedules, scope};

use crate::ledger::Ledger;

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
