//! The calls of a page.

use std::time::Duration;

use rand::Rng;
use rand_distr::Exp1;

use super::{Key, Plan, Purpose};
use crate::payload::{ComputeRequest, Pattern, REQUEST_HEADER_BYTES};
use crate::workload::{Distribution, ServiceKind};

const PACKET_BYTES: usize = 1500;

/// One call, as drawn.
#[derive(Clone, Copy, Debug)]
pub struct Call {
    /// An index into the workload's services.
    pub service: usize,
    /// Which of that service's shards.
    pub shard: usize,
    /// What it asks.
    pub operation: Operation,
}

impl Call {
    /// Whether its request takes more than a packet.
    pub fn is_large(&self) -> bool {
        matches!(self.operation, Operation::Compute(request) if request.body.bytes > PACKET_BYTES)
    }
}

/// What a call asks.
#[derive(Clone, Copy, Debug)]
pub enum Operation {
    /// A cache's value. Only a peer is told these nanoseconds of work: oncue's reads are a user's,
    /// so its servers [draw their own](Plan::read_work_ns).
    Read(Key, u32),
    /// That a cache save a new value.
    Write(Key),
    /// A function of this request.
    Compute(ComputeRequest),
}

impl Plan {
    /// Replaces `calls` with those of a page that starts at `at_ns`.
    pub fn draw_page(&self, at_ns: u64, random: &mut impl Rng, calls: &mut Vec<Call>) {
        calls.clear();
        for service in 0..self.workload.services.len() {
            let count = (self.calls_per_page(service, at_ns) + random.random::<f64>()) as usize;
            calls.extend((0..count).map(|_| self.draw_call(service, at_ns, random)));
        }
    }

    /// One call to `service` that starts at `at_ns`.
    pub fn draw_call(&self, service: usize, at_ns: u64, random: &mut impl Rng) -> Call {
        let ServiceKind::Cache(cache) = &self.workload.services[service].kind else {
            let shard = random.random_range(0..self.size.servers);
            return self.draw_read_of_shard(service, shard, None, random);
        };
        let key = self.draw_key(service, at_ns, random);
        if random.random_bool(cache.write_fraction) {
            return self.write_of(key);
        }
        let operation = Operation::Read(key, self.draw_work_ns(service, random));
        Call { service, shard: key.shard(), operation }
    }

    /// As [`Self::draw_call`], but never a write.
    pub(super) fn draw_read(&self, service: usize, at_ns: u64, random: &mut impl Rng) -> Call {
        let mut calls = std::iter::repeat_with(|| self.draw_call(service, at_ns, random));
        calls.find(|call| !matches!(call.operation, Operation::Write(_))).expect("it has no end")
    }

    /// A write to a cache.
    pub(super) fn draw_write(&self, service: usize, at_ns: u64, random: &mut impl Rng) -> Call {
        self.write_of(self.draw_key(service, at_ns, random))
    }

    /// A slice's server is sent only the writes of the shard that it leads.
    fn write_of(&self, key: Key) -> Call {
        let key = if self.size.whole_pages { key } else { key.in_shard(0) };
        Call { service: key.service(), shard: key.shard(), operation: Operation::Write(key) }
    }

    /// Draws how long before the run one of so many `clients` last wrote to the shard of `key`, had
    /// the load always been as it is. `None` if that is never.
    pub fn last_written(&self, key: Key, (client, clients): (u32, usize)) -> Option<Duration> {
        let service = key.service();
        let per_page = self.workload.services[service].calls_per_page * self.write_share(service);
        let per_second = self.pages_per_second() * per_page / (clients * self.size.shards) as f64;
        let mut random = self.random(Purpose::LastWrite, key.shard_id().into(), client.into());
        Duration::try_from_secs_f64(random.sample::<f64, _>(Exp1) / per_second).ok()
    }

    /// Of a service's calls.
    pub(super) fn write_share(&self, service: usize) -> f64 {
        match &self.workload.services[service].kind {
            ServiceKind::Cache(cache) => cache.write_fraction,
            ServiceKind::Compute(_) => 0.0,
        }
    }

    /// A read or a compute call, to a given shard.
    pub(super) fn draw_read_of_shard(
        &self,
        service: usize,
        shard: usize,
        request_bytes: Option<&Distribution>,
        random: &mut impl Rng,
    ) -> Call {
        let work_ns = self.draw_work_ns(service, random);
        let operation = match &self.workload.services[service].kind {
            ServiceKind::Cache(_) => {
                Operation::Read(self.draw_key_of_shard(service, shard, random), work_ns)
            }
            ServiceKind::Compute(sizes) => {
                let bytes = request_bytes.unwrap_or(&sizes.request_bytes).sample_count(random);
                Operation::Compute(ComputeRequest {
                    work_ns,
                    response_bytes: sizes.response_bytes.sample_count(random) as u32,
                    body: Pattern { seed: random.random(), bytes: bytes.max(REQUEST_HEADER_BYTES) },
                })
            }
        };
        Call { service, shard, operation }
    }

    /// The work of a read of `service` that is served at `at_ns`.
    pub fn read_work_ns(&self, service: usize, at_ns: u64) -> u32 {
        self.draw_work_ns(service, &mut self.random(Purpose::ReadWork, service as u64, at_ns))
    }

    fn draw_work_ns(&self, service: usize, random: &mut impl Rng) -> u32 {
        (self.workload.services[service].work_us.sample(random) * 1e3) as u32
    }

    pub(super) fn calls_per_page(&self, service: usize, at_ns: u64) -> f64 {
        self.workload.services[service].calls_per_page * self.surge(Some(service), at_ns)
    }
}
