//! The connections to one process, and which of them a call gets.
//!
//! A server's window, its limit on streams and its count of resets all belong to a connection. So a
//! call has one to itself, and leaves it to the next only after a clean end. Calls share only when
//! there are so many that the server might run out of files.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use oncue::Time;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::timeout;

use crate::connection::Connection;
use crate::ending::Fault;

/// Calls of one [`Kind`] share once they have this many. A server often has only 1,024 files.
pub(crate) const UNSHARED_MAX: usize = 256;
/// tonic ends a connection on which 20 calls were reset before it got to them.
const PLACES_MAX: usize = 16;
const IDLE_TIME_MAX: Duration = Duration::from_secs(60);
/// As long as any stream waits for its other side.
const FROZEN_AFTER: Duration = Duration::from_secs(5);

/// The two never share, since a stream that lasts or is not read holds a connection up.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Unary,
    Stream,
}

/// It is empty while it is being opened, and `None` if that has failed.
type Opening = Arc<OnceCell<Option<Connection>>>;

struct Line {
    connection: Opening,
    kind: Kind,
    calls: usize,
    /// Calls that did not end cleanly. Each keeps its place, since the server may still count it.
    broken: usize,
    used_at: Time,
}

impl Line {
    fn places_taken(&self) -> usize {
        self.calls + self.broken
    }

    fn is_closed(&self) -> bool {
        self.connection.get().is_some_and(|it| it.as_ref().is_none_or(Connection::is_closed))
    }
}

pub(crate) struct Lines {
    address: SocketAddr,
    lines: Mutex<Vec<Line>>,
    /// How many calls may share one, by what the process last said.
    places: AtomicUsize,
}

impl Lines {
    pub(crate) fn new(address: SocketAddr) -> Self {
        Self { address, lines: Mutex::default(), places: AtomicUsize::new(1) }
    }

    pub(crate) fn streams(&self) -> usize {
        self.lines.lock().iter().filter(|it| it.kind == Kind::Stream).map(|it| it.calls).sum()
    }

    /// Opens one that is not among them.
    pub(crate) async fn connect(&self) -> Result<Connection, String> {
        let opened = timeout(FROZEN_AFTER, Connection::open(self.address)).await;
        let connection = opened.map_err(|_| "it is silent")?.map_err(|it| it.to_string())?;
        // Half are spare, since a server may count a call for a while after its end.
        self.places.store((connection.streams_max() / 2).clamp(1, PLACES_MAX), Relaxed);
        Ok(connection)
    }

    /// Unless a call `is_ordinary`, its server may end the connection for it.
    pub(crate) fn take(self: &Arc<Self>, kind: Kind, is_ordinary: bool) -> Place {
        let mut lines = self.lines.lock();
        lines.retain(|it| it.calls > 0 || !it.is_closed());
        // The latest, so that those which a burst has left grow old.
        let idle = (0..lines.len()).filter(|&it| lines[it].calls == 0);
        let chosen = idle.max_by_key(|&it| lines[it].used_at);
        let chosen = chosen.or_else(|| self.to_share(&lines, kind).filter(|_| is_ordinary));
        let index = chosen.unwrap_or_else(|| {
            let connection = Opening::default();
            lines.push(Line { connection, kind, calls: 0, broken: 0, used_at: Time::ZERO });
            lines.len() - 1
        });
        let line = &mut lines[index];
        (line.kind, line.calls) = (kind, line.calls + 1);
        line.broken += if is_ordinary { 0 } else { PLACES_MAX };
        let (connection, is_new) = (Arc::clone(&line.connection), !line.connection.initialized());
        Place { lines: Arc::clone(self), connection, is_new, broken: 1 }
    }

    fn to_share(&self, lines: &[Line], kind: Kind) -> Option<usize> {
        let alike = (0..lines.len()).filter(|&it| lines[it].kind == kind);
        if alike.clone().count() < UNSHARED_MAX {
            return None;
        }
        let open = alike.filter(|&it| !lines[it].is_closed());
        let emptiest = open.min_by_key(|&it| lines[it].places_taken());
        emptiest.filter(|&it| lines[it].places_taken() < self.places.load(Relaxed))
    }

    /// Closes those that have long been idle, or all idle ones if the process is down.
    pub(crate) fn close_idle(&self, is_down: bool) {
        let now = oncue::now();
        self.lines.lock().retain(|it| it.calls > 0 || !is_down && now - it.used_at < IDLE_TIME_MAX);
    }

    /// Ends all streams, unless the process greets a new connection in time. Its library does that
    /// however busy its handlers are. Pings on the lines would have many servers close those.
    pub(crate) async fn cut_if_frozen(&self) -> bool {
        if self.streams() == 0
            || timeout(FROZEN_AFTER, Connection::open(self.address)).await.is_ok()
        {
            return false;
        }
        let lines = self.lines.lock();
        let streams = lines.iter().filter(|it| it.kind == Kind::Stream);
        streams.filter_map(|it| it.connection.get()?.as_ref()).for_each(Connection::cut);
        true
    }
}

/// One call's place on a connection.
pub(crate) struct Place {
    lines: Arc<Lines>,
    connection: Opening,
    is_new: bool,
    /// How many places it leaves taken.
    broken: usize,
}

impl Place {
    pub(crate) async fn connection(&self) -> Result<&Connection, Fault> {
        let opened = self.connection.get_or_init(|| async { self.lines.connect().await.ok() });
        opened.await.as_ref().ok_or(Fault::NotTaken)
    }

    /// Both sides have ended the call, so nothing of it is left on the connection.
    pub(crate) fn note_clean_end(&mut self) {
        self.broken = 0;
    }

    /// Gives its connection no more calls. Returns whether that has only been retired, so that the
    /// fault says nothing of the process, and another will take the call.
    pub(crate) fn note_fault(&mut self, fault: &Fault) -> bool {
        if matches!(fault, Fault::NotTaken | Fault::Refused | Fault::Lost(_)) {
            self.broken = PLACES_MAX;
        }
        matches!(fault, Fault::NotTaken) && !self.is_new
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut lines = self.lines.lines.lock();
        let index = lines.iter().position(|it| Arc::ptr_eq(&it.connection, &self.connection));
        let index = index.expect("a line stays while it has a call");
        let line = &mut lines[index];
        (line.calls, line.broken) = (line.calls - 1, line.broken + self.broken);
        line.used_at = oncue::now();
        if line.calls == 0 && line.broken > 0 {
            lines.swap_remove(index);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It has as many streams as get a connection each.
    fn full(places: usize) -> (Arc<Lines>, Vec<Place>) {
        let lines = Arc::new(Lines::new(([127, 0, 0, 1], 1).into()));
        lines.places.store(places, Relaxed);
        let streams = Vec::from_iter((0..UNSHARED_MAX).map(|_| lines.take(Kind::Stream, true)));
        assert_eq!(count(&lines), UNSHARED_MAX);
        (lines, streams)
    }

    fn count(lines: &Lines) -> usize {
        lines.lines.lock().len()
    }

    #[test]
    fn only_a_clean_end_leaves_a_connection_to_the_next_call() {
        let (lines, mut streams) = full(1);
        streams.pop();
        assert_eq!(count(&lines), UNSHARED_MAX - 1);
        streams.pop().unwrap().note_clean_end();
        let mut odd = lines.take(Kind::Unary, false);
        assert_eq!(count(&lines), UNSHARED_MAX - 1);
        odd.note_clean_end();
        drop(odd);
        assert_eq!(count(&lines), UNSHARED_MAX - 2);
    }

    #[test]
    fn a_cancelled_call_keeps_its_place_on_a_shared_connection() {
        let (lines, _streams) = full(3);
        (0..2 * UNSHARED_MAX).for_each(|_| drop(lines.take(Kind::Stream, true)));
        assert_eq!(count(&lines), UNSHARED_MAX);
        let _next = lines.take(Kind::Stream, true);
        assert_eq!(count(&lines), UNSHARED_MAX + 1);
    }

    #[test]
    fn neither_a_unary_call_nor_an_odd_one_shares_with_streams() {
        let (lines, _streams) = full(PLACES_MAX);
        let _others = [lines.take(Kind::Unary, true), lines.take(Kind::Stream, false)];
        assert_eq!(count(&lines), UNSHARED_MAX + 2);
    }
}
