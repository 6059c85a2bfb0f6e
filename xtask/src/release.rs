//! Builds `oncue` twice: once to count which branches it takes under load, and once with those
//! counts. See journal/profile-build.md.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

use crate::tree::{files, root};
use crate::{cargo, run_checked};

/// No figure is reported for this workload, so the build is not fitted to a benchmark.
const TRAINING: &str = "workloads/training.toml";
/// The counting program is several times slower, and must not learn to be overloaded.
const TRAINING_RUNS: [&str; 3] = [
    "--on slice --bundles cover --copies 4",
    "--on builder --copies 5 --scale 2",
    "--on cluster --servers 4 --copies 4",
];
/// The rigs kill their nodes, so the counts are kept in their files as they go. That cannot be done
/// for the targets of indirect calls.
const NO_VALUES: &str = "-Cllvm-args=-disable-vp";

pub(crate) fn run() -> Result<()> {
    let (compiler, folder) = (Compiler::find()?, root().join("target/profiled"));
    let (mut merge, counts) = (compiler.profile_tool()?, tempfile::tempdir()?);

    let flags = ["-Cprofile-generate", "-Cllvm-args=-runtime-counter-relocation", NO_VALUES];
    let counting = compiler.build(&folder.join("counting"), &flags)?;
    for flags in TRAINING_RUNS {
        eprintln!("training: {flags}");
        let mut bench = Command::new(&counting);
        bench.args(["bench", TRAINING]).args(flags.split(' ')).current_dir(root());
        bench.env("LLVM_PROFILE_FILE", counts.path().join("%p%c.profraw")).stdout(Stdio::null());
        run_checked(&mut bench, "see above")?;
    }

    // Cargo sees a new profile only by its name.
    let profile = tempfile::Builder::new().suffix(".profdata").tempfile()?;
    merge.args(["merge", "--output"]).arg(profile.path()).args(files(counts.path(), "profraw"));
    run_checked(&mut merge, "see above")?;
    let output = folder.join("using");
    let using = format!("-Cprofile-use={}", profile.path().display());
    let built = compiler.build(&output, &[&using, NO_VALUES])?;
    let program = folder.join("oncue");
    fs::rename(built, &program)?;
    fs::remove_dir_all(output)?;
    eprintln!("built {}", program.display());
    Ok(())
}

struct Compiler {
    host: String,
    llvm_major: String,
}

impl Compiler {
    fn find() -> Result<Self> {
        let version = rustc(&["-vV"])?;
        let field = |name: &str| {
            let value = version.lines().find_map(|line| line.strip_prefix(name));
            value.with_context(|| format!("`rustc -vV` has no `{name}`"))
        };
        let llvm_major =
            field("LLVM version: ")?.chars().take_while(char::is_ascii_digit).collect();
        Ok(Self { host: field("host: ")?.into(), llvm_major })
    }

    /// Only that of the compiler's own LLVM reads its counts.
    fn profile_tool(&self) -> Result<Command> {
        let major = &self.llvm_major;
        let libraries = PathBuf::from(rustc(&["--print", "target-libdir"])?.trim());
        let from_rustup = libraries.with_file_name("bin/llvm-profdata");
        let runs = |tool: &PathBuf| Command::new(tool).arg("--version").output().is_ok();
        let tool = [from_rustup, format!("llvm-profdata-{major}").into()].into_iter().find(runs);
        tool.map(Command::new).with_context(|| {
            format!("there is no llvm-profdata; run `rustup component add llvm-tools`, or install llvm-{major}")
        })
    }

    /// Naming the target keeps the flags from build scripts. Both builds must have one Cargo
    /// profile, since that goes into the name by which each function finds its counts.
    fn build(&self, folder: &Path, flags: &[&str]) -> Result<PathBuf> {
        let own = std::env::var("RUSTFLAGS").unwrap_or_default();
        let flags = Vec::from_iter(own.split_whitespace().chain(flags.iter().copied()));
        let mut build = cargo("build --locked --release -p oncue-cli --bin oncue --target");
        build.arg(&self.host).arg("--target-dir").arg(folder).current_dir(root());
        run_checked(build.env("CARGO_ENCODED_RUSTFLAGS", flags.join("\x1f")), "see above")?;
        Ok(folder.join(&self.host).join("release/oncue"))
    }
}

fn rustc(arguments: &[&str]) -> Result<String> {
    let output = Command::new("rustc").args(arguments).output().context("cannot run `rustc`")?;
    ensure!(output.status.success(), "`rustc {}` failed", arguments.join(" "));
    Ok(String::from_utf8(output.stdout)?)
}
