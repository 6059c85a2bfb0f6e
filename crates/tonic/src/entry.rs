//! Calls whose messages are already encoded, as entries of a [`Page`] that their caller holds.
//!
//! It is for a proxy. Generated clients use [`page()`](crate::page()).

use std::pin::pin;

use bytes::Bytes;
use http::HeaderMap;
use http_body::Body;
use oncue::{Buffer, Client, Handle, Page, RawMethod};
use tonic::Status;
use tonic::metadata::MetadataMap;

use crate::body::{BoxError, Until};
use crate::envelope::Envelope;
use crate::schema::Kind;
use crate::{Channel, WholeBody, locate, status, timeout, trace};

/// A unary call.
pub struct Entry<'a> {
    /// `/package.Service/Method`.
    pub path: &'a str,
    /// Where it goes.
    pub place: Place<'a>,
    /// Its metadata.
    pub headers: HeaderMap,
    /// Its message, as gRPC frames it.
    pub body: Bytes,
}

/// Which shard an [`Entry`] goes to.
pub enum Place<'a> {
    /// That of the key in its metadata, or any if there is none.
    AsInMetadata,
    /// That of this key.
    Key(&'a [u8]),
    /// The one with this number, of so many.
    Numbered(usize, usize),
}

/// An [`Entry`] that is in a page.
pub struct Entered(Handle<Buffer>, RawMethod);

impl Channel {
    /// The client for a request with this metadata, from which it takes the trace context. It has a
    /// [chosen timeout](Client::chosen_timeout) unless nobody has set a time.
    pub fn client_for(&self, headers: &mut HeaderMap) -> Result<Client, Status> {
        let client = self.inner.client(timeout::of_request(headers)?);
        let client = client.unwrap_or_else(|| self.inner.stream_client(None));
        Ok(trace::take_from(headers).map(|it| client.with_trace(it)).unwrap_or(client))
    }

    /// What a call gets for which nobody has set a time.
    pub fn default_timeout(&self) -> std::time::Duration {
        self.default_timeout
    }

    /// Adds a call to the next round of `page`, which `client` made. It is refused for whatever a
    /// lone call would be, and if its method streams.
    ///
    /// # Panics
    /// If `client` did not make the page.
    pub fn enter(
        &self,
        (page, client): (&mut Page, &Client),
        Entry { path, place, mut headers, body }: Entry<'_>,
    ) -> Result<Entered, Status> {
        let (trace, hosts) = (trace::take_from(&mut headers), &self.inner.hosts);
        let (service, method, kind) = self.inner.method(path)?;
        if kind.is_some_and(Kind::streams) {
            return Err(status::not_unary(path));
        }
        let metadata = MetadataMap::from_headers(headers);
        let shard = match place {
            Place::AsInMetadata => hosts.locate(service, locate::key_of(&metadata)?.as_deref()),
            Place::Key(key) => hosts.locate(service, Some(key)),
            Place::Numbered(number, count) => hosts.numbered(service, number, count),
        }?;
        let request = Envelope { headers: metadata.into_headers(), body, ..Envelope::default() };
        let request = request.encode_request(path, true);
        let handle = match trace {
            None => page.call(&shard, method, request),
            Some(trace) => page
                .call_as(&client.with_trace(trace), (&shard, method), request)
                .expect("the client made the page"),
        };
        Ok(Entered(handle, method))
    }

    /// The headers and the body of a call's response, once the page has named it as ended.
    pub fn take(&self, page: &mut Page, call: Entered) -> Result<(HeaderMap, WholeBody), Status> {
        let response = page.take(call.0).outcome.into_result().map_err(status::of_unanswered)?;
        let response = Envelope::decode(response)?;
        status::error_in(&response).inspect(|&code| self.inner.client.count_error(call.1, code));
        Ok((response.headers, WholeBody { data: response.body, trailers: response.trailers }))
    }
}

impl WholeBody {
    /// Reads a request as far as the end of its first message.
    pub async fn first_message(
        source: impl Body<Data = Bytes, Error: Into<BoxError>>,
    ) -> Result<Self, Status> {
        Self::read(pin!(source), Until::FirstMessage).await
    }
}
