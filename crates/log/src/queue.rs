//! The lines that wait, and the count of what became of them.

use std::io::{self, Write, stderr};
use std::os::fd::AsFd;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::signal::{SigSet, SigmaskHow};
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder};

/// A few megabytes, and room for a line about each of a large server's replicas.
const LINES_MAX: usize = 8192;
/// How long a flush waits for a reader. With it, a drain still takes under half a second.
const READER_WAIT_MAX: Duration = Duration::from_millis(200);
/// How long it waits otherwise, for the thread to get a core or for a disk.
const WAIT_MAX: Duration = Duration::from_secs(2);

/// It holds nothing if the thread could not be started.
static QUEUE: OnceLock<Option<NonBlocking>> = OnceLock::new();
static GIVEN: AtomicUsize = AtomicUsize::new(0);
static WRITTEN: AtomicUsize = AtomicUsize::new(0);
static FAILED: AtomicUsize = AtomicUsize::new(0);

/// Takes each write as one line for standard error. It never waits, and never fails.
pub fn writer() -> impl Write {
    Entrance(QUEUE.get_or_init(start_thread).clone())
}

/// Whether lines go through the queue.
pub fn is_started() -> bool {
    QUEUE.get().is_some()
}

/// How many lines found the queue full, or could not be written.
pub fn dropped_lines() -> usize {
    let queue = QUEUE.get().and_then(Option::as_ref);
    FAILED.load(SeqCst) + queue.map_or(0, |queue| queue.error_counter().dropped_lines())
}

/// Waits for the lines so far: up to 0.2 s for a stalled reader, and 2 s for anything else.
pub fn flush() {
    let (given, started) = (GIVEN.load(SeqCst), Instant::now());
    while WRITTEN.load(SeqCst) + dropped_lines() < given
        && started.elapsed() < if has_room() { WAIT_MAX } else { READER_WAIT_MAX }
    {
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// False if standard error's reader has stalled or gone.
pub(crate) fn has_room() -> bool {
    let stderr = stderr();
    let mut asked = [PollFd::new(stderr.as_fd(), PollFlags::POLLOUT)];
    poll(&mut asked, PollTimeout::ZERO).is_ok() && asked[0].revents() == Some(PollFlags::POLLOUT)
}

fn start_thread() -> Option<NonBlocking> {
    // The thread inherits this. A failed write can raise SIGPIPE, which ends a C program.
    let mask = SigSet::all().thread_swap_mask(SigmaskHow::SIG_SETMASK).ok()?;
    let builder = NonBlockingBuilder::default().lossy(true).buffered_lines_limit(LINES_MAX);
    let started = std::panic::catch_unwind(|| builder.thread_name("oncue-log").finish(Outlet));
    let _ = mask.thread_set_mask();
    let (queue, guard) = started.ok()?;
    // With a full queue its drop calls `println!`, and standard output may be the same pipe.
    std::mem::forget(guard);
    Some(queue)
}

struct Entrance(Option<NonBlocking>);

impl Write for Entrance {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        GIVEN.fetch_add(1, SeqCst);
        if self.0.as_mut().is_none_or(|queue| queue.write_all(line).is_err()) {
            FAILED.fetch_add(1, SeqCst);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct Outlet;

impl Write for Outlet {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let count = if stderr().write_all(line).is_ok() { &WRITTEN } else { &FAILED };
        count.fetch_add(1, SeqCst);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
