//! Giving a call up. Whoever may want to keeps the call's key, so no table has to find it.

use super::{Call, Caller, Ending};
use crate::Time;

/// Where a [`Caller`] keeps a call. Once the call has ended, another may be kept there.
#[derive(Clone, Copy, Debug, Default)]
pub struct CallKey(usize);

impl<T: PartialEq> Caller<T> {
    /// As [`start`](Self::start), and returns what [`cancel`](Self::cancel) needs.
    pub fn start_cancellable(&mut self, now: Time, call: Call, token: T) -> CallKey {
        let key = CallKey(self.calls.vacant_key());
        self.start(now, call, token);
        key
    }

    /// Ends the call with this key and token as a timeout, and has its servers free what they hold
    /// for it. Does nothing if it has ended already.
    pub fn cancel(&mut self, CallKey(key): CallKey, token: &T) {
        if self.calls.get(key).is_some_and(|open| open.token == *token) {
            self.end(key, Ending::Timeout);
        }
    }
}
