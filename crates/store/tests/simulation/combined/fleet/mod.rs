//! The same search in a fleet, with roll calls, recorders, repair, edits of the map and the
//! upgrade.
//!
//! Every machine reads the map as late as it likes. The shard moves only as the product's steward
//! asks, and its replicas hold a recovery election only when the product's roll call lets them.

mod calls;
mod endings;
mod machine;
mod operator;

use std::rc::Rc;

use rand::prelude::*;

pub(crate) use self::calls::Fleet;
use self::endings::Ending;
use self::machine::Folder;
use self::operator::Operator;
use super::Run;
use super::plan::Plan;
use super::strikes::Strike;
use crate::moves::Event;
use crate::world::World;

#[test]
fn any_mix_in_a_changing_fleet_gives_up_no_witness_and_stops_no_sound_shard() {
    crate::search("warrants, edits, tenths of endings that were put to the test", run);
}

#[test]
fn a_seed_repeats_its_run_in_a_fleet() {
    (0..4).for_each(|seed| assert_eq!(run(seed), run(seed)));
}

fn run(seed: u64) -> [u64; 3] {
    let random = &mut StdRng::seed_from_u64(seed);
    let is_fit = |plan: &Plan| plan.replicas == 3 && plan.has_appends;
    let mut plan = std::iter::repeat_with(|| Plan::draw(random.random())).find(is_fit).unwrap();
    plan.strikes.retain(|it| !matches!(it.0, Strike::Common(Event::Move | Event::CallOff)));
    // The fleet has its own recorders.
    (plan.has_stewards, plan.seconds) = (false, *[1, 5, 10].choose(random).unwrap());
    let (mut run, mut operator) = (Run::new(plan), Operator::new());
    let servers = *[3, 4, 4, 4, 5, 5, 6, 7, 9, 19, 21].choose(random).unwrap();
    run.trial.world.fleet = Some(Fleet::new(&run.trial.world, servers, random));
    let (command_odds, mut planned_at) = (*[0.0, 0.1, 0.3].choose(random).unwrap(), None);
    run.strike_until_the_end(|world, mover| {
        with_fleet(world, |fleet, world| {
            fleet.follow_mover(world, mover);
            if planned_at.replace(world.now.as_millis() / 200) != planned_at {
                strike(fleet, world, random);
                operator.plan(fleet, world, Some(mover));
                if random.random_bool(command_odds) {
                    operator.command((fleet, world), |_| true, random);
                }
            }
        });
    });
    // The last move may be settled, or cancelled by an epoch, while the run is being finished.
    with_fleet(&mut run.trial.world, |fleet, world| heal(fleet, world));
    let (_, mut world, mover) = run.finish_with_mover();
    with_fleet(&mut world, |fleet, world| fleet.follow_mover(world, &mover));
    world.run_ms(*[0, 500].choose(random).unwrap());
    // Each ending has most to find where the shard has a certain number of recorders.
    let weights = match world.fleet.as_ref().unwrap().home.map.unreleased().count() {
        ..=3 => [1, 0, 4],
        4 => [1, 2, 1],
        _ => [3, 2, 1],
    };
    let kind = *[0, 1, 2].choose_weighted(random, |&it| weights[it]).unwrap();
    let ending = Ending::new(&mut world, &mut operator, random);
    let is_tested = match kind {
        // A draw here would change the course of the seeds that have failed.
        0 => ending.put_old_disks_back(seed % 5 < 2),
        1 => ending.overrule(),
        _ => {
            ending.cut_power();
            true
        }
    };
    [world.fleet.unwrap().warrants, operator.edits, 10 * u64::from(is_tested)]
}

fn with_fleet<T>(world: &mut World, work: impl FnOnce(&mut Fleet, &mut World) -> T) -> T {
    let mut fleet = world.fleet.take().unwrap();
    let result = work(&mut fleet, world);
    world.fleet = Some(fleet);
    result
}

/// One fault or remedy. The other strikes stop and start the machines that have a replica.
fn strike(fleet: &mut Fleet, world: &World, random: &mut StdRng) {
    let machine = fleet.machines.choose_mut(random).unwrap();
    let is_outside = machine.replica.is_none();
    match random.random_range(0..12) {
        0 if is_outside => machine.process = None,
        1 | 2 if is_outside => machine.power_off(),
        3 if is_outside => {
            (machine.process, machine.folder) = (None, Folder::empty(Rc::clone(&fleet.home)))
        }
        4 => machine.is_disk_full = true,
        5 => machine.lags = true,
        6 => machine.is_cut_off = true,
        7 | 8 => mend(fleet, world),
        _ => {}
    }
}

fn mend(fleet: &mut Fleet, world: &World) {
    for machine in &mut fleet.machines {
        (machine.is_disk_full, machine.lags, machine.is_cut_off) = (false, false, false);
        if machine.replica.is_none() {
            machine.start(world.now);
        }
    }
}

/// If every recorder has lost its disk, an operator says that the shard's own are no old copies.
fn heal(fleet: &mut Fleet, world: &World) {
    mend(fleet, world);
    fleet.machines.iter_mut().for_each(|it| it.folder.has_lost_records = false);
}
