//! Lone bursts between long silences, in which nothing but a call's own timer wakes its host.

use std::sync::mpsc;
use std::time::Duration;

use oncue::{Buffer, Config, Cores, Host, Method, RawMethod, Service};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const FETCH: RawMethod = Method::raw_read("test", "fetch");

/// Far longer than any stall, and far shorter than the life of an idle session, whose end would
/// wake a host that had forgotten a call.
const HUNG_AFTER: Duration = Duration::from_secs(10);

fn host(service: Option<Service>) -> Host {
    let config = Config { cores: Cores::Floating(2), ..Config::new(([127, 0, 0, 1], 0).into()) };
    let binding = Host::bind(config).unwrap();
    service.into_iter().fold(binding, oncue::Binding::service).start().unwrap()
}

fn leaf() -> Host {
    host(Some(
        Service::new("test")
            .handle(FETCH, |_, request: Buffer| Ok(vec![0; 1000 * usize::from(request[0])].into())),
    ))
}

#[test]
fn every_call_of_a_lone_burst_ends_although_no_other_follows() {
    let (leaves, caller) = ([(); 4].map(|()| leaf()), host(None));
    let shards = leaves.each_ref().map(|leaf| caller.client().shard(&[leaf.address()]).unwrap());
    let mut random = StdRng::seed_from_u64(1);
    for burst in 0..60 {
        let (calls, kilobytes) = (random.random_range(100..600), random.random_range(0..100));
        let client =
            caller.client().with_timeout(Duration::from_millis(random.random_range(2..30)));
        let calls = (0..calls).map(|call| (&shards[call % 4], vec![kilobytes].into()));
        let (outcomes, (sender, receiver)) = (client.fan_out(FETCH, calls), mpsc::channel());
        std::thread::spawn(move || sender.send(futures_lite::future::block_on(outcomes)));
        assert!(receiver.recv_timeout(HUNG_AFTER).is_ok(), "a call of burst {burst} hangs");
        std::thread::sleep(Duration::from_millis(random.random_range(0..60)));
    }
}
