//! The network's users and posts. They are made up by rule, so the frontend can check each answer.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use crate::proto::Ranked;

pub(crate) const USERS: u64 = 2_000;
const POSTS_A_USER: u64 = 20;

/// What routes a user's calls, and names their profile in the store.
pub(crate) fn key(user: u64) -> String {
    format!("user:{user}")
}

pub(crate) fn profile(user: u64) -> String {
    format!("lantern{user}, who has lit the way since {}", 2000 + user % 25)
}

pub(crate) fn friends(viewer: u64, count: u64) -> impl Iterator<Item = u64> {
    (1..=count).map(move |step| (viewer + 31 * step) % USERS)
}

pub(crate) fn posts(user: u64) -> Vec<u64> {
    (user * POSTS_A_USER..(user + 1) * POSTS_A_USER).collect()
}

pub(crate) fn best(viewer: u64, posts: &[u64]) -> Ranked {
    let model = BuildHasherDefault::<DefaultHasher>::default();
    let scored = posts.iter().map(|&post| Ranked { post, score: model.hash_one((viewer, post)) });
    scored.max_by_key(|it| it.score).unwrap_or_default()
}
