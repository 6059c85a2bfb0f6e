//! Runs a pod's containers as a kubelet would: each as process 1, with its own root, its volumes,
//! its user and no capability.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{PermissionsExt, chown, symlink};
use std::path::{Path, PathBuf};

use k8s_openapi::api::core::v1::{Container, PodSpec, Probe};
use k8s_openapi::apimachinery::pkg::util::intstr::IntOrString;
use nix::sys::signal::Signal;
use oncue_rig::{Launch, Node, Process};
use oncue_testing::{PYTHON, wait_until};

use super::manifests;
use super::site::Site;
use crate::support::{self, ONCUE};

/// Gets the root, then each mount as its source, its path and its options, and then the command.
const ENTER: &str = r#"exec >&2; umask 022; root=$0; mount -t proc proc "$root/proc"
while [ "$1" != -- ]; do
    if [ -d "$1" ]; then mkdir -p "$root$2"; else mkdir -p "$root${2%/*}"; : >>"$root$2"; fi
    mount -o "bind,$3" "$1" "$root$2"; shift 3
done; shift; exec chroot "$root" "$@""#;
const NOTES_SERVER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/forward/server.py");

pub(super) fn port_number(container: &Container, port: &IntOrString) -> u16 {
    let mut ports = container.ports.iter().flatten();
    let found = ports.find(|it| match port {
        IntOrString::Int(number) => it.container_port == *number,
        IntOrString::String(name) => it.name.as_ref() == Some(name),
    });
    found.expect("the container has the port").container_port.try_into().unwrap()
}

/// A volume's root as `fsGroup` leaves it.
pub(super) fn make_volume(path: &Path, group: u32, mode: u32) {
    fs::create_dir_all(path).unwrap();
    chown(path, Some(0), Some(group)).unwrap();
    fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
}

pub(super) struct Pod<'a> {
    site: &'a Site,
    pub(super) name: String,
    pub(super) node: &'a Node,
    spec: PodSpec,
    folder: PathBuf,
    /// In the order in which they are stopped.
    processes: Vec<Process>,
}

impl<'a> Pod<'a> {
    /// At an address that no pod has had.
    pub(super) fn start(site: &'a Site, workload: &str, name: &str) -> Self {
        Self::start_on(site.place(), site, workload, name)
    }

    pub(super) fn start_on(node: &'a Node, site: &'a Site, workload: &str, name: &str) -> Self {
        let spec = manifests::templates()[workload].spec.clone().unwrap();
        let folder = site.path(&format!("pods/{name}-{}", node.ip()));
        let root = folder.join("root");
        ["proc", "etc"].iter().for_each(|it| fs::create_dir_all(root.join(it)).unwrap());
        for name in ["bin", "lib", "lib64"] {
            symlink(format!("usr/{name}"), root.join(name)).unwrap();
        }
        let mut pod = Self { site, name: name.into(), node, spec, folder, processes: Vec::new() };
        let containers =
            pod.spec.containers.iter().chain(pod.spec.init_containers.iter().flatten());
        pod.processes = containers.map(|it| pod.run(it, pod.command(it))).collect();
        pod
    }

    fn container(&self) -> &Container {
        &self.spec.containers[0]
    }

    fn environment(&self, container: &Container) -> BTreeMap<String, String> {
        let variables = container.env.clone().into_iter().flatten().map(|variable| {
            let value = match &*variable.value_from.unwrap().field_ref.unwrap().field_path {
                "metadata.name" => self.name.clone(),
                "status.podIP" => self.node.ip().to_string(),
                other => panic!("this test does not know {other}"),
            };
            (variable.name, value)
        });
        variables.collect()
    }

    fn command(&self, container: &Container) -> Vec<String> {
        let arguments = container.args.clone().unwrap_or_default();
        if container.image.as_deref() != Some("oncue") {
            let server = [PYTHON, "/opt/server.py", &arguments[0], "8", "/opt/notes"];
            return server.map(String::from).into();
        }
        let image = manifests::read("Containerfile");
        let entry = image.lines().find_map(|it| it.strip_prefix("ENTRYPOINT ")).unwrap();
        let program: Vec<String> =
            container.command.clone().unwrap_or_else(|| serde_json::from_str(entry).unwrap());
        let environment = self.environment(container);
        let expand = |word: String| {
            environment.iter().fold(word, |word, it| word.replace(&format!("$({})", it.0), it.1))
        };
        program.into_iter().chain(arguments).map(expand).collect()
    }

    fn volume(&self, name: &str, group: u32) -> PathBuf {
        let volume = self.spec.volumes.iter().flatten().find(|it| it.name == name).cloned();
        let claim = match volume {
            None => format!("{name}-{}", self.name),
            Some(volume) => match (volume.config_map, volume.secret) {
                (Some(map), _) => return self.site.mounted(&map.name, map.default_mode, group),
                (_, Some(it)) => {
                    return self.site.mounted(&it.secret_name.unwrap(), it.default_mode, group);
                }
                _ if volume.empty_dir.is_some() => {
                    make_volume(&self.folder.join(name), group, 0o3777);
                    return self.folder.join(name);
                }
                _ => volume.persistent_volume_claim.unwrap().claim_name,
            },
        };
        let path = self.site.path(&format!("claims/{claim}"));
        make_volume(&path, group, 0o2775);
        path
    }

    fn run(&self, container: &Container, command: Vec<String>) -> Process {
        let context = self.spec.security_context.as_ref().unwrap();
        let [user, group, volumes_group] =
            [context.run_as_user, context.run_as_group, context.fs_group]
                .map(|it| u32::try_from(it.unwrap()).unwrap());
        assert_ne!(user, 0);
        let mut mounts: Vec<(PathBuf, &str, bool)> = vec![
            ("/usr".into(), "/usr", true),
            ("/dev/null".into(), "/dev/null", false),
            (ONCUE.into(), "/opt/bin/oncue", true),
            (self.site.path("resolv.conf"), "/etc/resolv.conf", true),
        ];
        if container.image.as_deref() != Some("oncue") {
            make_volume(&self.folder.join("notes"), group, 0o770);
            mounts.push((self.folder.join("notes"), "/opt/notes", false));
            mounts.push((NOTES_SERVER.into(), "/opt/server.py", true));
        }
        mounts.extend(container.volume_mounts.iter().flatten().map(|it| {
            (self.volume(&it.name, volumes_group), &*it.mount_path, it.read_only == Some(true))
        }));
        let mut launch = Launch::new("unshare")
            .args(["--mount", "--pid", "--kill-child", "sh", "-ec", ENTER])
            .args([self.folder.join("root")]);
        for (source, path, is_read_only) in mounts {
            launch = launch.args([source]).args([path, if is_read_only { "ro" } else { "rw" }]);
        }
        let demote = format!(
            "-- setpriv --reuid={user} --regid={group} --groups={volumes_group} --no-new-privs \
             --bounding-set=-all --inh-caps=-all --pdeathsig=KILL env -i PATH=/opt/bin:/usr/bin"
        );
        let variables = self.environment(container).into_iter().map(|it| it.0 + "=" + &it.1);
        let launch = launch.args(demote.split(' ')).args(variables).args(command);
        launch.on(self.node).log_to(self.folder.join("log")).spawn().unwrap()
    }

    pub(super) fn log(&self) -> String {
        fs::read_to_string(self.folder.join("log")).unwrap()
    }

    pub(super) fn port(&self, name: &str) -> u16 {
        port_number(self.container(), &IntOrString::String(name.into()))
    }

    fn answers(&self, port: u16, path: &str) -> bool {
        let response = self.node.enter(|| support::http((self.node.ip(), port).into(), path));
        response.unwrap().starts_with("HTTP/1.0 200")
    }

    fn passes(&self, probe: &Option<Probe>) -> bool {
        let get = probe.clone().unwrap().http_get.unwrap();
        self.answers(port_number(self.container(), &get.port), &get.path.unwrap())
    }

    pub(super) fn has_metrics(&self) -> bool {
        self.answers(self.port("http"), "/metrics")
    }

    /// As `kubectl exec` does. The script must succeed.
    #[track_caller]
    pub(super) fn exec(&self, script: &str) {
        let command = ["sh", "-c", script].map(String::from).into();
        assert!(self.run(self.container(), command).wait().success(), "{script}");
    }

    pub(super) fn is_live(&self) -> bool {
        self.passes(&self.container().liveness_probe)
    }

    pub(super) fn is_ready(&self) -> bool {
        self.passes(&self.container().readiness_probe)
    }

    /// No container may end meanwhile, though a kubelet would start it again.
    #[track_caller]
    pub(super) fn wait_until(&mut self, what: &str, holds: impl Fn(&Self) -> bool) {
        wait_until(&format!("{} {what}", self.name), || {
            let holds = holds(self);
            let ended = self.processes.iter_mut().find_map(Process::exit_status);
            assert_eq!(ended, None, "{} has ended", self.name);
            holds
        });
    }

    pub(super) fn wait_for_log(&mut self, words: &str) {
        self.wait_until(&format!("logs `{words}`"), |it| it.log().contains(words));
    }

    pub(super) fn hang_up(&self) {
        signal(&self.processes[0], Signal::SIGHUP);
    }

    /// Whether a job's pod succeeded.
    pub(super) fn finish(&mut self) -> bool {
        self.processes[0].wait().success()
    }

    /// As a deletion does. A hook that only sleeps is left out, since no proxy needs the time.
    pub(super) fn delete(self) {
        let hook = self.container().lifecycle.clone().and_then(|it| it.pre_stop?.exec?.command);
        if let Some(command) = hook {
            assert!(self.run(self.container(), command).wait().success(), "the hook failed");
        }
        self.terminate();
    }

    /// Its main container must end well.
    pub(super) fn terminate(mut self) {
        signal(&self.processes[0], Signal::SIGTERM);
        wait_until("it has stopped", || self.processes[0].exit_status().is_some());
        assert!(self.finish(), "{} stopped badly", self.name);
    }
}

/// The container's own process is the child of `unshare`.
fn inner_pid(process: &Process) -> Option<u32> {
    let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", process.pid()));
    children.ok()?.trim().parse().ok()
}

fn signal(process: &Process, signal: Signal) {
    support::signal(inner_pid(process).expect("the container runs"), signal);
}

impl Drop for Pod<'_> {
    /// Returns once nothing of it can touch a volume.
    fn drop(&mut self) {
        for process in &mut self.processes {
            if let Some(pid) = process.exit_status().map_or_else(|| inner_pid(process), |_| None) {
                process.kill();
                wait_until("it is gone", || support::is_gone(pid));
            }
        }
        if std::thread::panicking() {
            let log = self.log();
            let end = Vec::from_iter(log.lines().rev().take(25));
            eprintln!("{}:", self.folder.display());
            end.iter().rev().for_each(|line| eprintln!("    {line:.400}"));
        }
    }
}
