//! How soon an ideal scheduler would finish a burst.
//!
//! It knows every call's cost in advance, may use any core and any replica, fills every send, and
//! needs no grants. But each call must pass through these steps in turn, and holds each to its end:
//!
//! 1. a core of the caller makes and sends it;
//! 2. the caller's link carries it, and it crosses the network;
//! 3. a core of a leaf receives it, runs its handler and sends the response;
//! 4. that crosses the network, and the caller's link carries it;
//! 5. a core of the caller receives it.
//!
//! The leaves' links are as fast as the caller's and carry a part of the same bytes, so they add no
//! wait. The oracle builds such a schedule for a few orders of the calls, and takes the best. So
//! what it calls possible is possible, although some better schedule may exist.

use itertools::Itertools;

use super::{Burst, FanOut, TIMEOUT};

/// About what a request's or a response's own header adds to it.
const MESSAGE_HEADER_BYTES: u32 = 50;

/// A packet of 1,500 bytes has room for this many bytes of messages.
const PACKET_PAYLOAD_BYTES: f64 = 1383.0;
const PACKET_BYTES: f64 = 1500.0;

/// What the oracle pays for, besides the handlers.
#[derive(Clone, Copy, Debug)]
pub struct Costs {
    /// The transport's core time at the caller.
    pub caller: HostCosts,
    /// The same at a leaf.
    pub leaf: HostCosts,
    /// Half a round trip.
    pub one_way_ns: f64,
    /// The speed of every link.
    pub link_gbit: f64,
}

/// The transport's core time at one end of a call, when sends are full.
#[derive(Clone, Copy, Debug)]
pub struct HostCosts {
    /// For a call of no bytes.
    pub call_ns: f64,
    /// For each byte that it sends.
    pub sent_byte_ns: f64,
    /// For each byte that it receives.
    pub received_byte_ns: f64,
}

/// A call on its way through the steps.
struct Call<'a> {
    fan_out: &'a FanOut,
    shard: usize,
    /// When its last step ended.
    ready_ns: f64,
}

/// Cores, or a link, and when each is next free.
#[derive(Clone)]
struct Resource(Vec<f64>);

impl Resource {
    fn new(count: usize) -> Self {
        Self(vec![0.0; count])
    }

    fn free_ns(&self) -> f64 {
        self.0.iter().copied().fold(f64::INFINITY, f64::min)
    }

    /// Gives `call` the one that is free first, for `time_ns`.
    fn serve(&mut self, call: &mut Call, time_ns: f64) {
        let free_ns = self.0.iter_mut().min_by(|a, b| a.total_cmp(b)).expect("there is one");
        *free_ns = free_ns.max(call.ready_ns) + time_ns;
        call.ready_ns = *free_ns;
    }
}

impl Burst {
    /// The share of its timeout that the slowest call takes under the oracle.
    pub fn oracle_share(&self, costs: &Costs) -> f64 {
        let one_after_another = self
            .fan_outs
            .iter()
            .permutations(self.fan_outs.len())
            .map(|order| order.into_iter().flat_map(numbered).collect());
        let orders = one_after_another.chain([self.evenly_mixed()]);
        let best_ns = orders.map(|order| self.slowest_ns(order, costs)).fold(f64::MAX, f64::min);
        best_ns / TIMEOUT.as_nanos() as f64
    }

    /// The order that keeps links and cores busy together, when fan-outs need different ones.
    fn evenly_mixed(&self) -> Vec<(&FanOut, usize)> {
        let calls = self.fan_outs.iter().map(numbered);
        calls.kmerge_by(|a, b| a.1 * b.0.calls < b.1 * a.0.calls).collect()
    }

    /// The longest latency if the caller sends in this `order`, and nothing waits without need.
    fn slowest_ns(&self, order: Vec<(&FanOut, usize)>, costs: &Costs) -> f64 {
        let Costs { caller, leaf, one_way_ns, link_gbit } = *costs;
        let link_ns = |bytes| bytes * PACKET_BYTES / PACKET_PAYLOAD_BYTES * 8.0 / link_gbit;
        let [mut uplink, mut downlink] = [Resource::new(1), Resource::new(1)];
        let mut caller_cores = Resource::new(self.caller_cores);
        let mut leaves = vec![Resource::new(self.leaf_cores); self.leaves];
        let mut calls = Vec::with_capacity(order.len());
        for (fan_out, number) in order {
            let call = Call { fan_out, shard: self.shard(number), ready_ns: fan_out.at_ns as f64 };
            let (mut call, (request, response)) = (call, message_bytes(fan_out));
            caller_cores.serve(&mut call, caller.call_ns + caller.sent_byte_ns * request);
            uplink.serve(&mut call, link_ns(request));
            call.ready_ns += one_way_ns;
            let transport_ns =
                leaf.call_ns + leaf.received_byte_ns * request + leaf.sent_byte_ns * response;
            let by_free_core =
                |&a: &usize, &b: &usize| leaves[a].free_ns().total_cmp(&leaves[b].free_ns());
            let replica = self.replicas_of(call.shard).min_by(by_free_core).expect("there is one");
            leaves[replica].serve(&mut call, transport_ns + f64::from(fan_out.work_ns));
            call.ready_ns += one_way_ns;
            calls.push(call);
        }
        calls.sort_by(|a, b| a.ready_ns.total_cmp(&b.ready_ns));
        let latencies_ns = calls.iter_mut().map(|call| {
            let (_, response) = message_bytes(call.fan_out);
            downlink.serve(call, link_ns(response));
            caller_cores.serve(call, caller.received_byte_ns * response);
            call.ready_ns - call.fan_out.at_ns as f64
        });
        latencies_ns.fold(0.0, f64::max)
    }
}

fn numbered(fan_out: &FanOut) -> impl Iterator<Item = (&FanOut, usize)> {
    (0..fan_out.calls).map(move |call| (fan_out, call))
}

/// Of a request and of its response.
fn message_bytes(fan_out: &FanOut) -> (f64, f64) {
    let with_header = |bytes| f64::from(bytes + MESSAGE_HEADER_BYTES);
    (with_header(fan_out.request_bytes), with_header(fan_out.response_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    const FREE: HostCosts = HostCosts { call_ns: 0.0, sent_byte_ns: 0.0, received_byte_ns: 0.0 };
    const NO_COSTS: Costs = Costs { caller: FREE, leaf: FREE, one_way_ns: 0.0, link_gbit: 1e9 };

    fn fan_out(calls: usize, work_us: u32, response_bytes: u32) -> FanOut {
        let work_ns = work_us * 1000;
        FanOut { at_ns: 0, service: 0, calls, work_ns, request_bytes: 8, response_bytes }
    }

    /// On two leaves of two cores.
    fn slowest_ms(replicas: usize, fan_outs: &[FanOut], costs: &Costs) -> f64 {
        let fan_outs = fan_outs.to_vec();
        let burst = Burst { caller_cores: 1, leaves: 2, leaf_cores: 2, replicas, fan_outs };
        (burst.oracle_share(costs) * 200.0).round() / 10.0
    }

    #[test]
    fn it_cannot_split_a_handler_but_starts_the_long_ones_first() {
        assert_eq!(slowest_ms(1, &[fan_out(6, 3000, 0)], &NO_COSTS), 6.0);
        assert_eq!(slowest_ms(1, &[fan_out(80, 100, 0), fan_out(2, 4000, 0)], &NO_COSTS), 4.0);
    }

    #[test]
    fn it_uses_a_second_replica() {
        let fan_outs = [fan_out(1, 3000, 0); 3];
        assert_eq!(slowest_ms(1, &fan_outs, &NO_COSTS), 6.0);
        assert_eq!(slowest_ms(2, &fan_outs, &NO_COSTS), 3.0);
    }

    #[test]
    fn it_pays_for_the_link_the_round_trip_and_the_cores_at_both_ends() {
        let (fetch, slow) = ([fan_out(300, 0, 50_000)], HostCosts { call_ns: 10_000.0, ..FREE });
        assert_eq!(slowest_ms(1, &fetch, &Costs { link_gbit: 10.0, ..NO_COSTS }), 13.0);
        assert_eq!(slowest_ms(1, &fetch, &Costs { one_way_ns: 1e6, ..NO_COSTS }), 2.0);
        assert_eq!(slowest_ms(1, &fetch, &Costs { caller: slow, ..NO_COSTS }), 3.0);
        assert_eq!(slowest_ms(1, &[fan_out(400, 0, 0)], &Costs { leaf: slow, ..NO_COSTS }), 1.0);
    }

    #[test]
    fn it_keeps_the_link_and_the_cores_busy_together() {
        let fan_outs = [fan_out(400, 100, 0), fan_out(200, 0, 50_000)];
        assert!(slowest_ms(1, &fan_outs, &Costs { link_gbit: 10.0, ..NO_COSTS }) <= 10.1);
    }
}
