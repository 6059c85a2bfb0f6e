//! Clients of both gateways, with certificates.

use std::io::{self, BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use oncue_rig::Node;
use oncue_testing::{PYTHON, wait_until};
use parking_lot::Mutex;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned, crypto};

use super::pods::Pod;
use super::site::Files;

pub(super) const GATEWAY_NAME: &str = "gateway.test";

pub(super) struct Client(BufReader<StreamOwned<ClientConnection, TcpStream>>);

impl Client {
    /// It trusts the authority in `trusted`, and shows the certificate in `shown`.
    pub(super) fn connect(from: &Node, gateway: &Pod, trusted: &Files, shown: &Files) -> Self {
        let parse = |text: &String| CertificateDer::from_pem_slice(text.as_bytes()).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(parse(&trusted["ca.crt"])).unwrap();
        let key = PrivateKeyDer::from_pem_slice(shown["tls.key"].as_bytes()).unwrap();
        #[allow(deprecated, reason = "ring is the provider that the gateway has")]
        let config = ClientConfig::builder_with_provider(crypto::ring::default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![parse(&shown["tls.crt"])], key)
            .unwrap();
        let session = ClientConnection::new(config.into(), GATEWAY_NAME.try_into().unwrap());
        let address = SocketAddr::new(gateway.node.ip(), gateway.port("memcached"));
        let stream = from.enter(|| TcpStream::connect(address)).unwrap().unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        Self(BufReader::new(StreamOwned::new(session.unwrap(), stream)))
    }

    /// For a request whose reply is one line.
    pub(super) fn ask(&mut self, request: &str) -> io::Result<String> {
        self.0.get_mut().write_all(format!("{request}\r\n").as_bytes())?;
        let mut line = String::new();
        match self.0.read_line(&mut line)? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(line.trim_end().into()),
        }
    }
}

/// Enough for each shard to have some.
const COUNTERS: usize = 200;

/// Raises counters in turn. Each reply must count every increment that was acknowledged, and no
/// more than were sent.
pub(super) struct Load {
    /// The connection in use, which is taken away to stop it, and the count of good replies.
    shared: Arc<Mutex<(Option<Client>, usize)>>,
    thread: JoinHandle<usize>,
}

impl Load {
    pub(super) fn start(mut client: Client) -> Self {
        for key in 0..COUNTERS {
            let add = format!("add c{key} 0 0 1\r\n0");
            wait_until("it is saved", || client.ask(&add).unwrap().ends_with("STORED"));
        }
        let shared = Arc::new(Mutex::new((Some(client), 0)));
        let theirs = Arc::clone(&shared);
        let thread = std::thread::spawn(move || {
            let (mut bounds, mut failures) = ([(0, 0); COUNTERS], 0);
            for key in (0..COUNTERS).cycle() {
                std::thread::sleep(Duration::from_millis(2));
                let (Some(client), answered) = &mut *theirs.lock() else { break };
                let (reply, (last, sent)) =
                    (client.ask(&format!("incr c{key} 1")), &mut bounds[key]);
                *sent += 1;
                match reply.unwrap() {
                    reply if reply.starts_with("SERVER_ERROR") => failures += 1,
                    reply => {
                        let count = reply.parse().unwrap_or(0);
                        assert!(*last < count && count <= *sent, "c{key}: {reply} after {last}");
                        (*last, *answered) = (count, *answered + 1);
                    }
                }
            }
            failures
        });
        Self { shared, thread }
    }

    pub(super) fn move_to(&self, client: Client) {
        self.shared.lock().0 = Some(client);
    }

    pub(super) fn wait_for_a_round(&self) {
        let wanted = self.shared.lock().1 + COUNTERS;
        wait_until("the load goes on", || {
            assert!(!self.thread.is_finished(), "the load got a wrong answer");
            self.shared.lock().1 >= wanted
        });
    }

    pub(super) fn finish(self) {
        self.wait_for_a_round();
        self.shared.lock().0 = None;
        let failures = self.thread.join().unwrap();
        eprintln!("{} increments were answered, and {failures} failed", self.shared.lock().1);
    }
}

/// Whether stock grpcio has a note echoed through the gateway.
pub(super) fn echoes(from: &Node, gateway: &Pod, files: &Files) -> bool {
    let script = r#"
import grpc, sys
address, name, *files = sys.argv[1:]
login = grpc.ssl_channel_credentials(*(it.encode() for it in files))
channel = grpc.secure_channel(address, login, [("grpc.ssl_target_name_override", name)])
note = b"\n\x06echo 1"
assert channel.unary_unary("/notes.Notes/Put")(note, timeout=10) == note"#;
    let mut python = Command::new(PYTHON);
    let address = format!("{}:{}", gateway.node.ip(), gateway.port("grpc"));
    python.env_clear().args(["-c", script, &address, GATEWAY_NAME]);
    python.args(["ca.crt", "tls.key", "tls.crt"].map(|it| &files[it]));
    from.enter(|| python.output()).unwrap().unwrap().status.success()
}
