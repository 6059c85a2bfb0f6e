//! Builds pages through any channels, and reports what they took.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::future::join_all;
use nix::time::ClockId;
use oncue_interop::Listener;
use oncue_interop::narrow::Query;
use oncue_interop::narrow::leaf_client::LeafClient;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tonic::client::GrpcService;
use tonic::codegen::{Body, Bytes, StdError};

use crate::leaf::hits_for;
use crate::{Arguments, cpu_time};

const CALLS_A_PAGE: usize = 300;
const TIMEOUT: Duration = Duration::from_millis(50);
const WARM_UP: Duration = Duration::from_secs(1);

/// Either transport's channel.
pub(crate) trait AnyChannel:
    GrpcService<
        tonic::body::Body,
        Future: Send,
        ResponseBody: Body<Data = Bytes, Error: Into<StdError> + Send> + Send,
    > + Clone
    + Send
    + Sync
    + 'static
{
}

impl AnyChannel for tonic::transport::Channel {}
impl AnyChannel for oncue_tonic::Channel {}

/// How long a page took, and whether every call of it was answered.
type Built = (Duration, bool);

pub(crate) async fn measure(
    arguments: &Arguments,
    channels: Arc<[impl AnyChannel]>,
    leaves: &mut [Listener],
) -> Result<()> {
    load(arguments, &channels, WARM_UP).await?;
    let (before, started) = (cpu_used(leaves)?, Instant::now());
    let mut pages = load(arguments, &channels, Duration::from_secs(arguments.seconds)).await?;
    let (took, after) = (started.elapsed(), cpu_used(leaves)?);

    pages.sort();
    let whole = pages.iter().filter(|(_, is_whole)| *is_whole).count();
    let [p50, p99] = [50, 99].map(|percent| pages[pages.len() * percent / 100].0);
    let [builder, leaves, handlers] =
        [0, 1, 2].map(|it| (after[it] - before[it]) / pages.len() as u32);
    println!(
        "{:?}: {:.0} whole pages/s, {} of {} with holes; p50 {p50:.2?}, p99 {p99:.2?}; CPU a page: \
         {handlers:.2?} in handlers, {:.2?} outside ({builder:.2?} of it the builder's)",
        arguments.transport,
        whole as f64 / took.as_secs_f64(),
        pages.len() - whole,
        pages.len(),
        builder + leaves - handlers,
    );
    Ok(())
}

/// The CPU time of the builder, of the leaves, and of their handlers alone.
fn cpu_used(leaves: &mut [Listener]) -> Result<[Duration; 3]> {
    let mut used = [cpu_time(ClockId::CLOCK_PROCESS_CPUTIME_ID), Duration::ZERO, Duration::ZERO];
    for leaf in leaves {
        let answer = leaf.ask()?;
        let (all_ns, handlers_ns) = answer.split_once(',').context("a leaf gives two times")?;
        used[1] += Duration::from_nanos(all_ns.parse()?);
        used[2] += Duration::from_nanos(handlers_ns.parse()?);
    }
    Ok(used)
}

/// This blocks its thread, whose sleeps are more exact than tokio's.
async fn load(
    arguments: &Arguments,
    channels: &Arc<[impl AnyChannel]>,
    length: Duration,
) -> Result<Vec<Built>> {
    let (mut due_at, ends_at) = (Instant::now(), Instant::now() + length);
    let (mut tasks, mut random) = (Vec::new(), SmallRng::seed_from_u64(1));
    for _ in 0..arguments.open_pages.unwrap_or(0) {
        let channels = Arc::clone(channels);
        tasks.push(tokio::spawn(async move {
            let mut pages = Vec::new();
            while Instant::now() < ends_at {
                pages.push(build(&channels, Instant::now()).await);
            }
            pages
        }));
    }
    while arguments.open_pages.is_none() && due_at < ends_at {
        std::thread::sleep(due_at.saturating_duration_since(Instant::now()));
        let channels = Arc::clone(channels);
        tasks.push(tokio::spawn(async move { vec![build(&channels, due_at).await] }));
        let gap = -(1.0 - random.random::<f64>()).ln() / arguments.pages_per_second;
        due_at += Duration::from_secs_f64(gap);
    }
    Ok(join_all(tasks).await.into_iter().collect::<Result<Vec<_>, _>>()?.concat())
}

/// For calls over HTTP/2, `fan_out` is only a `join_all`.
async fn build(channels: &[impl AnyChannel], due_at: Instant) -> Built {
    let calls = (0..CALLS_A_PAGE).map(|number| search(channels[number % channels.len()].clone()));
    let answers = oncue_tonic::fan_out(Vec::from_iter(calls)).await;
    (due_at.elapsed(), answers.into_iter().all(|is_answered| is_answered))
}

async fn search(channel: impl AnyChannel) -> bool {
    let work_us = if rand::random_bool(0.9) {
        rand::random_range(20..60)
    } else {
        rand::random_range(60..120)
    };
    // A message of 40 bytes.
    let query = Query { work_us, terms: rand::random::<[u8; 11]>().repeat(3) };
    let wanted = hits_for(&query);
    let mut request = tonic::Request::new(query);
    request.set_timeout(TIMEOUT);
    let answer = LeafClient::new(channel).search(request).await;
    answer.inspect(|hits| assert_eq!(*hits.get_ref(), wanted, "an answer is wrong")).is_ok()
}
