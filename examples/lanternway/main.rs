//! A page builder over cache and ranking shards. Run it with `cargo run --example lanternway`.
//!
//! A page reads 280 friends' profiles, then has 20 rankers each pick the best of those friends'
//! posts. Halfway through, one of the four servers stops, and pages go on being whole.

mod messages;
mod shards;

use std::collections::HashMap;
use std::time::{Duration, Instant};

use oncue::{Client, Config, Host, Outcome, Shard};

use crate::messages::{Candidates, PROFILE, Profile, RANK};

const SERVERS: u64 = 4;
const REPLICAS: u64 = 3;
const USERS: u64 = 10_000;
const FRIENDS: u64 = 280;
const RANKERS: usize = 20;
/// The page does without a ranker that takes longer.
const RANKING_TIME: Duration = Duration::from_millis(15);
const PAGES: u64 = 10;

struct Feed {
    /// The authors of the best posts, best first.
    top_authors: Vec<String>,
    /// Calls that were refused or timed out. A page is better with a hole than late.
    holes: usize,
}

async fn build_page(client: &Client, shards: &[Shard], viewer: u64) -> Feed {
    let mut page = client.page();
    let friends = (1..=FRIENDS).map(|step| (viewer + 31 * step) % USERS);
    let look_up =
        |friend| (friend, page.call(&shards[(friend % SERVERS) as usize], PROFILE, friend));
    let lookups: Vec<_> = friends.map(look_up).collect();
    page.all().await;
    let profiles: HashMap<u64, Profile> = lookups
        .into_iter()
        .filter_map(|(friend, lookup)| Some((friend, value(page.take(lookup).outcome)?)))
        .collect();

    let posts: Vec<u64> = profiles.values().flat_map(|it| it.recent_posts.clone()).collect();
    let parts = posts.chunks(posts.len().div_ceil(RANKERS).max(1));
    let requests = parts.map(|posts| Candidates { viewer, posts: posts.to_vec() });
    let rankings: Vec<_> =
        shards.iter().cycle().zip(requests).map(|(shard, it)| page.call(shard, RANK, it)).collect();
    page.until(oncue::now() + RANKING_TIME).await;
    let mut ranked: Vec<_> =
        rankings.into_iter().filter_map(|it| value(page.take(it).outcome)).collect();

    ranked.sort_by_key(|it| std::cmp::Reverse(it.score));
    let author = |post: u64| profiles[&(post / shards::POSTS_A_USER)].name.clone();
    Feed {
        top_authors: ranked.iter().take(3).map(|it| author(it.post)).collect(),
        holes: FRIENDS as usize - profiles.len() + RANKERS - ranked.len(),
    }
}

fn value<T>(outcome: Outcome<T>) -> Option<T> {
    match outcome {
        Outcome::Response(result) => result.inspect_err(|error| eprintln!("{error}")).ok(),
        Outcome::Busy(_) | Outcome::Timeout => None,
    }
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let any_port = Config::new("127.0.0.1:0".parse()?);
    // Shard `n` is on server `n` and the next two.
    let holders = |shard: u64| (shard..shard + REPLICAS).map(|server| server % SERVERS);
    let start = |server| {
        let users = (0..USERS).filter(|user| holders(user % SERVERS).any(|it| it == server));
        shards::start(any_port.clone(), users)
    };
    let mut servers = (0..SERVERS).map(start).collect::<Result<Vec<_>, _>>()?;

    let builder = Host::bind(any_port.clone())?.start()?;
    let client = builder.client();
    let shard = |shard| {
        let replicas: Vec<_> = holders(shard).map(|it| servers[it as usize].address()).collect();
        client.shard(&replicas)
    };
    let shards = (0..SERVERS).map(shard).collect::<Result<Vec<_>, _>>()?;

    for viewer in 1..=PAGES {
        if viewer == PAGES / 2 + 1 {
            println!("stopping a server");
            servers.pop();
        }
        let started = Instant::now();
        let Feed { top_authors, holes } = build_page(&client, &shards, viewer).await;
        println!(
            "page {viewer:2}: {:5.1?}, {holes} holes, led by {top_authors:?}",
            started.elapsed()
        );
    }
    Ok(())
}
