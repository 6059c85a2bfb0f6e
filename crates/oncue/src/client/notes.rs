//! One-way messages, for the store's replication. They bypass grants and the scheduler, so they
//! are not part of the API.

use oncue_host::Listener;

use super::link::Link;
use super::{Client, Shard};

/// Sends and receives a host's notes.
#[doc(hidden)]
pub struct Messenger(oncue_host::Messenger);

impl Client {
    /// An attached service has none.
    #[doc(hidden)]
    pub fn messenger(&self) -> Option<Messenger> {
        let Link::Own(dialer) = &self.identity.link else { return None };
        Some(Messenger(oncue_host::Messenger::new(dialer.clone())))
    }
}

impl Messenger {
    /// Whether the host's cores are polling, as pinned ones do under load.
    pub fn is_polling(&self) -> bool {
        self.0.is_polling()
    }

    /// See [`oncue_host::Messenger::lanes`].
    pub fn lanes(&self) -> usize {
        self.0.lanes()
    }

    /// See [`oncue_host::Messenger::listen`].
    pub fn listen(&self, listener: Listener) {
        self.0.listen(listener);
    }

    /// See [`oncue_host::Messenger::send`].
    pub fn send(&mut self, server: &Shard, note: &[u8]) -> bool {
        self.0.send(&server.0, note)
    }
}
