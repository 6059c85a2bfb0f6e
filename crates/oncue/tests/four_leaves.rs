//! The shape of the `four_leaves` example: pages of 300 small calls over four idle processes.
//!
//! The limit on the wait for a core is the default. Only the deadline is raised, since a loaded
//! machine may stop any thread for longer than the default one.

use std::io::{BufRead, BufReader, stdin};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use oncue::{Config, Cores, Host, Method, Outcome, Secret, Service};

const SEARCH: Method<u64, u64> = Method::read("leaf", "search");
const SECRET_FILE: &str = "ONCUE_LEAF_SECRET_FILE";
const WORK: Duration = Duration::from_micros(30);

/// With one core, each page is over twice the work that a leaf can start within its limit.
fn config(secret_file: &Path) -> Config {
    let (secret, cores) = (Secret::load(secret_file).unwrap(), Cores::Floating(1));
    Config { secret, cores, ..Config::new("127.0.0.1:0".parse().unwrap()) }
}

/// It does nothing unless the test below starts it as a process of its own.
#[test]
fn leaf() {
    let Some(secret_file) = std::env::var_os(SECRET_FILE) else { return };
    let service = Service::new("leaf").handle(SEARCH, |_, query| {
        let started = Instant::now();
        while started.elapsed() < WORK {}
        Ok(!query)
    });
    let host = Host::bind(config(secret_file.as_ref())).unwrap().service(service).start().unwrap();
    println!("\naddress {}", host.address());
    stdin().lines().count();
    assert!(host.stats().deferred > 0, "no page was a burst");
    assert!(host.stats().core_wait_max_ns <= 1_000_000);
}

#[tokio::test]
async fn pages_that_are_bursts_for_four_idle_leaves_have_no_hole() {
    let folder = tempfile::tempdir().unwrap();
    let secret_file = folder.path().join("secret");
    Secret::generate().save(&secret_file).unwrap();
    let builder = Host::bind(config(&secret_file)).unwrap().start().unwrap();
    let client = builder.client().with_timeout(Duration::from_secs(30));
    let leaves = [(); 4].map(|()| {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", "leaf", "--nocapture"]).env(SECRET_FILE, &secret_file);
        let mut leaf = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(leaf.stdout.as_mut().unwrap()).lines();
        let address = lines.find_map(|line| line.unwrap().strip_prefix("address ")?.parse().ok());
        (leaf, client.shard(&[address.expect("the leaf started")]).unwrap())
    });

    for page in 1..=60 {
        let calls = leaves.iter().map(|(_, shard)| shard).cycle().zip(0..300);
        let outcomes = client.with_page(page).fan_out(SEARCH, calls).await;
        for (query, outcome) in (0..).zip(outcomes) {
            assert_eq!(outcome, Outcome::Response(Ok(!query)), "page {page} has a hole");
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    for (mut leaf, _) in leaves {
        assert!(leaf.wait().unwrap().success());
    }
}
