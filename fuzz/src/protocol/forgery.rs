//! Datagrams that decode, with any values in them.

use std::ops::Range;

use arbitrary::Arbitrary;
use oncue_proto::frame_table;

use super::workers::{READ, WRITE};

pub(super) type Header = [u8; 44];

const NUMBER: Range<usize> = 4..12;
pub(super) const CALLER: Range<usize> = 12..28;
const SERVER: Range<usize> = 28..44;

const DATA_BYTES_MAX: usize = 1400;
const FIRST_SIZED_TAG: u8 = 128;

/// Cheap to make small, or next to a limit.
#[derive(Arbitrary, Clone, Copy)]
pub(super) enum Number {
    Byte(u8),
    Word(u16),
    NearPowerOfTwo(u8, i8),
}

impl Number {
    pub(super) fn get(self) -> u64 {
        match self {
            Self::Byte(byte) => byte.into(),
            Self::Word(word) => word.into(),
            Self::NearPowerOfTwo(power, off) => {
                ((1_u128 << (power % 65)) as u64).wrapping_add_signed(off.into())
            }
        }
    }
}

#[derive(Arbitrary)]
pub(super) struct Forgery {
    /// How far its number is past that of the last datagram.
    skip: u8,
    /// Changes either incarnation, or leaves the server's out.
    disguise: Option<(bool, u8)>,
    frames: Vec<Frame>,
}

#[derive(Arbitrary)]
struct Frame {
    kind: u8,
    attempt: Number,
    code: u8,
    numbers: [Number; 6],
}

impl Forgery {
    /// `last` is the header of the session's last datagram, which this one then becomes.
    pub(super) fn datagram(&self, last: &mut Header) -> Vec<u8> {
        let number = u64::from_le_bytes(last[NUMBER].try_into().unwrap()) + u64::from(self.skip);
        last[NUMBER].copy_from_slice(&number.to_le_bytes());
        let mut bytes = last.to_vec();
        match self.disguise {
            Some((true, change)) => bytes[CALLER.start] ^= change,
            Some((false, server)) => {
                bytes[SERVER].copy_from_slice(&u128::from(server).to_le_bytes())
            }
            None => {}
        }
        self.frames.iter().for_each(|frame| frame.write(&mut bytes));
        bytes.extend([0; 16]);
        bytes
    }
}

impl Frame {
    fn write(&self, out: &mut Vec<u8>) {
        let table = frame_table();
        let (tag, name, bytes) = table[usize::from(self.kind) % table.len()];
        let (end, words) = (out.len() + bytes, self.numbers.map(|it| it.get() as u32));
        out.push(tag);
        if tag >= FIRST_SIZED_TAG {
            // Now and then it states a length that it does not have.
            let length = if self.code == u8::MAX { words[0] as u16 } else { bytes as u16 - 3 };
            out.extend(length.to_le_bytes());
        }
        out.extend(self.attempt.get().to_le_bytes());
        if name.starts_with("Announce") {
            let method = [READ, WRITE][usize::from(self.code & 1)];
            out.extend([method.service, method.method].map(u32::to_le_bytes).as_flattened());
            out.extend([self.code / 2 % 3, self.code]);
        } else if name == "Reply" || name == "Refuse" {
            out.push(self.code % 6);
        }
        let length = words[1] % (DATA_BYTES_MAX as u32 + 1);
        let words = if name == "Data" { [words[0], length, 0, 0, 0, 0] } else { words };
        out.extend(words.map(u32::to_le_bytes).as_flattened());
        out.resize(end, 0);
        if name == "Data" {
            out.resize(end + length as usize, self.code);
        } else if name.starts_with("Mtu") {
            out.resize(end + length as usize, 0);
        }
    }
}
