//! What it costs to seal and to open one datagram:
//! `cargo run --release -p oncue-proto --example seal_cost`.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use oncue_proto::*;

const ROUNDS: u32 = 2000;
const BATCHES: usize = 101;

fn main() {
    let keys = Keys::new(&[[7; 32]]).expect("one key is enough");
    println!("bytes  seal ns  open ns");
    for payload_bytes in [0, 480, 1280] {
        let (mut transmit, mut room) = (request(payload_bytes), Vec::new());
        let seal_ns = median_ns(|| keys.seal(black_box(&mut transmit), black_box(1)));
        let open_ns = median_ns(|| {
            let names = [transmit.remote].into_iter();
            assert!(keys.open(black_box(transmit.bytes()), names, &mut room).is_ok());
        });
        println!("{:5}  {seal_ns:7}  {open_ns:7}", transmit.bytes().len());
    }
}

fn median_ns(mut work: impl FnMut()) -> u128 {
    let mut times = [(); BATCHES].map(|()| {
        let start = Instant::now();
        (0..ROUNDS).for_each(|_| work());
        start.elapsed() / ROUNDS
    });
    times.sort();
    times[BATCHES / 2].as_nanos()
}

fn request(payload_bytes: usize) -> Transmit {
    let settings = Settings { prefix: Prefix::Fixed, ..Settings::default() };
    let origin = Arc::new(Origin::new(&settings, None, Downlink::new(&settings, 0).into()));
    let route = Arc::new(Route::new(([10, 0, 0, 1], 7400).into(), 0, 0));
    let call = Call {
        replicas: Arc::new(Replicas::new(origin, [route])),
        first_replica: 0,
        stripe: 0,
        siblings: 0,
        started_at: Time::ZERO,
        method: MethodId::new("service", "method"),
        is_write: false,
        payload: vec![0; payload_bytes].into(),
        is_traced: false,
        deadline: Time::ZERO + TIMEOUT_MAX,
        priority: u8::MAX,
        may_hedge: false,
        may_retry: false,
    };
    let (mut caller, mut transmit) = (Caller::new(settings, 0, [1; 32]), Transmit::default());
    caller.start(Time::ZERO, call, ());
    assert!(caller.poll_transmit(Time::ZERO, &mut transmit));
    transmit
}
