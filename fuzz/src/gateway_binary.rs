//! The binary protocol, through a whole connection. Pipelining changes nothing, every reply is
//! well formed, and each request that is not quiet has one, in its place.
//!
//! Few random bytes are a header whose lengths agree, so an input is also read as a list of
//! requests that do. Each is an opcode, the lengths of its three parts, a version, and those parts.

use std::time::Duration;

use oncue_gateway::Limits;

use crate::gateway_connection::{compare, converse};

const REQUEST_MAGIC: u8 = 0x80;
pub(crate) const RESPONSE_MAGIC: u8 = 0x81;
const HEADER_BYTES: usize = 24;
const STATS: u8 = 0x10;
const QUITS: [u8; 2] = [0x07, 0x17];
const QUIET_READS: [u8; 4] = [0x09, 0x0d, 0x1e, 0x24];
const INVALID: [u8; 2] = [0x00, 0x04];

pub(crate) fn run(input: &[u8]) {
    compare(&[&[REQUEST_MAGIC], input]);

    let requests = requests_in(input);
    let stream = requests.concat();
    let piece_bytes = 1 + usize::from(input.last().copied().unwrap_or(0));
    if stream.is_empty() {
        return;
    }
    compare(&Vec::from_iter(stream.chunks(piece_bytes)));

    let limits = Limits { timeout: Duration::from_secs(3600), ..Limits::default() };
    let replies = lasting_part(&converse(&[&stream], 1, limits).replies);
    let mut replies = replies.iter().peekable();
    for request in &requests {
        let (opcode, opaque) = (request[1], &request[12..16]);
        let reply = replies.next_if(|reply| reply[1] == opcode && reply[12..16] == *opaque);
        let is_quiet = QUIET_READS.contains(&opcode) || matches!(opcode, 0x11..=0x1a);
        assert!(reply.is_some() || is_quiet, "a request has no reply");
        let is_cut = reply.is_some_and(|it| ends_connection(it));
        if is_cut || QUITS.contains(&opcode) && request.len() == HEADER_BYTES {
            break;
        }
    }
    assert!(replies.next().is_none(), "a reply has no request");
}

/// Stock clients lose their place after a quiet read's error, so that is the last reply.
pub(crate) fn ends_connection(reply: &[u8]) -> bool {
    reply[0] == RESPONSE_MAGIC && QUIET_READS.contains(&reply[1]) && reply[6..8] == INVALID
}

fn requests_in(mut input: &[u8]) -> Vec<Vec<u8>> {
    let mut requests = Vec::new();
    while let Some((&[opcode, extras, key, value, cas], rest)) = input.split_first_chunk() {
        let body_bytes = [extras, key, value].map(usize::from).iter().sum();
        let Some((body, rest)) = rest.split_at_checked(body_bytes) else { break };
        let start = [REQUEST_MAGIC, opcode, 0, key, extras, 0, 0, 0];
        let [length, opaque] = [body_bytes, requests.len()].map(|it| (it as u32).to_be_bytes());
        requests.push([&start[..], &length, &opaque, &u64::from(cas).to_be_bytes(), body].concat());
        input = rest;
    }
    requests
}

/// Each reply, but for the figures of `stats`.
pub(crate) fn lasting_part(mut bytes: &[u8]) -> Vec<Vec<u8>> {
    let mut replies = Vec::new();
    while !bytes.is_empty() {
        let key_bytes = usize::from(u16::from_be_bytes([bytes[2], bytes[3]]));
        let body_bytes = u32::from_be_bytes(bytes[8..12].try_into().unwrap()) as usize;
        assert!(bytes[0] == RESPONSE_MAGIC && key_bytes + usize::from(bytes[4]) <= body_bytes);
        let reply = bytes.split_off(..HEADER_BYTES + body_bytes).expect("a reply is cut short");
        if reply[1] != STATS || key_bytes == 0 {
            replies.push(reply.to_vec());
        }
    }
    replies
}
