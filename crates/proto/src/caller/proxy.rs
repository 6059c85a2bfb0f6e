//! Lets others end a barred call as `Busy` while its caller cannot, because a core has stalled.

use super::Caller;
use super::attempt::Attempt;
use super::call::OpenCall;

/// Whoever may end calls in their caller's place. It knows each by its token.
pub trait Proxy<T>: Send {
    /// The call has not run, and will not until [`reclaim`](Self::reclaim) has allowed it.
    fn vouch(&self, token: &T);

    /// Takes that back. Returns false if it is too late, since the call has been ended.
    fn reclaim(&self, token: &T) -> bool;
}

impl<T> OpenCall<T> {
    /// Whether `attempt` may say what it owes, which might let the call run.
    pub(super) fn may_send(&mut self, attempt: &Attempt, proxy: Option<&dyn Proxy<T>>) -> bool {
        if !self.is_vouched_for || attempt.bar.is_down() && !attempt.owes_unbar {
            return true;
        }
        self.is_vouched_for = proxy.is_some_and(|it| !it.reclaim(&self.token));
        !self.is_vouched_for
    }
}

impl<T> Caller<T> {
    /// Has `proxy` told which calls cannot have run.
    pub fn with_proxy(self, proxy: Box<dyn Proxy<T>>) -> Self {
        Self { proxy: Some(proxy), ..self }
    }

    pub(super) fn on_barred(&mut self, key: usize, round: u32) {
        let attempt = &mut self.attempts[key];
        attempt.bar.note_lowered(round);
        let open = &mut self.calls[attempt.call];
        if let Some(proxy) = &self.proxy
            && attempt.bar.is_down()
            && open.attempts.len() == 1
            && !std::mem::replace(&mut open.is_vouched_for, true)
        {
            proxy.vouch(&open.token);
        }
    }
}
