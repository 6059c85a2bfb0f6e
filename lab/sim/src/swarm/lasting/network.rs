//! A few hosts, and a wire that may lose what it is given.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use oncue_proto::{
    Arrival, Call, Direction, Ending, Machine, Replicas, Time, Transmit, address_of,
};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::host::{Host, METHODS, Order, Record, address, message};
use crate::Digest;

const ONE_WAY: Duration = Duration::from_micros(25);

pub(super) struct Network {
    pub(super) now: Time,
    pub(super) random: SmallRng,
    /// `None` for one that has died.
    pub(super) hosts: Vec<Option<Host>>,
    pub(super) is_cut_off: Vec<bool>,
    pub(super) loss: f64,
    /// The largest datagram that reaches each host.
    pub(super) datagram_bytes_max: Vec<usize>,
    pub(super) digest: Digest,
    records: Vec<Record>,
    /// Each datagram with when it arrives, its sender and its receiver.
    wire: VecDeque<(Time, usize, usize, Vec<u8>)>,
    transmit: Transmit,
}

impl Network {
    pub(super) fn new(seed: u64, hosts_max: usize) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let count = random.random_range(2..=hosts_max);
        Self {
            now: Time::from_nanos(1_000_000_000),
            hosts: (0..count).map(|_| Some(Host::new(count, &mut random))).collect(),
            is_cut_off: vec![false; count],
            loss: 0.0,
            datagram_bytes_max: vec![usize::MAX; count],
            digest: Digest::default(),
            records: Vec::new(),
            wire: VecDeque::new(),
            transmit: Transmit::default(),
            random,
        }
    }

    pub(super) fn living(&self) -> impl Iterator<Item = usize> {
        (0..self.hosts.len()).filter(|&host| self.hosts[host].is_some())
    }

    pub(super) fn pick_living(&mut self) -> usize {
        let living: Vec<_> = self.living().collect();
        living.into_iter().choose(&mut self.random).expect("two always live")
    }

    pub(super) fn pick_any(&mut self) -> usize {
        self.random.random_range(..self.hosts.len())
    }

    pub(super) fn host(&mut self, host: usize) -> &mut Host {
        self.hosts[host].as_mut().expect("it lives")
    }

    pub(super) fn restart(&mut self, host: usize) {
        self.hosts[host] = Some(Host::new(self.hosts.len(), &mut self.random));
        for record in self.records.iter_mut().filter(|it| it.from == host) {
            record.ending.get_or_insert(Ending::Timeout);
        }
    }

    pub(super) fn heal(&mut self) {
        self.loss = 0.0;
        self.is_cut_off.fill(false);
        self.hosts.iter_mut().flatten().for_each(|host| host.slowdown = Duration::ZERO);
    }

    pub(super) fn call(&mut self, from: usize, to: usize, order: Order) -> usize {
        let replicas = self.host(from).shards[to].clone();
        self.call_shard(from, replicas, order)
    }

    pub(super) fn call_shard(
        &mut self,
        from: usize,
        replicas: Arc<Replicas>,
        order: Order,
    ) -> usize {
        let (number, now) = (self.records.len(), self.now);
        let call = Call {
            replicas,
            first_replica: 0,
            stripe: 0,
            siblings: 0,
            method: METHODS[order.method],
            is_write: order.is_write(),
            payload: message(number, order.request_bytes),
            is_traced: false,
            started_at: now,
            deadline: now + order.timeout,
            priority: self.random.random_range(..u8::MAX),
            may_hedge: true,
            may_retry: true,
        };
        let key = self.host(from).caller.start_cancellable(now, call, number);
        self.records.push(Record { order, from, key, runs: 0, ending: None });
        number
    }

    pub(super) fn cancel_calls_of(&mut self, host: usize) {
        let caller = &mut self.hosts[host].as_mut().expect("it lives").caller;
        let own = self.records.iter().enumerate().filter(|(_, it)| it.from == host);
        own.for_each(|(call, record)| caller.cancel(record.key, &call));
    }

    pub(super) fn ending(&self, call: usize) -> Option<&Ending> {
        self.records[call].ending.as_ref()
    }

    /// Whether the handlers of `method`'s service at `to` have many megabytes of `from`'s requests,
    /// or of room for their responses.
    pub(super) fn is_waiting_for_much(&self, from: usize, to: usize, method: usize) -> bool {
        let handlers = self.hosts[to].iter().flat_map(|host| host.handlers.values());
        let own = handlers
            .map(|&call| &self.records[call])
            .filter(|it| it.from == from && it.order.method / 2 == method / 2);
        own.map(|it| it.order.request_bytes.max(it.order.response_bytes)).sum::<usize>() > 8 << 20
    }

    pub(super) fn demand_nothing_held(&self) -> Result<()> {
        for (number, host) in self.hosts.iter().enumerate() {
            let held = host.as_ref().map(Host::holdings).unwrap_or_default();
            ensure!(held == [0; 5], "host {number} is idle, and holds {held:?}");
        }
        Ok(())
    }

    pub(super) fn run_for(&mut self, time: Duration) -> Result<()> {
        let end = self.now + time;
        loop {
            let due = self.hosts.iter().flatten().map(Host::due_at);
            let due = due.chain(self.wire.front().map(|&(at, ..)| at));
            self.now = due.fold(end, Time::min).max(self.now);
            self.deliver();
            (0..self.hosts.len()).try_for_each(|host| self.step(host))?;
            if self.now == end {
                return Ok(());
            }
        }
    }

    fn deliver(&mut self) {
        while let Some((at, from, to, datagram)) = self.wire.pop_front_if(|it| it.0 <= self.now) {
            let Some(host) = &mut self.hosts[to] else { continue };
            let arrival = Arrival { remote: address(from), local: None, at, has_more: false };
            let machine: &mut dyn Machine = match address_of(&datagram).map(|it| it.direction) {
                Some(Direction::ToServer) => &mut host.server,
                _ => &mut host.caller,
            };
            machine.handle_datagram(at, arrival, &datagram);
        }
    }

    fn step(&mut self, from: usize) -> Result<()> {
        let Some(host) = &mut self.hosts[from] else { return Ok(()) };
        let (now, transmit) = (self.now, &mut self.transmit);
        host.step(now, &mut self.records)?;
        while host.server.poll_transmit(now, transmit) || host.caller.poll_transmit(now, transmit) {
            let IpAddr::V4(to) = transmit.remote.ip() else { unreachable!("all are IPv4") };
            let to = usize::from(to.octets()[3]);
            for datagram in transmit.datagrams() {
                self.digest.add(now.as_nanos(), [from, to], datagram);
                let is_cut_off = self.is_cut_off[from] || self.is_cut_off[to];
                let fits = datagram.len() <= self.datagram_bytes_max[to];
                if fits && !is_cut_off && !self.random.random_bool(self.loss) {
                    self.wire.push_back((now + ONE_WAY, from, to, datagram.to_vec()));
                }
            }
        }
        Ok(())
    }
}
