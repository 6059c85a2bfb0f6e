//! A server's word to a caller's gate, and its bytes.

use std::time::Duration;

use zerocopy::little_endian::{U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// What goes back with each answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Notice {
    /// The time for which the replica held the attempt.
    pub held: Duration,
    /// The caller may keep this many places, since fewer would make no attempt quicker.
    pub places: u16,
    /// If this is not zero the caller has one place, and its next turn is this far off.
    pub rest: Duration,
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct NoticeBytes {
    held_us: U32,
    rest_us: U32,
    places: U16,
}

impl Notice {
    /// Puts it at the end of the response to a write or a barrier.
    pub fn add_to(self, response: &mut Vec<u8>) {
        let micros = |time: Duration| u32::try_from(time.as_micros()).unwrap_or(u32::MAX);
        let (held_us, rest_us) = (micros(self.held).into(), micros(self.rest).into());
        response.extend(NoticeBytes { held_us, rest_us, places: self.places.into() }.as_bytes());
    }

    /// Undoes [`Notice::add_to`].
    pub fn split_from(response: &[u8]) -> (&[u8], Self) {
        let time = |micros: U32| Duration::from_micros(micros.get().into());
        NoticeBytes::read_from_suffix(response).map_or((&[], Self::default()), |(start, it)| {
            (
                start,
                Self { held: time(it.held_us), places: it.places.get(), rest: time(it.rest_us) },
            )
        })
    }
}
