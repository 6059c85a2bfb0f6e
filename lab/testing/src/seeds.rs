//! The seeds that the tests run: the same ones every time, unless the environment names others.
//!
//! So a change is refused only for what it broke, and never for an old bug that a new seed happens
//! to meet. `cargo xtask search` looks for those.

use std::cell::Cell;
use std::hash::{DefaultHasher, Hasher};
use std::ops::Range;

/// The environment variable that names a range of seeds for a search, such as `1000..2000`.
pub const SEEDS_VARIABLE: &str = "ONCUE_SEEDS";
/// The one that names a single seed, for any test.
pub const SEED_VARIABLE: &str = "ONCUE_SEED";

const FAILED_SEEDS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/failed_seeds.txt");

/// Every seed that has failed, after the name of its test.
///
/// # Panics
/// If `failed_seeds.txt` has a line of another form.
pub fn failed_seeds() -> Vec<(String, u64)> {
    let text = std::fs::read_to_string(FAILED_SEEDS).expect("failed_seeds.txt is readable");
    let lines = text.lines().map(str::trim).filter(|it| !it.is_empty() && !it.starts_with('#'));
    let entry = |line: &str| {
        let (test, seed) = line.split_once(' ')?;
        Some((test.into(), seed.trim().parse().ok()?))
    };
    lines.map(|line| entry(line).unwrap_or_else(|| panic!("{line:?} is not `TEST SEED`"))).collect()
}

/// The seeds of a search: those that the environment names, or else `usual` and every seed that has
/// failed the calling test. Call it on the test's own thread.
pub fn seeds(usual: Range<u64>) -> Vec<u64> {
    match chosen() {
        Some(chosen) => chosen.collect(),
        None => usual.chain(failed_here()).collect(),
    }
}

/// The seed of a test that runs only one. It is printed, so that a failure shows it.
///
/// That is the environment's, or the one that has failed this test, or one that follows from the
/// test's name. If several have failed, this first runs the test again for each of the others.
pub fn seed() -> u64 {
    thread_local!(static SEED: Cell<Option<u64>> = const { Cell::new(None) });
    let seed = SEED.get().or(chosen().map(|it| it.start)).unwrap_or_else(|| {
        let mut failed = failed_here();
        let seed = failed.pop().unwrap_or_else(seed_of_name);
        failed.iter().for_each(|other| crate::run_again(SEED_VARIABLE, &other.to_string()));
        seed
    });
    SEED.set(Some(seed));
    println!("{}", how_to_repeat(seed));
    seed
}

/// What to do about a seed that fails the calling test.
pub fn how_to_repeat(seed: u64) -> String {
    let test = test_name();
    format!(
        "to repeat seed {seed}: {SEED_VARIABLE}={seed} cargo nextest run --workspace {test}\n\
         to keep it, add this line to lab/testing/failed_seeds.txt: {test} {seed}"
    )
}

fn chosen() -> Option<Range<u64>> {
    let number = |text: &str| text.parse::<u64>().expect("a seed is a whole number");
    if let Ok(text) = std::env::var(SEED_VARIABLE) {
        return Some(number(&text)..number(&text) + 1);
    }
    let text = std::env::var(SEEDS_VARIABLE).ok()?;
    let (first, end) = text.split_once("..").expect("set ONCUE_SEEDS to a range, such as 17..18");
    Some(number(first)..number(end))
}

fn test_name() -> String {
    let thread = std::thread::current();
    thread.name().and_then(|path| path.rsplit("::").next()).unwrap_or_default().into()
}

fn failed_here() -> Vec<u64> {
    let name = test_name();
    failed_seeds().into_iter().filter(|(test, _)| *test == name).map(|(_, seed)| seed).collect()
}

/// With one seed for all, the tests of a harness would all make the same choices.
fn seed_of_name() -> u64 {
    let mut hasher = DefaultHasher::new();
    hasher.write(test_name().as_bytes());
    hasher.finish() >> 32
}

#[cfg(test)]
mod tests {
    use super::*;

    fn as_test<T: Send + 'static>(name: &str, ask: fn() -> T) -> T {
        std::thread::Builder::new().name(name.into()).spawn(ask).unwrap().join().unwrap()
    }

    #[test]
    fn a_test_gets_the_same_seeds_every_time_and_those_that_have_failed_it() {
        assert_eq!(chosen(), None, "run this test without seeds in the environment");
        assert_eq!(as_test("one", seed), as_test("module::one", seed));
        assert_ne!(as_test("one", seed), as_test("another", seed));
        assert_eq!(as_test("faults::the_power_fails_for_all_three", seed), 2201);
        assert_eq!(as_test("one", || seeds(0..2)), [0, 1]);
        let swarm = as_test("the_first_seeds_keep_every_promise", || seeds(0..2));
        assert!(swarm.starts_with(&[0, 1, 3167, 4752]), "{swarm:?}");
    }
}
