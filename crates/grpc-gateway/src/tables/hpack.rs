//! Follows a client's HPACK table, as far as to know which of its entries are pseudo-fields.
//!
//! HTTP/2 copies the value of any other field. That of `:path` or `:authority` stays in the buffer
//! that it was read into, so an entry of 38 bytes can keep kilobytes.
//!
//! gRPC's C library gives a whole list of addresses as `:authority`, and HTTP/2 resets a request
//! whose authority has two ports. So this also finds the bytes there that must be replaced.

use crate::frames::{CONTINUATION, HEADERS, Head};

const PADDED: u8 = 0x08;
const PRIORITY: u8 = 0x20;
const PRIORITY_BYTES: usize = 5;

/// Of the fixed entries, these are pseudo-fields. A client's own come after the others.
const LAST_PSEUDO_INDEX: usize = 14;
const FIRST_OWN_INDEX: usize = 62;
const AUTHORITY_INDEX: usize = 1;
const AUTHORITY: &[u8] = b":authority";
/// The seven bits of a colon in Huffman's code.
const HUFFMAN_COLON: u8 = 0b101_1100;

#[derive(Default)]
pub(super) struct Hpack {
    /// A bit for each entry, the newest lowest. A table of 4 KiB has no more.
    pseudo_entries: u128,
    /// How much of the frame has passed.
    at: usize,
    padding_bytes: usize,
    depends_on: u32,
    field: Field,
}

/// The one that is being read.
#[derive(Default)]
struct Field {
    part: Part,
    /// Of the last number, whose high bits say what it is for.
    first_byte: u8,
    /// One that is not yet whole, and where its next bits go.
    number: Option<(usize, u32)>,
    is_kept: bool,
    is_pseudo: bool,
    /// As far as its name has come.
    is_authority: bool,
    /// It is that, and a comma has come in its value.
    is_list: bool,
}

#[derive(Clone, Copy, Default)]
enum Part {
    #[default]
    Index,
    NameLength,
    /// With how many bytes are left.
    NameStart(usize),
    Name(usize),
    ValueLength,
    Value(usize),
}

impl Field {
    /// Whether the next byte has no place in a list of addresses. That library sends plain text.
    fn is_unfit(&mut self, byte: u8) -> bool {
        let is_plain = self.number.is_none() && self.first_byte < 0x80;
        match self.part {
            Part::NameStart(left) => {
                self.is_authority = is_plain && left == AUTHORITY.len() && byte == AUTHORITY[0];
            }
            Part::Name(left) if self.is_authority => {
                self.is_authority = AUTHORITY[AUTHORITY.len() - left] == byte;
            }
            Part::Value(_) if self.is_authority && is_plain => {
                self.is_list |= byte == b',';
                return self.is_list && b":[]%".contains(&byte);
            }
            _ => {}
        }
        false
    }

    /// Takes a byte of a number that has `bits` of its first, and returns that once it is whole.
    fn number(&mut self, byte: u8, bits: u32) -> Option<usize> {
        let (number, shift, goes_on) = match self.number {
            None => {
                let full = (1 << bits) - 1;
                (usize::from(byte & full), 0, byte & full == full)
            }
            Some((number, shift)) => {
                let more = usize::from(byte & 0x7f) << shift;
                (number.saturating_add(more), (shift + 7).min(28), byte >= 0x80)
            }
        };
        self.number = goes_on.then_some((number, shift));
        (!goes_on).then_some(number)
    }
}

impl Hpack {
    /// How many buffers the table may be keeping.
    pub(super) fn buffers(&self) -> usize {
        self.pseudo_entries.count_ones() as usize
    }

    /// Takes the next piece of a frame, which is empty as that begins.
    pub(super) fn note(&mut self, head: Head, piece: &[u8], mut replace: impl FnMut(&u8)) {
        let mut take = |hpack: &mut Self, byte: &u8| {
            hpack.field.is_unfit(*byte).then(|| replace(byte));
            hpack.take(*byte);
        };
        if head.kind == CONTINUATION {
            return piece.iter().for_each(|byte| take(self, byte));
        } else if head.kind != HEADERS {
            return;
        } else if piece.is_empty() {
            *self = Self { pseudo_entries: self.pseudo_entries, ..Self::default() };
        }
        let (priority_at, has_priority) =
            (usize::from(head.flags & PADDED != 0), head.flags & PRIORITY != 0);
        let fields_at = priority_at + usize::from(has_priority) * PRIORITY_BYTES;
        for place @ &byte in piece {
            // HTTP/2 resets a stream that depends on itself, and does not look at its fields.
            let is_skipped = has_priority && self.depends_on << 1 == head.stream << 1;
            if self.at < priority_at {
                self.padding_bytes = byte.into();
            } else if self.at + 1 < fields_at {
                self.depends_on = self.depends_on << 8 | u32::from(byte);
            } else if self.at >= fields_at
                && self.at + self.padding_bytes < head.length
                && !is_skipped
            {
                take(self, place);
            }
            self.at += 1;
        }
    }

    fn take(&mut self, byte: u8) {
        let field = &mut self.field;
        let is_number = matches!(field.part, Part::Index | Part::NameLength | Part::ValueLength);
        if is_number && field.number.is_none() {
            field.first_byte = byte;
        }
        let next = match field.part {
            Part::Index => return self.take_index(byte),
            Part::NameLength => field.number(byte, 7).map(Part::NameStart),
            Part::NameStart(left) => {
                let is_huffman = field.first_byte >= 0x80;
                field.is_pseudo =
                    if is_huffman { byte >> 1 == HUFFMAN_COLON } else { byte == b':' };
                Some(Part::Name(left - 1))
            }
            Part::Name(left) => Some(Part::Name(left - 1)),
            Part::ValueLength => field.number(byte, 7).map(Part::Value),
            Part::Value(left) => Some(Part::Value(left - 1)),
        };
        match next {
            Some(Part::NameStart(0) | Part::Name(0)) => field.part = Part::ValueLength,
            Some(Part::Value(0)) => {
                if let Field { is_kept: true, is_pseudo, .. } = std::mem::take(field) {
                    self.pseudo_entries = self.pseudo_entries << 1 | u128::from(is_pseudo);
                }
            }
            next => field.part = next.unwrap_or(field.part),
        }
    }

    fn take_index(&mut self, byte: u8) {
        let field = &mut self.field;
        let (bits, has_value) = match field.first_byte {
            0x80.. => (7, false),
            0x40.. => (6, true),
            // A new size for the table.
            0x20.. => (5, false),
            _ => (4, true),
        };
        let Some(index) = field.number(byte, bits).filter(|_| has_value) else { return };
        (field.is_kept, field.is_authority) = (bits == 6, index == AUTHORITY_INDEX);
        field.is_pseudo = match index.checked_sub(FIRST_OWN_INDEX) {
            Some(age) => age < 128 && self.pseudo_entries >> age & 1 == 1,
            None => (1..=LAST_PSEUDO_INDEX).contains(&index),
        };
        field.part = if index == 0 { Part::NameLength } else { Part::ValueLength };
    }
}
