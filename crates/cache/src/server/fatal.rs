//! Failures that end the process, since a server that went on would look well and save nothing.
//!
//! A failed flush cannot be tried again: the kernel may have dropped the data, and would then
//! report that the next flush succeeded. Being killed is always safe for a server.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};

use nix::errno::Errno;

/// Runs `work`, and ends the process if it panics. The log's library panics when a flush fails.
pub fn exit_on_panic<T>(what: &str, work: impl FnOnce() -> T) -> T {
    catch_unwind(AssertUnwindSafe(work))
        .unwrap_or_else(|_| exit(&format!("{what} failed, for the reason above")))
}

/// Ends the process if `error` says that the disk is broken, and not merely full.
pub(super) fn exit_if_disk_failed(error: &io::Error) {
    let errno = error.raw_os_error().map(Errno::from_raw);
    if matches!(errno, Some(Errno::EIO | Errno::EROFS | Errno::EUCLEAN)) {
        exit(&format!("the disk failed ({error})"));
    }
}

pub(super) fn exit(reason: &str) -> ! {
    let message = format!("{reason}, so this server exits; check its disk, and start it again");
    if tracing::enabled!(tracing::Level::ERROR) {
        tracing::error!("{message}");
    } else {
        oncue_log::say!("{message}");
    }
    oncue_log::exit(1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::server::children;

    #[test]
    fn a_panic_or_a_broken_disk_ends_the_process_and_a_full_disk_does_not() {
        match std::env::var("FAILURE").as_deref() {
            Ok("panic") => return exit_on_panic("a thread", || panic!("an invariant")),
            Ok(errno) => {
                return exit_if_disk_failed(&io::Error::from_raw_os_error(errno.parse().unwrap()));
            }
            Err(_) => {}
        }
        let [broken, full] = [Errno::EIO, Errno::ENOSPC].map(|errno| (errno as i32).to_string());
        for (failure, code) in [("panic", 1), (&broken, 1), (&full, 0)] {
            let ending = children::run_test("a_panic_or_a_broken", ("FAILURE", failure));
            assert_eq!(ending.code(), Some(code), "{failure}");
        }
    }
}
