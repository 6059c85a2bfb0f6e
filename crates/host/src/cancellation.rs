//! How a handler learns that its caller has given its request up.
//!
//! Few requests are given up while they run, so the others must pay nothing. Each has only a
//! number, which is written into a table when it is given up. See `journal/cancellation.md`.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::task::Waker;

use oncue_proto::RequestHandle;
use parking_lot::Mutex;
use smallvec::SmallVec;

/// So many that a core which stalls with one seldom holds up another.
const WAKER_STRIPES: usize = 1024;

/// The requests of this process that were last given up, each at its number modulo the length.
/// One that a later one has displaced shows again only at its deadline.
static CANCELLED: [AtomicU64; 1 << 16] = [const { AtomicU64::new(0) }; _];

/// Says whether one request has been given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cancellation(u64);

impl Cancellation {
    /// The start of a series, which is far from any other.
    pub fn series() -> Self {
        Self(rand::random())
    }

    /// The one for the request with this number in the series.
    #[must_use]
    pub fn nth(self, request: u64) -> Self {
        Self(self.0.wrapping_add(request))
    }

    /// Gives the request up.
    pub fn set(self) {
        self.place().store(self.0, SeqCst);
    }

    /// Whether it has been.
    pub fn is_set(self) -> bool {
        self.place().load(SeqCst) == self.0
    }

    fn place(self) -> &'static AtomicU64 {
        &CANCELLED[self.0 as usize % CANCELLED.len()]
    }
}

type Wakers = Mutex<SmallVec<[(Cancellation, Waker); 1]>>;

/// A host's series, one for each lane, and the handlers to wake if their requests are given up.
pub(crate) struct Cancellations {
    series: Box<[Cancellation]>,
    wakers: Box<[Wakers]>,
}

impl Cancellations {
    pub(crate) fn new(lanes: usize) -> Self {
        let wakers = (0..WAKER_STRIPES).map(|_| Wakers::default()).collect();
        Self { series: (0..lanes).map(|_| Cancellation::series()).collect(), wakers }
    }

    pub(crate) fn of(&self, lane: usize, request: RequestHandle) -> Cancellation {
        self.series[lane].nth(request.serial())
    }

    pub(crate) fn cancel(&self, lane: usize, request: RequestHandle) {
        let cancellation = self.of(lane, request);
        cancellation.set();
        self.unwatch(cancellation).into_iter().for_each(Waker::wake);
    }

    /// Wakes `waker` once `cancellation` is set, even if it is already.
    pub(crate) fn watch(&self, cancellation: Cancellation, waker: &Waker) {
        self.stripe(cancellation).lock().push((cancellation, waker.clone()));
        if cancellation.is_set() {
            waker.wake_by_ref();
        }
    }

    pub(crate) fn unwatch(&self, cancellation: Cancellation) -> Option<Waker> {
        let mut wakers = self.stripe(cancellation).lock();
        let place = wakers.iter().position(|(watched, _)| *watched == cancellation)?;
        Some(wakers.swap_remove(place).1)
    }

    fn stripe(&self, cancellation: Cancellation) -> &Wakers {
        &self.wakers[cancellation.0 as usize % WAKER_STRIPES]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_that_shares_a_place_with_a_cancelled_one_is_not_cancelled() {
        let series = Cancellation::series();
        series.set();
        assert!(series.is_set() && !series.nth(CANCELLED.len() as u64).is_set());
    }
}
