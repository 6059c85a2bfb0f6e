//! What every process is told: its own address, and where the shared files are.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

use anyhow::Result;
use oncue::{Config, Secret};

pub(crate) const CALL_PORT: u16 = 7400;
pub(crate) const HTTP_PORT: u16 = 7480;

pub(crate) const NAMES_FILE: &str = "names.toml";
pub(crate) const MAP_FILE: &str = "map.toml";
pub(crate) const SPANS_FILE: &str = "spans";

#[derive(clap::Args)]
pub(crate) struct Place {
    /// This process's own address. It takes calls on port 7400, and HTTP on 7480.
    #[arg(long)]
    ip: IpAddr,
    /// The folder that has the credentials, `names.toml` and the store's `map.toml`.
    #[arg(long)]
    pub(crate) folder: PathBuf,
}

impl Place {
    /// The defaults, and the credential without which processes do not hear each other.
    pub(crate) fn config(&self, workload: &str) -> Result<Config> {
        let secret = Secret::follow(self.folder.join(format!("{workload}.credential")))?;
        Ok(Config { secret, ..Config::new((self.ip, CALL_PORT).into()) })
    }

    pub(crate) fn http(&self) -> SocketAddr {
        (self.ip, HTTP_PORT).into()
    }
}
