//! Noticing that this machine was restored from an image of its memory.
//!
//! A restored process has forgotten what it did after the image was taken: the writes that it ran
//! or acknowledged, and the votes that it cast. The protocol and the store are safe when a process
//! forgets by restarting, so a restored process exits. `docs/security.md` has the limits.

mod kernel_log;

use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{LazyLock, Once};

use crate::os;
use crate::runtime::fresh_seed;

// Unset by default, since the devices are in `/dev`. It lets a restore be noticed where they are
// elsewhere, and has no gain to measure. Set it in a container that mounts them in another folder.
// journal/restored-images.md covers the devices, and not this variable.
/// Names a folder to use in place of `/dev`, for containers and tests.
const DEVICES_VARIABLE: &str = "ONCUE_DEVICES";
/// `EX_TEMPFAIL`, which says that starting again will work.
const EXIT_STATUS: i32 = 75;

static WATCH: LazyLock<RestoreWatch> = LazyLock::new(RestoreWatch::start);

/// A value that differs after each reboot of this machine, and after each restore from an image of
/// its memory that the hypervisor tells of. Between those, it is the same in every process.
///
/// It never changes within a process. Once a process has called this or bound a host, a restore
/// makes it exit with status 75.
///
/// It needs to read `/dev/vmclock0` or `/dev/kmsg`, or else it shows only reboots. With the second
/// alone, it goes back to its earlier value once the kernel's log has dropped the restore's record.
pub fn machine_generation() -> u128 {
    let watch = RestoreWatch::get();
    watch.exit_if_restored();
    watch.boot_id ^ u128::from(watch.at_start)
}

/// The same for every host of a process.
#[derive(Clone, Copy)]
pub(crate) struct RestoreWatch {
    /// A word that changes with each restore.
    signal: &'static AtomicU64,
    at_start: u64,
    boot_id: u128,
}

impl RestoreWatch {
    pub(crate) fn get() -> Self {
        *WATCH
    }

    fn start() -> Self {
        static SILENT: AtomicU64 = AtomicU64::new(0);
        let devices = PathBuf::from(std::env::var_os(DEVICES_VARIABLE).unwrap_or("/dev".into()));
        let signal = os::map_restore_counter(&devices.join("vmclock0"))
            .or_else(|_| kernel_log::follow(&devices.join("kmsg")))
            .unwrap_or_else(|error| {
                tracing::info!(
                    "a restore from an image of this machine's memory would go unnoticed \
                     ({error}); in a virtual machine, let this process read /dev/vmclock0 or \
                     /dev/kmsg"
                );
                &SILENT
            });
        Self { signal, at_start: signal.load(Relaxed), boot_id: boot_id() }
    }

    /// It costs one load, of a word that is never written in normal running.
    #[inline]
    pub(crate) fn exit_if_restored(&self) {
        if self.signal.load(Relaxed) != self.at_start {
            exit();
        }
    }
}

/// Nothing is drained or saved, since all of this process's state is out of date. Other threads
/// that get here wait in `call_once`.
#[cold]
fn exit() {
    static EXITING: Once = Once::new();
    EXITING.call_once(|| {
        oncue_log::say!(
            "oncue: this machine was restored from an image of its memory, so this process has \
             forgotten what it did since and must exit; start it again"
        );
        oncue_log::exit(EXIT_STATUS);
    });
}

/// Without `/proc`, every process seems to be on a new boot, which is the safe mistake.
fn boot_id() -> u128 {
    let text = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    u128::from_str_radix(&text.trim().replace('-', ""), 16)
        .unwrap_or_else(|_| u128::from_le_bytes(*fresh_seed().first_chunk().expect("it has 32")))
}
