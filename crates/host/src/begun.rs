//! A handler that has begun, and what becomes of it if its host goes first.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::task::{Context, Poll};

use oncue_proto::Answer;

use crate::{Reactor, panicked};

type Answering = Pin<Box<dyn Future<Output = Answer> + Send>>;

/// A handler's future. No panic gets out of it, when it is polled or when it is dropped.
pub struct Begun {
    /// `None` only while this is dropped.
    future: Option<Answering>,
    heir: Option<Reactor>,
}

impl Begun {
    /// If this is dropped before its end, the `heir` runs the rest. A write needs one, since its
    /// process would otherwise go on with half of a change.
    pub fn new(future: Answering, heir: Option<&Reactor>) -> Self {
        Self { future: Some(future), heir: heir.cloned() }
    }

    /// Gives it a turn.
    pub fn poll(&mut self, context: &mut Context<'_>) -> Poll<Answer> {
        let future = self.future.as_mut().expect("it has not been dropped");
        let poll = catch_unwind(AssertUnwindSafe(|| future.as_mut().poll(context)));
        let poll = poll.unwrap_or_else(|panic| Poll::Ready(panicked(&*panic)));
        if poll.is_ready() {
            self.heir = None;
        }
        poll
    }
}

impl Drop for Begun {
    fn drop(&mut self) {
        let future = self.future.take();
        match self.heir.take() {
            Some(heir) => heir.inherit(Self { future, heir: None }),
            None => _ = catch_unwind(AssertUnwindSafe(|| drop(future))),
        }
    }
}
