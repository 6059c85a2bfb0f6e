//! memcached's meta protocol. Calls are pipelined: none waits for the answer to an earlier one.

use std::io::{IoSlice, Write};
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Result, bail};
use oncue_bench::peer::{Answer, Request};

use crate::senders::{Protocol, Socket};

pub(super) struct Client {
    socket: Arc<Socket>,
    unsent: Vec<u8>,
    /// The start of a response whose end has not arrived.
    partial: Vec<u8>,
    started: u64,
    /// Responses come in the order of the calls.
    answered: u64,
}

impl Protocol for Client {
    fn open(socket: Arc<Socket>) -> Result<Self> {
        Ok(Self { socket, unsent: Vec::new(), partial: Vec::new(), started: 0, answered: 0 })
    }

    fn start(&mut self, call: u64, request: Request) -> Result<()> {
        self.started = call + 1;
        match request {
            Request::Read { key, .. } => {
                [b"mg ", &key[..], b" v f c\r\n"].iter().for_each(|it| self.unsent.extend(*it));
            }
            Request::Write { key, value, flags } => {
                write_set(&mut self.unsent, &key, &value, format_args!("F{flags} c"))?;
            }
            Request::Compute(_) => bail!("memcached cannot compute"),
        }
        Ok(())
    }

    fn backlog(&self) -> usize {
        (self.started - self.answered) as usize
    }

    fn turn(&mut self, mut end: impl FnMut(u64, Answer)) -> Result<()> {
        while !self.unsent.is_empty()
            && let Some(bytes) = self.socket.write(&[IoSlice::new(&self.unsent)])?
        {
            self.unsent.drain(..bytes);
        }
        self.socket.read(usize::MAX, |arrived| {
            self.partial.extend_from_slice(arrived);
            let mut rest = &self.partial[..];
            while let Some((answer, after)) = parse(rest) {
                end(self.answered, answer);
                (self.answered, rest) = (self.answered + 1, after);
            }
            self.partial.drain(..self.partial.len() - rest.len());
        })?;
        Ok(())
    }
}

/// Writes the command that stores a value.
pub(super) fn write_set(
    out: &mut impl Write,
    key: &[u8],
    value: &[u8],
    flags: std::fmt::Arguments,
) -> std::io::Result<()> {
    write!(out, "ms {} {} {flags}\r\n", key.escape_ascii(), value.len())?;
    out.write_all(value)?;
    out.write_all(b"\r\n")
}

/// The first response and what follows it, if it is whole.
fn parse(bytes: &[u8]) -> Option<(Answer<'_>, &[u8])> {
    let (line, rest) = bytes.split_at(bytes.iter().position(|&byte| byte == b'\n')? + 1);
    let line = String::from_utf8_lossy(line);
    let mut words = line.split_ascii_whitespace();
    let words: [_; 4] = std::array::from_fn(|_| words.next().unwrap_or_default());
    match words {
        ["VA", length, flags, version]
            if let (Ok(length), Some(flags), Some(version)) =
                (length.parse::<usize>(), number('f', flags), number('c', version)) =>
        {
            let (value, rest) = rest.split_at_checked(length)?;
            Some((Answer::Found { value, flags, version }, rest.get(2..)?))
        }
        ["HD", version, "", ""] if let Some(version) = number('c', version) => {
            Some((Answer::Stored { version }, rest))
        }
        _ => Some((Answer::Other(format!("`{}`", line.trim())), rest)),
    }
}

fn number<T: FromStr>(letter: char, word: &str) -> Option<T> {
    word.strip_prefix(letter)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_response_is_taken_only_once_it_is_whole() {
        let response = b"VA 4 f7 c99\r\na\r\nb\r\n";
        assert!((0..response.len()).all(|length| parse(&response[..length]).is_none()));
        let all = [&response[..], b"HD c100\r\nEN\r\n"].concat();
        let (found, rest) = parse(&all).unwrap();
        assert!(matches!(found, Answer::Found { value: b"a\r\nb", flags: 7, version: 99 }));
        let (stored, rest) = parse(rest).unwrap();
        assert!(matches!(stored, Answer::Stored { version: 100 }));
        assert!(matches!(parse(rest), Some((Answer::Other(_), []))));
    }
}
