//! No setting has to agree between a caller and its server.

use oncue_proto::Settings;

use crate::workers::{READ, WRITE};
use crate::world::{World, micros};

#[test]
fn a_caller_and_a_server_with_different_settings_lose_nothing() {
    let choices = [(300, 64 << 10), (1000, 512 << 10), (10_000, 8 << 20)].map(
        |(wait_us, port_buffer_bytes)| Settings {
            core_wait_max: micros(wait_us),
            port_buffer_bytes,
            ..Settings::default()
        },
    );
    for (server, caller) in choices.iter().flat_map(|&it| choices.map(|other| (it, other))) {
        let mut world = World::new(1, server, 0);
        let client = world.add_client_with(caller);
        world.warm_up();
        world.host.workers.set_cost_us(50);
        // A lone call, when the server's last report has expired, and then a burst.
        for calls in [1, 60] {
            for bytes in [50, 1000, 5000, 100_000] {
                for call in 0..calls {
                    world.call(client, [WRITE, READ][call % 2], (bytes, bytes));
                }
                world.run_for(micros(50_000));
                let probes = world.counters().probes;
                assert!(calls > 1 || probes == 0, "{bytes} bytes from {caller:?} to {server:?}");
            }
        }
        world.assert_drains();
        let is_served = (0..world.records.len()).all(|call| world.is_answered(call));
        assert!(is_served, "from {caller:?} to {server:?}: {:?}", world.counters());
    }
}
