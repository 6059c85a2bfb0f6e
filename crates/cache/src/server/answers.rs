//! How the engine's answers reach the handlers that wait for them.
//!
//! Waking a handler costs a sixth as much as saving its write, and there is one engine but many
//! cores. So the engine wakes one handler of each few, and that one wakes the others.

use std::cell::LazyCell;
use std::time::Duration;

use futures_channel::oneshot;
use oncue_store::{Answer, Time};

/// Waking this many holds a core no longer than a brief request does.
const RELAYED_MAX: usize = 16;

/// The engine's end of a handler's wait. If it is dropped, the answer is [`Answer::Unknown`].
pub(super) struct Waiter {
    sender: oneshot::Sender<(Timed, Vec<(Waiter, Timed)>)>,
    /// When the engine gave its write or barrier to a replica.
    taken_at: Option<Time>,
}

/// An answer, and the time for which the replica held the write.
type Timed = (Answer, Duration);

/// A waiter, and the answer that it will be given.
pub(super) fn wait() -> (Waiter, impl Future<Output = Timed>) {
    let (sender, receiver) = oneshot::channel();
    let waiter = Waiter { sender, taken_at: None };
    let answer = async move {
        let Ok((answer, relayed)) = receiver.await else {
            return (Answer::Unknown, Duration::ZERO);
        };
        relayed.into_iter().for_each(|(waiter, answer)| waiter.send(answer));
        answer
    };
    (waiter, answer)
}

impl Waiter {
    pub(super) fn taken_at(self, now: Time) -> Self {
        Self { taken_at: Some(now), ..self }
    }

    /// For a write that no replica has held.
    pub(super) fn answer(self, answer: Answer) {
        self.send((answer, Duration::ZERO));
    }

    fn send(self, answer: Timed) {
        // This fails only if the handler has stopped waiting.
        let _ = self.sender.send((answer, Vec::new()));
    }
}

pub(super) fn send_all(answers: impl Iterator<Item = (Waiter, Answer)>) {
    let now = LazyCell::new(crate::now);
    let mut answers = answers.map(|(waiter, answer)| {
        let held = waiter.taken_at.map(|taken_at| now.saturating_sub(taken_at));
        (waiter, (answer, held.unwrap_or_default()))
    });
    while let Some((Waiter { sender, .. }, answer)) = answers.next() {
        if let Err((_, relayed)) =
            sender.send((answer, answers.by_ref().take(RELAYED_MAX).collect()))
        {
            relayed.into_iter().for_each(|(waiter, answer)| waiter.send(answer));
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
    fn each_gets_its_own_answer_although_others_have_stopped_waiting() {
        let answer = |number| Answer::Refused(Refusal::TooHeavy(number));
        let (waiters, waits): (Vec<_>, Vec<_>) = (0..100).map(|_| wait()).unzip();
        let kept: Vec<_> = waits.into_iter().step_by(3).collect();
        send_all(waiters.into_iter().zip((0..).map(answer)));
        let answers = block_on(join_all(kept)).into_iter().map(|(answer, _)| answer);
        assert!(answers.eq((0..100).step_by(3).map(answer)));
    }
}
