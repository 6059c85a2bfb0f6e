//! A request to the gRPC gateway's page method, which is decoded one entry at a time.

use oncue_grpc_gateway::messages::Page;
use prost::Message;

/// Below this, a page cannot pass the gateway's limits on entries and on metadata.
const SMALL_BYTES: usize = 2048;

/// It reads as protobuf's own decoder has it, and no call gets a field that is HTTP's or gRPC's.
pub(crate) fn run(input: &[u8]) {
    let _ = Page::read_for_fuzzer(input.to_vec().into());
    let body = [&[0][..], &(input.len() as u32).to_be_bytes(), input].concat();
    let expected = Page::decode(input);
    let Ok((page, fields)) = Page::read_for_fuzzer(body.into()) else {
        return assert!(expected.is_err() || input.len() > SMALL_BYTES);
    };
    match expected {
        Ok(expected) => assert_eq!(page, expected),
        // An entry that is decoded by itself may be nested one deeper.
        Err(error) => assert!(error.to_string().contains("recursion"), "{error}"),
    }
    for (name, value) in fields.iter().flatten().flatten() {
        let name = name.as_str();
        assert!(!["connection", "content-length", "host", "te", "grpc-timeout"].contains(&name));
        assert!(value.as_bytes().iter().all(|it| (b' '..=b'~').contains(it)), "{name}");
    }
}
