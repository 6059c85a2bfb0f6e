//! How envelopes of any size, of all the shards that two servers share, are packed into calls.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::{Urgency, decode, encode};

/// Small enough that a heartbeat never waits long behind one.
const FRAME_BYTES_MAX: usize = 64 << 10;
/// Raft sends again whatever is dropped for want of room.
const QUEUE_BYTES_MAX: usize = 32 << 20;
/// Twice the largest entry.
const ENVELOPE_BYTES_MAX: usize = 2 << 20;
const PIECE_OVERHEAD_BYTES: usize = 32;

pub(super) const URGENCIES: usize = 3;

/// An envelope, or some of one.
#[derive(Serialize, Deserialize)]
pub struct Piece<'a> {
    /// The shard that it is for.
    pub shard_id: u64,
    /// The sender's rank in that shard.
    pub from: usize,
    urgency: usize,
    /// Tells the envelopes of a sender apart, also across its restarts.
    number: u64,
    offset: usize,
    is_last: bool,
    #[serde(with = "serde_bytes")]
    bytes: &'a [u8],
}

/// What a frame holds; nothing, if it is malformed.
pub fn pieces(frame: &[u8]) -> Vec<Piece<'_>> {
    decode(frame).unwrap_or_default()
}

struct Parcel {
    shard_id: u64,
    from: usize,
    number: u64,
    bytes: Vec<u8>,
    packed: usize,
}

/// The envelopes that wait to go to one server.
#[derive(Default)]
pub(super) struct Outbox {
    queues: [VecDeque<Parcel>; URGENCIES],
    queued_bytes: [usize; URGENCIES],
    pub(super) dropped: u64,
}

impl Outbox {
    pub(super) fn push(
        &mut self,
        urgency: Urgency,
        (shard_id, from): (u64, usize),
        number: u64,
        bytes: Vec<u8>,
    ) {
        let urgency = urgency as usize;
        if self.queued_bytes[urgency] + bytes.len() <= QUEUE_BYTES_MAX {
            self.queued_bytes[urgency] += bytes.len();
            self.queues[urgency].push_back(Parcel { shard_id, from, number, bytes, packed: 0 });
        } else {
            self.dropped += 1;
        }
    }

    pub(super) fn drop_all(&mut self) {
        let dropped =
            self.dropped + self.queues.iter().map(|queue| queue.len() as u64).sum::<u64>();
        *self = Self { dropped, ..Self::default() };
    }

    pub(super) fn holds(&self, urgency: usize) -> bool {
        !self.queues[urgency].is_empty()
    }

    /// Packs a frame, the most urgent first. Also returns how many bytes of each urgency it took.
    pub(super) fn pack(&mut self, allowed: [bool; URGENCIES]) -> (Vec<u8>, [usize; URGENCIES]) {
        let (mut pieces, mut room, mut taken) = (Vec::new(), FRAME_BYTES_MAX, [0; URGENCIES]);
        for (urgency, queue) in self.queues.iter_mut().enumerate().filter(|(n, _)| allowed[*n]) {
            for Parcel { shard_id, from, number, bytes, packed } in queue {
                if room == 0 {
                    break;
                }
                let offset = *packed;
                *packed = bytes.len().min(offset + room);
                let (is_last, bytes) = (*packed == bytes.len(), &bytes[offset..*packed]);
                room = room.saturating_sub(bytes.len() + PIECE_OVERHEAD_BYTES);
                taken[urgency] += bytes.len();
                let (shard_id, from, number) = (*shard_id, *from, *number);
                pieces.push(Piece { shard_id, from, urgency, number, offset, is_last, bytes });
            }
        }
        let frame = encode(&pieces);
        for (urgency, queue) in self.queues.iter_mut().enumerate() {
            self.queued_bytes[urgency] -= taken[urgency];
            while queue.pop_front_if(|parcel| parcel.packed == parcel.bytes.len()).is_some() {}
        }
        (frame, taken)
    }
}

/// Puts together the envelopes of one sender. A frame may be lost, or come twice.
#[derive(Default)]
pub(super) struct Assembler([(u64, Vec<u8>); URGENCIES]);

impl Assembler {
    /// Calls `whole` if the piece completes an envelope.
    pub(super) fn push(&mut self, piece: &Piece<'_>, whole: impl FnOnce(&[u8])) {
        if piece.offset == 0 && piece.is_last {
            return whole(piece.bytes);
        }
        let Some((number, bytes)) = self.0.get_mut(piece.urgency) else { return };
        if piece.offset == 0 && piece.number != *number {
            (*number, *bytes) = (piece.number, Vec::new());
        }
        if piece.number == *number
            && piece.offset == bytes.len()
            && bytes.len() < ENVELOPE_BYTES_MAX
        {
            bytes.extend_from_slice(piece.bytes);
            if piece.is_last {
                whole(&std::mem::take(bytes));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The envelopes that come out when a large one and then a heartbeat go in.
    fn deliver(copies_of_frame: impl Fn(usize) -> usize) -> Vec<Vec<u8>> {
        let mut outbox = Outbox::default();
        outbox.push(Urgency::Entries, (1, 0), 1, (0..200_000).map(|n| (n % 251) as u8).collect());
        let mut frames = vec![outbox.pack([true; URGENCIES]).0];
        outbox.push(Urgency::Control, (1, 0), 2, b"beat".into());
        while (0..URGENCIES).any(|urgency| outbox.holds(urgency)) {
            frames.push(outbox.pack([true; URGENCIES]).0);
        }
        assert_eq!(outbox.queued_bytes, [0; URGENCIES]);
        let (mut assembler, mut envelopes) = (Assembler::default(), Vec::new());
        for (number, frame) in frames.iter().enumerate() {
            for piece in (0..copies_of_frame(number)).flat_map(|_| pieces(frame)) {
                assembler.push(&piece, |bytes| envelopes.push(bytes.to_vec()));
            }
        }
        envelopes.dedup();
        envelopes
    }

    #[test]
    fn a_heartbeat_overtakes_a_large_envelope_which_arrives_whole_or_not_at_all() {
        let large: Vec<u8> = (0..200_000).map(|n| (n % 251) as u8).collect();
        assert_eq!(deliver(|_| 1), [b"beat".to_vec(), large.clone()]);
        assert_eq!(deliver(|_| 2), [b"beat".to_vec(), large]);
        assert_eq!(deliver(|frame| usize::from(frame != 2)), [b"beat"]);
    }
}
