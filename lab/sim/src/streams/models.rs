//! Queueing models of other schedulers. Their servers queue whatever they are sent.
//!
//! Each pays what any call must: the round trip, and one receive and one send at each end.

use std::time::Duration;

use super::{Page, Stream};
use crate::Hardware;

/// How a call finds its replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Policy {
    /// One queue for all callers, whose eldest call takes the core that would end it soonest. It
    /// knows every core's speed and state at once, and for nothing.
    Ideal,
    /// Each caller takes the replicas in turn.
    RoundRobin,
    /// Each caller takes the replica at which it has the fewest calls open.
    FewestOpen,
}

/// The latency of each page.
pub(super) fn run(
    stream: &Stream,
    pages: &[Page],
    policy: Policy,
    hardware: &Hardware,
) -> impl Iterator<Item = Duration> {
    let message_ns = hardware.receive_ns + hardware.send_ns + 2 * hardware.step_ns;
    let mut free_at_ns = vec![vec![0; stream.cores]; stream.replicas];
    // For each caller: its turn, and the ends of its open calls at each replica.
    let mut turns = Vec::from_iter(0..stream.callers);
    let mut open = vec![vec![Vec::<u64>::new(); stream.replicas]; stream.callers];
    pages.iter().map(move |page| {
        let (turn, open) = (&mut turns[page.caller], &mut open[page.caller]);
        open.iter_mut().for_each(|ends| ends.retain(|&end_ns| end_ns > page.at_ns));
        let arrives_ns = page.at_ns + hardware.send_ns + hardware.one_way_ns;
        let mut last_ns = 0;
        for &work_ns in &page.works_ns {
            let end_on = |replica: usize| {
                let (free_ns, core) =
                    free_at_ns[replica].iter().zip(0..).min().expect("it has one");
                let slowness = if replica == 0 { stream.slowness } else { 1.0 };
                let took_ns = (f64::from(work_ns) * slowness) as u64 + message_ns;
                (arrives_ns.max(*free_ns) + took_ns, core)
            };
            *turn += 1;
            let mut in_turn = (0..stream.replicas).map(|it| (*turn + it) % stream.replicas);
            let replica = match policy {
                Policy::Ideal => in_turn.min_by_key(|&it| end_on(it)),
                Policy::RoundRobin => in_turn.next(),
                Policy::FewestOpen => in_turn.min_by_key(|&it| open[it].len()),
            };
            let replica = replica.expect("there is a replica");
            let (end_ns, core): (u64, usize) = end_on(replica);
            free_at_ns[replica][core] = end_ns;
            let heard_ns = end_ns + hardware.one_way_ns + hardware.receive_ns;
            open[replica].push(heard_ns);
            last_ns = last_ns.max(heard_ns);
        }
        Duration::from_nanos(last_ns - page.at_ns)
    })
}
