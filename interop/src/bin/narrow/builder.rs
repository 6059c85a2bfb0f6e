//! Builds pages in any way, and reports what they took.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::join_all;
use nix::time::ClockId;
use oncue_interop::Listener;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::{Arguments, cpu_time};

const WARM_UP: Duration = Duration::from_secs(1);

/// How long a page took, and whether every call of it was answered.
type Built = (Duration, bool);

pub(crate) async fn measure<Page: Future<Output = bool> + Send>(
    arguments: &Arguments,
    leaves: &mut [Listener],
    page: impl Fn() -> Page + Copy + Send + 'static,
) -> Result<()> {
    load(arguments, page, WARM_UP).await?;
    let (before, started) = (totals(leaves)?, Instant::now());
    let mut pages = load(arguments, page, Duration::from_secs(arguments.seconds)).await?;
    let (took, after) = (started.elapsed(), totals(leaves)?);

    pages.sort();
    let whole = pages.iter().filter(|(_, is_whole)| *is_whole).count();
    let [p50, p99] = [50, 99].map(|percent| pages[pages.len() * percent / 100].0);
    let [builder_ns, leaves_ns, handlers_ns, sends, late] =
        std::array::from_fn(|it| (after[it] - before[it]) as f64 / pages.len() as f64);
    println!(
        "{:?}: {:.0} whole pages/s, {} of {} with holes; p50 {p50:.2?}, p99 {p99:.2?}; µs of CPU a \
         page: builder {:.0}, leaves {:.0}, handlers {:.0}; the leaves' sends {sends:.1}, late \
         {late:.2}",
        arguments.interface,
        whole as f64 / took.as_secs_f64(),
        pages.len() - whole,
        pages.len(),
        builder_ns / 1e3,
        (leaves_ns - handlers_ns) / 1e3,
        handlers_ns / 1e3,
    );
    Ok(())
}

/// The CPU time of the builder, and the sums of what the leaves print.
fn totals(leaves: &mut [Listener]) -> Result<[u64; 5]> {
    let mut totals = [cpu_time(ClockId::CLOCK_PROCESS_CPUTIME_ID).as_nanos() as u64, 0, 0, 0, 0];
    for leaf in leaves {
        for (total, figure) in totals[1..].iter_mut().zip(leaf.ask()?.split(',')) {
            *total += figure.parse::<u64>()?;
        }
    }
    Ok(totals)
}

/// This blocks its thread, whose sleeps are more exact than tokio's.
async fn load<Page: Future<Output = bool> + Send>(
    arguments: &Arguments,
    page: impl Fn() -> Page + Copy + Send + 'static,
    length: Duration,
) -> Result<Vec<Built>> {
    let build = move |due_at: Instant| async move {
        let building = page();
        let is_whole = building.await;
        (due_at.elapsed(), is_whole)
    };
    let (mut due_at, ends_at) = (Instant::now(), Instant::now() + length);
    let (mut tasks, mut random) = (Vec::new(), SmallRng::seed_from_u64(1));
    for _ in 0..arguments.open_pages.unwrap_or(0) {
        tasks.push(tokio::spawn(async move {
            let mut pages = Vec::new();
            while Instant::now() < ends_at {
                pages.push(build(Instant::now()).await);
            }
            pages
        }));
    }
    while arguments.open_pages.is_none() && due_at < ends_at {
        std::thread::sleep(due_at.saturating_duration_since(Instant::now()));
        tasks.push(tokio::spawn(async move { vec![build(due_at).await] }));
        let gap = -(1.0 - random.random::<f64>()).ln() / arguments.pages_per_second;
        due_at += Duration::from_secs_f64(gap);
    }
    Ok(join_all(tasks).await.into_iter().collect::<Result<Vec<_>, _>>()?.concat())
}
