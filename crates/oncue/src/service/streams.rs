//! A service's streams: which it offers, which are open, and the three methods that carry them.

use std::collections::HashMap;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use oncue_host::{Cancellation, StreamStats};
use oncue_sched::STREAM_METHODS;
use parking_lot::Mutex;

use super::Service;
use super::openings::Openings;
use super::served::{Served, Table};
use crate::part::Addressee;
use crate::stream::{Open, Opened, Parcel};
use crate::{
    Access, Buffer, ByteReceiver, ByteSender, Context, Failure, Loss, Method, RawMethod, Receiver,
    Sender, StreamError, StreamMethod, Time, envelope,
};

/// Each keeps a waiting handler, of which a service may have four times as many.
const STREAMS_MAX: usize = 1 << 14;

/// A stream's handler. What it returns follows its last byte.
#[doc(hidden)]
pub type Streaming = Pin<Box<dyn Future<Output = Result<Bytes, Failure>> + Send>>;

/// A stream that a caller asks for, for a protocol that frames its bytes itself.
#[doc(hidden)]
pub struct Offer {
    /// Its deadline is the stream's.
    pub context: Context,
    /// The name of its method.
    pub method: String,
    /// What its caller has opened it with.
    pub head: Bytes,
    /// The caller's bytes.
    pub receiver: ByteReceiver,
    /// The handler's.
    pub sender: ByteSender,
}

struct Entry {
    is_write: bool,
    accept: Box<dyn Fn(Offer) -> Result<Streaming, Failure> + Send + Sync>,
}

/// The streams that a service offers.
#[derive(Default)]
pub(super) struct Offered {
    /// Under `None` is the one for any other name.
    entries: HashMap<Option<&'static str>, Entry>,
    streams_max: Option<usize>,
    table: Arc<Mutex<Table>>,
}

/// The open streams of one service.
#[derive(Clone)]
pub(crate) struct Streams {
    pub(crate) service: &'static str,
    table: Arc<Mutex<Table>>,
}

impl Streams {
    pub(crate) fn stats(&self) -> StreamStats {
        self.table.lock().stats
    }

    /// New streams go to other replicas from now on.
    pub(crate) fn close(&self) {
        self.table.lock().is_closed = true;
    }

    /// How many write handlers are running. Those go on when their streams stop.
    pub(crate) fn writes(&self) -> usize {
        self.table.lock().writes
    }

    pub(crate) fn stop_all(&self) {
        let open = self.table.lock().all();
        open.iter().for_each(|it| it.stop(StreamError::Lost(Loss::Stopping)));
    }
}

impl Service {
    /// Answers the streams of `method` with a future. It gets the caller's messages and a sender
    /// for its own, and the stream ends when it returns.
    ///
    /// It runs on tokio, in the runtime that [async handlers](Self::handle_async) use, and takes
    /// neither a core nor a [slot](Self::slots). Its context has the stream's deadline, if any.
    pub fn handle_stream<Request: 'static, Response: 'static, Answering>(
        self,
        StreamMethod(method): StreamMethod<Request, Response>,
        handler: impl Fn(Context, Receiver<Request>, Sender<Response>) -> Answering
        + Send
        + Sync
        + 'static,
    ) -> Self
    where
        Answering: Future<Output = Result<(), Failure>> + Send + 'static,
    {
        let handler = Arc::new(handler);
        let accept = move |Offer { context, head, receiver, sender, .. }| {
            // Only gRPC opens a stream with a head.
            if !head.is_empty() {
                return Err(Failure::NotHere(envelope::REFUSAL.into()));
            }
            let handler = Arc::clone(&handler);
            Ok(Box::pin(async move {
                let receiver = Receiver::new(receiver, method.request);
                let sender = Sender::new(sender, method.response);
                handler(context, receiver, sender).await.map(|()| Bytes::new())
            }) as Streaming)
        };
        // This also lists it among the service's methods, and checks its names.
        let refuse = move |_: &Context, _| {
            Err(Failure::NotHere(format!("{method:?} is a stream; use `Client::open`")))
        };
        self.handle(method.as_raw(), refuse).handle_bytes(
            Some(method.name),
            method.is_write,
            accept,
        )
    }

    /// The same, for a protocol that frames a stream's bytes itself. With no `name` it is for every
    /// stream that has no handler of its own.
    ///
    /// `accept` runs on a core, and must change nothing: its future may never be polled.
    #[doc(hidden)]
    pub fn handle_bytes(
        mut self,
        name: Option<&'static str>,
        is_write: bool,
        accept: impl Fn(Offer) -> Result<Streaming, Failure> + Send + Sync + 'static,
    ) -> Self {
        self.streams.entries.insert(name, Entry { is_write, accept: Box::new(accept) });
        self
    }

    /// How many streams it may have open, in place of 16,384. One process may have half of them.
    pub fn streams_max(mut self, count: usize) -> Self {
        self.streams.streams_max = Some(count);
        self
    }

    /// As [`Self::requiring`], for a stream.
    pub fn requiring_for_stream<Request, Response>(
        self,
        StreamMethod(method): StreamMethod<Request, Response>,
        access: Access,
    ) -> Self {
        self.requiring(method, access)
    }

    pub(crate) fn streams(&self) -> Option<Streams> {
        let (service, table) = (self.spec.name, Arc::clone(&self.streams.table));
        (!self.streams.entries.is_empty()).then_some(Streams { service, table })
    }

    /// Adds the methods that carry its streams, if it has any.
    pub(super) fn with_stream_methods(mut self, addressee: &Arc<Addressee>) -> Self {
        let Offered { entries, streams_max, table } = std::mem::take(&mut self.streams);
        if entries.is_empty() {
            return self;
        }
        let with_need = |(name, entry): (Option<&'static str>, Entry)| {
            let need = self.need_of(name.unwrap_or_default(), entry.is_write);
            (name.map(String::from), (entry, need))
        };
        let entries = entries.into_iter().map(with_need).collect();
        let (service, streams_max) = (self.spec.name, streams_max.unwrap_or(STREAMS_MAX));
        let addressee = Arc::clone(addressee);
        let door = Door { service, addressee, entries, streams_max, table: Arc::clone(&table) };
        let [open, push, pull] = STREAM_METHODS;
        let exchange = move |context, request| exchange(Arc::clone(&table), context, request);
        let openings = Openings::new();
        let answer = move |context: &Context, open: Open| {
            openings.once(open.number, || door.open(context, open))
        };
        self.handle(Method::read(service, open), answer)
            .handle_async(RawMethod::raw_read(service, push), exchange.clone())
            .handle_async(RawMethod::raw_read(service, pull), exchange)
    }
}

/// Decides which streams get a place.
struct Door {
    service: &'static str,
    addressee: Arc<Addressee>,
    entries: HashMap<Option<String>, (Entry, Option<Access>)>,
    streams_max: usize,
    table: Arc<Mutex<Table>>,
}

impl Door {
    fn open(&self, call: &Context, open: Open) -> Result<Opened, Failure> {
        let Open { method, head, time_left_us, peer, is_read, number: _ } = open;
        let named = self.entries.get(&Some(method.clone()));
        // A host that knows no methods has only its caller's word.
        if is_read && named.is_some_and(|(entry, _)| entry.is_write) {
            let advice = "declare it alike at both ends";
            let service = self.service;
            return Err(Failure::NotHere(format!("{service}/{method} is a write; {advice}")));
        }
        let (Entry { is_write, accept }, need) = named
            .or_else(|| self.entries.get(&None))
            .ok_or_else(|| Failure::NotHere(format!("{} has no such stream", self.service)))?;
        if let Some(why) =
            call.principal().and_then(|it| it.denial([self.service, &method], (*need)?))
        {
            return Err(Failure::Denied(why));
        }
        // Further off than this, a time could overflow.
        let time_left = time_left_us.filter(|&it| it < 1 << 52).map(Duration::from_micros);
        let deadline = time_left.map_or(Time::NEVER, |it| crate::now() + it);
        let cancellation = Cancellation::series();
        let context = call.for_stream(deadline, cancellation);
        let written = call.part().filter(|_| *is_write).map(|it| (Arc::clone(&self.addressee), it));
        let (place, terms) = ((peer, self.streams_max), (*need, written));
        let Some(served) = Served::new(&self.table, place, (&context, cancellation), terms)? else {
            return Ok(Opened { token: None });
        };
        let receiver = ByteReceiver::new(Arc::clone(&served) as _);
        let sender = ByteSender::new(Arc::clone(&served) as _);
        let handler = accept(Offer { context, method, head, receiver, sender })?;
        Ok(Opened { token: Some(served.admit(handler, *is_write)) })
    }
}

async fn exchange(
    table: Arc<Mutex<Table>>,
    context: Context,
    request: Buffer,
) -> Result<Buffer, Failure> {
    let parcel = Parcel::decode(request).unwrap_or_default();
    let served = parcel.token.and_then(|token| table.lock().get(token));
    let answer = match served {
        Some(served) => served.exchange(&context, parcel).await?,
        None => Parcel::reset(StreamError::Lost(Loss::Forgotten)),
    };
    Ok(answer.encode())
}
