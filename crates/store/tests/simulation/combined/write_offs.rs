//! The same search, while an operator writes off servers that are dead, cut off or even well.
//!
//! A server that is written off is the one bad disk. Each seed ends with a death for good.

use oncue_store::Problem;
use rand::prelude::*;

use super::Run;
use super::plan::{Cache, Plan};
use crate::moves::Mover;
use crate::world::World;

pub(crate) const COUNTED: &str = "write-offs, and replicas that went on beside a dead one";

pub(crate) fn run(seed: u64) -> [u64; 2] {
    run_changed(seed, |_| {})
}

fn run_changed(seed: u64, change: fn(&mut Plan)) -> [u64; 2] {
    let random = &mut StdRng::seed_from_u64(seed);
    let is_fit = |plan: &Plan| plan.replicas == 3 && !matches!(plan.cache, Cache::Volatile { .. });
    let mut plan = std::iter::repeat_with(|| Plan::draw(random.random())).find(is_fit).unwrap();
    change(&mut plan);
    let (has_appends, mut run, mut write_offs) = (plan.has_appends, Run::new(plan), 0);
    run.strike_until_the_end(|world, mover| write_offs += strike(world, mover, random));
    tell(&mut run.trial.world, None, |_| true);
    let (_, mut world) = run.finish();
    world.clients.writing = has_appends;
    let survivors = outlive_a_server(&mut world, random);
    if has_appends {
        world.check();
    }
    [write_offs, survivors]
}

fn tell(world: &mut World, written_off: Option<usize>, mut hears: impl FnMut(usize) -> bool) {
    for (_, server) in world.servers.iter_mut().enumerate().filter(|it| hears(it.0)) {
        server.written_off = written_off.map(|it| it as u32);
        server.take_map(server.map);
    }
}

fn involved(mover: &Mover) -> Vec<usize> {
    let (roster, wish) = mover.map();
    roster.members.into_iter().chain(wish.map(|it| it.to)).map(|it| it.server as usize).collect()
}

fn strike(world: &mut World, mover: &mut Mover, random: &mut StdRng) -> u64 {
    if random.random_bool(0.05) {
        tell(world, None, |_| true);
    }
    if !random.random_bool(0.2) {
        return 0;
    }
    let index = *mover.bad_disk.get_or_insert(*involved(mover).choose(random).unwrap());
    tell(world, Some(index), |_| random.random_bool(0.8));
    let others = (0..world.servers.len()).filter(|&it| it != index);
    match random.random_range(0..3) {
        0 => world.crash(index),
        1 => world.network.severed.extend(others.flat_map(|it| [(it, index), (index, it)])),
        _ => {}
    }
    1
}

/// One server dies, perhaps in a move, and any of the others crash. They go on, and replace it.
/// Returns how many went on.
fn outlive_a_server(world: &mut World, random: &mut StdRng) -> u64 {
    let mut mover = Mover::new(world);
    if random.random() {
        mover.begin(world, random.random_range(0..3));
        mover.tell_all(world);
        world.run_ms(random.random_range(0..150));
    }
    let involved = involved(&mover);
    let dead = involved[random.random_range(0..involved.len())];
    outlive(world, mover, dead, random)
}

fn outlive(world: &mut World, mut mover: Mover, dead: usize, random: &mut StdRng) -> u64 {
    let mut others = involved(&mover);
    others.swap_remove(others.iter().position(|&it| it == dead).unwrap());
    world.crash(dead);
    world.run_ms(*[0, 5, 500].choose(random).unwrap());
    others.iter().filter(|_| random.random_bool(0.7)).for_each(|&index| world.crash(index));
    others.iter().for_each(|&index| world.start(index));
    world.run_ms(random.random_range(0..1_000));
    tell(world, Some(dead), |_| true);
    if let Some(wish) = mover.map().1 {
        mover.call_off();
        mover.tell_all(world);
        world.run_ms(5_000);
        // In a move's last step, the new roster needs both stayers or a newcomer that is ready.
        let needs_operator = |&it: &usize| {
            let problem = world.status(it).and_then(|it| it.problem);
            matches!(
                problem,
                Some(Problem::DisksLost(_) | Problem::WaitingFor(_) | Problem::Unconfirmed(_))
            )
        };
        if others.iter().any(needs_operator) {
            assert_ne!(world.servers[dead].rank, wish.rank, "both stayers are left");
            // It must be that server that they wait for.
            world.start(dead);
            tell(world, None, |_| true);
            mover.await_settled(world);
            world.settle();
            return 0;
        }
        mover.await_settled(world);
    }
    world.settle();
    if let Some(rank) = world.roster.members.iter().position(|it| it.server as usize == dead) {
        mover.begin(world, rank);
        mover.tell_all(world);
        mover.await_settled(world);
        world.settle();
    }
    2
}

/// The search meets a move's last step in only one seed of a thousand.
#[test]
fn a_shard_whose_stayer_dies_as_a_move_ends_goes_on_or_waits_for_just_that_one() {
    let mut waits = 0;
    for seed in 0..96 {
        let [(mut twin, _), (mut world, mover)] = [(); 2].map(|()| {
            let mut world = World::new(seed, 3);
            let mut mover = Mover::new(&world);
            mover.begin(&mut world, 2);
            mover.tell_all(&mut world);
            (world, mover)
        });
        let took = twin.run_until("it moves", |it| it.status(0).unwrap().roster != it.roster);
        world.run_ms((took.as_millis() as u64).saturating_sub(seed / 2 % 8));
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        waits += u64::from(outlive(&mut world, mover, seed as usize % 2, random) == 0);
        world.check();
    }
    assert!(waits > 0, "no death came in the last step");
}

#[test]
fn a_shard_goes_on_when_a_server_that_died_in_its_move_is_written_off() {
    // It failed with all the servers near each other.
    run_changed(3_006_243_682, |plan| plan.distances = Default::default());
}

#[test]
fn a_start_whose_disk_names_only_the_written_off_server_is_confirmed_by_the_other() {
    let mut world = World::new(0, 3);
    world.network.severed.extend([(1, 2), (2, 1)]);
    world.replica(1).prepare_to_stop();
    world.run_ms(100);
    world.kill(1);
    world.crash(0);
    world.network.severed.clear();
    world.start(1);
    world.run_ms(3_000);
    assert!(!world.status(1).unwrap().ready, "only the dead server could vouch for it");
    tell(&mut world, Some(0), |_| true);
    world.check();
}
