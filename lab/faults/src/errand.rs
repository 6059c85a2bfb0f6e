//! A plain service whose write leaves a trace of every run, in a file that outlives its process.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use oncue::{Buffer, Failure, Method, RawMethod, Service};

use crate::pattern;

/// Leaves a trace, and answers.
pub const WRITE: RawMethod = Method::raw_write("errand", "write");
/// Only answers.
pub const READ: RawMethod = Method::raw_read("errand", "read");

/// A request starts with its ID and the size of its response.
pub const REQUEST_BYTES_MIN: usize = 8;

/// The share of writes that the handler declines, so that they are tried on another replica.
const DECLINED_SHARE: f64 = 0.05;

/// The request for the response `pattern(!id, response_bytes)`.
pub fn request(id: u32, bytes: usize, response_bytes: usize) -> Buffer {
    let header = [id, response_bytes as u32].map(u32::to_le_bytes);
    [header.as_flattened(), &pattern(id, bytes - REQUEST_BYTES_MIN)].concat().into()
}

/// The ID of each run, in order.
pub fn runs(trace: &Path) -> Vec<u32> {
    let bytes = fs::read(trace).expect("the node has made its trace");
    bytes.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect()
}

/// The service, which appends to `trace`.
pub fn service(trace: &Path) -> io::Result<Service> {
    let trace = Arc::new(File::options().create(true).append(true).open(trace)?);
    let write = move |context: oncue::Context, request: Buffer| {
        let trace = trace.clone();
        async move {
            if rand::random_bool(DECLINED_SHARE) {
                return Err(Failure::Busy);
            }
            let (id, response) = respond(&request)?;
            (&*trace).write_all(&id.to_le_bytes()).expect("the trace is writable");
            // Widens the moment in which a write has run and is not yet answered.
            for _ in 0..id % 16 {
                context.yield_now().await;
            }
            Ok(response)
        }
    };
    let read = |_: &_, request: Buffer| Ok(respond(&request)?.1);
    Ok(Service::new("errand").handle_async(WRITE, write).handle(READ, read))
}

pub(crate) fn respond(request: &[u8]) -> Result<(u32, Buffer), Failure> {
    let garbled = || Failure::Error("the request arrived garbled".into());
    let (header, body) = request.split_at_checked(REQUEST_BYTES_MIN).ok_or_else(garbled)?;
    let [id, response_bytes] = [0, 1].map(|word| u32::from_le_bytes(header.as_chunks().0[word]));
    if body != pattern(id, body.len()) {
        return Err(garbled());
    }
    Ok((id, pattern(!id, response_bytes as usize).into()))
}
