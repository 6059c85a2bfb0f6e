//! The frames that begin a message, `Announce` and `Reply`, and carry its first bytes.
//!
//! Each leaves out what it has in common with the last of its kind in the datagram. So a batch has
//! its terms and its report once, and a further call adds only a tag, flags and a size.

use super::field::Field;
use super::{Announce, Frame, Report};

pub(super) const ANNOUNCE_TAG: u8 = 1;
pub(super) const REPLY_TAG: u8 = 2;

/// The most that either takes, without the bytes that it carries.
pub(super) const HEAD_BYTES_MAX: usize = 56;

/// All of the message follows, so no length does.
const WHOLE: u8 = 1 << 3;
/// Its attempt is the one after the last. An `Announce` has the terms of that one's batch too.
const NEXT: u8 = 1 << 4;
/// An `Announce` is for the last one's method, or a `Reply` has the last one's report.
const ALIKE: u8 = 1 << 5;

const KIND_BITS: u8 = 0b11;
const TRAILER: u8 = 1 << 2;

const STATUS_BITS: u8 = 0b111;
const FINAL: u8 = 1 << 6;

/// What the heads so far in one datagram have said.
#[derive(Default)]
pub(super) struct Heads {
    announce: Option<Announce>,
    reply: Option<(u64, Report)>,
}

fn flag(bit: u8, is_set: bool) -> u8 {
    if is_set { bit } else { 0 }
}

fn is_next(last: u64, attempt: u64) -> bool {
    last.checked_add(1) == Some(attempt)
}

impl Heads {
    /// Writes `head` and as much of `bytes` as `out` has room for. Returns how much that was.
    #[inline]
    pub(super) fn write(&mut self, head: &Frame, bytes: &[u8], out: &mut &mut [u8]) -> usize {
        let start = out.split_off_mut(..2).expect("the packer made room");
        let (tag, flags, size, prefix) = match *head {
            Frame::Announce { ref announce } => {
                let flags = self.write_announce(announce, out);
                (ANNOUNCE_TAG, flags, announce.size, Some(announce.prefix))
            }
            Frame::Reply { attempt, status, size, report, is_final } => {
                let flags = self.write_reply(attempt, report, out) | flag(FINAL, is_final);
                (REPLY_TAG, flags | status as u8, size, None)
            }
            _ => unreachable!("no other frame begins a message"),
        };
        size.write(out);
        let is_whole = bytes.len() == size as usize
            && bytes.len() <= out.len()
            && prefix.is_none_or(|prefix| prefix == size);
        let mut length = bytes.len();
        if !is_whole {
            prefix.inspect(|prefix| prefix.write(out));
            length = length.min(out.len() - size_of::<u16>());
            (length as u16).write(out);
        }
        (start[0], start[1]) = (tag, flags | flag(WHOLE, is_whole));
        out.split_off_mut(..length).expect("it fits").copy_from_slice(&bytes[..length]);
        length
    }

    fn write_announce(&mut self, announce: &Announce, out: &mut &mut [u8]) -> u8 {
        let batch = |it: &Announce| (it.priority, it.timeout, it.sent_at, it.round_trip_us);
        let method = |it: &Announce| (it.method, it.response_grant, it.moves_after_us, it.siblings);
        let last = self.announce.as_ref();
        let is_next = last.is_some_and(|it| {
            is_next(it.attempt, announce.attempt) && batch(it) == batch(announce)
        });
        let is_alike = last.is_some_and(|it| method(it) == method(announce));
        if !is_next {
            announce.attempt.write(out);
            announce.priority.write(out);
            announce.timeout.write(out);
            announce.sent_at.write(out);
            announce.round_trip_us.write(out);
        }
        if !is_alike {
            announce.method.write(out);
            announce.response_grant.write(out);
            announce.moves_after_us.write(out);
            announce.siblings.write(out);
        }
        self.announce = Some(*announce);
        announce.kind as u8
            | flag(TRAILER, announce.is_traced)
            | flag(NEXT, is_next)
            | flag(ALIKE, is_alike)
    }

    fn write_reply(&mut self, attempt: u64, report: Report, out: &mut &mut [u8]) -> u8 {
        let last = self.reply.replace((attempt, report));
        let is_next = last.is_some_and(|(last, _)| is_next(last, attempt));
        let is_alike = last.is_some_and(|(_, last)| last == report);
        if !is_next {
            attempt.write(out);
        }
        if !is_alike {
            report.write(out);
        }
        flag(NEXT, is_next) | flag(ALIKE, is_alike)
    }

    /// Reads what follows the tag. Returns the frame, and how many bytes it carries.
    #[inline]
    pub(super) fn read_announce(&mut self, input: &mut &[u8]) -> Option<(Frame, usize)> {
        let (flags, last) = (u8::read(input)?, self.announce.as_ref());
        let (attempt, priority, timeout, sent_at, round_trip_us) = if flags & NEXT == 0 {
            let (attempt, priority) = (Field::read(input)?, Field::read(input)?);
            (attempt, priority, Field::read(input)?, Field::read(input)?, Field::read(input)?)
        } else {
            let it = last?;
            (it.attempt.checked_add(1)?, it.priority, it.timeout, it.sent_at, it.round_trip_us)
        };
        let (method, response_grant, moves_after_us, siblings) = if flags & ALIKE == 0 {
            (Field::read(input)?, Field::read(input)?, Field::read(input)?, Field::read(input)?)
        } else {
            last.map(|it| (it.method, it.response_grant, it.moves_after_us, it.siblings))?
        };
        let size = u32::read(input)?;
        let (prefix, length) = match flags & WHOLE {
            0 => (u32::read(input)?, u16::read(input)?.into()),
            _ => (size, size as usize),
        };
        let announce = Announce {
            attempt,
            method,
            kind: Field::read(&mut &[flags & KIND_BITS][..])?,
            is_traced: flags & TRAILER != 0,
            priority,
            size,
            prefix,
            response_grant,
            timeout,
            sent_at,
            round_trip_us,
            moves_after_us,
            siblings,
        };
        self.announce = Some(announce);
        (length <= prefix.min(size) as usize).then_some((Frame::Announce { announce }, length))
    }

    /// The same for a `Reply`.
    #[inline]
    pub(super) fn read_reply(&mut self, input: &mut &[u8]) -> Option<(Frame, usize)> {
        let flags = u8::read(input)?;
        let attempt =
            if flags & NEXT == 0 { u64::read(input)? } else { self.reply?.0.checked_add(1)? };
        let report = if flags & ALIKE == 0 { Report::read(input)? } else { self.reply?.1 };
        let (status, size) = (Field::read(&mut &[flags & STATUS_BITS][..])?, u32::read(input)?);
        let length = if flags & WHOLE == 0 { u16::read(input)?.into() } else { size as usize };
        self.reply = Some((attempt, report));
        let reply = Frame::Reply { attempt, status, size, report, is_final: flags & FINAL != 0 };
        (length <= size as usize).then_some((reply, length))
    }
}
