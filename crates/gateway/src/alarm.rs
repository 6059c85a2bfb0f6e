//! A timer for a connection that waits for something which would not wake it.

use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep_until};

#[derive(Default)]
pub(crate) struct Alarm(Option<Pin<Box<Sleep>>>);

impl Alarm {
    /// Has the task woken within `wait`. An alarm that rings sooner is left as it is, so that a
    /// busy connection does not set one for each request.
    pub(crate) fn ring_within(&mut self, wait: Duration, context: &mut Context) {
        let at = Instant::now() + wait;
        let timer = self.0.get_or_insert_with(|| Box::pin(sleep_until(at)));
        if timer.is_elapsed() || at < timer.deadline() {
            timer.as_mut().reset(at);
        }
        if timer.as_mut().poll(context).is_ready() {
            context.waker().wake_by_ref();
        }
    }
}
