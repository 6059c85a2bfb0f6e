//! The text protocol: where each line and each value ends.

use bytes::{Buf, BytesMut};

use super::line::{self, Line, Storage};
use super::{
    BUFFERED_BYTES_MAX, Command, END, LINE_BYTES_MAX, Rejection, Request, UnixTime, binary,
};

/// The state of one connection's input.
#[derive(Clone, Debug)]
pub(super) struct Parser {
    expecting: Expecting,
    /// How much of the buffer is known to have no line end, so that no byte is searched twice.
    searched_bytes: usize,
    get_line_bytes_max: usize,
}

#[derive(Clone, Debug, Default)]
enum Expecting {
    #[default]
    Line,
    Value(Storage),
    /// What is left of a rejected request, which must not be mistaken for commands.
    UnwantedBytes(u64),
    /// What follows those, unless their length was false.
    EndOfUnwantedValue,
    UnwantedLine,
    /// There is no telling where the next request starts.
    Nothing,
}

impl Parser {
    pub(super) fn new(get_line_bytes_max: usize) -> Self {
        Self { expecting: Expecting::Line, searched_bytes: 0, get_line_bytes_max }
    }

    pub(super) fn next(&mut self, input: &mut BytesMut, unix_time: &UnixTime) -> Option<Request> {
        loop {
            let request = match std::mem::take(&mut self.expecting) {
                Expecting::Line => self.take_line(input, unix_time)?,
                Expecting::Value(storage) => Some(self.take_value(input, storage)?),
                Expecting::UnwantedBytes(count) => self.drop_bytes(input, count).map(|()| None)?,
                Expecting::EndOfUnwantedValue => self.take_end(input).map(|_| None)?,
                Expecting::UnwantedLine => self.drop_line(input).map(|()| None)?,
                Expecting::Nothing => {
                    self.expecting = Expecting::Nothing;
                    return Some(Command::Quit.into());
                }
            };
            if request.is_some() {
                return request;
            }
        }
    }

    pub(super) fn missing_bytes(&self, input: &[u8]) -> usize {
        match &self.expecting {
            Expecting::Value(storage) => (storage.length + END.len()).saturating_sub(input.len()),
            Expecting::UnwantedBytes(count) => (*count).min(BUFFERED_BYTES_MAX as u64) as usize,
            _ => 0,
        }
    }

    pub(super) fn noreply_value(&self) -> Option<(&[u8], usize)> {
        let Expecting::Value(Storage { key, length, noreply, echo, .. }) = &self.expecting else {
            return None;
        };
        (*noreply || echo.as_ref().is_some_and(|it| it.is_quiet))
            .then_some((key, length + END.len()))
    }

    pub(super) fn has_begun_get(&self, input: &[u8]) -> bool {
        matches!(self.expecting, Expecting::Line)
            && (input.starts_with(b"get ") || input.starts_with(b"gets "))
    }

    pub(super) fn is_skipping_line(&self) -> bool {
        matches!(self.expecting, Expecting::UnwantedLine)
    }

    pub(super) fn abandon(&mut self, input: &[u8]) -> Request {
        let Expecting::Value(Storage { length, noreply, .. }) = self.expecting else {
            return self.skip_line(input, Rejection::NoRoomForLine);
        };
        self.expecting = Expecting::UnwantedBytes(length as u64);
        Request { command: Command::Rejected(Rejection::NoRoomForValue), noreply, frame: None }
    }

    /// Any line but a read may have a value after it, whose length will now never be read.
    fn skip_line(&mut self, input: &[u8], why: Rejection) -> Request {
        self.expecting = if is_read(input) { Expecting::UnwantedLine } else { Expecting::Nothing };
        self.searched_bytes = 0;
        why.into()
    }

    /// `Some(None)` when the line was taken but its value is still to come.
    fn take_line(&mut self, input: &mut BytesMut, unix_time: &UnixTime) -> Option<Option<Request>> {
        // A binary request's value must not be read as lines.
        if input.first() == Some(&binary::MAGIC) {
            return Some(Some(self.skip_line(input, Rejection::Unknown)));
        }
        let is_long_get = input.len() >= LINE_BYTES_MAX && is_read(input);
        let bytes_max = if is_long_get { self.get_line_bytes_max } else { LINE_BYTES_MAX };
        let allowed = &input[..input.len().min(bytes_max)];
        let searched = std::mem::take(&mut self.searched_bytes);
        let Some(length) = line_length(&allowed[searched..]) else {
            if allowed.len() == bytes_max {
                return Some(Some(self.skip_line(input, Rejection::LineTooLong(bytes_max))));
            }
            self.searched_bytes = allowed.len();
            return None;
        };
        let line = line::parse(&input[..searched + length], unix_time);
        input.advance(searched + length);
        Some(match line {
            Line::Whole(request) => Some(request),
            Line::BeforeValue(storage) => {
                self.expecting = Expecting::Value(storage);
                None
            }
            Line::BeforeUnwantedValue(request, length) => {
                self.expecting = Expecting::UnwantedBytes(length);
                Some(request)
            }
            Line::BeforeUnknownValue(why) => {
                self.expecting = Expecting::Nothing;
                Some(why.into())
            }
        })
    }

    fn take_value(&mut self, input: &mut BytesMut, storage: Storage) -> Option<Request> {
        if input.len() < storage.length + END.len() {
            self.expecting = Expecting::Value(storage);
            return None;
        }
        let (value, noreply) = (input.split_to(storage.length), storage.noreply);
        Some(match self.take_end(input)? {
            true => Request { command: storage.into_command(value.to_vec()), noreply, frame: None },
            false => Rejection::BadChunk.into(),
        })
    }

    /// Says whether a value ends here. If it does not, any of what follows may be more of it.
    fn take_end(&mut self, input: &mut BytesMut) -> Option<bool> {
        if input.len() < END.len() {
            self.expecting = Expecting::EndOfUnwantedValue;
            return None;
        }
        let is_end = input.split_to(END.len()) == END;
        self.expecting = if is_end { Expecting::Line } else { Expecting::Nothing };
        Some(is_end)
    }

    fn drop_bytes(&mut self, input: &mut BytesMut, count: u64) -> Option<()> {
        let dropped = count.min(input.len() as u64);
        input.advance(dropped as usize);
        if dropped < count {
            self.expecting = Expecting::UnwantedBytes(count - dropped);
            return None;
        }
        self.expecting = Expecting::EndOfUnwantedValue;
        Some(())
    }

    fn drop_line(&mut self, input: &mut BytesMut) -> Option<()> {
        let Some(length) = line_length(input) else {
            input.clear();
            self.expecting = Expecting::UnwantedLine;
            return None;
        };
        input.advance(length);
        Some(())
    }
}

fn is_read(line: &[u8]) -> bool {
    ["get ", "gets ", "gat ", "gats ", "mg "].iter().any(|name| line.starts_with(name.as_bytes()))
}

fn line_length(bytes: &[u8]) -> Option<usize> {
    memchr::memchr(b'\n', bytes).map(|position| position + 1)
}
