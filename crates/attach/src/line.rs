//! The socket between a host and a service. Whoever sends on it never waits for the other side.

use std::io::{self, Read};
use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};

use nix::errno::Errno;
use nix::sys::socket::{MsgFlags, send};
use serde::{Deserialize, Serialize};

use crate::messages::append;
use crate::seat::LETTER_BYTES_MAX;

/// What a service's own calls may hold, from their start until it has been told of their end.
pub(crate) const BUDGET_BYTES: usize = 128 << 20;

/// A call counts for at least this, so that their number is bounded too.
const CALL_BYTES: usize = 4096;

/// Bytes that are held for a service's calls.
#[derive(Clone, Default)]
pub(crate) struct Budget(Arc<AtomicUsize>);

impl Budget {
    pub(crate) fn used_bytes(&self) -> usize {
        self.0.load(Relaxed)
    }

    pub(crate) fn charge(&self, payload_bytes: usize) -> Charge {
        let bytes = CALL_BYTES + payload_bytes;
        self.0.fetch_add(bytes, Relaxed);
        Charge { budget: self.clone(), bytes }
    }
}

/// A part of a [`Budget`], until it is dropped.
pub(crate) struct Charge {
    budget: Budget,
    bytes: usize,
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.budget.0.fetch_sub(self.bytes, Relaxed);
    }
}

/// A message on its way.
pub(crate) struct Letter {
    pub(crate) bytes: Vec<u8>,
    _charge: Option<Charge>,
}

impl Letter {
    /// Without a `charge`, something else must bound how many such letters there are.
    pub(crate) fn new(message: &impl Serialize, charge: Option<Charge>) -> Self {
        let mut bytes = Vec::new();
        append(&mut bytes, message);
        Self { bytes, _charge: charge }
    }

    /// Waits until the socket has taken it.
    pub(crate) fn write_to(&self, socket: &UnixStream) -> io::Result<()> {
        let frame = [&(self.bytes.len() as u32).to_le_bytes()[..], &self.bytes].concat();
        let mut rest = &frame[..];
        while !rest.is_empty() {
            // A program in C does not ignore SIGPIPE, as one in Rust does.
            match send(socket.as_raw_fd(), rest, MsgFlags::MSG_NOSIGNAL) {
                Err(Errno::EINTR) => {}
                sent => rest = &rest[sent?..],
            }
        }
        Ok(())
    }
}

/// Waits for the next message, which borrows from `buffer`.
pub(crate) fn read<'a, Message: Deserialize<'a>>(
    mut socket: &UnixStream,
    buffer: &'a mut Vec<u8>,
) -> io::Result<Message> {
    let mut length = [0; 4];
    socket.read_exact(&mut length)?;
    let length = u32::from_le_bytes(length) as usize;
    if length > LETTER_BYTES_MAX {
        return Err(io::ErrorKind::InvalidData.into());
    }
    buffer.resize(length, 0);
    socket.read_exact(buffer)?;
    postcard::from_bytes(buffer).map_err(|_| io::ErrorKind::InvalidData.into())
}

/// The sending end.
pub(crate) struct Line {
    socket: Arc<UnixStream>,
    /// `None` closes the line. The letters' charges bound it: see `Tenancy::call` and
    /// `Session::start_call`.
    letters: mpsc::Sender<Option<Letter>>,
}

impl Line {
    pub(crate) fn new(socket: &Arc<UnixStream>) -> io::Result<Self> {
        let (letters, queue) = mpsc::channel::<Option<Letter>>();
        let writer = Arc::clone(socket);
        std::thread::Builder::new().name("oncue-line".into()).spawn(move || {
            let mut letters = queue.iter().map_while(|letter| letter);
            let _ = letters.try_for_each(|letter| letter.write_to(&writer));
            let _ = writer.shutdown(Shutdown::Both);
        })?;
        Ok(Self { socket: Arc::clone(socket), letters })
    }

    /// If the line has closed the letter is lost, which the reader of this end is about to find.
    pub(crate) fn post(&self, letter: Letter) {
        let _ = self.letters.send(Some(letter));
    }

    pub(crate) fn tell(&self, message: &impl Serialize) {
        self.post(Letter::new(message, None));
    }

    /// Whether it has closed, even if what came before is unread. Safe in a signal handler.
    pub(crate) fn is_cut(&self) -> bool {
        let flags = MsgFlags::MSG_NOSIGNAL | MsgFlags::MSG_DONTWAIT;
        send(self.socket.as_raw_fd(), &[], flags) == Err(Errno::EPIPE)
    }

    /// Closes it after what has been posted.
    pub(crate) fn close(&self) {
        let _ = self.letters.send(None);
    }

    /// Closes it now. Both ends' readers find that.
    pub(crate) fn cut(&self) {
        let _ = self.socket.shutdown(Shutdown::Both);
        self.close();
    }
}
