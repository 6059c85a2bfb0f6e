//! Who has stored values lately. Only leaders' refusals depend on it, so no snapshot has it.

use crate::request::CLIENT_NAMES_MAX;

/// The last clients that stored a value, latest first, and the log times at which they did.
#[derive(Clone, Default)]
pub(crate) struct Authors([(Option<u128>, u64); CLIENT_NAMES_MAX + 1]);

impl Authors {
    /// For a state in which anybody may have stored until this time.
    pub(super) fn unknown_until(time_ms: u64) -> Self {
        Self([(None, time_ms); _])
    }

    pub(super) fn note(&mut self, client: u128, time_ms: u64) {
        let place = self.0.iter().position(|(name, _)| *name == Some(client));
        self.0.copy_within(..place.unwrap_or(CLIENT_NAMES_MAX), 1);
        self.0[0] = (Some(client), time_ms);
    }

    /// The log time after which only `client` has stored, under any of its names.
    pub(crate) fn alone_since_ms(&self, client: u128) -> u64 {
        let mut others = self.0.iter().filter(|it| it.0.is_none_or(|it| !is_name_of(client, it)));
        others.next().expect("more are kept than one client has names").1
    }
}

/// Whether `name` is that of `client`, or of one of its [bypasses](crate::WriterSet).
pub(crate) fn is_name_of(client: u128, name: u128) -> bool {
    name.wrapping_sub(client) < CLIENT_NAMES_MAX as u128
}
