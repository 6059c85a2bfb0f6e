//! `--secret-file`, for the commands that have no map to find the secret beside.

use std::path::PathBuf;

use anyhow::{Context, Result};
use oncue::Secret;

/// What the secret's file is called: beside the map, or else in the working folder.
pub(crate) const SECRET_FILE: &str = "secret";

#[derive(clap::Args)]
pub(crate) struct SecretFlag {
    /// The cluster's secret, from `oncue secret new`. `oncue up` writes one to DIR/secret.
    #[arg(long, value_name = "FILE", default_value = SECRET_FILE)]
    secret_file: PathBuf,
}

impl SecretFlag {
    /// It keeps up with its file, so a rotation needs no restart.
    pub(crate) fn secret(&self) -> Result<Secret> {
        Secret::follow(&self.secret_file).context("change --secret-file")
    }
}
