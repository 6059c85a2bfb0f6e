//! A method's name, kind and types, declared once for both sides.

use std::fmt;

use oncue_proto::MethodId;

use crate::Buffer;
use crate::batch::SUFFIX;

/// Stands for both names of a method that has not kept them.
const UNNAMED: &str = "?";

/// How a type is turned into a message and back.
pub(crate) struct Codec<T> {
    pub(crate) encode: fn(T) -> Buffer,
    pub(crate) decode: fn(Buffer) -> Result<T, String>,
}

impl<T: prost::Message + Default> Codec<T> {
    const PROST: Self = Self {
        encode: |message| {
            let mut buffer = Buffer::new();
            buffer.resize(message.encoded_len(), 0);
            message.encode(&mut &mut buffer[..]).expect("the buffer is as long as the message");
            buffer
        },
        decode: |buffer| T::decode(&buffer[..]).map_err(|error| error.to_string()),
    };
}

impl Codec<Buffer> {
    const RAW: Self = Self { encode: |buffer| buffer, decode: Ok };
}

/// Something that a service does. Declare it as a constant that server and client share.
///
/// A **read** may be hedged, and retried on any replica, so it can run more than once.
/// A **write** runs at most once, across retries and across restarts of the server. A caller
/// may call a read as a write, but not a write as a read.
pub struct Method<Request, Response> {
    pub(crate) service: &'static str,
    pub(crate) name: &'static str,
    pub(crate) id: MethodId,
    pub(crate) is_write: bool,
    pub(crate) is_batched: bool,
    pub(crate) request: Codec<Request>,
    pub(crate) response: Codec<Response>,
}

/// A method whose request and response are plain bytes.
pub type RawMethod = Method<Buffer, Buffer>;

impl<Request, Response> Method<Request, Response> {
    const fn new(
        service: &'static str,
        name: &'static str,
        is_write: bool,
        request: Codec<Request>,
        response: Codec<Response>,
    ) -> Self {
        let id = MethodId::new(service, name);
        Self { service, name, id, is_write, is_batched: false, request, response }
    }

    // Off by default. A page's many calls to one server then cost about half the CPU. It is off
    // because those calls end together, and are not hedged one by one. Turn it on where a page has
    // many calls for each server, or a handler gains from seeing several. See
    // journal/batched-handlers.md.
    /// The same method, but a [`Page`](crate::Page) sends its calls to one server as one request,
    /// which that server's cores share. Each call still has its own outcome.
    ///
    /// Its handler may take [one call](crate::Service::handle) at a time, or
    /// [several](crate::Service::handle_batch). A server that takes no batches gets single calls.
    ///
    /// ```
    /// const SCORE: oncue::Method<u64, f32> = oncue::Method::read("rank", "score").batched();
    /// ```
    #[must_use]
    pub const fn batched(self) -> Self {
        Self { is_batched: true, ..self }
    }

    /// Lets this process's figures have the name of its batches.
    pub(crate) fn name_batches(&self) {
        if self.service != UNNAMED {
            let (id, name) = (self.id.with_suffix(SUFFIX), [self.name, SUFFIX].concat());
            oncue_host::name_method(id, self.service, &name);
        }
    }

    /// Its identifier, for a call that is to be counted under its names.
    #[inline]
    pub(crate) fn id_to_call(&self) -> MethodId {
        if self.service != UNNAMED {
            oncue_host::name_method(self.id, self.service, self.name);
        }
        self.id
    }

    /// The same method, for a request that is already encoded.
    pub(crate) fn as_raw(&self) -> RawMethod {
        let Self { service, name, id, is_write, is_batched, .. } = *self;
        Method {
            service,
            name,
            id,
            is_write,
            is_batched,
            request: Codec::RAW,
            response: Codec::RAW,
        }
    }
}

impl<Request, Response> Method<Request, Response>
where
    Request: prost::Message + Default,
    Response: prost::Message + Default,
{
    /// A read, between [`prost`] types. `String`, `Vec<u8>`, numbers and `()` are such types too.
    pub const fn read(service: &'static str, name: &'static str) -> Self {
        Self::new(service, name, false, Codec::PROST, Codec::PROST)
    }

    /// A write, between [`prost`] types.
    pub const fn write(service: &'static str, name: &'static str) -> Self {
        Self::new(service, name, true, Codec::PROST, Codec::PROST)
    }
}

impl RawMethod {
    /// A read, of plain bytes.
    pub const fn raw_read(service: &'static str, name: &'static str) -> Self {
        Self::new(service, name, false, Codec::RAW, Codec::RAW)
    }

    /// A write, of plain bytes.
    pub const fn raw_write(service: &'static str, name: &'static str) -> Self {
        Self::new(service, name, true, Codec::RAW, Codec::RAW)
    }

    /// For a caller that learns the names only as it runs. It does not keep them, so it cannot be
    /// given a handler, and its figures and spans are `?`'s unless it is [known](Self::make_known).
    pub fn raw_to_call(service: &str, name: &str, is_write: bool) -> Self {
        let id = MethodId::new(service, name);
        Self { id, ..Self::new(UNNAMED, UNNAMED, is_write, Codec::RAW, Codec::RAW) }
    }

    /// Lets this process's figures and spans have a method's names. Each name is kept for good, so
    /// do not let an outsider choose it.
    pub fn make_known(service: &str, name: &str) {
        oncue_host::name_method(MethodId::new(service, name), service, name);
    }

    /// Whether a server would take it for one of [`STORE_SERVICE`](crate::STORE_SERVICE). Do not
    /// call such a method for an outsider.
    pub fn is_for_the_store(&self) -> bool {
        self.id.service == MethodId::new(crate::STORE_SERVICE, "").service
    }
}

// Deriving these would ask the same of the message types.
impl<T> Copy for Codec<T> {}

impl<T> Clone for Codec<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<Request, Response> Copy for Method<Request, Response> {}

impl<Request, Response> Clone for Method<Request, Response> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<Request, Response> fmt::Debug for Method<Request, Response> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.service, self.name)
    }
}
