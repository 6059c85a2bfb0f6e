//! A gateway's certificate, and whose it accepts.

use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;

use oncue::Error;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::crypto::ring;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::{RootCertStore, ServerConfig};

/// What a gateway needs to speak TLS.
pub struct Tls(ServerConfig);

impl Tls {
    /// Reads PEM files. With `client_authority`, a client must show a certificate that it signed.
    pub fn load(
        certificate: &Path,
        private_key: &Path,
        client_authority: Option<&Path>,
    ) -> Result<Self, Error> {
        #[allow(
            deprecated,
            reason = "etcd's client builds ring anyway, and aws-lc is slow to build"
        )]
        let provider = Arc::new(ring::default_provider());
        let verifier = match client_authority {
            None => WebPkiClientVerifier::no_client_auth(),
            Some(path) => {
                let mut roots = RootCertStore::empty();
                roots.add_parsable_certificates(certificates(path)?);
                let builder =
                    WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone());
                builder.build().map_err(unusable(path, "an authority's certificate, as PEM"))?
            }
        };
        let key = oncue_files::open_secret(private_key)
            .map_err(unusable(private_key, "a private key that other users cannot read"))?;
        let key = PrivateKeyDer::from_pem_reader(key)
            .map_err(unusable(private_key, "a private key, as PEM and with no password"))?;
        let config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .expect("the default provider has the default versions")
            .with_client_cert_verifier(verifier)
            .with_single_cert(certificates(certificate)?, key)
            .map_err(unusable(private_key, "the key that belongs to the certificate"))?;
        Ok(Self(config))
    }

    /// What makes handshakes, offering these application protocols.
    pub fn acceptor(mut self, protocols: &[&str]) -> TlsAcceptor {
        self.0.alpn_protocols = protocols.iter().map(|it| it.as_bytes().into()).collect();
        // A client that only writes would leave these unread. Its kernel then takes its close for
        // an abort, and drops the writes that it has yet to send.
        self.0.send_tls13_tickets = 0;
        Arc::new(self.0).into()
    }
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    const WANTED: &str = "certificates, as PEM";
    let all = CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let all = all.map_err(unusable(path, WANTED))?;
    if all.is_empty() { Err(unusable(path, WANTED)("it has none")) } else { Ok(all) }
}

fn unusable<Why: Display>(path: &Path, wanted: &str) -> impl FnOnce(Why) -> Error {
    move |why| Error::Invalid(format!("cannot use {} ({why}); give {wanted}", path.display()))
}
