//! Failures that end the process, since a server that went on would look well and save nothing.
//!
//! A failed flush cannot be tried again: the kernel may have dropped the data, and would then
//! report that the next flush succeeded. Being killed is always safe for a server.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};

use nix::errno::Errno;

/// Runs `work`, and ends the process if it panics. The log's library panics when it cannot flush
/// its folder.
pub fn exit_on_panic<T>(what: &str, work: impl FnOnce() -> T) -> T {
    catch_unwind(AssertUnwindSafe(work))
        .unwrap_or_else(|_| exit(&format!("{what} failed, for the reason above")))
}

#[derive(Debug, thiserror::Error)]
#[error("{call} of {} failed: {cause}", path.display())]
struct FailedCall {
    call: &'static str,
    path: PathBuf,
    cause: io::Error,
}

/// Has an error of the system say which `call` failed, and on which file. It keeps its kind.
pub(super) fn naming(call: &'static str, path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |cause| match cause.raw_os_error() {
        Some(_) => io::Error::new(cause.kind(), FailedCall { call, path: path.into(), cause }),
        None => cause,
    }
}

/// Ends the process if `error` says that the disk is broken, and not merely full.
pub(super) fn exit_if_disk_failed(error: &io::Error) {
    let call = error.get_ref().and_then(|it| it.downcast_ref::<FailedCall>());
    let errno = call.map_or(error, |it| &it.cause).raw_os_error().map(Errno::from_raw);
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
                let error = io::Error::from_raw_os_error(errno.parse().unwrap());
                return exit_if_disk_failed(&naming("pwrite", Path::new("stamp"))(error));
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
