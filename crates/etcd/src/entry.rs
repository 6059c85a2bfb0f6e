//! The `[etcd]` table of a map's file.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// The place in etcd where a map lives, and how this machine gets in.
///
/// It holds only the paths of secrets, and is itself never stored in etcd. Paths are absolute, and
/// certificates and keys are in PEM.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EtcdEntry {
    /// Client URLs, such as `https://10.0.0.9:2379`.
    pub endpoints: Vec<String>,
    /// The key whose value is the map.
    pub key: String,
    /// The authorities that may sign etcd's certificate. TLS needs it.
    pub ca_file: Option<PathBuf>,
    /// The certificate that this machine shows to etcd.
    pub certificate_file: Option<PathBuf>,
    /// That certificate's key, which only its owner may read.
    pub private_key_file: Option<PathBuf>,
    /// The name to log in with.
    pub user: Option<String>,
    /// That user's password, which only its owner may read.
    pub password_file: Option<PathBuf>,
    /// Allows an endpoint beyond loopback that lacks TLS or a login. Whoever can reach it can then
    /// make servers delete data.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub insecure: bool,
}
