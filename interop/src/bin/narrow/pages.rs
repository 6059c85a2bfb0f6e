//! One page, through each interface. Each says whether every call was answered.

use std::time::Duration;

use futures_util::future::join_all;
use oncue::{Client, Method, Shard};
use oncue_interop::narrow::leaf_client::LeafClient;
use oncue_interop::narrow::{Hits, Queries, Query};
use tonic::client::GrpcService;
use tonic::codegen::{Body, Bytes, StdError};

pub(crate) const TIMEOUT: Duration = Duration::from_millis(50);

/// What a page asks for.
#[derive(Clone, Copy, clap::Args)]
pub(crate) struct Shape {
    /// The calls of a page.
    #[arg(long, default_value_t = 300)]
    calls: usize,
    /// What each handler takes. Without this it is 20 to 120 µs, and 45 on average.
    #[arg(long)]
    work_us: Option<u32>,
    /// The bytes of a query's terms.
    #[arg(long, default_value_t = 34, value_parser = clap::value_parser!(u32).range(8..))]
    request_bytes: u32,
    /// The bytes of an answer's documents.
    #[arg(long, default_value_t = 98, value_parser = clap::value_parser!(u32).range(8..))]
    response_bytes: u32,
}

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

impl Shape {
    /// For calls over HTTP/2, `fan_out` is only a `join_all`.
    pub(crate) async fn by_tonic(self, channels: &[impl AnyChannel]) -> bool {
        let search = |(number, key): (usize, u64)| async move {
            let mut client = LeafClient::new(channels[number % channels.len()].clone());
            let answer = client.search(with_timeout(self.query(key))).await;
            answer.is_ok_and(|hits| self.check(key, hits.get_ref()))
        };
        let calls = Vec::from_iter(self.keys().into_iter().enumerate().map(search));
        oncue_tonic::fan_out(calls).await.into_iter().all(|is_answered| is_answered)
    }

    /// One call on each channel.
    pub(crate) async fn batched_by_hand(self, channels: &[tonic::transport::Channel]) -> bool {
        let (keys, mut calls) = (self.keys(), Vec::new());
        for (keys, channel) in keys.chunks(self.calls.div_ceil(channels.len())).zip(channels) {
            calls.push(async move {
                let queries = Queries { all: keys.iter().map(|&key| self.query(key)).collect() };
                let answer =
                    LeafClient::new(channel.clone()).search_all(with_timeout(queries)).await;
                let Ok(answer) = answer else { return false };
                keys.iter().enumerate().all(|(at, &key)| self.check(key, &answer.get_ref().all[at]))
            });
        }
        join_all(calls).await.into_iter().all(|is_answered| is_answered)
    }

    /// As a `Page`, or else as so many single calls.
    pub(crate) async fn natively(
        self,
        client: &Client,
        (shards, method): (&[Shard], Method<Query, Hits>),
        is_page: bool,
    ) -> bool {
        let keys = self.keys();
        let calls = || shards.iter().cycle().zip(&keys).map(|(it, &key)| (it, self.query(key)));
        let outcomes = if is_page {
            let page = client.fan_out(method, Vec::from_iter(calls()));
            page.await
        } else {
            let calls = Vec::from_iter(calls().map(|(it, query)| client.call(it, method, query)));
            join_all(calls).await
        };
        let mut answers = outcomes.into_iter().map(|outcome| outcome.into_result()).zip(keys);
        answers.all(|(answer, key)| answer.is_ok_and(|hits| self.check(key, &hits)))
    }

    fn keys(self) -> Vec<u64> {
        (u64::from(rand::random::<u32>())..).take(self.calls).collect()
    }

    fn query(self, key: u64) -> Query {
        let work_us = self.work_us.unwrap_or_else(|| {
            rand::random_range(if rand::random_bool(0.9) { 20..60 } else { 60..120 })
        });
        let mut terms = vec![0; self.request_bytes as usize];
        terms[..8].copy_from_slice(&key.to_le_bytes());
        Query { work_us, terms, document_bytes: self.response_bytes }
    }

    fn check(self, key: u64, Hits { documents }: &Hits) -> bool {
        let is_right = documents.len() == self.response_bytes as usize
            && documents.starts_with(&key.to_le_bytes());
        assert!(is_right, "an answer is wrong");
        is_right
    }
}

fn with_timeout<T>(message: T) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    request.set_timeout(TIMEOUT);
    request
}
