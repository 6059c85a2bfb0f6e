//! Datagrams that decode, with any values in them.

use std::ops::Range;

use arbitrary::Arbitrary;
use oncue_proto::{frame_table, header_bytes};

use super::workers::{READ, WRITE};

pub(super) type Header = Vec<u8>;

const SHORT_HEADER_BYTES: usize = 28;
/// The part of it that both forms of header have.
const NUMBER: Range<usize> = 4..8;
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
        let number = u32::from_le_bytes(last[NUMBER].try_into().unwrap()) + u32::from(self.skip);
        last[NUMBER].copy_from_slice(&number.to_le_bytes());
        let mut bytes = last.clone();
        let is_short = header_bytes(&bytes) == SHORT_HEADER_BYTES;
        match self.disguise {
            Some((true, change)) => bytes[CALLER.start] ^= change,
            Some((false, lane)) if is_short => bytes[3] |= lane,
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

/// What makes a datagram's nonce, but for the salt.
pub(super) fn nonce(datagram: &[u8]) -> Vec<u8> {
    let (incarnation, number) = match (header_bytes(datagram), datagram[1]) {
        (SHORT_HEADER_BYTES, _) => (8..24, NUMBER),
        (_, 1) => (CALLER, 4..12),
        _ => (SERVER, 4..12),
    };
    [&datagram[1..2], &datagram[incarnation], &datagram[number]].concat()
}

fn write_varint(mut number: u64, out: &mut Vec<u8>) {
    while number >= 128 {
        out.push(number as u8 | 128);
        number >>= 7;
    }
    out.push(number as u8);
}

impl Frame {
    fn write(&self, out: &mut Vec<u8>) {
        let table = frame_table();
        let (tag, name, types) = table[usize::from(self.kind) % table.len()];
        let length = self.numbers[5].get() as usize % (DATA_BYTES_MAX + 1);
        let mut fields = Vec::new();
        match name {
            "Announce" | "Reply" => self.write_head(name == "Announce", length, &mut fields),
            _ => self.write_fields(types, &mut fields),
        }
        out.push(tag);
        if tag >= FIRST_SIZED_TAG {
            // Now and then it states a length that it does not have.
            let length = if self.code == u8::MAX { length } else { fields.len() };
            out.extend((length as u16).to_le_bytes());
        }
        out.extend(fields);
        if name == "Data" || name == "Note" {
            out.splice(out.len() - 2.., (length as u16).to_le_bytes());
            out.resize(out.len() + length, self.code);
        } else if name.starts_with("Mtu") {
            out.resize(out.len() + length, 0);
        }
    }

    fn write_fields(&self, types: &[&str], out: &mut Vec<u8>) {
        for (&kind, number) in types.iter().zip(self.numbers.iter().cycle()) {
            match kind {
                "u64" => write_varint(self.attempt.get(), out),
                "u32" | "Duration" => write_varint(number.get() & u64::from(u32::MAX), out),
                "u16" => out.extend((number.get() as u16).to_le_bytes()),
                "u8" | "bool" => out.push(number.get() as u8),
                "Reason" => out.push(self.code % 6),
                "Report" => self.write_fields(&["u16", "u16", "u8", "u16"], out),
                "MethodId" => {
                    let method = [READ, WRITE][usize::from(self.code & 1)];
                    out.extend([method.service, method.method].map(u32::to_le_bytes).concat());
                }
                _ => unreachable!("no field of the type {kind} is known"),
            }
        }
    }

    /// `code` is its flags, which say what it leaves out.
    fn write_head(&self, is_announce: bool, length: usize, out: &mut Vec<u8>) {
        let [is_whole, is_next, is_alike] = [3, 4, 5].map(|bit| self.code >> bit & 1 == 1);
        let (own, shared): (&[_], &[_]) = match is_announce {
            true => (&["u64", "u8", "u32", "u16", "u16"], &["MethodId", "u32", "u16", "u8"]),
            false => (&["u64"], &["Report"]),
        };
        out.push(self.code);
        let types = [if is_next { &[] } else { own }, if is_alike { &[] } else { shared }];
        self.write_fields(&types.concat(), out);
        let (size, prefix) = (self.numbers[3].get() as u32, self.numbers[4].get() as u32);
        write_varint(if is_whole { length as u64 } else { size.into() }, out);
        if is_announce && !is_whole {
            write_varint(prefix.into(), out);
        }
        if !is_whole {
            out.extend((length as u16).to_le_bytes());
        }
        out.resize(out.len() + length, self.code);
    }
}
