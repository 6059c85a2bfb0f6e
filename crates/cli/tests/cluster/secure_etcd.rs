//! A real etcd that demands TLS, a client certificate and a login.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use oncue_rig::{Launch, Process};
use oncue_testing::{Need, free_address, require, wait_until};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use tempfile::TempDir;

use crate::support::{ONCUE, printed};

pub(crate) const PASSWORD: &str = "correct-horse";
/// A certificate whose name is that of a user who may write the map.
pub(crate) const BY_CERTIFICATE: &str =
    "--ca-file ca.pem --certificate-file oncue.pem --private-key-file oncue.key";
/// A certificate that only opens the connection, and that same user's password.
pub(crate) const BY_PASSWORD: &str = "--ca-file ca.pem --certificate-file nobody.pem \
    --private-key-file nobody.key --user oncue --password-file password";

pub(crate) struct SecureEtcd {
    pub(crate) process: Process,
    pub(crate) url: String,
    folder: TempDir,
}

pub(crate) fn write_secret(path: &Path, text: &str) {
    fs::write(path, text).unwrap();
    fs::set_permissions(path, fs::Permissions::from_mode(0o600)).unwrap();
}

fn issue(folder: &Path, authority: &str, names: &[&str]) {
    let describe = |name: &str| {
        let mut params = CertificateParams::new(["127.0.0.1".into()]).unwrap();
        params.distinguished_name.push(DnType::CommonName, name);
        params
    };
    let mut params = describe(authority);
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let issuer = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
    fs::write(folder.join(format!("{authority}.pem")), issuer.pem()).unwrap();
    for name in names {
        let key = KeyPair::generate().unwrap();
        let certificate = describe(name).signed_by(&key, &issuer).unwrap();
        fs::write(folder.join(format!("{name}.pem")), certificate.pem()).unwrap();
        write_secret(&folder.join(format!("{name}.key")), &key.serialize_pem());
    }
}

impl SecureEtcd {
    /// Its folder also has `map.toml`, of one server. A token lasts for one idle second.
    pub(crate) fn start() -> Option<Self> {
        let folder = require(Need::Etcd).then(|| tempfile::tempdir().unwrap())?;
        let path = folder.path();
        issue(path, "ca", &["etcd", "root", "oncue", "nobody"]);
        issue(path, "other-ca", &["stranger"]);
        write_secret(&path.join("password"), &format!("{PASSWORD}\n"));
        let (client, peer) = (free_address(), free_address());
        let (url, at) = (format!("https://{client}"), path.display());
        let flags = format!(
            "--data-dir={at}/etcd --listen-client-urls={url} --advertise-client-urls={url} \
             --listen-peer-urls=http://{peer} --cert-file={at}/etcd.pem --key-file={at}/etcd.key \
             --client-cert-auth --trusted-ca-file={at}/ca.pem --auth-token-ttl=1 --bcrypt-cost=4"
        );
        let launch = Launch::new("etcd").args(flags.split(' ')).log_to(path.join("etcd.log"));
        let etcd = Self { process: launch.spawn().unwrap(), url, folder };
        wait_until("etcd is up", || etcd.administer("endpoint health").status.success());
        for order in [
            "user add root:root",
            "user grant-role root root",
            &format!("user add oncue:{PASSWORD}"),
            "role add oncue",
            "role grant-permission oncue readwrite /oncue/map",
            "role grant-permission oncue readwrite --prefix /oncue/map/data/",
            "user grant-role oncue oncue",
            "auth enable",
        ] {
            printed(etcd.administer(order));
        }
        printed(etcd.oncue("config map map.toml --shards 1 s0=127.0.0.1:1"));
        Some(etcd)
    }

    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn command(&self, program: &str, words: &str) -> Command {
        let mut command = Command::new(program);
        command.args(words.split_whitespace()).current_dir(&self.folder);
        command
    }

    pub(crate) fn administer(&self, words: &str) -> Output {
        self.etcdctl(words).output().unwrap()
    }

    pub(crate) fn etcdctl(&self, words: &str) -> Command {
        let login = "--cacert ca.pem --cert root.pem --key root.key";
        self.command("etcdctl", &format!("--endpoints {} {login} {words}", self.url))
    }

    /// Runs in etcd's folder.
    pub(crate) fn oncue(&self, words: &str) -> Output {
        self.command(ONCUE, words).output().unwrap()
    }

    pub(crate) fn use_etcd(&self, flags: &str) -> Output {
        self.oncue(&format!("cluster use-etcd --map map.toml {flags}"))
    }
}
