//! `oncue secret`: makes and rotates a cluster's secret. Running processes keep up with its file.

use std::io::{Write, stdout};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use oncue::{Rotation, Secret};
use oncue_operate::Policy;

/// How many times every process should have read the file before the next step.
const READINGS_A_STEP: u32 = 6;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Makes a secret for a new cluster.
    New(SecretFile),
    /// Prints a public name for each key, to compare with other hosts'.
    Show(SecretFile),
    /// Replaces the key without a failed call, where all processes read this one file.
    Rotate(SecretFile),
    /// Step 1 of a rotation across machines: accepts a new key as well. After each step, copy the
    /// file to every host.
    Add(SecretFile),
    /// Step 2: seals with the new key.
    Switch(SecretFile),
    /// Step 3: stops accepting the old key.
    Retire(SecretFile),
    /// Writes a credential for each workload of a policy, to use in place of a shared secret.
    Issue {
        /// A secret from `oncue secret new`, which no host may have.
        authority: PathBuf,
        /// A TOML file of tables like [WORKLOAD.SERVICE], with the lists `read`, `write` and
        /// `admin`.
        policy: PathBuf,
        /// Where each NAME.credential goes. A new one is closed to other users.
        folder: PathBuf,
    },
}

#[derive(clap::Args)]
pub(crate) struct SecretFile {
    /// The secret's file, such as DIR/secret of `oncue up`.
    file: PathBuf,
}

pub(crate) fn run(command: Command) -> Result<()> {
    match command {
        Command::New(SecretFile { file }) => {
            let advice = "to replace a running cluster's secret, use `oncue secret rotate`";
            ensure!(!file.exists(), "{} exists; {advice}", file.display());
            Secret::generate().save(&file)?;
            show(&file)
        }
        Command::Show(SecretFile { file }) => show(&file),
        Command::Rotate(SecretFile { file }) => rotate(&file),
        Command::Add(SecretFile { file }) => take_alone(&file, Rotation::Add),
        Command::Switch(SecretFile { file }) => take_alone(&file, Rotation::Switch),
        Command::Retire(SecretFile { file }) => take_alone(&file, Rotation::Retire),
        Command::Issue { authority, policy, folder } => issue(&authority, &policy, &folder),
    }
}

fn issue(authority: &Path, policy: &Path, folder: &Path) -> Result<()> {
    let text = std::fs::File::open(policy).and_then(oncue_files::read_text);
    let policy: Policy =
        text.with_context(|| format!("cannot read {}", policy.display()))?.parse()?;
    let workloads = policy.issue(&Secret::load(authority)?, folder)?;
    Ok(writeln!(stdout(), "{} has credentials for: {}", folder.display(), workloads.join(", "))?)
}

/// Makes commands take turns, or each would write back what it had read.
fn lock(file: &Path) -> Result<std::fs::File> {
    Secret::load(file)?;
    // Beside the file itself, since others may reach that through other links.
    let lock =
        file.canonicalize().and_then(|it| oncue_files::open_lock(&it.with_added_extension("lock")));
    let lock = lock.context("cannot make a lock")?;
    ensure!(lock.try_lock().is_ok(), "another rotation is under way; wait for it");
    Ok(lock)
}

fn take_alone(file: &Path, step: Rotation) -> Result<()> {
    let _lock = lock(file)?;
    take(file, step)
}

fn rotate(file: &Path) -> Result<()> {
    let _lock = lock(file)?;
    let was_interrupted = Secret::load(file)?.fingerprints().len() > 1;
    let settle = || std::thread::sleep(READINGS_A_STEP * Secret::FOLLOW_EVERY);
    if was_interrupted {
        // Its last step may not have spread yet. If that was the switch, this one changes nothing.
        for step in [Rotation::Switch, Rotation::Retire] {
            settle();
            take(file, step)?;
        }
    }
    for step in [Rotation::Add, Rotation::Switch, Rotation::Retire] {
        take(file, step)?;
        settle();
    }
    Ok(())
}

fn take(file: &Path, step: Rotation) -> Result<()> {
    let secret = Secret::load(file)?;
    secret.rotate(step)?;
    secret.save(file)?;
    show(file)
}

fn show(file: &Path) -> Result<()> {
    let secret = Secret::load(file)?;
    let keys = secret.fingerprints();
    let whose = secret.workload().map(|name| format!("is {name}'s; ")).unwrap_or_default();
    Ok(writeln!(stdout(), "{whose}seals with {}; accepts {}", keys[0], keys.join(" and "))?)
}
