//! One-way messages, for the store's replication. They bypass grants and the scheduler, so they
//! are not part of the API.

use std::time::Duration;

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
    /// See [`oncue_host::Messenger::keep_cpu_awake`].
    pub fn keep_cpu_awake(&self, time: Duration) {
        self.0.keep_cpu_awake(time);
    }

    /// See [`oncue_host::Messenger::polling_cores`].
    pub fn polling_cores(&self) -> Option<crate::Executor> {
        self.0.polling_cores()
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
