//! How a client leaves a leader that has fallen silent.
//!
//! It cannot tell a dead leader from a slow one, and to give up on a slow one only adds to its
//! load. So it leaves that to the followers, and asks one of them while it waits.

use zerocopy::{FromBytes, IntoBytes};

use crate::wire::{Again, GetRequest, GetResponse, NO_RANK, Place};

/// The replica to try when `rank` has not answered, or knows of no leader. One that `is_away` is
/// passed over: if it leads after all, the others will say so.
pub fn next_rank(rank: usize, replicas: usize, mut is_away: impl FnMut(usize) -> bool) -> usize {
    let mut others = (1..replicas).map(|step| (rank + step) % replicas);
    others.find(|&other| !is_away(other)).unwrap_or((rank + 1) % replicas)
}

/// Asks who leads, with the header of a `read`. One that only checks a position is told that.
pub fn question<Message>(read: GetRequest, join: impl FnOnce(&[&[u8]]) -> Message) -> Message {
    join(&[GetRequest { only_checks: 1, ..read }.as_bytes(), Place::default().as_bytes()])
}

/// Whether the `answer` to that question names a leader other than `rank`.
pub fn is_replaced(rank: usize, answer: &[u8]) -> bool {
    let rest = answer.get(size_of::<GetResponse>()..).unwrap_or_default();
    Again::ref_from_prefix(rest)
        .is_ok_and(|(again, _)| again.leader != NO_RANK && usize::from(again.leader) != rank)
}
