//! Two foundings of one shard, whose servers have the same names and addresses.

use oncue_store::{Epoch, Latest, Member, Problem, Roster};
use rand::prelude::*;

use crate::disk::Disk;
use crate::faults::{self, Faults};
use crate::moves::Mover;
use crate::network::Packet;
use crate::world::World;

/// It rules out every replica.
const FOREIGN: Latest = {
    let epoch = Epoch { number: 3, nonce: 9, founding: 2 };
    Latest {
        roster: Roster { version: 5, members: [Member { server: 0, since: 5 }; 3], epoch },
        epoch,
    }
};

fn formed(seed: u64, founding: u32) -> World {
    let mut world = World::of_founding(seed, 3, founding);
    world.overheard = Some(Vec::new());
    world.settle();
    world
}

/// Gives `to` the envelopes that `from` has sent, and what a witness would say. Returns how many.
fn cross(from: &mut World, to: &mut World) -> u64 {
    let (packets, now) = (from.overheard.replace(Vec::new()).unwrap(), to.now);
    for packet in &packets {
        let &Packet::Envelope { to: index, .. } = packet else { unreachable!() };
        to.servers[index % 3].deliver(packet.clone(), now);
    }
    let witness = from.random.random_range(0..from.servers.len());
    if let Some(status) = from.status(witness) {
        let latest = Latest { roster: status.roster, epoch: status.latest_epoch };
        let processes = to.servers.iter_mut().filter_map(|server| server.process.as_mut());
        processes.for_each(|process| process.replica.hear_of(latest));
    }
    packets.len() as u64
}

/// The former shard has a later epoch and moves on, and the new one has its own faults.
fn run(seed: u64) -> [u64; 2] {
    let (mut former, mut new) = (formed(!seed, 2), formed(seed, [1, 3][seed as usize % 2]));
    former.force(0);
    former.settle();
    let (mut mover, mut faults, mut crossed) = (Mover::new(&former), Faults::default(), 0);
    while new.now.as_secs() < 3 {
        mover.strike(&mut former);
        faults.strike(&mut new);
        for _ in 0..new.random.random_range(0..10) {
            former.run_ms(10);
            new.run_ms(10);
            crossed += cross(&mut former, &mut new);
            cross(&mut new, &mut former);
        }
        for status in (0..3).filter_map(|rank| new.status(rank)) {
            assert_eq!((status.latest_epoch, status.roster), (new.servers[0].epoch, new.roster));
        }
    }
    faults::heal(&mut new);
    new.check();
    [crossed, new.saved_since(0) as u64]
}

#[test]
fn random_faults_beside_another_founding_break_no_promise() {
    crate::search("envelopes of the other founding, saved", run);
}

#[test]
fn an_empty_replica_forgets_what_it_heard_of_another_founding_once_its_map_names_one() {
    let mut world = formed(1, 1);
    let epoch = std::mem::take(&mut world.servers[2].epoch);
    world.swap_disk(2, Disk::default());
    world.start(2);
    world.replica(2).hear_of(FOREIGN);
    world.run_ms(500);
    assert_eq!(world.status(2).unwrap().problem, Some(Problem::RuledOut));
    world.replica(2).handle_epoch(epoch);
    world.check();
}

#[test]
fn a_replica_takes_nothing_from_the_map_of_another_founding() {
    let mut world = formed(1, 1);
    world.replica(2).handle_epoch(FOREIGN.epoch);
    world.replica(2).handle_map(FOREIGN.roster, None);
    world.run_ms(1_500);
    let status = world.status(2).unwrap();
    assert_eq!((status.roster, status.problem), (world.roster, Some(Problem::ForeignMap)));
    let epoch = world.servers[2].epoch;
    world.replica(2).handle_epoch(epoch);
    world.check();
}
