//! The lines that wait, and the count of what became of them.

use std::io::{self, Write, stderr};
use std::iter::successors;
use std::os::fd::AsFd;
use std::process;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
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

static FIRST: OnceLock<Box<Queue>> = OnceLock::new();

/// One process's. A child of `fork` has a copy of its parent's, but not the thread that reads it.
struct Queue {
    process: u32,
    /// It holds nothing if the thread could not be started.
    lines: Option<NonBlocking>,
    counts: Arc<Counts>,
    /// Set only in a child's copy. A chain needs no lock, which the child might inherit held.
    heir: OnceLock<Box<Queue>>,
}

#[derive(Default)]
struct Counts {
    given: AtomicUsize,
    written: AtomicUsize,
    failed: AtomicUsize,
}

impl Queue {
    fn latest() -> Option<&'static Self> {
        successors(FIRST.get(), |queue| queue.heir.get()).last().map(Box::as_ref)
    }

    fn own() -> Option<&'static Self> {
        Self::latest().filter(|queue| queue.process == process::id())
    }

    fn own_or_new() -> &'static Self {
        let place = match Self::latest() {
            Some(queue) if queue.process == process::id() => return queue,
            Some(inherited) => &inherited.heir,
            None => &FIRST,
        };
        place.get_or_init(|| {
            let counts = Arc::<Counts>::default();
            let lines = start_thread(Outlet { counts: Arc::clone(&counts), is_heir: is_started() });
            Box::new(Self { process: process::id(), lines, counts, heir: OnceLock::new() })
        })
    }

    fn dropped_lines(&self) -> usize {
        let unqueued = self.lines.as_ref().map_or(0, |it| it.error_counter().dropped_lines());
        self.counts.failed.load(SeqCst) + unqueued
    }
}

/// Takes each write as one line for standard error. It never waits, and never fails.
pub fn writer() -> impl Write {
    Entrance(Queue::own_or_new())
}

/// Whether lines go through the queue.
pub fn is_started() -> bool {
    FIRST.get().is_some()
}

/// How many lines found the queue full, or could not be written.
pub fn dropped_lines() -> usize {
    Queue::own().map_or(0, Queue::dropped_lines)
}

/// Waits for the lines so far: up to 0.2 s for a stalled reader, and 2 s for anything else.
pub fn flush() {
    let Some(queue) = Queue::own() else { return };
    let (given, started) = (queue.counts.given.load(SeqCst), Instant::now());
    while queue.counts.written.load(SeqCst) + queue.dropped_lines() < given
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

fn start_thread(outlet: Outlet) -> Option<NonBlocking> {
    // The thread inherits this. A failed write can raise SIGPIPE, which ends a C program.
    let mask = SigSet::all().thread_swap_mask(SigmaskHow::SIG_SETMASK).ok()?;
    let builder = NonBlockingBuilder::default().lossy(true).buffered_lines_limit(LINES_MAX);
    let started = std::panic::catch_unwind(|| builder.thread_name("oncue-log").finish(outlet));
    let _ = mask.thread_set_mask();
    let (queue, guard) = started.ok()?;
    // With a full queue its drop calls `println!`, and standard output may be the same pipe.
    std::mem::forget(guard);
    Some(queue)
}

struct Entrance(&'static Queue);

impl Write for Entrance {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let Queue { lines, counts, .. } = self.0;
        counts.given.fetch_add(1, SeqCst);
        if lines.clone().is_none_or(|mut lines| lines.write_all(line).is_err()) {
            counts.failed.fetch_add(1, SeqCst);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct Outlet {
    counts: Arc<Counts>,
    /// Standard error's lock may have been held at the fork, and is then never released.
    is_heir: bool,
}

impl Write for Outlet {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let result = if self.is_heir { Unlocked.write_all(line) } else { stderr().write_all(line) };
        let count = if result.is_ok() { &self.counts.written } else { &self.counts.failed };
        count.fetch_add(1, SeqCst);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Standard error, without its lock.
struct Unlocked;

impl Write for Unlocked {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(nix::unistd::write(stderr(), bytes)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
