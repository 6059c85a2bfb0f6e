//! Seeded pipelines for the target `gateway_connection`, which need no search and no corpus.

use oncue_fuzz::{CUT, TARGETS};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const REQUESTS: &[&str] = &[
    "get a\r\n",
    "gets b a b\n",
    "set a 0 0 1\r\nx\r\n",
    "set b 0 0 0 noreply\r\n\r\n",
    "append a 0 0 4\r\n\r\n\r\n\r\n",
    "cas a 0 60 2 7\r\nxy\r\n",
    "incr a 1\r\n",
    "delete b noreply\r\n",
    "flush_all\r\n",
    "version\r\n",
    "stats\r\n",
    "get c d e\r\n",
    "gat 60 a c a\r\n",
    "mg a v c\r\n",
    "mg c N60 t k q\r\n",
    "ms c 1 c O1\r\nx\r\n",
    "md YQ== b I\r\n",
    "ma d N0 v\r\n",
    "mn\r\n",
    // These are rejected, and what is left of each must be skipped.
    "set a 0 0 1\r\nxy get a\r\n",
    "set a 0 0 1\r\nx\n",
    "set a -1 0 7\r\nget a\r\n\r\n",
    "ms a 7 z\r\nget a\r\n\r\n",
    "nonsense\r\n",
    "\r\n",
];

fn run_cut_at(stream: &[u8], mut cuts: Vec<usize>) {
    let (_, target) = TARGETS.iter().find(|(name, _)| *name == "gateway_connection").unwrap();
    let mut input = stream.to_vec();
    cuts.sort_unstable();
    cuts.iter().rev().for_each(|&at| input.insert(at, CUT));
    let passed = std::panic::catch_unwind(|| target(&input)).is_ok();
    assert!(passed, "cut at {cuts:?}: {:.2000}", stream.escape_ascii().to_string());
}

/// Some are short enough to be read at once, and some are not.
fn pipeline(coin: &mut SmallRng) -> Vec<u8> {
    let length = coin.random_range(1..80);
    (0..length).flat_map(|_| REQUESTS.choose(coin).unwrap().bytes()).collect()
}

#[test]
fn a_pipeline_gets_the_same_replies_wherever_one_read_ends() {
    for seed in 0..12 {
        let stream = pipeline(&mut SmallRng::seed_from_u64(seed));
        (0..stream.len()).for_each(|at| run_cut_at(&stream, vec![at]));
    }
}

#[test]
fn a_pipeline_gets_the_same_replies_in_any_number_of_reads() {
    for seed in 0..1000 {
        let mut coin = SmallRng::seed_from_u64(seed);
        let (stream, share) = (pipeline(&mut coin), 0.5_f64.powi(coin.random_range(0..8)));
        run_cut_at(&stream, (0..stream.len()).filter(|_| coin.random_bool(share)).collect());
    }
}

/// The gateway cuts too, since it reads a value 32 KiB at a time.
#[test]
fn a_pipeline_gets_the_same_replies_after_a_value_that_fills_a_read() {
    for length in (32 << 10) - 100..32 << 10 {
        let mut coin = SmallRng::seed_from_u64(length as u64);
        let set = format!("set a 0 0 {length}\r\n{}\r\n", "x".repeat(length));
        let stream = [set.into_bytes(), pipeline(&mut coin), pipeline(&mut coin)].concat();
        run_cut_at(&stream, vec![coin.random_range(0..stream.len())]);
    }
}
