//! The gateway's parser takes any bytes, holds a bounded number of them, passes on nothing that
//! the store would refuse, and finds the same requests however the bytes are split.

use std::time::Duration;

use bytes::BytesMut;
use oncue_cache::{KEY_BYTES_MAX, VALUE_BYTES_MAX};
use oncue_gateway::parser::{BUFFERED_BYTES_MAX, Command, Echo, Field, Parser, Request};

const UNIX_TIME: Duration = Duration::from_secs(1_800_000_000);

/// The limits are far above the size of an input, so this byte and the next stand for a long run
/// of `x`: 2 to the power of the next byte, less one.
const LONG_RUN: u8 = 0xff;
const LONG_RUNS_MAX: usize = 3;

/// The first byte is the size of the pieces in which the rest arrives.
pub(crate) fn run(input: &[u8]) {
    let Some((&piece_bytes, stream)) = input.split_first() else { return };
    let piece_bytes = (usize::from(piece_bytes) + 1) * (stream.len() / 4096 + 1);
    let requests = parse(stream, piece_bytes);
    assert!(requests == parse(stream, usize::MAX), "the split changed the requests");
    requests.iter().for_each(check);
}

/// A target of its own, since a megabyte takes a thousand times as long as the usual input.
pub(crate) fn run_with_long_runs(text: &[u8]) {
    let mut parts = text.splitn(LONG_RUNS_MAX + 1, |&byte| byte == LONG_RUN);
    let mut stream = parts.next().unwrap_or_default().to_vec();
    for (power, rest) in parts.filter_map(<[u8]>::split_first) {
        stream.resize(stream.len() + (1 << (power % 21)) - 1, b'x');
        stream.extend_from_slice(rest);
    }
    run(&stream);
}

fn parse(stream: &[u8], piece_bytes: usize) -> Vec<Request> {
    let (mut parser, mut buffer, mut requests) = (Parser::default(), BytesMut::new(), Vec::new());
    for piece in stream.chunks(piece_bytes) {
        buffer.extend_from_slice(piece);
        while let Some(request) = parser.next(&mut buffer, UNIX_TIME) {
            if request.command == Command::Quit {
                return requests;
            }
            requests.push(request);
        }
        assert!(buffer.len() <= BUFFERED_BYTES_MAX);
    }
    requests
}

fn check(request: &Request) {
    let check_key = |key: &[u8]| {
        assert!((1..=KEY_BYTES_MAX).contains(&key.len()));
        assert!(!key.contains(&b' ') && !key.contains(&b'\n'), "a key could forge a reply");
    };
    match &request.command {
        Command::Get { keys, touch, .. } => {
            let (count, keys) = (keys.count(), Vec::from_iter(keys.iter()));
            assert_eq!(count, keys.len());
            assert!((!keys.is_empty() || touch.is_some()) && !request.noreply);
            keys.iter().for_each(|key| check_key(key));
        }
        // A binary key may hold any bytes, and its reply gives its length.
        Command::Write(write) if request.frame.is_some() => write.check().unwrap(),
        Command::Write(write) => {
            check_key(&write.key);
            assert!(write.value_bytes() <= VALUE_BYTES_MAX);
        }
        Command::MetaGet { key, echo, .. } => check_meta(key, echo, request),
        Command::MetaWrite { write, echo } => {
            check_meta(&write.key, echo, request);
            assert!(write.value_bytes() <= VALUE_BYTES_MAX);
        }
        _ => {}
    }
}

/// A key in base 64 may hold any bytes, so it is what is echoed that must forge no reply.
fn check_meta(key: &[u8], echo: &Echo, request: &Request) {
    assert!((1..=KEY_BYTES_MAX).contains(&key.len()) && !request.noreply);
    let is_harmless = |field: &Field| !matches!(field, Field::Text(text) if text.contains(&b'\n'));
    assert!(echo.fields.iter().all(is_harmless), "a flag could forge a reply");
}
