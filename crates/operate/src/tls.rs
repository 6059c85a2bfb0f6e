//! A gateway's certificate, and whose it accepts.

use std::fmt::Display;
use std::fs::{File, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use oncue::Error;
use parking_lot::RwLock;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::rustls::crypto::ring;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use tokio_rustls::rustls::{RootCertStore, ServerConfig};
use tokio_rustls::{Accept, TlsAcceptor};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const AUTHORITIES: &str = "an authority's certificate, as PEM";
const KEY: &str = "a private key, as PEM and with no password";

/// What a gateway needs to speak TLS. It keeps up with its files.
pub struct Tls(Arc<RwLock<Arc<ServerConfig>>>);

impl Tls {
    /// Reads PEM files. With `client_authority`, a client must show a certificate that it signed.
    ///
    /// The files are read again within a second of a change, for the connections that come later.
    /// While they cannot be used together, it logs why and keeps the last that could.
    pub fn load(
        certificate: &Path,
        private_key: &Path,
        client_authority: Option<&Path>,
    ) -> Result<Self, Error> {
        let files = Files {
            certificate: certificate.into(),
            private_key: private_key.into(),
            client_authority: client_authority.map(PathBuf::from),
        };
        let marks = files.marks();
        let config = Arc::new(RwLock::new(Arc::new(files.read()?)));
        let followed = Arc::downgrade(&config);
        let follow = oncue_log::vital(move || files.follow(marks, &followed));
        let thread = std::thread::Builder::new().name("oncue-tls".into()).spawn(follow);
        thread.map_err(|error| Error::System("start a thread", error))?;
        Ok(Self(config))
    }

    /// What makes handshakes, offering these application protocols.
    pub fn acceptor(self, protocols: &[&str]) -> Acceptor {
        let protocols = protocols.iter().map(|it| it.as_bytes().into()).collect();
        Arc::make_mut(&mut self.0.write()).alpn_protocols = protocols;
        Acceptor(self)
    }
}

/// Makes each handshake with the files as they were last read.
pub struct Acceptor(Tls);

impl Acceptor {
    /// Begins a client's handshake.
    pub fn accept<Stream: AsyncRead + AsyncWrite + Unpin>(&self, stream: Stream) -> Accept<Stream> {
        let config = Arc::clone(&self.0.0.read());
        TlsAcceptor::from(config).accept(stream)
    }
}

/// One with no files.
impl From<TlsAcceptor> for Acceptor {
    fn from(fixed: TlsAcceptor) -> Self {
        Self(Tls(Arc::new(Arc::clone(fixed.config()).into())))
    }
}

struct Files {
    certificate: PathBuf,
    private_key: PathBuf,
    client_authority: Option<PathBuf>,
}

/// Changes when a file is written or replaced, or a link on the way to it leads elsewhere.
type Mark = Option<(u64, u64, i64, i64)>;

impl Files {
    fn marks(&self) -> Vec<Mark> {
        let paths =
            [&self.certificate, &self.private_key].into_iter().chain(&self.client_authority);
        let mark = |it: Metadata| (it.ino(), it.len(), it.ctime(), it.ctime_nsec());
        paths.map(|path| path.metadata().ok().map(mark)).collect()
    }

    fn follow(&self, mut in_use: Vec<Mark>, config: &Weak<RwLock<Arc<ServerConfig>>>) {
        let mut refused = Vec::new();
        loop {
            std::thread::sleep(POLL_INTERVAL);
            // The marks come first, so that a change during the reading causes another.
            let (Some(config), marks) = (config.upgrade(), self.marks()) else { return };
            if marks == in_use {
                continue;
            }
            match self.read() {
                Ok(mut new) => {
                    let mut config = config.write();
                    new.alpn_protocols.clone_from(&config.alpn_protocols);
                    (*config, in_use) = (Arc::new(new), marks);
                    tracing::info!("using the changed TLS files");
                }
                // It tries again all the same, since the cause may be a lack of descriptors.
                Err(_) if marks == refused => {}
                Err(error) => {
                    tracing::warn!("keeping the former TLS files: {error}");
                    refused = marks;
                }
            }
        }
    }

    fn read(&self) -> Result<ServerConfig, Error> {
        let Self { certificate, private_key, client_authority } = self;
        #[allow(
            deprecated,
            reason = "etcd's client builds ring anyway, and aws-lc is slow to build"
        )]
        let provider = Arc::new(ring::default_provider());
        let verifier = match client_authority {
            None => WebPkiClientVerifier::no_client_auth(),
            Some(path) => {
                let mut roots = RootCertStore::empty();
                for authority in certificates(path)? {
                    roots.add(authority).map_err(unusable(path, AUTHORITIES))?;
                }
                let builder =
                    WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone());
                builder.build().map_err(unusable(path, AUTHORITIES))?
            }
        };
        let key = oncue_files::open_secret(private_key)
            .map_err(unusable(private_key, "a private key that other users cannot read"))?;
        let key = oncue_files::read_pem(key).map_err(unusable(private_key, KEY))?;
        let key =
            PrivateKeyDer::from_pem_slice(key.as_bytes()).map_err(unusable(private_key, KEY))?;
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .expect("the default provider has the default versions")
            .with_client_cert_verifier(verifier)
            .with_single_cert(certificates(certificate)?, key)
            .map_err(unusable(private_key, "the key that belongs to the certificate"))?;
        // A client that only writes would leave these unread. Its kernel then takes its close for
        // an abort, and drops the writes that it has yet to send.
        config.send_tls13_tickets = 0;
        if client_authority.is_some() {
            // A resumed session's certificate is not checked again, and may have expired.
            config.session_storage = Arc::new(NoServerSessionStorage {});
        }
        Ok(config)
    }
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    const WANTED: &str = "certificates, as PEM";
    let text = File::open(path).and_then(oncue_files::read_pem).map_err(unusable(path, WANTED))?;
    let all: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(text.as_bytes()).collect();
    let all = all.map_err(unusable(path, WANTED))?;
    if all.is_empty() { Err(unusable(path, WANTED)("it has none")) } else { Ok(all) }
}

fn unusable<Why: Display>(path: &Path, wanted: &str) -> impl FnOnce(Why) -> Error {
    move |why| Error::Invalid(format!("cannot use {} ({why}); give {wanted}", path.display()))
}
