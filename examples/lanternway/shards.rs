//! One server: a cache of profiles and a ranker, sharing its cores.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use oncue::{Config, Failure, Host, Service};

use crate::messages::{Candidates, PROFILE, Profile, RANK, Ranked};

pub(crate) const POSTS_A_USER: u64 = 20;

/// Starts a server that holds the profiles of `users`.
pub(crate) fn start(
    config: Config,
    users: impl Iterator<Item = u64>,
) -> Result<Host, oncue::Error> {
    let cache: HashMap<_, _> = users.map(|user| (user, profile(user))).collect();
    let profiles =
        Service::new("profiles").guaranteed_cores(0.5).handle(PROFILE, move |_, user| {
            cache
                .get(&user)
                .cloned()
                .ok_or_else(|| Failure::Error(format!("user {user} is not here")))
        });
    let ranker = Service::new("feed-rank").guaranteed_cores(1.5).handle(RANK, |_, it| rank(&it));
    Host::bind(config)?.service(profiles).service(ranker).start()
}

fn profile(user: u64) -> Profile {
    let recent_posts = (user * POSTS_A_USER..(user + 1) * POSTS_A_USER).collect();
    Profile { name: format!("lantern{user}"), recent_posts }
}

fn rank(Candidates { viewer, posts }: &Candidates) -> Result<Ranked, Failure> {
    let model = BuildHasherDefault::<DefaultHasher>::default();
    let scored = posts.iter().map(|&post| Ranked { post, score: model.hash_one((viewer, post)) });
    scored.max_by_key(|it| it.score).ok_or_else(|| Failure::Error("nothing to rank".into()))
}
