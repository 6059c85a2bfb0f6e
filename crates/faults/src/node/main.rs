//! The process that the fault tests break. It runs the shipped code with the shipped defaults.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use clap::Parser;
use oncue::{Config, Host};
use oncue_faults::errand;

#[derive(Parser)]
enum Role {
    /// A plain service.
    Errand { listen: SocketAddr, trace: PathBuf },
}

fn main() -> Result<()> {
    match Role::parse() {
        Role::Errand { listen, trace } => {
            run(Host::bind(Config::new(listen))?.service(errand::service(&trace)?).start()?)
        }
    }
}

fn run<T>(_kept_alive: T) -> ! {
    loop {
        std::thread::park();
    }
}
