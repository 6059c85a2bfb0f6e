//! The same search beside recorders, with two endings that take longer than a warrant lasts.

use oncue_store::{Epoch, Latest, NewEpoch, WARRANT_WAIT};
use rand::prelude::*;

use super::Run;
use super::plan::{Cache, Plan};
use crate::recorders::{OUTSIDERS, Outsider, Recorders};
use crate::world::World;

pub(crate) const COUNTED: &str = "warrants, seconds beside a dead rack, seconds overruled";

pub(crate) fn run(seed: u64) -> [u64; 3] {
    let random = &mut StdRng::seed_from_u64(seed);
    let is_fit = |plan: &Plan| plan.replicas == 3 && !matches!(plan.cache, Cache::Volatile { .. });
    let plan = std::iter::repeat_with(|| Plan::draw(random.random())).find(is_fit).unwrap();
    let mut run = Run::new(plan);
    run.trial.world.recorders = Some(Recorders::new(&run.trial.world, random));
    run.strike_until_the_end(|world, _| {
        with_recorders(world, |recorders, world| recorders.strike(world, true, random))
    });
    if random.random() {
        let seconds = overrule(&mut run, random);
        return [run.trial.world.recorders.unwrap().warrants, 0, seconds];
    }
    with_recorders(&mut run.trial.world, |recorders, world| recorders.heal(world));
    let (_, mut world) = run.finish();
    let seconds = outlast_a_dead_rack(&mut world, random);
    [world.recorders.unwrap().warrants, seconds, 0]
}

fn with_recorders<T>(world: &mut World, work: impl FnOnce(&mut Recorders, &World) -> T) -> T {
    let mut recorders = world.recorders.take().unwrap();
    let result = work(&mut recorders, world);
    world.recorders = Some(recorders);
    result
}

/// The cluster is upgraded, and then loses a replica and a rack of recorders. The pair goes on.
fn outlast_a_dead_rack(world: &mut World, random: &mut StdRng) -> u64 {
    with_recorders(world, |recorders, world| {
        recorders.change_layout(true, random);
        recorders.heal(world);
    });
    world.run_ms(2_000);
    world.crash(world.roster.members.choose(random).unwrap().server as usize);
    let recorders = world.recorders.as_mut().unwrap();
    if recorders.layout().recorders.len() > 1 {
        recorders.lose_rack(random.random_range(0..OUTSIDERS));
    }
    world.run_ms(1_500);
    for _ in 0..50 {
        world.run_ms(100);
        let mut statuses =
            world.roster.members.iter().filter_map(|it| world.status(it.server as _));
        assert!(statuses.all(|it| it.ready), "a sound pair has stopped");
    }
    5
}

/// An operator trusts one replica, while the others are cut off from it and from the operator.
/// They keep whatever maps they had since the upgrade, and reach any of the outsiders, whose disks
/// and maps go back at any time.
fn overrule(run: &mut Run, random: &mut StdRng) -> u64 {
    let world = &mut run.trial.world;
    run.striker.heal(world);
    with_recorders(world, |recorders, world| {
        for index in 0..world.servers.len() {
            if !recorders.layout_of(index).is_upgraded {
                recorders.change_layout(true, random);
                recorders.tell_server(index);
            }
        }
    });
    world.run_ms(random.random_range(1..3_000));
    let newcomer = run.striker.record_moves(world);
    let chosen = world.roster.members.choose(random).unwrap().server as usize;
    let others = Vec::from_iter((0..world.servers.len()).filter(|&it| it != chosen));
    world.network.severed.extend(others.iter().flat_map(|&it| [(it, chosen), (chosen, it)]));
    let recorders = world.recorders.as_mut().unwrap();
    recorders.mend();
    for outsider in recorders.outsiders.iter_mut().filter(|_| random.random_bool(0.8)) {
        outsider.cut_from.insert(chosen);
    }
    world.run_ms(random.random_range(1..3_000));

    // Otherwise the first that is handed the epoch tells the pair, and no later fault matters.
    if random.random_bool(0.8) {
        let outsiders = &mut world.recorders.as_mut().unwrap().outsiders;
        outsiders.iter_mut().for_each(|it| it.cut_from.extend(&others));
    }
    let epoch = fence(world, (chosen, newcomer), random);
    // Their maps may be from a time when the chosen server was taken for dead.
    if run.plan.seed.is_multiple_of(3) {
        for &index in &others {
            world.crash(index);
            world.servers[index].written_off = Some(chosen as u32);
            world.start(index);
        }
    }
    for _ in 0..100 {
        for &index in &others {
            let serves = world.status(index).is_some_and(|it| it.ready && it.epoch < epoch);
            assert!(!serves, "{index} serves although it is overruled");
        }
        strike_outside_at_times(world, random);
        let outsider = world.recorders.as_mut().unwrap().outsiders.choose_mut(random).unwrap();
        if random.random_bool(0.3) && others.iter().all(|it| outsider.cut_from.contains(it)) {
            outsider.put_back(random);
            outsider.cut_from = [chosen].into();
        }
        if let Some(&index) = others.choose(random).filter(|_| random.random_bool(0.03))
            && world.status(index).is_some()
        {
            world.kill(index);
            world.start(index);
        }
    }
    10
}

/// What `trust` does before it begins an epoch.
fn fence(
    world: &mut World,
    (chosen, newcomer): (usize, Option<usize>),
    random: &mut StdRng,
) -> Epoch {
    let latest = (0..world.servers.len()).filter_map(|it| world.status(it));
    let epoch = latest.map(|it| it.latest_epoch).max().unwrap().next(0).unwrap();
    let seen = world.status(chosen).unwrap().log_end();
    while world.replica(chosen).await_epoch(NewEpoch { epoch, roster: None, seen }).is_pending() {
        world.run_ms(10);
    }
    if let Some(newcomer) = newcomer {
        world.servers[newcomer].handed_epoch = epoch;
        world.replica(newcomer).hear_of(Latest { epoch, ..Latest::default() });
    }
    hand_out(world, epoch, random);
    loop {
        for _ in 0..WARRANT_WAIT.as_millis().div_ceil(100) {
            strike_outside_at_times(world, random);
        }
        if hand_out(world, epoch, random) {
            return epoch;
        }
    }
}

/// Returns whether each had the epoch on its disk when it first answered. Half the calls are lost.
fn hand_out(world: &mut World, epoch: Epoch, random: &mut StdRng) -> bool {
    let (mut pending, mut had_all) = (Vec::from_iter(0..OUTSIDERS), true);
    while !pending.is_empty() {
        let outsiders = &mut world.recorders.as_mut().unwrap().outsiders;
        pending.retain(|&it| {
            let answer = random.random::<bool>().then(|| outsiders[it].take_epoch(epoch)).flatten();
            had_all &= answer != Some(false);
            answer != Some(true)
        });
        strike_outside_at_times(world, random);
        if random.random_bool(0.1) {
            world.recorders.iter_mut().flat_map(|it| &mut it.outsiders).for_each(Outsider::revive);
        }
    }
    had_all
}

fn strike_outside_at_times(world: &mut World, random: &mut StdRng) {
    if random.random_bool(0.1) {
        with_recorders(world, |recorders, world| recorders.strike(world, false, random));
    }
    world.run_ms(100);
}
