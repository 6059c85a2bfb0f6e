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
    // TLS and the logins below are off by default. They keep strangers from the map; their cost was
    // not measured. They are off because they need files that only an operator has. Turn them on
    // for any etcd beyond loopback. See journal/etcd-client.md.
    /// The authorities that may sign etcd's certificate. TLS needs it.
    pub ca_file: Option<PathBuf>,
    /// The certificate that this machine shows to etcd.
    pub certificate_file: Option<PathBuf>,
    /// That certificate's key, which other users may not read.
    pub private_key_file: Option<PathBuf>,
    /// The name to log in with.
    pub user: Option<String>,
    /// That user's password, which other users may not read.
    pub password_file: Option<PathBuf>,
    // Off by default. It spares setting up TLS and a login, and no other gain was measured. It is
    // off because whoever can write the map can make servers delete data. Turn it on only where the
    // network keeps strangers from etcd. See journal/etcd-client.md.
    /// Allows an endpoint beyond loopback that lacks TLS or a login. Whoever can reach it can then
    /// make servers delete data.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub insecure: bool,
}
