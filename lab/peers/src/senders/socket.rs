//! A TCP connection that never waits, and makes no system call that it knows to be useless.

use std::cell::RefCell;
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use socket2::{Domain, Type};

const READ_BYTES_MAX: usize = 128 << 10;

pub(crate) struct Socket {
    pub(super) stream: TcpStream,
    /// Set when `epoll` has said so.
    pub(super) is_readable: AtomicBool,
    /// Set when the kernel would not take all that there was to send.
    pub(super) is_full: AtomicBool,
}

impl Socket {
    pub(super) fn connect(from: IpAddr, to: SocketAddr) -> io::Result<Self> {
        let socket = socket2::Socket::new(Domain::for_address(to), Type::STREAM, None)?;
        socket.bind(&SocketAddr::new(from, 0).into())?;
        socket.connect(&to.into())?;
        socket.set_tcp_nodelay(true)?;
        socket.set_nonblocking(true)?;
        Ok(Self { stream: socket.into(), is_readable: false.into(), is_full: false.into() })
    }

    /// Hands `take` what has arrived, up to `most` bytes. Returns `None` if nothing has. The end of
    /// the stream is an error.
    pub(crate) fn read<T>(
        &self,
        most: usize,
        take: impl FnOnce(&[u8]) -> T,
    ) -> io::Result<Option<T>> {
        thread_local!(static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES_MAX]));
        if !self.is_readable.load(Relaxed) {
            return Ok(None);
        }
        BUFFER.with_borrow_mut(|buffer| {
            let buffer = &mut buffer[..most.min(READ_BYTES_MAX)];
            let bytes = unless_blocked((&self.stream).read(buffer))?;
            self.is_readable.store(bytes == Some(buffer.len()), Relaxed);
            match bytes {
                Some(0) => Err(ErrorKind::UnexpectedEof.into()),
                bytes => Ok(bytes.map(|bytes| take(&buffer[..bytes]))),
            }
        })
    }

    /// Returns `None` if there is no room. The connection then gets another turn.
    pub(crate) fn write(&self, parts: &[IoSlice]) -> io::Result<Option<usize>> {
        let bytes = unless_blocked(match parts {
            // `send` is a shorter way into the kernel than `writev`.
            [only] => (&self.stream).write(only),
            _ => (&self.stream).write_vectored(parts),
        })?;
        self.is_full.store(bytes.is_none(), Relaxed);
        Ok(bytes)
    }
}

fn unless_blocked(result: io::Result<usize>) -> io::Result<Option<usize>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        other => other.map(Some),
    }
}
