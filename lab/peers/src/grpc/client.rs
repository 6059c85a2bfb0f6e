//! Two ways to make calls with gRPC: an RPC for each, or one for all that start together.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use anyhow::{Result, ensure};
use bytes::Bytes;
use http::Uri;
use oncue_bench::peer::{Answer, Request};
use prost::Message;

use super::channel::Channel;
use super::messages::{
    AnyReply, AnyRequest, BatchReply, BatchRequest, ComputeRequest, GetReply, GetRequest,
    RequestEntry, SetRequest,
};
use crate::senders::{Protocol, Socket};

static COMPUTE: LazyLock<Uri> = LazyLock::new(|| uri("Compute"));
static GET: LazyLock<Uri> = LazyLock::new(|| uri("Get"));
static SET: LazyLock<Uri> = LazyLock::new(|| uri("Set"));
static BATCH: LazyLock<Uri> = LazyLock::new(|| uri("Batch"));

fn uri(method: &str) -> Uri {
    format!("http://server/bench.Shard/{method}").parse().expect("a method's name is a word")
}

type Decode = fn(Bytes) -> Result<AnyReply>;

/// An RPC for each call.
pub(super) struct Unary(Channel<(u64, Decode)>);

/// An RPC for all the calls that were started since its last turn.
pub(super) struct Batched {
    channel: Channel<Range<u64>>,
    unsent: BatchRequest,
    started: u64,
}

impl Protocol for Unary {
    fn open(socket: Arc<Socket>) -> Result<Self> {
        Channel::open(socket).map(Self)
    }

    fn start(&mut self, call: u64, request: Request) -> Result<()> {
        match request.into() {
            AnyRequest::Compute(request) => {
                let decode: Decode = |reply| Ok(AnyReply::Compute(Message::decode(reply)?));
                self.0.start((call, decode), &COMPUTE, &request)
            }
            AnyRequest::Get(request) => {
                let decode: Decode = |reply| Ok(AnyReply::Get(Message::decode(reply)?));
                self.0.start((call, decode), &GET, &request)
            }
            AnyRequest::Set(request) => {
                let decode: Decode = |reply| Ok(AnyReply::Set(Message::decode(reply)?));
                self.0.start((call, decode), &SET, &request)
            }
        }
    }

    fn abandon(&mut self, call: u64) {
        self.0.cancel(|&(other, _)| other == call);
    }

    fn backlog(&self) -> usize {
        self.0.backlog()
    }

    fn turn(&mut self, mut end: impl FnMut(u64, Answer)) -> Result<()> {
        self.0.turn(|&(call, decode), message| match message.and_then(decode) {
            Ok(reply) => end(call, answer(&reply)),
            Err(error) => end(call, failure(&error)),
        })
    }
}

impl Protocol for Batched {
    fn open(socket: Arc<Socket>) -> Result<Self> {
        Ok(Self { channel: Channel::open(socket)?, unsent: BatchRequest::default(), started: 0 })
    }

    fn start(&mut self, call: u64, request: Request) -> Result<()> {
        self.unsent.entries.push(RequestEntry { request: Some(request.into()) });
        self.started = call + 1;
        Ok(())
    }

    /// Calls are abandoned in order, so a batch is unwanted once its last one is.
    fn abandon(&mut self, call: u64) {
        self.channel.cancel(|calls| calls.end == call + 1);
    }

    fn backlog(&self) -> usize {
        self.channel.backlog()
    }

    fn turn(&mut self, mut end: impl FnMut(u64, Answer)) -> Result<()> {
        if let count @ 1.. = self.unsent.entries.len() as u64 {
            self.channel.start(self.started - count..self.started, &BATCH, &self.unsent)?;
            self.unsent.entries.clear();
        }
        self.channel.turn(|calls, message| match replies(message, calls.clone().count()) {
            Ok(replies) => calls.clone().zip(&replies).for_each(|(call, it)| end(call, answer(it))),
            Err(error) => calls.clone().for_each(|call| end(call, failure(&error))),
        })
    }
}

fn replies(message: Result<Bytes>, calls: usize) -> Result<Vec<AnyReply>> {
    let entries = BatchReply::decode(message?)?.entries;
    let replies: Vec<_> = entries.into_iter().filter_map(|entry| entry.reply).collect();
    ensure!(replies.len() == calls, "{} replies to {calls} calls", replies.len());
    Ok(replies)
}

impl From<Request> for AnyRequest {
    fn from(request: Request) -> Self {
        let own = |key: [u8; 16]| Bytes::copy_from_slice(&key);
        match request {
            Request::Compute(payload) => Self::Compute(ComputeRequest { payload: payload.into() }),
            Request::Read { key, work_ns } => Self::Get(GetRequest { key: own(key), work_ns }),
            Request::Write { key, value, flags } => {
                Self::Set(SetRequest { key: own(key), value, flags })
            }
        }
    }
}

fn answer(reply: &AnyReply) -> Answer<'_> {
    match reply {
        AnyReply::Compute(reply) => Answer::Computed(&reply.payload),
        &AnyReply::Get(GetReply { ref value, flags, version }) => {
            Answer::Found { value, flags, version }
        }
        AnyReply::Set(reply) => Answer::Stored { version: reply.version },
    }
}

/// A stream that was reset has no response, and may have run.
fn failure(error: &anyhow::Error) -> Answer<'static> {
    if error.is::<h2::Error>() { Answer::TimedOut } else { Answer::Other(error.to_string()) }
}
