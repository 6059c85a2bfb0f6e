//! The shared memory: a seat for each core, which it and its worker use in strict turn.
//!
//! Each side keeps the number of the turn to itself, and takes only messages whose checksum is of
//! that number and that seat. So what has been scribbled on is never taken for an answer, and no
//! request is run again, however it is copied about.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::time::Duration;

use oncue_proto::{MESSAGE_BYTES_MAX, Time};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::os::{self, Memory};

/// Messages are added to a turn while it has fewer bytes than this.
pub(crate) const TURN_BYTES_FULL: usize = 1 << 20;

/// The encoding of any one message is shorter.
pub(crate) const LETTER_BYTES_MAX: usize = MESSAGE_BYTES_MAX + 4096;

/// A full turn, the message that filled it, and an answer. Pages are taken only when touched.
const BODY_BYTES: usize = TURN_BYTES_FULL + 2 * LETTER_BYTES_MAX;
const SEAT_BYTES: usize = (BODY + BODY_BYTES).next_multiple_of(1 << 16);
const POPULATED_BYTES: usize = 128 << 10;

// Offsets in a seat.
const RECALLED: usize = 8;
const LENGTH: usize = 12;
const CHECKSUM: usize = 16;
const BEGAN_AT: usize = 24;
const BODY: usize = 64;

/// Whose hands a seat is in. Each has a word, at this offset, with the last turn passed to it.
#[derive(Clone, Copy)]
pub(crate) enum Side {
    Worker = 0,
    Host = 4,
}

/// The other side has broken the rules, or something has written over the seat.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Garbled;

/// The memory that a host shares with one process.
pub(crate) struct Seats(Memory);

impl Seats {
    /// Seats whose last turn was `turn`, and the file with which the service maps them.
    pub(crate) fn create(cores: usize, turn: u32) -> io::Result<(Self, OwnedFd)> {
        let (memory, file) = Memory::create("oncue-seats", cores * SEAT_BYTES)?;
        let seats = Self::populated(memory, cores);
        for core in 0..cores {
            for word in [Side::Worker as usize, Side::Host as usize, RECALLED] {
                seats.0.word(core * SEAT_BYTES + word).store(turn, Relaxed);
            }
        }
        Ok((seats, file))
    }

    pub(crate) fn map(file: &OwnedFd, cores: usize) -> io::Result<Self> {
        Ok(Self::populated(Memory::map(file, cores * SEAT_BYTES)?, cores))
    }

    fn populated(memory: Memory, cores: usize) -> Self {
        (0..cores).for_each(|core| memory.populate(core * SEAT_BYTES, POPULATED_BYTES));
        Self(memory)
    }

    pub(crate) fn seat(&self, core: usize) -> Seat<'_> {
        Seat { memory: &self.0, start: core * SEAT_BYTES }
    }
}

/// One core's part of it: a few words of state, and then the messages of one turn.
#[derive(Clone, Copy)]
pub(crate) struct Seat<'a> {
    memory: &'a Memory,
    start: usize,
}

impl Seat<'_> {
    /// Leaves `messages` for the other side, and wakes it. None at all is a pause, or its end.
    pub(crate) fn pass(self, to: Side, turn: u32, messages: &[u8]) {
        assert!(messages.len() <= BODY_BYTES);
        self.memory.write(self.start + BODY, messages);
        self.memory.word(self.start + LENGTH).store(messages.len() as u32, Relaxed);
        self.memory
            .long_word(self.start + CHECKSUM)
            .store(self.checksum(to, turn, messages), Relaxed);
        self.memory.word(self.start + to as usize).store(turn, Release);
        self.nudge(to);
    }

    /// Whether `turn` has been passed to `side`.
    pub(crate) fn has_come(self, side: Side, turn: u32) -> Result<bool, Garbled> {
        match turn.wrapping_sub(self.memory.word(self.start + side as usize).load(Acquire)) {
            0 => Ok(true),
            1 => Ok(false),
            _ => Err(Garbled),
        }
    }

    /// Sleeps unless `turn` has come. It may return sooner.
    pub(crate) fn wait(self, side: Side, turn: u32, timeout: Option<Duration>) {
        os::wait_while(self.memory.word(self.start + side as usize), turn.wrapping_sub(1), timeout);
    }

    /// Ends a [`wait`](Self::wait).
    pub(crate) fn nudge(self, side: Side) {
        os::wake(self.memory.word(self.start + side as usize));
    }

    /// Copies the messages of a turn that has come. Only the copy is checked, and only it is used.
    pub(crate) fn take(self, side: Side, turn: u32, copy: &mut Vec<u8>) -> Result<(), Garbled> {
        let bytes = self.memory.word(self.start + LENGTH).load(Relaxed) as usize;
        if bytes > BODY_BYTES {
            return Err(Garbled);
        }
        self.memory.read(self.start + BODY, bytes, copy);
        let expected = self.memory.long_word(self.start + CHECKSUM).load(Relaxed);
        (self.checksum(side, turn, copy) == expected).then_some(()).ok_or(Garbled)
    }

    /// A signal can come late, so this says which turn it is meant to end.
    pub(crate) fn recall(self, turn: u32) {
        self.memory.word(self.start + RECALLED).store(turn, SeqCst);
    }

    pub(crate) fn is_recalled(self, turn: u32) -> bool {
        self.memory.word(self.start + RECALLED).load(SeqCst) == turn
    }

    pub(crate) fn note_began(self, at: Time) {
        self.memory.long_word(self.start + BEGAN_AT).store(at.as_nanos(), Relaxed);
    }

    /// When the worker says that it last called a handler.
    pub(crate) fn began_at(self) -> Time {
        Time::from_nanos(self.memory.long_word(self.start + BEGAN_AT).load(Relaxed))
    }

    fn checksum(self, to: Side, turn: u32, messages: &[u8]) -> u64 {
        let core = (self.start / SEAT_BYTES) as u64;
        xxh3_64_with_seed(messages, core << 40 | (to as u64) << 32 | u64::from(turn))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_changed_bit_old_turn_or_echo_is_taken_for_a_message() {
        let (seats, _) = Seats::create(1, 6).unwrap();
        let (seat, mut copy) = (seats.seat(0), Vec::new());
        seat.pass(Side::Worker, 7, b"a write!");
        assert_eq!((seat.take(Side::Worker, 7, &mut copy), &copy[..]), (Ok(()), &b"a write!"[..]));
        assert_eq!(seat.take(Side::Worker, 8, &mut copy), Err(Garbled));
        assert_eq!(seat.take(Side::Host, 7, &mut copy), Err(Garbled));
        for offset in [LENGTH, CHECKSUM, CHECKSUM + 4, BODY, BODY + 4] {
            for bit in 0..32 {
                seats.0.word(offset).fetch_xor(1 << bit, Relaxed);
                assert_eq!(seat.take(Side::Worker, 7, &mut copy), Err(Garbled));
                seats.0.word(offset).fetch_xor(1 << bit, Relaxed);
            }
        }
    }

    #[test]
    fn a_copy_of_another_seat_at_the_same_turn_is_not_taken_either() {
        let ((seats, _), mut copy) = (Seats::create(2, 6).unwrap(), Vec::new());
        seats.seat(0).pass(Side::Worker, 7, b"a write!");
        seats.0.read(0, 512, &mut copy);
        seats.0.write(SEAT_BYTES, &copy);
        assert_eq!(seats.seat(1).take(Side::Worker, 7, &mut copy), Err(Garbled));
    }

    #[test]
    fn a_service_cannot_shrink_the_memory_under_its_host() {
        let (_seats, file) = Seats::create(1, 0).unwrap();
        assert!(std::fs::File::from(file).set_len(0).is_err());
    }
}
