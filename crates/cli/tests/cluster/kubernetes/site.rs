//! What is around the pods: a network with no way out, DNS, etcd, and what the operator supplies.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::fs;
use std::net::IpAddr;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::PathBuf;
use std::process::{Command, Output};

use nix::sys::signal::Signal;
use oncue_rig::{Launch, Link, Network, Node, Process, Role, Scratch};
use oncue_testing::wait_until;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};

use super::manifests;
use super::pods::{Pod, make_volume};
use crate::support::{ONCUE, printed, signal};

const PLACES: usize = 32;

/// The files of a Secret or a ConfigMap.
pub(super) type Files = BTreeMap<&'static str, String>;

/// A TLS Secret with its own authority, and a certificate that servers and clients can both show.
pub(super) fn issue(host: &str) -> Files {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    params.distinguished_name.push(DnType::CommonName, format!("{}", rand::random::<u64>()));
    let issuer = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
    let (key, params) = (KeyPair::generate().unwrap(), CertificateParams::new([host.into()]));
    let certificate = params.unwrap().signed_by(&key, &issuer).unwrap().pem();
    [("ca.crt", issuer.pem()), ("tls.crt", certificate), ("tls.key", key.serialize_pem())].into()
}

pub(super) struct Site {
    dns: OnceCell<Process>,
    etcd: RefCell<Option<Process>>,
    records: RefCell<BTreeMap<String, IpAddr>>,
    objects: RefCell<BTreeMap<String, Files>>,
    /// Each object's mode and group, once it is mounted.
    mounts: RefCell<BTreeMap<String, (u32, u32)>>,
    places_taken: Cell<usize>,
    network: Network,
    folder: Scratch,
}

impl Site {
    pub(super) fn new() -> Self {
        let site = Self {
            dns: OnceCell::new(),
            etcd: RefCell::default(),
            records: RefCell::default(),
            objects: RefCell::default(),
            mounts: RefCell::default(),
            places_taken: Cell::new(1),
            network: Network::shaped(&Link::default(), &[Role::Host; PLACES]).unwrap(),
            folder: Scratch::in_memory().unwrap(),
        };
        fs::write(site.path("resolv.conf"), format!("nameserver {}\n", site.own().ip())).unwrap();
        let etcd = in_dns("etcd");
        site.set_record(&etcd, site.own().ip());
        site.supply("oncue-etcd", issue(&etcd));
        site.start_empty_etcd();
        site
    }

    pub(super) fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// Where DNS, etcd, the operator and the clients are.
    pub(super) fn own(&self) -> &Node {
        &self.network.nodes()[0]
    }

    /// Like a pod's, it has a default route. That leads to a node which forwards nothing.
    pub(super) fn place(&self) -> &Node {
        let node = &self.network.nodes()[self.places_taken.replace(self.places_taken.get() + 1)];
        let route = format!("route replace default via {}", self.own().ip());
        printed(
            node.enter(|| Command::new("ip").args(route.split(' ')).output()).unwrap().unwrap(),
        );
        node
    }

    /// Runs in its folder, with its resolver.
    pub(super) fn run(&self, program: &str, words: &str) -> Output {
        let script = r#"mount --bind resolv.conf /etc/resolv.conf && exec "$0" "$@""#;
        let mut command = Command::new("unshare");
        command.args(["--mount", "sh", "-c", script, program]).args(words.split(' '));
        command.current_dir(self.folder.path());
        self.own().enter(|| command.output()).unwrap().unwrap()
    }

    /// Returns once DNS gives the new address.
    fn set_record(&self, name: &str, ip: IpAddr) {
        let mut records = self.records.borrow_mut();
        records.insert(name.into(), ip);
        let lines = records.iter().map(|(name, ip)| format!("{ip} {name}\n"));
        fs::write(self.path("hosts"), lines.collect::<String>()).unwrap();
        match self.dns.get() {
            Some(dns) => signal(dns.pid(), Signal::SIGHUP),
            None => {
                let flags = "--no-daemon --no-resolv --no-hosts --local=/#/ --conf-file=";
                let launch = Launch::new("dnsmasq").args(flags.split(' ')).on(self.own());
                let launch =
                    launch.args([format!("--addn-hosts={}", self.path("hosts").display())]);
                self.dns.set(launch.log_to("/dev/null").spawn().unwrap()).unwrap();
            }
        }
        wait_until("DNS has it", || {
            let answer = self.run("getent", &format!("hosts {name}")).stdout;
            answer.starts_with(format!("{ip} ").as_bytes())
        });
    }

    /// As the headless service does.
    pub(super) fn publish(&self, pod: &Pod) {
        self.set_record(&server_host(&pod.name), pod.node.ip());
    }

    pub(super) fn stop_etcd(&self) {
        drop(self.etcd.take());
    }

    pub(super) fn start_empty_etcd(&self) {
        self.stop_etcd();
        let _ = fs::remove_dir_all(self.path("etcd"));
        let files = self.objects.borrow()["oncue-etcd"].clone();
        files.iter().for_each(|(name, text)| fs::write(self.path(name), text).unwrap());
        let (url, at) = (format!("https://{}:2379", self.own().ip()), self.folder.path().display());
        let flags = format!(
            "--data-dir={at}/etcd --listen-client-urls={url} --advertise-client-urls={url} \
             --cert-file={at}/tls.crt --key-file={at}/tls.key --trusted-ca-file={at}/ca.crt \
             --client-cert-auth --listen-peer-urls=http://127.0.0.1:2380"
        );
        let launch = Launch::new("etcd").args(flags.split(' ')).on(self.own());
        self.etcd.replace(Some(launch.log_to(self.path("etcd.log")).spawn().unwrap()));
        wait_until("etcd is up", || self.etcdctl("endpoint health").status.success());
    }

    pub(super) fn etcdctl(&self, words: &str) -> Output {
        let login = "--cacert=ca.crt --cert=tls.crt --key=tls.key";
        self.run("etcdctl", &format!("--endpoints=https://{}:2379 {login} {words}", in_dns("etcd")))
    }

    /// The manual's steps, before any pod exists.
    pub(super) fn supply_secret_and_map(&self, servers: &[String]) {
        let each = servers.iter().map(|name| format!(" {name}={}:7400", server_host(name)));
        printed(self.run(ONCUE, &format!("config map map.toml{}", each.collect::<String>())));
        printed(self.run(ONCUE, "secret new secret"));
        let read = |name| fs::read_to_string(self.path(name)).unwrap();
        let map = read("map.toml") + &manifests::read("kubernetes/etcd.toml");
        self.supply("oncue-map", [("map.toml", map)].into());
        self.supply("oncue-secret", [("secret", read("secret"))].into());
    }

    /// Makes or changes a Secret or a ConfigMap.
    pub(super) fn supply(&self, name: &str, files: Files) {
        self.objects.borrow_mut().insert(name.into(), files);
        self.mounts.borrow().get(name).inspect(|it| self.project(name, it.0, it.1));
    }

    pub(super) fn mounted(&self, name: &str, mode: Option<i32>, group: u32) -> PathBuf {
        let mode = mode.map_or(0o644, i32::cast_unsigned);
        match self.mounts.borrow_mut().insert(name.into(), (mode, group)) {
            Some(earlier) => assert_eq!(earlier, (mode, group)),
            None => self.project(name, mode, group),
        }
        self.path(name)
    }

    /// As a kubelet does: each file is a link through `..data`, which is replaced in one step.
    fn project(&self, name: &str, mode: u32, group: u32) {
        let (folder, version) = (self.path(name), format!("..{}", rand::random::<u64>()));
        make_volume(&folder, group, 0o3777);
        make_volume(&folder.join(&version), group, 0o2755);
        for (file, text) in &self.objects.borrow()[name] {
            let path = folder.join(&version).join(file);
            fs::write(&path, text).unwrap();
            fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
            let _ = symlink(format!("..data/{file}"), folder.join(file));
        }
        symlink(version, folder.join("..data_tmp")).unwrap();
        fs::rename(folder.join("..data_tmp"), folder.join("..data")).unwrap();
    }
}

fn in_dns(name: &str) -> String {
    format!(
        "{name}.{}.svc.cluster.local",
        manifests::kustomization()["namespace"].as_str().unwrap()
    )
}

pub(super) fn server_host(pod: &str) -> String {
    in_dns(&format!("{pod}.{}", super::server_set().service_name.unwrap()))
}
