//! The replies of the binary protocol.

use bytes::BufMut;
use oncue_cache::{KEY_BYTES_MAX, Reply, VALUE_BYTES_MAX};

use super::{Form, VERSION};
use crate::Shared;
use crate::parser::{Frame, HEADER_BYTES, Operation, Rejection};
use crate::step::{Answer, Failure};

const MAGIC: u8 = 0x81;

#[derive(Clone, Copy, Default)]
enum Status {
    #[default]
    Success = 0x00,
    NotFound = 0x01,
    Exists = 0x02,
    TooLarge = 0x03,
    Invalid = 0x04,
    NotStored = 0x05,
    NotANumber = 0x06,
    NotAllowed = 0x20,
    Unknown = 0x81,
    OutOfMemory = 0x82,
    Internal = 0x84,
    /// It has not run.
    Busy = 0x85,
    /// It may have run. The protocol calls this a temporary failure.
    Timeout = 0x86,
}

#[derive(Default)]
struct Response<'a> {
    status: Status,
    cas: u64,
    extras: &'a [u8],
    key: &'a [u8],
    value: &'a [u8],
}

impl Response<'_> {
    fn put(self, output: &mut Vec<u8>, frame: &Frame) {
        let body = [self.extras, self.key, self.value];
        let body_bytes: usize = body.iter().map(|part| part.len()).sum();
        output.reserve(HEADER_BYTES + body_bytes);
        output.put_slice(&[MAGIC, frame.opcode]);
        output.put_u16(self.key.len() as u16);
        output.put_slice(&[self.extras.len() as u8, 0]);
        output.put_u16(self.status as u16);
        output.put_u32(body_bytes as u32);
        output.put_u32(frame.opaque);
        output.put_u64(self.cas);
        body.into_iter().for_each(|part| output.put_slice(part));
    }
}

fn put_error(output: &mut Vec<u8>, frame: &Frame, status: Status, text: &str) {
    Response { status, value: text.as_bytes(), ..Response::default() }.put(output, frame);
}

/// Whether a quiet write that ends so has no reply.
pub(crate) fn is_success(result: &Result<Answer, Failure>) -> bool {
    use Reply::{Counted, Deleted, Flushed, Stored};
    matches!(result, Ok(Answer::Written(Stored { .. } | Counted { .. } | Deleted | Flushed)))
}

/// libmemcached passes over the error of a quiet `set`, where it would take a read's for a miss. It
/// then fails at the connection's end or its own timeout. Other clients go by the status.
pub(crate) fn hide_from_libmemcached(frame: &mut Frame) {
    const SET_QUIETLY: u8 = 0x11;
    frame.opcode = SET_QUIETLY;
}

pub(crate) fn put_failure(output: &mut Vec<u8>, frame: &Frame, failure: &Failure) {
    // spymemcached takes a read's two temporary failures for a miss.
    let unless_read = |status| match frame.operation {
        Operation::Get { .. } => Status::Internal,
        _ => status,
    };
    let (status, text) = match failure {
        Failure::Busy => (unless_read(Status::Busy), "busy"),
        Failure::Timeout => (unless_read(Status::Timeout), "timeout"),
        Failure::OutOfMemory => return put_rejection(output, frame, Rejection::NoRoomForKeys),
        Failure::CacheFull => (Status::OutOfMemory, "Out of memory"),
        Failure::Error(message) => (Status::Internal, &**message),
    };
    put_error(output, frame, status, text);
}

fn put_rejection(output: &mut Vec<u8>, frame: &Frame, why: Rejection) {
    let (status, text) = match why {
        Rejection::Unknown => (Status::Unknown, "Unknown command".into()),
        Rejection::NoSuchStats => (Status::NotFound, "Not found".into()),
        Rejection::FlushDisabled => (Status::NotAllowed, "flush_all not allowed".into()),
        Rejection::TooLarge => {
            (Status::TooLarge, format!("Too large; a value has at most {VALUE_BYTES_MAX} bytes"))
        }
        _ if why.is_for_size() => {
            (Status::OutOfMemory, "Out of memory; raise --buffers-mib".into())
        }
        _ => (Status::Invalid, format!("Invalid arguments; a key has 1 to {KEY_BYTES_MAX} bytes")),
    };
    put_error(output, frame, status, &text);
}

/// `answer` is that of the request's first step.
pub(crate) fn put(
    output: &mut Vec<u8>,
    frame: &Frame,
    (form, answer): (&Form, Option<&Answer>),
    shared: &Shared,
) {
    let success = Response::default();
    match (form, answer) {
        (&Form::Rejected(why), _) => put_rejection(output, frame, why),
        (_, Some(Answer::Found(hit))) => {
            let (extras, cas) = (&hit.entry.flags.to_be_bytes(), hit.entry.cas);
            let value = if frame.operation == Operation::Touch { &[] } else { &*hit.entry.value };
            Response { cas, extras, key: &frame.key, value, ..success }.put(output, frame);
        }
        (_, Some(&Answer::Written(reply))) => put_written(output, frame, reply),
        _ if frame.is_quiet => {}
        (_, Some(Answer::Missing)) if frame.key.is_empty() => {
            put_written(output, frame, Reply::NotFound);
        }
        (_, Some(Answer::Missing)) => {
            Response { status: Status::NotFound, key: &frame.key, ..success }.put(output, frame);
        }
        (&Form::Stats(topic), _) => {
            for (name, value) in topic.ask(shared) {
                let (key, value) = (name.as_bytes(), value.as_bytes());
                Response { key, value, ..success }.put(output, frame);
            }
            success.put(output, frame);
        }
        (Form::Version, _) => Response { value: VERSION.as_bytes(), ..success }.put(output, frame),
        _ => success.put(output, frame),
    }
}

fn put_written(output: &mut Vec<u8>, frame: &Frame, reply: Reply) {
    let (status, text) = match (reply, frame.operation) {
        (Reply::NotFound, _) | (Reply::NotStored, Operation::Replace) => {
            (Status::NotFound, "Not found")
        }
        (Reply::Exists, _) | (Reply::NotStored, Operation::Add) => {
            (Status::Exists, "Data exists for key.")
        }
        (Reply::NotStored, _) => (Status::NotStored, "Not stored."),
        (Reply::NotANumber, _) => {
            (Status::NotANumber, "Non-numeric server-side value for incr or decr")
        }
        (Reply::TooLarge, _) => return put_rejection(output, frame, Rejection::TooLarge),
        _ if frame.is_quiet => return,
        (Reply::Counted { number, cas, .. }, _) => {
            let value = &number.to_be_bytes();
            return Response { cas, value, ..Response::default() }.put(output, frame);
        }
        (Reply::Stored { cas }, _) => {
            return Response { cas, ..Response::default() }.put(output, frame);
        }
        _ => (Status::Success, ""),
    };
    put_error(output, frame, status, text);
}
