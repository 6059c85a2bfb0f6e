//! The bytes of a batch and of its response. Numbers are varints.
//!
//! ```text
//! batch     =  { length × 2 + has a trailer, request }
//! response  =  calls wanted, { length × 16 + code, body }
//! ```
//!
//! Another format would need another [suffix](super::SUFFIX).

use std::ops::Range;

use oncue_proto::{Call, Status};
use prost::encoding::{decode_varint, encode_varint};

use super::BATCH_CALLS_MAX;
use crate::Buffer;

/// The most that a length and its code take.
pub(crate) const HEAD_BYTES_MAX: usize = 4;

/// By their codes.
const STATUSES: [Status; 7] = [
    Status::Ok,
    Status::Failed,
    Status::UnknownMethod,
    Status::Panicked,
    Status::TooLarge,
    Status::Undecodable,
    Status::Denied,
];
const DECLINED: u64 = 13;
const LATE: u64 = 14;
const SEND_ALONE: u64 = 15;

/// What a server says of one call of a batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Reply {
    Response(Status, Buffer),
    /// It has changed nothing, and another replica may do better.
    Declined,
    /// It has not run, since it would have made the whole batch miss its deadline.
    Late,
    /// The response has no room for it. It has not run, or it is a read.
    SendAlone,
}

impl Reply {
    pub(crate) fn body(&self) -> &[u8] {
        if let Self::Response(_, body) = self { body } else { &[] }
    }

    fn code(&self) -> u64 {
        match self {
            Self::Response(status, _) => *status as u64,
            Self::Declined => DECLINED,
            Self::Late => LATE,
            Self::SendAlone => SEND_ALONE,
        }
    }
}

/// Where one request lies in its batch.
pub(crate) struct Entry {
    pub(crate) bytes: Range<usize>,
    pub(crate) is_traced: bool,
}

pub(crate) fn encode_batch<'a>(calls: impl Iterator<Item = &'a Call> + Clone) -> Buffer {
    let bytes = calls.clone().map(|call| HEAD_BYTES_MAX + call.payload.len()).sum();
    let mut batch = Buffer::with_capacity(bytes);
    for Call { payload, is_traced, .. } in calls {
        put_number(&mut batch, (payload.len() as u64) << 1 | u64::from(*is_traced));
        batch.extend_from_slice(payload);
    }
    batch
}

/// `None` if it is malformed, or has no calls or too many.
pub(crate) fn decode_batch(batch: &[u8]) -> Option<Vec<Entry>> {
    let (mut rest, mut entries) = (batch, Vec::new());
    while !rest.is_empty() && entries.len() < BATCH_CALLS_MAX {
        let head = decode_varint(&mut rest).ok()?;
        let length = rest.split_off(..usize::try_from(head >> 1).ok()?)?.len();
        let end = batch.len() - rest.len();
        entries.push(Entry { bytes: end - length..end, is_traced: head & 1 == 1 });
    }
    (rest.is_empty() && !entries.is_empty()).then_some(entries)
}

pub(crate) fn encode_response(calls_wanted: usize, replies: &[Reply]) -> Buffer {
    let bytes: usize = replies.iter().map(|reply| HEAD_BYTES_MAX + reply.body().len()).sum();
    let mut response = Buffer::with_capacity(HEAD_BYTES_MAX + bytes);
    put_number(&mut response, calls_wanted as u64);
    for reply in replies {
        put_number(&mut response, (reply.body().len() as u64) << 4 | reply.code());
        response.extend_from_slice(reply.body());
    }
    response
}

/// `None` unless it has exactly one reply for each of the `calls`.
pub(crate) fn decode_response(mut rest: &[u8], calls: usize) -> Option<(usize, Vec<Reply>)> {
    let calls_wanted = decode_varint(&mut rest).ok()?.clamp(1, BATCH_CALLS_MAX as u64);
    let mut replies = Vec::with_capacity(calls);
    for _ in 0..calls {
        let head = decode_varint(&mut rest).ok()?;
        let body = rest.split_off(..usize::try_from(head >> 4).ok()?)?;
        replies.push(match head & 15 {
            DECLINED => Reply::Declined,
            LATE => Reply::Late,
            SEND_ALONE => Reply::SendAlone,
            code => Reply::Response(*STATUSES.get(code as usize)?, body.into()),
        });
    }
    rest.is_empty().then_some((calls_wanted as usize, replies))
}

fn put_number(buffer: &mut Buffer, number: u64) {
    let mut bytes = [0; 10];
    let mut rest = &mut bytes[..];
    encode_varint(number, &mut rest);
    let unused = rest.len();
    buffer.extend_from_slice(&bytes[..bytes.len() - unused]);
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_response_is_read_only_whole_and_for_its_own_number_of_calls() {
        let answers = STATUSES.map(|status| Reply::Response(status, vec![7; 300].into()));
        let replies = [&[Reply::Declined, Reply::Late, Reply::SendAlone], &answers[..]].concat();
        let (response, calls) = (encode_response(200, &replies), replies.len());
        assert_eq!(decode_response(&response, calls), Some((200, replies)));
        assert!([calls - 1, calls + 1].iter().all(|&it| decode_response(&response, it).is_none()));
        assert!((0..response.len()).all(|end| decode_response(&response[..end], calls).is_none()));
    }

    #[test]
    fn a_batch_has_one_call_at_least_and_no_more_than_the_limit() {
        let calls = |count| decode_batch(&vec![0; count]).map(|it| it.len());
        assert_eq!([0, 1, 256, 257].map(calls), [None, Some(1), Some(256), None]);
    }

    #[test]
    fn any_bytes_are_refused_or_give_requests_that_lie_within_them() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let mask = [0x07, 0x87, 0xff][random.random_range(..3usize)];
            let length = random.random_range(..16usize);
            let bytes = Vec::from_iter((0..length).map(|_| random.random::<u8>() & mask));
            let entries = decode_batch(&bytes).unwrap_or_default();
            assert!(entries.last().is_none_or(|it| it.bytes.end == bytes.len()));
            assert!(decode_response(&bytes, 2).is_none_or(|(_, replies)| replies.len() == 2));
        }
    }
}
