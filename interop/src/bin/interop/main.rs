//! The unary, streaming, cancellation and deadline cases of gRPC's interoperability specification,
//! against a tonic server on oncue, and against a `grpcio` server that a host forwards to.
//!
//! They are run from tonic on oncue, and from Python's `grpcio` through the gateway, with TLS and
//! without. `cargo xtask interop` builds this and the `oncue` command, and runs it.

mod cases;
mod server;

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use clap::Parser;
use oncue::{Host, Secret};
use oncue_interop::{DESCRIPTORS, Listener, config};
use oncue_testing::{Need, PYTHON, require};
use oncue_tonic::{Channel, Schema};

/// The cases set no deadline, and on a busy machine the default of 40 ms would be too short.
const TIMEOUT: std::time::Duration = std::time::Duration::from_secs(15);
const PYTHON_CLIENT: &str = include_str!("client.py");
const PYTHON_SERVER: &str = include_str!("server.py");

#[derive(Parser)]
enum Role {
    /// Starts the server and the gateways, and runs every case.
    Run {
        /// The `oncue` command.
        oncue: PathBuf,
    },
    /// Is the server, until its standard input ends.
    Serve { secret_file: PathBuf },
}

#[tokio::main]
async fn main() -> Result<()> {
    match Role::parse() {
        Role::Run { oncue } => run(&oncue).await,
        Role::Serve { secret_file } => server::serve(&secret_file),
    }
}

async fn run(oncue: &Path) -> Result<()> {
    let folder = tempfile::tempdir()?;
    std::env::set_current_dir(&folder)?;
    write_files()?;
    let server = Listener::spawn(Command::new(std::env::current_exe()?).args(["serve", "secret"]))?;
    let caller = Host::bind(config("secret".as_ref())?)?.start()?;
    let (mut tally, mut ends) = (Tally::default(), vec![("tonic", server.address)]);
    let has_grpcio = require(Need::Grpcio);
    let forwarded = has_grpcio.then(|| start_forwarded(oncue)).transpose()?;
    ends.extend(forwarded.as_ref().map(|(_, host)| ("forwarded grpcio", host.address)));
    for (server, address) in ends {
        let shard = caller.client().shard(&[address])?;
        let channel = Channel::new(&caller.client(), &Schema::new(DESCRIPTORS)?, shard);
        let channel = channel.with_default_timeout(TIMEOUT);
        cases::await_server(&channel).await?;
        for (name, case) in cases::ALL {
            tally.note(&format!("tonic to {server}"), name, case(channel.clone()).await);
        }
        let tls = "--tls-certificate-file gateway.pem --tls-private-key-file gateway.key \
                   --descriptors descriptors.bin";
        let gateways = [("", "", None), (" with TLS and descriptors", tls, Some("gateway.pem"))];
        for (with, flags, authority) in gateways.into_iter().filter(|_| has_grpcio) {
            let gateway = start_gateway(oncue, address, flags)?;
            let way = format!("grpcio through the gateway{with} to {server}");
            for (name, _) in cases::ALL {
                tally.note(&way, name, run_python(name, gateway.address, authority));
            }
        }
    }
    tally.skipped = if has_grpcio { 0 } else { 5 * cases::ALL.len() };
    let Tally { passed, failed, skipped } = tally;
    println!("interop: {passed} passed, {failed} failed, {skipped} skipped");
    ensure!(failed == 0, "the failed cases are named above");
    Ok(())
}

fn write_files() -> Result<()> {
    Secret::generate().save("secret")?;
    fs::write("descriptors.bin", DESCRIPTORS)?;
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".into()])?;
    fs::write("gateway.pem", certified.cert.pem())?;
    fs::write("gateway.key", certified.signing_key.serialize_pem())?;
    Ok(fs::set_permissions("gateway.key", std::os::unix::fs::PermissionsExt::from_mode(0o600))?)
}

/// The server, and the host in front of it.
fn start_forwarded(oncue: &Path) -> Result<(Listener, Listener)> {
    let server = Listener::spawn(Command::new(PYTHON).args(["-c", PYTHON_SERVER]))?;
    let words = format!(
        "host --listen 127.0.0.1:0 --slots 8 --descriptors descriptors.bin \
         --forward grpc.testing.TestService={}",
        server.address
    );
    Ok((server, Listener::spawn(Command::new(oncue).args(words.split_whitespace()))?))
}

/// It forwards both services, so that it is the server that says what is not implemented. One is
/// found by name, and the other is at a fixed address.
fn start_gateway(oncue: &Path, server: SocketAddr, flags: &str) -> Result<Listener> {
    fs::write("names.toml", format!("services.'grpc.testing.TestService'.hosts = ['{server}']"))?;
    let timeout_ms = TIMEOUT.as_millis();
    let words = format!(
        "grpc-gateway --listen 127.0.0.1:0 --names names.toml --timeout-ms {timeout_ms} {flags} \
         --service grpc.testing.TestService --service grpc.testing.UnimplementedService={server}"
    );
    Listener::spawn(Command::new(oncue).args(words.split_whitespace()))
}

fn run_python(case: &str, gateway: SocketAddr, authority: Option<&str>) -> Result<()> {
    let arguments = ["-c", PYTHON_CLIENT, case, &gateway.to_string()];
    let output = Command::new(PYTHON).args(arguments).args(authority).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

#[derive(Default)]
struct Tally {
    passed: usize,
    failed: usize,
    skipped: usize,
}

impl Tally {
    fn note(&mut self, client: &str, case: &str, result: Result<()>) {
        match result {
            Ok(()) => {
                self.passed += 1;
                println!("{client}: {case} ... ok");
            }
            Err(error) => {
                self.failed += 1;
                println!("{client}: {case} ... FAILED\n{error:#}");
            }
        }
    }
}
