//! The protocol's machines, behind the encryption.
//!
//! One server has two callers. The sound one's datagrams are only lost, repeated and reordered, and
//! it is held to every promise. Anything at all is said on the broken one's sessions, in both
//! directions. Nothing may panic, spin, or stay held once everyone has gone.

mod forgery;
mod workers;
mod world;

use std::time::Duration;

use arbitrary::{Arbitrary, Unstructured};
use oncue_proto::{Grants, Keys, Prefix, Settings, VERSION_OFFSET, WIRE_VERSION};

use self::forgery::{Forgery, Number};
use self::world::{BROKEN, World};

/// These keep a run short, so that the search gets through many.
const STEPS_MAX: usize = 200;
const DATAGRAMS_MAX: usize = 300;

#[derive(Arbitrary)]
enum Step {
    Call {
        is_broken: bool,
        is_write: bool,
        request: Size,
        response: Size,
    },
    Cancel {
        call: u8,
    },
    /// Delivers all that is on the wire, in order.
    Flow,
    Deliver {
        datagram: u8,
        is_kept: bool,
    },
    Lose {
        datagram: u8,
    },
    Forge {
        is_to_server: bool,
        forgery: Forgery,
    },
    Finish {
        job: u8,
        refusal: Option<bool>,
    },
    Wait {
        micros: Number,
    },
    Queue {
        start_us: u16,
    },
    Restart,
    /// Sockets fall behind, or catch up.
    Backlog,
}

/// Mostly small, and up to two windows.
#[derive(Arbitrary, Clone, Copy)]
struct Size(u8);

impl Size {
    fn bytes(self) -> usize {
        usize::from(self.0).pow(3) / 128
    }
}

/// The first byte chooses the settings, and the rest are steps.
pub(crate) fn run(input: &[u8]) {
    play(input).into_iter().for_each(World::assert_drains);
}

fn play(input: &[u8]) -> Option<World> {
    let (&choice, steps) = input.split_first()?;
    let choice = usize::from(choice);
    let mut world = World::new(Settings {
        grants: [Grants::Cpu, Grants::Size, Grants::SizeEarly, Grants::None][choice % 4],
        mtu: [1500, 576, 9216, 1280][choice / 4 % 4],
        port_buffer_bytes: [512 << 10, 64 << 10][choice / 16 % 2],
        prefix: [Prefix::Adaptive, Prefix::Fixed][choice / 32 % 2],
        ..Settings::default()
    });
    let mut steps = Unstructured::new(steps);
    for _ in 0..STEPS_MAX {
        let Some(Ok(step)) = (!steps.is_empty()).then(|| steps.arbitrary()) else { break };
        take(&mut world, step);
        world.settle();
        if world.datagrams_sent() > DATAGRAMS_MAX {
            break;
        }
    }
    Some(world)
}

fn take(world: &mut World, step: Step) {
    match step {
        Step::Call { is_broken, is_write, request, response } => {
            world.call(is_broken.into(), is_write, (request.bytes(), response.bytes()));
        }
        Step::Cancel { call } => world.cancel(call.into()),
        Step::Flow => world.flow(),
        Step::Deliver { datagram, is_kept } => world.deliver(datagram.into(), is_kept),
        Step::Lose { datagram } => drop(world.take_datagram(datagram.into())),
        Step::Forge { is_to_server, forgery } => {
            let datagram = forgery.datagram(world.header_of_broken(is_to_server));
            world.receive(BROKEN, &datagram);
        }
        Step::Finish { job, refusal } => world.finish(job.into(), refusal),
        Step::Wait { micros } => world.wait(Duration::from_micros(u64::from(micros.get() as u32))),
        Step::Queue { start_us } => world.set_queue(start_us),
        Step::Restart => world.restart(),
        Step::Backlog => world.is_behind ^= true,
    }
}

/// The input is one datagram. No key opens it, and if one had, it would do no harm either way.
pub(crate) fn run_one_datagram(datagram: &[u8]) {
    let (keys, names) = (Keys::new(&[[1; 32], [2; 32]]).unwrap(), [world::address(BROKEN)]);
    assert!(keys.open(datagram, names.into_iter(), &mut Vec::new()).is_err());

    let mut world = World::new(Settings::default());
    world.call(BROKEN, false, (3000, 3000));
    world.settle();
    let mut datagram = datagram.to_vec();
    if datagram.len() >= forgery::CALLER.end {
        // Kept inputs must outlive the version that they were found in.
        datagram[VERSION_OFFSET] = WIRE_VERSION + datagram[VERSION_OFFSET] / 100;
        // No search would guess the caller's incarnation.
        datagram[forgery::CALLER].copy_from_slice(&world.header_of_broken(true)[forgery::CALLER]);
    }
    world.receive(BROKEN, &datagram);
    world.settle();
    world.finish(0, None);
    world.assert_drains();
}

#[cfg(test)]
mod tests {
    /// A change to the steps gives every stored input a new meaning.
    #[test]
    fn the_corpus_reaches_deferral() {
        let inputs = include_str!("../../corpus/protocol.hex").lines();
        let worlds = inputs.filter_map(|line| super::play(&hex::decode(line).unwrap()));
        let deferring = worlds.filter(|world| world.deferred() > 0).count();
        assert!(deferring >= 5, "run `cargo xtask fuzz protocol`, and then with --keep");
    }
}
