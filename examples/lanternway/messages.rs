//! What the page builder and the shards say to each other.

use oncue::Method;

/// A user's profile, by their ID.
pub(crate) const PROFILE: Method<u64, Profile> = Method::read("profiles", "get");

/// Scores some candidate posts for one viewer.
pub(crate) const RANK: Method<Candidates, Ranked> = Method::read("feed-rank", "rank");

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct Profile {
    #[prost(string, tag = "1")]
    pub(crate) name: String,
    #[prost(uint64, repeated, tag = "2")]
    pub(crate) recent_posts: Vec<u64>,
}

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct Candidates {
    #[prost(uint64, tag = "1")]
    pub(crate) viewer: u64,
    #[prost(uint64, repeated, tag = "2")]
    pub(crate) posts: Vec<u64>,
}

/// The best of the candidates.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct Ranked {
    #[prost(uint64, tag = "1")]
    pub(crate) post: u64,
    #[prost(uint64, tag = "2")]
    pub(crate) score: u64,
}
