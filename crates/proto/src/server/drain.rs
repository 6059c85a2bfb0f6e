//! How a server stops without failing a call.

use super::Server;

/// How far a server is on its way to stopping.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Drain {
    /// It is here to stay.
    #[default]
    Staying,
    /// It tells callers to prefer other replicas, and still runs what they send.
    Leaving,
    /// It declines new requests too, and finishes those that it has.
    Closed,
}

impl Server {
    /// Moves on to `stage`. Every caller that it knows is told, even those with no call open.
    pub fn drain(&mut self, stage: Drain) {
        self.drain = self.drain.max(stage);
        self.sessions.make_all_ready();
    }

    /// Whether any request has still to arrive, to run, or to have its response sent.
    pub fn has_unfinished_requests(&self) -> bool {
        !(self.reads.is_empty() && self.replies.is_empty())
            || self.requests.iter().any(|(_, request)| !request.is_finished())
    }
}
