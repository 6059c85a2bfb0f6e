//! What a first program, with no subscriber to its logs, is told of its mistakes. A host says each
//! thing once in its process, so each case runs this program again.

use std::process::Command;
use std::time::Duration;

use oncue::{Config, Host, Method, Secret};

const CASE_VARIABLE: &str = "ONCUE_TEST_CASE";

fn config() -> Config {
    Config::new("127.0.0.1:0".parse().unwrap())
}

fn call_in_vain(address: &str, secret: &str) {
    let secret = if secret == "wrong" { Secret::generate() } else { config().secret };
    let host = Host::bind(Config { secret, ..config() }).unwrap().start().unwrap();
    let client = host.client().with_timeout(Duration::from_secs(1));
    let shard = client.shard(&[address.parse().unwrap()]).unwrap();
    for _ in 0..3 {
        let call = client.call(&shard, Method::<(), ()>::read("hello", "greet"), ());
        assert!(futures_lite::future::block_on(call).into_result().is_err());
    }
}

#[test]
fn a_missing_secret_a_wrong_one_and_a_dead_server_are_told_apart() {
    if let Ok(case) = std::env::var(CASE_VARIABLE) {
        let (address, secret) = case.split_once(' ').unwrap();
        return call_in_vain(address, secret);
    }
    let server = Config { secret: Secret::generate(), ..config() };
    let server = Host::bind(server).unwrap().start().unwrap();
    let told = |case: String| {
        let mut again = Command::new(std::env::current_exe().unwrap());
        let output = again.env(CASE_VARIABLE, case).output().unwrap();
        assert!(output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    let address = server.address();
    assert_eq!(told(format!("{address} missing")).matches("Secret::follow").count(), 1);
    assert_eq!(told(format!("{address} wrong")).matches("has another secret").count(), 1);
    assert_eq!(told("127.0.0.1:1 wrong".into()), "");
}
