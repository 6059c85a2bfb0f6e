//! Clients, shards and calls.

use std::error::Error;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use oncue::{
    Buffer, CallError, Config, ErrorKind, Host, Outcome, RawMethod, Secret, Shard, Sink, Trace,
};

use crate::{Bytes, Data, Text, noted};

/// An `oncue_client`.
#[derive(Clone)]
pub(crate) struct Client {
    inner: oncue::Client,
    /// Unless it belongs to an attached service.
    host: Option<Arc<Host>>,
    owner: Owner,
}

/// The process that has a client's threads. A service has none until it runs.
pub(crate) type Owner = Arc<OnceLock<u32>>;

const FORKED: &str = "this client was made before a fork, so the call was not sent; make one in \
                      this process with oncue_client_new";

/// An `oncue_outcome`.
#[repr(C)]
enum Ending {
    Ok,
    Error,
    Busy,
    Timeout,
}

type Callback = extern "C" fn(Data, Ending, Bytes);

/// A [`Sink`] for one call.
struct Then<Finish>(Finish);

impl<Finish: Fn(Ending, Buffer) + Send + Sync> Sink for Then<Finish> {
    fn finish(&self, _: u64, outcome: Outcome<Buffer>) {
        match outcome {
            Outcome::Response(Ok(response)) => self.0(Ending::Ok, response),
            Outcome::Response(Err(error)) => {
                self.0(Ending::Error, error.message.into_bytes().into())
            }
            Outcome::Busy(_) => self.0(Ending::Busy, Buffer::new()),
            Outcome::Timeout => self.0(Ending::Timeout, Buffer::new()),
        }
    }
}

impl Client {
    pub(crate) fn attached(inner: oncue::Client, owner: &Owner) -> Self {
        Self { inner, host: None, owner: Arc::clone(owner) }
    }

    fn is_inherited(&self) -> bool {
        self.owner.get().is_some_and(|&pid| pid != std::process::id())
    }

    fn start(&self, shard: &Shard, method: RawMethod, request: Bytes, sink: Arc<dyn Sink>) {
        if self.is_inherited() {
            let error = CallError { kind: ErrorKind::Service, message: FORKED.into() };
            return sink.finish(0, Outcome::Response(Err(error)));
        }
        self.inner.start(shard, method, request.copy(), sink, 0);
    }

    fn open(listen: &str, secret_path: &str) -> Result<Box<Self>, Box<dyn Error>> {
        let config =
            Config { secret: Secret::follow(secret_path)?, ..Config::new(address(listen)?) };
        let host = Host::bind(config)?.start()?;
        let owner = Arc::new(std::process::id().into());
        Ok(Self { inner: host.client(), host: Some(host.into()), owner }.into())
    }

    fn with(&self, inner: oncue::Client) -> Box<Self> {
        Self { inner, host: self.host.clone(), owner: Arc::clone(&self.owner) }.into()
    }
}

fn address(text: &str) -> Result<SocketAddr, String> {
    text.trim().parse().map_err(|_| format!("{text:?} is not an address; write IP:PORT"))
}

#[unsafe(no_mangle)]
extern "C" fn oncue_client_new(listen: Text, secret_path: Text) -> Option<Box<Client>> {
    noted(Client::open(&listen.read(), &secret_path.read()))
}

#[unsafe(no_mangle)]
extern "C" fn oncue_client_with_timeout_us(client: &Client, timeout_us: u64) -> Box<Client> {
    client.with(client.inner.with_timeout(Duration::from_micros(timeout_us)))
}

#[unsafe(no_mangle)]
extern "C" fn oncue_client_with_trace(
    client: &Client,
    parent: Text,
    state: Text,
) -> Option<Box<Client>> {
    let trace = noted(parent.read().parse::<Trace>())?.with_state(&state.read());
    Some(client.with(client.inner.with_trace(trace)))
}

#[unsafe(no_mangle)]
extern "C" fn oncue_client_free(client: Option<Box<Client>>) {
    // A child would wait for threads that it lacks, and disturb its parent's sockets.
    std::mem::forget(client.filter(|it| it.is_inherited()));
}

#[unsafe(no_mangle)]
extern "C" fn oncue_shard_new(client: &Client, replicas: Text) -> Option<Box<Shard>> {
    let replicas: Vec<_> = noted(replicas.read().split(',').map(address).collect())?;
    noted(client.inner.shard(&replicas)).map(Box::new)
}

#[unsafe(no_mangle)]
extern "C" fn oncue_shard_free(_: Option<Box<Shard>>) {}

/// Its arguments are pointers, since `callback` may free them before this returns.
#[unsafe(no_mangle)]
unsafe extern "C" fn oncue_call_start(
    client: *const Client,
    shard: *const Shard,
    method: &RawMethod,
    request: Bytes,
    callback: Callback,
    data: Data,
) {
    // SAFETY: both are valid until the call starts.
    let (client, shard) = unsafe { ((*client).clone(), (*shard).clone()) };
    let sink = Then(move |ending, bytes: Buffer| callback(data, ending, Bytes::of(&bytes)));
    client.start(&shard, *method, request, Arc::new(sink));
}

#[unsafe(no_mangle)]
extern "C" fn oncue_call(
    client: &Client,
    shard: &Shard,
    method: &RawMethod,
    request: Bytes,
    answer: &mut std::mem::MaybeUninit<Bytes>,
) -> Ending {
    let (sender, receiver) = mpsc::sync_channel(1);
    let sink = Then(move |ending, bytes| _ = sender.send((ending, bytes)));
    client.start(shard, *method, request, Arc::new(sink));
    let (ending, bytes) = receiver.recv().expect("every call ends");
    let bytes = Vec::<u8>::from(bytes).into_boxed_slice();
    answer.write(Bytes { size: bytes.len(), data: Box::into_raw(bytes).cast() });
    ending
}

#[unsafe(no_mangle)]
unsafe extern "C" fn oncue_bytes_free(Bytes { data, size }: Bytes) {
    // SAFETY: `oncue_call` made these from a box.
    drop(unsafe { Box::from_raw(std::ptr::slice_from_raw_parts_mut(data.cast_mut(), size)) });
}
