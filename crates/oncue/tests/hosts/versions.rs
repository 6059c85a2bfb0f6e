//! Hosts of different releases.

use std::net::SocketAddr;
use std::time::Duration;

use futures_lite::future::block_on;
use oncue::{Config, Host, Outcome, Secret, Silence};
use oncue_proto::{Versions, WIRE_VERSION};
use oncue_testing::{rebind, wait_until};

use crate::{ECHO, PATIENCE, config, echo, pattern};

const NEXT: u8 = WIRE_VERSION + 1;

fn start(config: Config, [oldest, newest]: [u8; 2]) -> Host {
    let config = Config { wire_versions: Versions { oldest, newest }, ..config };
    rebind(|| Host::bind(config.clone())).service(echo()).start().unwrap()
}

fn call_until_another_version_answers(caller: &Host, server: SocketAddr) {
    let client = caller.client().with_timeout(Duration::from_millis(100));
    let shard = client.shard(&[server]).unwrap();
    wait_until("it has heard the version", || {
        assert!(block_on(client.call(&shard, ECHO, pattern(1))).into_result().is_err());
        caller.stats().wrong_version > 0
    });
}

#[test]
fn a_server_rolls_forward_and_back_under_a_caller_that_speaks_both_versions() {
    // On an address of its own, no other test can take its port.
    let listen = ([127, rand::random_range(2..255), rand::random(), 3], 7400).into();
    let caller = start(config(), [WIRE_VERSION, NEXT]);
    let client = caller.client().with_timeout(PATIENCE);
    let shard = client.shard(&[listen]).unwrap();
    for versions in [[WIRE_VERSION; 2], [WIRE_VERSION, NEXT], [NEXT; 2], [WIRE_VERSION; 2]] {
        let _server = start(Config { listen, ..config() }, versions);
        let outcome = block_on(client.call(&shard, ECHO, pattern(20_000)));
        assert!(outcome == Outcome::Response(Ok(pattern(20_000))), "{versions:?}");
    }
    assert_eq!(caller.stats().wrong_version, 0);
}

#[test]
fn a_server_with_no_version_in_common_is_reported_as_that() {
    for [own, theirs] in [[WIRE_VERSION, NEXT], [NEXT, WIRE_VERSION]] {
        let [caller, server] = [own, theirs].map(|version| start(config(), [version; 2]));
        call_until_another_version_answers(&caller, server.address());
        assert_eq!(Silence::of(server.address()), Silence::WireVersion(theirs));
        assert!(server.stats().wrong_version > 0 && server.stats().calls_answered == 0);
    }
}

#[test]
fn a_wrong_secret_is_not_reported_as_a_version_at_either_end() {
    let [caller, server] = [(); 2]
        .map(|()| start(Config { secret: Secret::generate(), ..config() }, [WIRE_VERSION; 2]));
    let client = caller.client().with_timeout(Duration::from_millis(300));
    let shard = client.shard(&[server.address()]).unwrap();
    assert!(block_on(client.call(&shard, ECHO, pattern(1))).into_result().is_err());
    assert_eq!(Silence::of(server.address()), Silence::Deaf);
    assert_eq!(server.stats().wrong_version, 0);
}
