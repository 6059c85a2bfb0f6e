//! How the engine's answers reach the handlers that wait for them.
//!
//! Waking a handler costs a sixth as much as saving its write, and there is one engine but many
//! cores. So the engine wakes one handler of each few, and that one wakes the others.

use std::cell::LazyCell;

use futures_channel::oneshot;
use oncue_store::Answer;
use oncue_store::gate::{Notice, Usher, Visit};

/// Waking this many holds a core no longer than a brief request does.
const RELAYED_MAX: usize = 16;

/// The engine's end of a handler's wait. If it is dropped, the answer is [`Answer::Unknown`].
pub(super) struct Waiter {
    sender: oneshot::Sender<(Noted, Relay)>,
    /// Set once the engine has taken its write or barrier.
    visit: Option<(Kind, Visit)>,
}

/// Callers have separate gates for these, so each has its own usher.
#[derive(Clone, Copy)]
pub(super) enum Kind {
    Write,
    Barrier,
}

#[derive(Default)]
pub(super) struct Ushers([Usher; 2]);

/// An answer, and the word to its caller's gate.
type Noted = (Answer, Notice);

/// The answers that one handler passes on. They go when this is dropped, since a barrier's handler
/// may itself be dropped before it has looked at them.
struct Relay(Vec<(Waiter, Noted)>);

impl Drop for Relay {
    fn drop(&mut self) {
        self.0.drain(..).for_each(|(waiter, answer)| waiter.send(answer));
    }
}

/// A waiter, and the answer that it will be given.
pub(super) fn wait() -> (Waiter, impl Future<Output = Noted>) {
    let (sender, receiver) = oneshot::channel();
    let waiter = Waiter { sender, visit: None };
    let answer = async move {
        receiver.await.map_or((Answer::Unknown, Notice::default()), |(answer, _relay)| answer)
    };
    (waiter, answer)
}

impl Waiter {
    pub(super) fn taken(self, kind: Kind, visit: Visit) -> Self {
        Self { visit: Some((kind, visit)), ..self }
    }

    /// For a write that no replica has held.
    pub(super) fn answer(self, answer: Answer) {
        self.send((answer, Notice::default()));
    }

    fn send(self, answer: Noted) {
        // This fails only if the handler has stopped waiting.
        let _ = self.sender.send((answer, Relay(Vec::new())));
    }
}

impl Ushers {
    pub(super) fn send_all(&mut self, answers: impl Iterator<Item = (Waiter, Answer)>) {
        let now = LazyCell::new(crate::now);
        let mut answers = answers.map(|(waiter, answer)| {
if let Some((_, v)) = waiter.visit { crate::tr::ev("an", 0, v.arrived_at.as_nanos() as u64, 0); } // TR
            let notice =
                waiter.visit.map(|(kind, visit)| self.0[kind as usize].answer(visit, *now));
            (waiter, (answer, notice.unwrap_or_default()))
        });
        while let Some((Waiter { sender, .. }, answer)) = answers.next() {
            let _ = sender.send((answer, Relay(answers.by_ref().take(RELAYED_MAX).collect())));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_lite::future::block_on;
    use futures_util::future::join_all;
    use oncue_store::Refusal;

    use super::*;

    #[test]
    fn a_handler_that_is_dropped_with_its_answer_unread_still_passes_the_others_on() {
        let answer = |number| Answer::Refused(Refusal::TooHeavy(number));
        let [(first, unread), (second, read)] = [(); 2].map(|()| wait());
        Ushers::default().send_all([first, second].into_iter().zip((0..).map(answer)));
        drop(unread);
        assert!(block_on(read).0 == answer(1));
    }

    #[test]
    fn each_gets_its_own_answer_although_others_have_stopped_waiting() {
        let answer = |number| Answer::Refused(Refusal::TooHeavy(number));
        let (waiters, waits): (Vec<_>, Vec<_>) = (0..100).map(|_| wait()).unzip();
        let kept: Vec<_> = waits.into_iter().step_by(3).collect();
        Ushers::default().send_all(waiters.into_iter().zip((0..).map(answer)));
        let answers = block_on(join_all(kept)).into_iter().map(|(answer, _)| answer);
        assert!(answers.eq((0..100).step_by(3).map(answer)));
    }
}
