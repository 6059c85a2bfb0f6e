//! `oncue compare`: sets the reports of runs side by side.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use oncue_charts::Run;

use super::save;

/// The flags of `oncue compare`.
#[derive(Args)]
pub(crate) struct Arguments {
    /// Files from `oncue bench --json`. Each is named after its file, or as in NAME=FILE. Those of
    /// one name make one curve.
    #[arg(required = true, value_name = "[NAME=]FILE")]
    reports: Vec<String>,
    /// Also writes a page with pictures to this file.
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Also writes the picture of latency against load to this file.
    #[arg(long, value_name = "FILE")]
    svg: Option<PathBuf>,
}

/// Runs `oncue compare`.
pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let runs = arguments.reports.iter().map(|report| read(report)).collect::<Result<Vec<_>>>()?;
    println!("{}", oncue_charts::terminal_table(&runs));
    if let Some(path) = &arguments.html {
        save(path, oncue_charts::comparison_page(&runs)?)?;
    }
    if let Some(path) = &arguments.svg {
        save(path, oncue_charts::latency_against_load(&runs)?)?;
    }
    Ok(())
}

fn read(argument: &str) -> Result<Run> {
    let stem = Path::new(argument).file_stem().unwrap_or_default().to_string_lossy();
    let named = argument.split_once('=').filter(|_| !Path::new(argument).exists());
    let (name, path) = named.unwrap_or((&stem, argument));
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {path}"))?;
    let mut run: Run = serde_json::from_str(&text)
        .with_context(|| format!("{path} is no report; make one with `oncue bench --json`"))?;
    run.name = name.into();
    Ok(run)
}
