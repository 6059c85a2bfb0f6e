//! Credentials: their files, and the datagrams that they open.

use std::net::SocketAddr;

use oncue::Secret;
use oncue_proto::{Keys, PairKeys};

/// Any text is taken or refused, and no refusal quotes a key.
pub(crate) fn run_file(input: &[u8]) {
    let text = String::from_utf8_lossy(input).replace('K', &"5a".repeat(32));
    if let Err(error) = Secret::check(&text) {
        let names = text.lines().filter_map(|line| line.split_whitespace().nth(1));
        assert!(
            !error.to_string().contains("5a5a5a5a")
                || names.into_iter().any(|it| it.contains("5a5a"))
        );
    }
}

/// Nothing opens that was not sealed, whatever pair its header names.
pub(crate) fn run_datagram(input: &[u8]) {
    let (mut keys, name) = (PairKeys::new("store"), SocketAddr::from(([10, 0, 0, 1], 7400)));
    for (byte, peer) in [(1, "web"), (2, "store")] {
        let pair = || Keys::new(&[[byte; 32]]).expect("there is one");
        assert!(keys.add_caller(peer, pair()) && keys.add_server(peer, pair()));
    }
    assert!(keys.open(input, [name].into_iter(), &mut Vec::new()).is_err());
}
