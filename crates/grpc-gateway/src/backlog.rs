//! Whether a connection's calls have taken the frames that were read for them.
//!
//! A frame is charged for when its call takes it. Until then HTTP/2 keeps it, in a table that never
//! shrinks, and at 256 bytes even if it has one. So reading has to wait for the calls.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use bytes::Bytes;
use http_body::{Body, Frame};
use parking_lot::Mutex;

/// One connection's.
#[derive(Default)]
pub(crate) struct Backlog(Mutex<Behind>);

#[derive(Default)]
struct Behind {
    /// Those that may have frames to take.
    bodies: usize,
    reader: Option<Waker>,
    frames_read: u64,
}

impl Backlog {
    /// Waits until each body has been found empty, or has been dropped.
    pub(crate) fn poll_empty(&self, context: &Context<'_>) -> Poll<()> {
        let mut behind = self.0.lock();
        if behind.bodies == 0 {
            return Poll::Ready(());
        }
        behind.reader = Some(context.waker().clone());
        Poll::Pending
    }

    /// How many frames with some part of a body the calls have ever taken.
    pub(crate) fn frames_read(&self) -> u64 {
        self.0.lock().frames_read
    }

    pub(crate) fn watch<Source>(self: &Arc<Self>, body: Source) -> Watched<Source> {
        self.0.lock().bodies += 1;
        let state = Mutex::new((State::Behind, Waker::noop().clone()));
        Watched { body, bell: Arc::new(Bell { backlog: Arc::clone(self), state }) }
    }

    fn take_off(&self) {
        let mut behind = self.0.lock();
        behind.bodies -= 1;
        let reader = if behind.bodies == 0 { behind.reader.take() } else { None };
        drop(behind);
        reader.into_iter().for_each(Waker::wake);
    }
}

/// A body that is in the backlog from when a frame comes until it is next found empty.
pub(crate) struct Watched<Source> {
    pub(crate) body: Source,
    pub(crate) bell: Arc<Bell>,
}

/// Stands between HTTP/2 and the waker of the body's task.
pub(crate) struct Bell {
    backlog: Arc<Backlog>,
    state: Mutex<(State, Waker)>,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Empty,
    Behind,
    /// As `Behind`, but no frame has come since it was last looked at.
    Taking,
    /// Reading no longer waits for it.
    Left,
}

impl Bell {
    /// Takes its body out of the backlog for good.
    pub(crate) fn leave(&self) {
        self.set(&mut self.state.lock().0, State::Left);
    }

    fn set(&self, state: &mut State, next: State) {
        if *state == State::Left {
            return;
        }
        let counts = |state| matches!(state, State::Behind | State::Taking);
        match (counts(std::mem::replace(state, next)), counts(next)) {
            (false, true) => self.backlog.0.lock().bodies += 1,
            (true, false) => self.backlog.take_off(),
            _ => {}
        }
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        let (state, task) = &mut *self.state.lock();
        self.set(state, State::Behind);
        task.wake_by_ref();
    }
}

impl<Source: Body<Data = Bytes> + Unpin> Watched<Source> {
    pub(crate) fn poll_frame(
        &mut self,
        context: &Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Source::Error>>> {
        {
            let (state, task) = &mut *self.bell.state.lock();
            task.clone_from(context.waker());
            self.bell.set(state, State::Taking);
        }
        let waker = Waker::from(Arc::clone(&self.bell));
        let frame = Pin::new(&mut self.body).poll_frame(&mut Context::from_waker(&waker));
        if let Poll::Ready(Some(Ok(frame))) = &frame
            && frame.data_ref().is_some_and(|data| !data.is_empty())
        {
            self.bell.backlog.0.lock().frames_read += 1;
        }
        let (state, _) = &mut *self.bell.state.lock();
        if frame.is_pending() && *state == State::Taking {
            self.bell.set(state, State::Empty);
        }
        frame
    }
}

impl<Source> Drop for Watched<Source> {
    fn drop(&mut self) {
        self.bell.leave();
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

    use super::*;

    struct Frames(UnboundedReceiver<Bytes>);

    impl Body for Frames {
        type Data = Bytes;
        type Error = ();

        fn poll_frame(
            mut self: Pin<&mut Self>,
            context: &mut Context<'_>,
        ) -> Poll<Option<Result<Frame<Bytes>, ()>>> {
            self.0.poll_recv(context).map(|data| data.map(Frame::data).map(Ok))
        }
    }

    #[test]
    fn each_frame_that_is_read_is_counted_unless_it_is_empty() {
        let (backlog, context) = (Arc::<Backlog>::default(), Context::from_waker(Waker::noop()));
        let (sender, frames) = unbounded_channel();
        let mut body = backlog.watch(Frames(frames));
        ["one", "", "two"].into_iter().for_each(|it| sender.send(it.into()).unwrap());
        while body.poll_frame(&context).is_ready() {}
        assert_eq!(backlog.frames_read(), 2);
    }

    #[test]
    fn reading_waits_until_every_frame_has_been_taken_or_dropped() {
        let (backlog, context) = (Arc::<Backlog>::default(), Context::from_waker(Waker::noop()));
        let (sender, frames) = unbounded_channel();
        let mut body = backlog.watch(Frames(frames));
        let may_read = || backlog.poll_empty(&context).is_ready();
        assert!(!may_read() && body.poll_frame(&context).is_pending() && may_read());
        (0..2).for_each(|_| sender.send(Bytes::new()).unwrap());
        assert!((0..2).all(|_| !may_read() && body.poll_frame(&context).is_ready()));
        assert!(!may_read() && body.poll_frame(&context).is_pending() && may_read());
        sender.send(Bytes::new()).unwrap();
        assert!(!may_read());
        drop(body);
        assert!(may_read());
    }
}
