//! The flags that both gateways take.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result};
use oncue_operate::{Operator, Tls};

#[derive(clap::Args)]
pub(crate) struct GatewayFlags {
    // Off by default. It lets a load balancer and Prometheus see the gateway. It is off because
    // several gateways often share a machine, and would all want one port. Turn it on in
    // production. See journal/gateways-in-production.md.
    /// Serves /metrics, /ready, /healthz and /stats here, with no authentication.
    #[arg(long, value_name = "IP:PORT")]
    http: Option<SocketAddr>,
    // TLS is off by default. It keeps clients' requests secret, and with the authority below keeps
    // strangers out; its cost was not measured. It is off because it needs certificates, and a
    // gateway listens on loopback. Turn both on before listening anywhere else. See
    // journal/gateways-in-production.md.
    /// Speaks TLS, with this chain of certificates, as PEM.
    #[arg(long, value_name = "FILE", requires = "tls_private_key_file")]
    tls_certificate_file: Option<PathBuf>,
    /// That certificate's key, as PEM, which other users may not read.
    #[arg(long, value_name = "FILE", requires = "tls_certificate_file")]
    tls_private_key_file: Option<PathBuf>,
    /// Lets in only clients whose certificates this authority has signed.
    #[arg(long, value_name = "FILE", requires = "tls_certificate_file")]
    tls_client_ca_file: Option<PathBuf>,
}

impl GatewayFlags {
    pub(crate) fn tls(&self) -> Result<Option<Tls>> {
        let files = self.tls_certificate_file.as_ref().zip(self.tls_private_key_file.as_ref());
        let authority = self.tls_client_ca_file.as_deref();
        Ok(files.map(|(certificate, key)| Tls::load(certificate, key, authority)).transpose()?)
    }

    pub(crate) fn operator(&self) -> Result<Option<Operator>> {
        self.http.map(Operator::bind).transpose().context("change --http")
    }
}
