//! Runs every search on new seeds. The tests run fixed ones, so only this finds what those miss.

use std::hash::{BuildHasher, RandomState};

use anyhow::Result;
use oncue_testing::{SEED_VARIABLE, SEEDS_VARIABLE};

use crate::steps::{self, Step};
use crate::tools;

/// Each of these runs a whole range of seeds.
const SIMULATIONS: &str = "binary_id(oncue-store::simulation) + binary_id(oncue-sim::swarm) \
    + binary_id(oncue-fleet) & test(/::search::/)";
/// The packages that have property tests.
const PROPERTIES: &str = "package(/^oncue-(gateway|proto|tonic)$/) & kind(lib)";
/// Each of these runs one seed.
const PROCESSES: &str = "package(oncue-faults) + binary_id(oncue-cli::cluster) & test(/^mixed::/) \
                         + package(oncue-attach) & test(/^impostor::/)";

const ADVICE: &str = "each failure above says how to repeat its seed, and how to keep it";

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The first seed [default: a new one].
    #[arg(long)]
    from: Option<u32>,
    /// How many seeds each simulation runs.
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u32).range(1..))]
    seeds: u32,
    /// How many seeds each test of real processes runs.
    #[arg(long, default_value_t = 1)]
    rounds: u32,
}

pub(crate) fn run(Arguments { from, seeds, rounds }: Arguments) -> Result<()> {
    let from = u64::from(from.unwrap_or_else(|| RandomState::new().hash_one(()) as u32));
    let whole = format!("cargo xtask search --from {from} --seeds {seeds} --rounds {rounds}");
    eprintln!("this is `{whole}`");
    let search = |name, filter: &str, (variable, value): (&str, String), advice| -> Result<Step> {
        let mut nextest = tools::nextest("search")?;
        nextest.args(["--filterset", filter]).env(variable, value);
        Ok(Step::new(name, nextest, advice))
    };

    let mut builds = vec![vec![Step::new("build", crate::build_tests(), "see above").essential()]];
    if rounds > 0 {
        builds.push(vec![Step::new("the last release", crate::xtask("released"), "see above")]);
    }
    let range = format!("{from}..{}", from + u64::from(seeds));
    let keep_case = "proptest has saved the case in a file, which it runs from now on; commit that";
    let mut searches = vec![
        search("simulations", SIMULATIONS, (SEEDS_VARIABLE, range), ADVICE)?,
        search("properties", PROPERTIES, ("PROPTEST_RNG_SEED", from.to_string()), keep_case)?,
    ];
    for seed in from..from + u64::from(rounds) {
        searches.push(search(
            "real processes",
            PROCESSES,
            (SEED_VARIABLE, seed.to_string()),
            ADVICE,
        )?);
    }
    let result = steps::run(builds, searches, &[]);
    eprintln!("to repeat all of this search: {whole}");
    result
}
