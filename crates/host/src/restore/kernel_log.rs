//! Learning of restores from the kernel's log.
//!
//! Most hypervisors tell of a restore by changing the VM generation ID. Linux keeps that ID to
//! itself: all that a process can see of a change is one record in the log.

use std::fs::File;
use std::io::{self, BufRead, BufReader, ErrorKind};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use nix::fcntl::{FcntlArg, OFlag, fcntl};

use super::RestoreWatch;

const RESTORE_TEXT: &str = "random: crng reseeded due to virtual machine fork";
/// Priorities from here up are of records that a process wrote.
const USER_PRIORITY_MIN: u32 = 8;
/// The device blocks at its end. A plain file does not, and is read again after this.
const REREAD_WAIT: Duration = Duration::from_millis(10);

/// The sequence number of the latest record of a restore, or zero.
static LATEST: AtomicU64 = AtomicU64::new(0);

/// Reads the log so far, and leaves a thread to read the rest. Only [`RestoreWatch::start`] calls
/// this, and the thread waits until that has returned.
pub(super) fn follow(device: &Path) -> io::Result<&'static AtomicU64> {
    let file = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(device)?;
    let mut log = BufReader::new(file);
    while read_record(&mut log) {}
    fcntl(log.get_ref(), FcntlArg::F_SETFL(OFlag::empty()))?;
    std::thread::Builder::new().name("oncue-restore".into()).spawn(oncue_log::vital(
        move || {
            let watch = RestoreWatch::get();
            loop {
                if !read_record(&mut log) {
                    std::thread::sleep(REREAD_WAIT);
                }
                watch.exit_if_restored();
            }
        },
    ))?;
    Ok(&LATEST)
}

/// Says whether there may be more to read now.
fn read_record(log: &mut impl BufRead) -> bool {
    let mut line = String::new();
    match log.read_line(&mut line) {
        Ok(bytes) => {
            restore_number(&line).inspect(|&number| LATEST.store(number, Relaxed));
            bytes > 0
        }
        // The log has overwritten the next record, and goes on from its oldest.
        Err(error) => error.kind() == ErrorKind::BrokenPipe,
    }
}

/// A record is `PRIORITY,SEQUENCE,TIME,FLAGS;TEXT`.
fn restore_number(record: &str) -> Option<u64> {
    let (head, text) = record.split_once(';')?;
    let mut fields = head.split(',');
    let is_from_kernel = fields.next()?.parse::<u32>().ok()? < USER_PRIORITY_MIN;
    fields.next()?.parse().ok().filter(|_| is_from_kernel && text.trim_end() == RESTORE_TEXT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_kernels_own_record_of_a_restore_counts() {
        assert_eq!(restore_number(&format!("5,412,9000,-;{RESTORE_TEXT}\n")), Some(412));
        assert_eq!(restore_number(&format!("5,412,9000,-,caller=T9;{RESTORE_TEXT}\n")), Some(412));
        assert_eq!(restore_number(&format!("13,412,9000,-;{RESTORE_TEXT}\n")), None);
        assert_eq!(restore_number(&format!("6,412,9000,-;segfault in {RESTORE_TEXT}\n")), None);
        assert_eq!(restore_number("5,412,9000,-;random: crng init done\n"), None);
        assert_eq!(restore_number(" SUBSYSTEM=acpi\n"), None);
    }
}
