//! Hears the start of a request's body, even if its call has been refused before that came.
//!
//! HTTP/2 takes a short frame that nobody reads for an attack, and never forgets it. A client that
//! has sent too many must connect again, which a full gateway's refusals alone should not cause.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http_body::{Body, Frame};
use hyper::body::Incoming;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::backlog::{Bell, Watched};

/// On all connections together. Each takes a few kilobytes, and an honest one is soon over.
const WAITS_MAX: usize = 4096;

/// Bounds the waits for bodies that nobody wants.
pub(crate) struct Waits {
    places: Arc<Semaphore>,
    longest: Duration,
}

impl Waits {
    pub(crate) fn new(longest: Duration) -> Self {
        Self { places: Arc::new(Semaphore::new(WAITS_MAX)), longest }
    }
}

/// A request's body. If it is dropped before its first frame, a task waits for that.
pub(crate) struct RequestBody {
    /// Until it is dropped.
    body: Option<Watched<Incoming>>,
    /// Until its first frame.
    waits: Option<Arc<Waits>>,
}

impl RequestBody {
    pub(crate) fn new(body: Watched<Incoming>, waits: &Arc<Waits>) -> Self {
        Self { body: Some(body), waits: Some(Arc::clone(waits)) }
    }

    pub(crate) fn bell(&self) -> Arc<Bell> {
        Arc::clone(&self.body.as_ref().expect("it has not been dropped").bell)
    }

    pub(crate) fn poll_frame(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let body = self.body.as_mut().expect("it has not been dropped");
        let frame = ready!(body.poll_frame(context));
        if self.waits.take().is_none() {
            return Poll::Ready(frame);
        }
        // The first is kept until the next comes, and would keep all that was read with it.
        let copy = |frame: Frame<Bytes>| frame.map_data(|data| Bytes::copy_from_slice(&data));
        Poll::Ready(frame.map(|frame| frame.map(copy)))
    }
}

impl Drop for RequestBody {
    fn drop(&mut self) {
        if let Some(waits) = self.waits.take()
            && let Some(mut body) = self.body.take().filter(|it| !it.body.is_end_stream())
            && let Ok(place) = Arc::clone(&waits.places).try_acquire_owned()
            && let Ok(runtime) = Handle::try_current()
        {
            runtime.spawn(async move {
                let first_frame = poll_fn(|context| body.poll_frame(context));
                let _ = timeout(waits.longest, first_frame).await;
                drop(place);
            });
        }
    }
}
