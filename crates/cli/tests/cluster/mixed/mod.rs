//! Every feature at once, on the shipped programs, with all that the clients saw checked.
//!
//! Native and memcached clients use a durable, a full, a flushed and a volatile cache. In each
//! round a fault strikes while an operator's command runs, and another strikes a gRPC server that a
//! host forwards to. A third strikes a gRPC gateway, whose pages call that server and read the
//! caches, and a fourth a leaf that takes batches. Streams pass through that gateway and that host.
//! Where there are read copies, their number changes meanwhile too. For more rounds, and other
//! pairs:
//!
//! ```text
//! ONCUE_ROUNDS=50 cargo test -p oncue-cli --test cluster mixed -- --nocapture
//! ```

mod batched;
mod clients;
mod faults;
mod flood;
mod forwarded;
mod journal;
mod load;
mod operator;
mod paged;
mod releases;
mod rivals;
mod streamed;

use std::time::Duration;

use oncue_testing::{Need, require};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use self::batched::Batched;
use self::faults::{FAULTS, Fault, Machines};
use self::forwarded::Forwarded;
use self::load::Load;
use self::operator::CHORES;
use self::paged::Paged;
use self::rivals::Rivals;
use self::streamed::Streamed;
use crate::read_copies::await_answers_of_copies;
use crate::support::Cluster;

#[test]
fn every_feature_keeps_its_promises_through_faults_with_the_map_in_a_file() {
    mix(&["--servers", "4"], |_| {}, &FAULTS);
}

#[test]
fn every_feature_keeps_its_promises_through_faults_with_the_map_in_etcd() {
    if require(Need::Etcd) {
        mix(&["--servers", "5", "--etcd"], |_| {}, &FAULTS);
    }
}

#[test]
fn every_feature_keeps_its_promises_with_read_copies_and_the_map_in_a_file() {
    mix(&["--servers", "6", "--copies", "6"], |_| {}, &FAULTS);
}

#[test]
fn every_feature_keeps_its_promises_with_read_copies_and_the_map_in_etcd() {
    if require(Need::Etcd) {
        mix(&["--servers", "7", "--copies", "5", "--etcd"], |_| {}, &FAULTS);
    }
}

#[test]
fn every_feature_keeps_its_promises_beside_a_recorder_and_while_dead_servers_are_drained() {
    let faults = [&FAULTS[..], &[Fault::PowerCutAndDrain; 2]].concat();
    mix(&["--servers", "6"], operator::turn_the_last_into_a_recorder, &faults);
}

fn mix(flags: &[&str], prepare: fn(&Cluster), faults: &[Fault]) {
    let has_copies = flags.contains(&"--copies");
    let (mut random, folder) = (oncue_faults::random(), tempfile::tempdir().unwrap());
    let cluster = Cluster::start(folder.path(), &[flags, &["--shards", "4"]].concat());
    prepare(&cluster);
    operator::add_caches(&cluster);
    if has_copies {
        operator::insist(&cluster, "cluster copies 5");
    }
    let mut machines = Machines::take_over(&cluster);
    let load = Load::start(&cluster, &mut machines, &mut random);
    let (operator, rivals) = (load.operator(), Rivals::new(&mut machines));
    let mut batched = Batched::start();
    let mut forwarded =
        require(Need::Grpcio).then(|| Forwarded::start(folder.path().join("secret")));
    let mut paged = forwarded.as_ref().map(|it| Paged::start(&cluster, &it.site, &load.journals));
    let sites = forwarded.as_ref().zip(paged.as_ref());
    let streamed = sites.map(|(it, paged)| Streamed::start(&it.site, paged.address));

    let rounds = std::env::var("ONCUE_ROUNDS").map_or(faults.len(), |it| it.parse().unwrap());
    let (mut faults, mut chores) = (faults.to_vec(), CHORES);
    for round in 0..rounds {
        let (fault, chore) =
            (deal(&mut faults, round, &mut random), deal(&mut chores, round, &mut random));
        println!("round {round}: {fault:?} during {chore:?}");
        rivals.write_through(fault, || {
            std::thread::scope(|scope| {
                let (operator, mut own) = (&operator, SmallRng::from_rng(&mut random));
                scope.spawn(move || operator.carry_out(chore, &mut own));
                if has_copies {
                    let mut own = SmallRng::from_rng(&mut random);
                    scope.spawn(move || operator.change_copies(&mut own));
                }
                forwarded.as_mut().map(|it| scope.spawn(|| it.suffer_a_fault()));
                scope.spawn(|| batched.suffer_a_fault());
                paged.as_mut().map(|it| scope.spawn(|| it.suffer_a_fault()));
                std::thread::sleep(Duration::from_millis(random.random_range(0..600)));
                machines.inflict(fault, &mut random);
            })
        });
        load.await_progress(&mut machines);
        paged.iter_mut().for_each(Paged::await_progress);
        streamed.iter().for_each(Streamed::await_progress);
        if has_copies {
            await_answers_of_copies(&cluster, 100, || machines.assert_running());
        }
    }
    streamed.into_iter().zip(&forwarded).for_each(|(streamed, it)| streamed.check(&it.site));
    let paged_writes = paged.zip(forwarded.as_ref()).map(|(paged, it)| paged.finish(&it.site));
    load.assert_no_error_passes_for_a_miss();
    load.check();
    batched.check();
    forwarded.zip(paged_writes).into_iter().for_each(|(it, writes)| it.check(&writes));
}

/// Gives each once, in a new order, before it gives any again.
fn deal<T: Copy>(deck: &mut [T], round: usize, random: &mut SmallRng) -> T {
    if round.is_multiple_of(deck.len()) {
        deck.shuffle(random);
    }
    deck[round % deck.len()]
}
