//! Builds `fuzz/` with coverage counters, which the stable compiler can do, and runs libFuzzer.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};

/// What tells libFuzzer which branches an input took, and what they compared.
const COVERAGE_FLAGS: &str = "-Cpasses=sancov-module \
    -Cllvm-args=-sanitizer-coverage-level=4 \
    -Cllvm-args=-sanitizer-coverage-inline-8bit-counters \
    -Cllvm-args=-sanitizer-coverage-pc-table \
    -Cllvm-args=-sanitizer-coverage-trace-compares";

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// One of the folders in fuzz/inputs.
    target: String,
    /// How long to search.
    #[arg(long, default_value_t = 600)]
    seconds: u32,
    /// Do not search, but save in fuzz/corpus the fewest inputs that reach all that searches have.
    #[arg(long)]
    keep: bool,
    /// Passed to libFuzzer, such as `-- -fork=4 -max_len=512`.
    #[arg(last = true)]
    libfuzzer: Vec<String>,
}

pub(crate) fn run(Arguments { target, seconds, keep, libfuzzer }: Arguments) -> Result<()> {
    std::env::set_current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join(".."))?;
    let kept = format!("fuzz/inputs/{target}/");
    ensure!(Path::new(&kept).is_dir(), "there is no {kept}; name one of the folders beside it");
    let found = format!("target/fuzz/found/{target}/");
    let (corpus, chosen) = (format!("fuzz/corpus/{target}.hex"), tempfile::tempdir()?);
    unpack(&corpus, &found)?;

    // Naming the machine keeps the flags away from build scripts, which cannot link with them.
    let mut cargo =
        crate::cargo("run --package oncue-fuzz --features libfuzzer --target host-tuple");
    cargo.args(["--target-dir", "target/fuzz", "--", &format!("-artifact_prefix={kept}")]);
    cargo.env("RUSTFLAGS", COVERAGE_FLAGS).env("ONCUE_FUZZ_TARGET", &target);
    cargo.env("CARGO_INCREMENTAL", "0").env("CARGO_PROFILE_DEV_CODEGEN_UNITS", "1");
    if keep {
        cargo.args(["-set_cover_merge=1", "-use_counters=0"]).args(libfuzzer);
        cargo.arg(chosen.path()).arg(&found);
    } else {
        let dictionary = format!("fuzz/dictionaries/{target}.txt");
        cargo.args(Path::new(&dictionary).exists().then(|| format!("-dict={dictionary}")));
        cargo.args([&format!("-max_total_time={seconds}"), "-print_final_stats=1"]);
        // On a busy machine any input can be slow once. One that hangs is still reported.
        cargo.arg("-report_slow_units=1200").args(libfuzzer).args([&found, &kept]);
    }
    let passed = cargo.status().context("cannot run cargo")?.success();
    ensure!(passed, "see above; a failing input is now in {kept}, where the tests will run it");
    if keep { pack(chosen.path(), &corpus) } else { Ok(()) }
}

/// A corpus has an input on each line, since thousands of tiny files would swamp the repository.
fn pack(folder: &Path, corpus: &str) -> Result<()> {
    let lines = fs::read_dir(folder)?.map(|file| Ok(hex::encode(fs::read(file?.path())?) + "\n"));
    let mut lines = lines.collect::<Result<Vec<_>>>()?;
    lines.sort();
    Ok(fs::write(corpus, lines.concat())?)
}

fn unpack(corpus: &str, folder: &str) -> Result<()> {
    fs::create_dir_all(folder)?;
    for (number, line) in fs::read_to_string(corpus).unwrap_or_default().lines().enumerate() {
        fs::write(format!("{folder}line-{number}"), hex::decode(line)?)?;
    }
    Ok(())
}
