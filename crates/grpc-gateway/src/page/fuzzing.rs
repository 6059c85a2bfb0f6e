//! A fuzzer's way to the code that reads a page, which otherwise needs a gateway and a host.

use bytes::Bytes;
use http::{HeaderMap, HeaderValue};
use oncue_tonic::WholeBody;
use tonic::Status;

use super::metadata::Inherited;
use super::request::{self, Asked};
use crate::messages::Page;

impl Page {
    /// Reads a request's body as a gateway does. Also gives the fields that each call would have.
    #[doc(hidden)]
    pub fn read_for_fuzzer(data: Bytes) -> Result<(Self, Vec<Result<HeaderMap, Status>>), Status> {
        let Asked { terms, calls, reads } = Asked::decode(&WholeBody { data, ..<_>::default() })?;
        let page = Self {
            calls: calls.into_iter().map(request::decode_call).collect::<Result<_, _>>()?,
            reads: reads.into_iter().map(request::decode_read).collect::<Result<_, _>>()?,
            ..terms
        };
        let address = HeaderValue::from_static("127.0.0.1");
        let inherited = Inherited::new(HeaderMap::new(), &address);
        let fields = page.calls.iter().map(|it| inherited.with(&it.method, &it.metadata)).collect();
        Ok((page, fields))
    }
}
