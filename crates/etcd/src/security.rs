//! Which ways to etcd are allowed, and the credentials for them.
//!
//! Whoever can write the map's key, or pose as etcd, can make servers delete data.

use std::error::Error;
use std::fs::File;
use std::io;
use std::net::IpAddr;
use std::path::Path;

use http::Uri;
use oncue_files::{open_secret, read_pem};
use tonic::transport::{Certificate, ClientTlsConfig, Endpoint, Identity};

use crate::EtcdEntry;

/// Beyond loopback, etcd must prove who it is and be told who we are, unless `insecure` is set.
pub(crate) fn check(entry: &EtcdEntry) -> Result<(), String> {
    let EtcdEntry { ca_file, certificate_file, private_key_file, user, password_file, .. } = entry;
    let files = [ca_file, certificate_file, private_key_file, password_file];
    let problem = if entry.endpoints.is_empty() {
        "give at least one of `endpoints`"
    } else if certificate_file.is_some() != private_key_file.is_some() {
        "set both `certificate_file` and `private_key_file`, or neither"
    } else if user.is_some() != password_file.is_some() {
        "set both `user` and `password_file`, or neither"
    } else if certificate_file.is_some() && ca_file.is_none() {
        "a client certificate needs TLS, so set `ca_file` and use https://"
    } else if files.into_iter().flatten().any(|path| path.is_relative()) {
        "give the absolute path of each file"
    } else {
        return entry.endpoints.iter().try_for_each(|endpoint| check_endpoint(endpoint, entry));
    };
    Err(format!("in the settings for etcd, {problem}"))
}

fn check_endpoint(endpoint: &str, entry: &EtcdEntry) -> Result<(), String> {
    if endpoint.contains('@') {
        return Err("an endpoint of etcd holds a login; use `user` and `password_file`".into());
    }
    let uri: Uri = endpoint.parse().unwrap_or_default();
    let has_login = entry.user.is_some() || entry.certificate_file.is_some();
    let problem = match (uri.scheme_str(), entry.ca_file.is_some()) {
        (Some("https"), false) => "needs `ca_file`, the authority that signed etcd's certificate",
        (Some("http"), true) => "is plain, although `ca_file` is set; use https://",
        (Some("http" | "https"), _) if entry.insecure || is_loopback(&uri) => return Ok(()),
        (Some("https"), _) if has_login => return Ok(()),
        (Some("http" | "https"), _) => {
            "lacks TLS or a login, and whoever can write the map can delete data. Run `oncue \
             cluster use-etcd` with https://, --ca-file, and --certificate-file or --user; or \
             accept the risk with --insecure"
        }
        _ => "is no URL; write one such as https://10.0.9.1:2379",
    };
    Err(format!("etcd's endpoint {endpoint} {problem}"))
}

fn is_loopback(uri: &Uri) -> bool {
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

/// The files are read for each connection, so replacing them needs no restart.
fn tls(entry: &EtcdEntry) -> Result<Option<ClientTlsConfig>, String> {
    let Some(ca_file) = &entry.ca_file else { return Ok(None) };
    let authorities = read_certificates(ca_file)?;
    // tonic takes a file with none for a wish to trust nobody.
    if !authorities.contains("-----END CERTIFICATE-----") {
        return Err(format!("{} has no certificate; give one as PEM", ca_file.display()));
    }
    let mut tls = ClientTlsConfig::new().ca_certificate(Certificate::from_pem(authorities));
    if let (Some(certificate), Some(key)) = (&entry.certificate_file, &entry.private_key_file) {
        let key = open_secret(key).and_then(read_pem).map_err(unreadable(key))?;
        tls = tls.identity(Identity::from_pem(read_certificates(certificate)?, key));
    }
    // This parses the files and matches the key with the certificate. It connects to nothing.
    Endpoint::from_static("https://etcd").tls_config(tls.clone()).map_err(|error| {
        let cause = error.source().unwrap_or(&error);
        format!(
            "cannot use the TLS files ({cause}); give them as PEM, and set `private_key_file` to \
             the key of `certificate_file`"
        )
    })?;
    Ok(Some(tls))
}

/// The last TLS files that could be used. Each new connection reads the files again.
#[derive(Default)]
pub(crate) struct KeptTls {
    last: Option<ClientTlsConfig>,
    /// What was last logged, since connections are tried without end while etcd is down.
    problem: Option<String>,
}

impl KeptTls {
    /// The files as they are now, or else as they last were while they could be used.
    pub(crate) fn renew(&mut self, entry: &EtcdEntry) -> Result<Option<ClientTlsConfig>, String> {
        match tls(entry) {
            Ok(last) => *self = Self { last, problem: None },
            Err(problem) if self.last.is_none() => return Err(problem),
            Err(problem) => {
                if self.problem.as_ref() != Some(&problem) {
                    tracing::warn!("keeping the former TLS files for etcd: {problem}");
                }
                self.problem = Some(problem);
            }
        }
        Ok(self.last.clone())
    }
}

/// The user and the password.
pub(crate) fn login(entry: &EtcdEntry) -> Result<Option<(String, String)>, String> {
    let (Some(user), Some(file)) = (&entry.user, &entry.password_file) else { return Ok(None) };
    let text = open_secret(file).and_then(io::read_to_string).map_err(unreadable(file))?;
    // Some editors begin a file with a byte order mark.
    let password = text.strip_prefix('\u{feff}').unwrap_or(&text);
    Ok(Some((user.clone(), password.trim_end_matches(['\r', '\n']).into())))
}

fn read_certificates(path: &Path) -> Result<String, String> {
    File::open(path).and_then(read_pem).map_err(unreadable(path))
}

fn unreadable(path: &Path) -> impl FnOnce(io::Error) -> String {
    move |error| {
        format!("cannot read {} ({error}); put the file there, for this user", path.display())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_byte_order_mark_is_no_part_of_a_password() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "\u{feff}word\r\n").unwrap();
        let (user, password_file) = (Some("u".into()), Some(file.path().into()));
        let entry = EtcdEntry { user, password_file, ..EtcdEntry::default() };
        assert_eq!(login(&entry), Ok(Some(("u".into(), "word".into()))));
    }

    #[test]
    fn renewed_tls_files_are_taken_and_bad_ones_leave_the_former_in_use() {
        let files = [(); 3].map(|()| tempfile::NamedTempFile::new().unwrap());
        let [ca_file, certificate_file, private_key_file] =
            files.each_ref().map(|it| Some(it.path().into()));
        let entry =
            EtcdEntry { ca_file, certificate_file, private_key_file, ..EtcdEntry::default() };
        let [old, new] = [(); 2].map(|()| {
            let own = rcgen::generate_simple_self_signed(["oncue".into()]).unwrap();
            [own.cert.pem(), own.cert.pem(), own.signing_key.serialize_pem()]
        });
        let mut kept = KeptTls::default();
        let mut renew = |texts: &[String; 3]| {
            files.iter().zip(texts).for_each(|(file, text)| std::fs::write(file, text).unwrap());
            kept.renew(&entry).map(|it| format!("{it:?}"))
        };
        assert!(renew(&Default::default()).is_err());
        let first = renew(&old).unwrap();
        let marked = old.clone().map(|text| format!("\u{feff}{text}"));
        for (file, text) in [(0, ""), (1, ""), (1, &new[1][..99]), (2, "rubbish"), (2, &new[2])] {
            let mut texts = old.clone();
            texts[file] = text.into();
            assert_eq!(renew(&texts).unwrap(), first, "{file}: {text}");
        }
        assert_ne!(renew(&new).unwrap(), first);
        assert_eq!(renew(&marked).unwrap(), first);
    }

    #[test]
    fn beyond_loopback_etcd_needs_tls_and_a_login_unless_the_risk_is_accepted() {
        let path = || Some("/file".into());
        let plain = EtcdEntry::default();
        let accepted = EtcdEntry { insecure: true, ..plain.clone() };
        let tls = EtcdEntry { ca_file: path(), ..plain.clone() };
        let login = |entry| EtcdEntry { user: Some("u".into()), password_file: path(), ..entry };
        let mutual =
            EtcdEntry { certificate_file: path(), private_key_file: path(), ..tls.clone() };
        for (endpoint, entry, complaint) in [
            ("http://127.0.0.9:2379", &plain, None),
            ("http://[::1]:2379", &plain, None),
            ("http://localhost:2379", &plain, None),
            ("http://10.0.0.9:2379", &accepted, None),
            ("https://10.0.0.9:2379", &login(tls.clone()), None),
            ("https://10.0.0.9:2379", &mutual, None),
            ("http://10.0.0.9:2379", &plain, Some("--insecure")),
            ("http://localhost.example.com:2379", &plain, Some("--insecure")),
            ("http://10.0.0.9:2379", &login(plain.clone()), Some("--insecure")),
            ("https://10.0.0.9:2379", &tls, Some("--insecure")),
            ("https://10.0.0.9:2379", &login(plain.clone()), Some("needs `ca_file`")),
            ("http://10.0.0.9:2379", &mutual, Some("use https://")),
            ("https://u:secret@10.0.0.9:2379", &mutual, Some("`password_file`")),
            ("10.0.0.9:2379", &accepted, Some("is no URL")),
        ] {
            let error =
                check(&EtcdEntry { endpoints: vec![endpoint.into()], ..entry.clone() }).err();
            assert_eq!(error.is_some(), complaint.is_some(), "{endpoint}: {error:?}");
            assert!(error.zip(complaint).is_none_or(|(error, words)| error.contains(words)));
        }
    }
}
