//! The kernel's files, under a root that a test can fake.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};

pub(super) struct Machine {
    root: PathBuf,
    /// The folder in `/proc` of the process in question.
    process: String,
    pub(super) interface: Option<String>,
    pub(super) data_dir: Option<PathBuf>,
    /// The `mtu` of the server's file, if there is a file.
    pub(super) configured_mtu: Option<usize>,
}

impl Machine {
    pub(super) fn new(
        root: PathBuf,
        pid: Option<u32>,
        interface: Option<String>,
        data_dir: Option<PathBuf>,
    ) -> Result<Self> {
        let process = pid.map_or("proc/self".into(), |pid| format!("proc/{pid}"));
        ensure!(root.join(&process).exists(), "there is no /{process}; change --pid");
        let is_there = |name: &String| root.join("sys/class/net").join(name).exists();
        ensure!(interface.iter().all(is_there), "there is no such interface; change --interface");
        let mut machine = Self { root, process, interface, data_dir, configured_mtu: None };
        machine.interface = machine.interface.take().or_else(|| machine.default_interface());
        Ok(machine)
    }

    fn default_interface(&self) -> Option<String> {
        let routes = self.read("proc/net/route")?;
        let default = routes.lines().find(|line| line.split('\t').nth(1) == Some("00000000"))?;
        default.split('\t').next().map(String::from)
    }

    pub(super) fn read(&self, path: impl AsRef<Path>) -> Option<String> {
        Some(fs::read_to_string(self.root.join(path)).ok()?.trim().into())
    }

    pub(super) fn number(&self, path: impl AsRef<Path>) -> Option<u64> {
        self.read(path)?.parse().ok()
    }

    /// What `folder` holds under names that start with `prefix`.
    pub(super) fn list(&self, folder: &str, prefix: &str) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.root.join(folder)).into_iter().flatten().flatten();
        let wanted = entries.filter(|it| it.file_name().to_string_lossy().starts_with(prefix));
        wanted.map(|entry| entry.path()).collect()
    }

    /// The process's cgroup for a controller and all above it, in either version of cgroups.
    pub(super) fn cgroups(&self, controller: &str) -> Option<Vec<PathBuf>> {
        let mut folders = Vec::new();
        for line in self.read(format!("{}/cgroup", self.process))?.lines() {
            let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
            if controllers.is_empty() || controllers.split(',').any(|name| name == controller) {
                let mount = Path::new("sys/fs/cgroup").join(controllers);
                let ancestors = Path::new(path.trim_start_matches('/')).ancestors();
                folders.extend(ancestors.map(|path| mount.join(path)));
            }
        }
        Some(folders)
    }

    /// The least of those cgroups' limits on memory.
    pub(super) fn memory_limit_bytes(&self) -> Option<u64> {
        let files =
            |folder: PathBuf| ["memory.max", "memory.limit_in_bytes"].map(|it| folder.join(it));
        self.cgroups("memory")?.into_iter().flat_map(files).filter_map(|it| self.number(it)).min()
    }
}

/// The number after the word `name`, as in `nr_throttled 12`.
pub(super) fn field(text: &str, name: &str) -> Option<u64> {
    text.split_whitespace().skip_while(|&word| word != name).nth(1)?.parse().ok()
}
