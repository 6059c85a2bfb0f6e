//! One shard and its clients, a millisecond at a time. The seed decides everything.

use std::time::Duration;

use oncue_store::wire::Known;
use oncue_store::{Answer, Ending, NewEpoch, Replica, Roster, Status, Time};
use rand::prelude::*;

use crate::clients::Clients;
use crate::combined::fleet::Fleet;
use crate::copies::Copies;
use crate::disk::Disk;
use crate::network::{Network, Packet};
use crate::recorders::Recorders;
use crate::rules::Rules;
use crate::server::Server;
use crate::steward::Steward;

pub(crate) struct World {
    pub(crate) now: Time,
    pub(crate) random: StdRng,
    pub(crate) network: Network,
    pub(crate) servers: Vec<Server>,
    pub(crate) clients: Clients,
    pub(crate) copies: Copies,
    /// `None` once a test has gone beyond the promises, to make two logs.
    pub(crate) rules: Option<Rules>,
    /// Those that can reach the shard.
    pub(crate) stewards: Vec<Steward>,
    /// With them, the replicas need warrants.
    pub(crate) recorders: Option<Recorders>,
    /// The machines round the shard, with their maps, records and roll calls.
    pub(crate) fleet: Option<Fleet>,
    /// The one in the map.
    pub(crate) roster: Roster,
    /// The share of crashes that end only the process, so that the next can prove its disk current.
    pub(crate) proof_odds: f64,
    /// The nonce of every epoch, and so the founding.
    nonce: u32,
    /// Each forced epoch skips so many numbers, as if the recorders knew of many lost versions.
    pub(crate) skipped_epochs: u32,
    /// If set, it gets a copy of each envelope that arrives.
    pub(crate) overheard: Option<Vec<Packet>>,
    /// The same for answers, with their tickets.
    pub(crate) answers: Option<Vec<(u64, Answer)>>,
}

impl World {
    /// A new shard that has formed and taken some writes.
    pub(crate) fn new(seed: u64, replicas: usize) -> Self {
        let mut world = Self::unformed(seed, replicas);
        world.settle();
        world.run_ms(300);
        world
    }

    pub(crate) fn unformed(seed: u64, replicas: usize) -> Self {
        Self::of_founding(seed, replicas, 0)
    }

    pub(crate) fn of_founding(seed: u64, replicas: usize, nonce: u32) -> Self {
        Self::found(seed, replicas, nonce, None)
    }

    /// Its own clients keep still, since they expect nothing to be lost.
    pub(crate) fn volatile(seed: u64, replicas: usize, quota_bytes: u64) -> Self {
        let mut world = Self::found(seed, replicas, 0, Some(quota_bytes));
        (world.clients.writing, world.clients.reading) = (false, false);
        world
    }

    fn found(seed: u64, replicas: usize, nonce: u32, quota_bytes: Option<u64>) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let server = |rank| Server { quota_bytes, ..Server::new(rank, replicas) };
        let servers = (0..replicas).map(server).collect();
        let clients = Clients::new(replicas, &mut random);
        let (network, roster) = (Network::default(), Roster::founding(0..replicas as u32));
        let mut world = Self {
            now: Time::ZERO,
            random,
            network,
            servers,
            clients,
            copies: Copies::new(0, seed, true),
            rules: Some(Rules::default()),
            stewards: Vec::new(),
            recorders: None,
            fleet: None,
            roster,
            proof_odds: 0.0,
            nonce,
            skipped_epochs: 0,
            overheard: None,
            answers: None,
        };
        (0..replicas).for_each(|rank| world.start(rank));
        world.force(0);
        world
    }

    /// Gives this world another future than its twin's, whose servers it may then be given.
    pub(crate) fn fork(&mut self, seed: u64) {
        (self.random, self.rules) = (StdRng::seed_from_u64(!seed), None);
    }

    pub(crate) fn start(&mut self, rank: usize) {
        if self.servers[rank].process.is_none() {
            self.servers[rank].start(self.now, &mut self.random);
            self.stewards.iter().for_each(|it| it.tell(&mut self.servers[rank], false));
        }
    }

    pub(crate) fn crash(&mut self, rank: usize) {
        let has_proof = self.proof_odds > 0.0 && self.random.random_bool(self.proof_odds);
        let server = &mut self.servers[rank];
        server.has_proof = if server.process.is_some() { has_proof } else { server.has_proof };
        server.crash(&mut self.random);
    }

    /// Ends the process alone, as `kill -9` does.
    pub(crate) fn kill(&mut self, rank: usize) {
        self.crash(rank);
        self.servers[rank].has_proof = true;
    }

    /// Crashes a server, and gives it another disk.
    pub(crate) fn swap_disk(&mut self, rank: usize, disk: Disk) {
        self.crash(rank);
        (self.servers[rank].disk, self.servers[rank].has_proof) = (disk, false);
    }

    /// What an operator does to found the shard, or to force it to go on from this server's log.
    pub(crate) fn force(&mut self, index: usize) {
        let latest = self.servers.iter().map(|server| server.epoch).max().unwrap();
        let (epoch, status) = (latest.next(self.nonce).unwrap(), self.status(index).unwrap());
        let epoch = oncue_store::Epoch { number: epoch.number + self.skipped_epochs, ..epoch };
        let (recorded, wish) = self.servers[index].map;
        let map = (wish.map_or(recorded, |wish| status.roster.cancelling(wish, epoch)), None);
        let (clock, seen) = (self.clock(index), status.log_end());
        let order = NewEpoch { epoch, roster: Some(map.0), seen };
        let outcome = self.replica(index).begin_epoch(order, clock);
        if outcome.is_pending() {
            // An operator gives the order again.
            self.run_ms(100);
            return self.force(index);
        }
        assert_eq!(outcome, Ok(()).into());
        self.roster = map.0;
        for server in &mut self.servers {
            server.epoch = epoch;
            server.take_map(map);
        }
    }

    pub(crate) fn replica(&mut self, rank: usize) -> &mut Replica {
        &mut self.servers[rank].process.as_mut().expect("it runs").replica
    }

    /// What a client with the latest map knows.
    pub(crate) fn known(&self) -> Known {
        Known::new(self.servers[0].epoch, self.roster.version)
    }

    pub(crate) fn clock(&self, rank: usize) -> Time {
        self.now + self.servers[rank].clock_offset
    }

    pub(crate) fn status(&self, rank: usize) -> Option<Status> {
        self.servers[rank].process.as_ref().map(|process| process.replica.status(self.clock(rank)))
    }

    pub(crate) fn run_ms(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            self.now += Duration::from_millis(1);
            while let Some((to, packet)) = self.network.receive(self.now) {
                match packet {
                    Packet::Answer { ticket, answer } => {
                        self.answers.iter_mut().for_each(|all| all.push((ticket, answer.clone())));
                        self.clients.deliver(ticket, answer)
                    }
                    Packet::Envelope { to, .. } => {
                        self.overheard.iter_mut().for_each(|copies| copies.push(packet.clone()));
                        self.servers[to].deliver(packet, self.now);
                    }
                    packet => {
                        let to = self.believed_holder(to);
                        self.servers[to].deliver(packet, self.now);
                    }
                }
            }
            self.stewards.iter_mut().for_each(|it| it.step(&mut self.servers, self.now));
            self.recorders.iter_mut().for_each(|it| it.step(&mut self.servers, self.now));
            self.fleet.iter_mut().for_each(|it| it.step(&mut self.servers, self.now));
            for index in 0..self.servers.len() {
                self.servers[index].step(self.now, &mut self.network, &mut self.random);
                self.rules.iter_mut().for_each(|rules| rules.check(&self.servers, index));
            }
            let wanted = self.wanted();
            self.copies.step(&mut self.servers, &wanted, self.now);
            self.clients.step(
                self.now,
                (&self.servers, &mut self.copies),
                &mut self.network,
                &mut self.random,
            );
        }
    }

    /// The server that a client takes to hold a rank. Once ranks move, it is often wrong.
    fn believed_holder(&mut self, rank: usize) -> usize {
        let holder = self.roster.members[rank].server as usize;
        if self.servers.len() <= 3 || self.random.random_bool(0.7) {
            return holder;
        }
        let claims = |server: &Server| server.rank == rank && server.process.is_some();
        let claimants = (0..self.servers.len()).filter(|&index| claims(&self.servers[index]));
        claimants.choose(&mut self.random).unwrap_or(holder)
    }

    /// Runs until `done`, and says how long that took.
    pub(crate) fn run_until(&mut self, what: &str, done: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now;
        while !done(self) {
            if self.now > start + Duration::from_secs(15) {
                let statuses: Vec<_> =
                    (0..self.servers.len()).map(|rank| self.status(rank)).collect();
                panic!("never happened: {what}\n{statuses:?}");
            }
            self.run_ms(1);
        }
        self.now - start
    }

    /// Runs until a write that is sent from now on is saved.
    pub(crate) fn await_write(&mut self) -> Duration {
        let first = self.clients.sent.len();
        self.run_until("a write is saved", |world| world.saved_since(first) > 0)
    }

    pub(crate) fn saved_since(&self, first: usize) -> usize {
        self.clients.sent[first..]
            .iter()
            .filter(|sent| matches!(sent.ending, Some((Ending::Saved(_), _))))
            .count()
    }

    /// Runs until every replica that runs is ready.
    pub(crate) fn settle(&mut self) -> Duration {
        self.run_until("all are ready", |world| {
            (0..world.servers.len())
                .filter_map(|rank| world.status(rank))
                .all(|status| status.ready)
        })
    }

    /// Demands progress, lets stragglers arrive, and checks every write against every replica.
    pub(crate) fn check(&mut self) {
        self.settle();
        self.await_write();
        self.clients.writing = false;
        self.run_ms(5_100);
        for server in self.servers.iter().filter(|server| server.process.is_some()) {
            self.clients.check_endings(&server.readable_view(self.now).expect("it is still ready"));
        }
        self.copies.readable_views(self.now).for_each(|view| self.clients.check_endings(&view));
    }
}
