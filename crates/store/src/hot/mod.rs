//! Keys that are read so often that their replicas cannot answer each read.
//!
//! A server's [`Heat`] finds such a key, and the server sends its readers back with
//! [`HOT`](crate::wire::HOT). A session's [`HotKeys`] then lets one call, a *fetch*, answer many
//! reads of it, and keeps that answer for as long as the server allows.
//!
//! No promise on reads is weaker for this. An answer is given only to a session that has seen
//! nothing later in the shard, so it is what a replica at that position would have said.

mod heat;
mod keys;
mod repeats;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub use self::heat::Heat;
pub use self::keys::{Basis, Fetched, HotKeys, Settled, Shared};
pub use self::repeats::repeated;
use crate::{Time, View};

/// How long after it was asked for a hot key's answer may be used. Longer gains little, since a
/// busy session hears of a later position in the shard about as often.
pub const KEEP: Duration = Duration::from_millis(10);

/// For how long the answer for a hot `key` may be used. One that is about to expire is kept for the
/// least time that there is, since with none all its reads would come to its replicas.
pub(crate) fn keep_ms(view: &View, key: &[u8], now: Time) -> u8 {
    match view.is_due(key, now + KEEP) {
        false => KEEP.as_millis() as u8,
        true => (!view.is_overdue(key, || now + Duration::from_millis(1))).into(),
    }
}
