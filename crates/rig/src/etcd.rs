//! A real etcd of one member.

use std::net::{IpAddr, SocketAddr};
use std::path::Path;

use crate::Launch;

/// Not etcd's usual ports, which one that the system started may hold on every address.
const CLIENT_PORT: u16 = 7379;
const PEER_PORT: u16 = 7380;

/// How to run etcd on an address that has no other, and the URL at which it then serves.
///
/// Its data may be used again at another address.
pub fn etcd(ip: IpAddr, data_dir: &Path) -> (Launch, String) {
    let [url, peer_url] =
        [CLIENT_PORT, PEER_PORT].map(|port| format!("http://{}", SocketAddr::new(ip, port)));
    let launch = Launch::new("etcd")
        .args(["--name=oncue", "--logger=zap", "--log-level=error", "--data-dir"])
        .args([data_dir])
        .args(["--auto-compaction-mode=revision", "--auto-compaction-retention=100"])
        .args(["--listen-client-urls", &url, "--advertise-client-urls", &url])
        .args(["--listen-peer-urls", &peer_url, "--initial-advertise-peer-urls", &peer_url])
        .args([format!("--initial-cluster=oncue={peer_url}")]);
    (launch, url)
}
