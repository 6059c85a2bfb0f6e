//! Clients, shards and calls.

use std::error::Error;
use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use oncue::{Buffer, Config, Host, Outcome, RawMethod, Secret, Shard, Sink, Trace};

use crate::{Bytes, Data, Text, noted};

/// An `oncue_client`.
pub(crate) struct Client {
    pub(crate) inner: oncue::Client,
    /// Unless it belongs to an attached service.
    pub(crate) host: Option<Arc<Host>>,
}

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
    fn open(listen: &str, secret_path: &str) -> Result<Box<Self>, Box<dyn Error>> {
        let config =
            Config { secret: Secret::follow(secret_path)?, ..Config::new(address(listen)?) };
        let host = Host::bind(config)?.start()?;
        Ok(Self { inner: host.client(), host: Some(host.into()) }.into())
    }

    fn with(&self, inner: oncue::Client) -> Box<Self> {
        Self { inner, host: self.host.clone() }.into()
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
extern "C" fn oncue_client_free(_: Option<Box<Client>>) {}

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
    let (client, shard) = unsafe { ((*client).inner.clone(), (*shard).clone()) };
    let sink = Then(move |ending, bytes: Buffer| callback(data, ending, Bytes::of(&bytes)));
    client.start(&shard, *method, request.copy(), Arc::new(sink), 0);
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
    client.inner.start(shard, *method, request.copy(), Arc::new(sink), 0);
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
