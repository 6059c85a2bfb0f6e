//! Follows pages until their last call has ended.

use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicUsize};

use crossbeam_utils::CachePadded;

/// Pages in flight, at most. A page is over within 50 ms, so this is for a million a second.
const PAGES_MAX: usize = 1 << 16;

/// A page's place in the table.
#[derive(Clone, Copy, Debug)]
pub(super) struct PageNumber(u16);

pub(super) struct Pages {
    opened: CachePadded<AtomicUsize>,
    table: Vec<Page>,
}

#[derive(Default)]
struct Page {
    calls_left: AtomicUsize,
    has_hole: AtomicBool,
}

impl Pages {
    pub(super) fn new() -> Self {
        Self { opened: <_>::default(), table: (0..PAGES_MAX).map(|_| Page::default()).collect() }
    }

    /// `None` if a page that never ended holds the place. The new one then cannot count as whole.
    pub(super) fn open(&self, calls: usize) -> Option<PageNumber> {
        let number = self.opened.fetch_add(1, Relaxed) % PAGES_MAX;
        let page = &self.table[number];
        page.calls_left.compare_exchange(0, calls, Acquire, Relaxed).ok()?;
        page.has_hole.store(false, Release);
        Some(PageNumber(number as u16))
    }

    /// Frees the place of a page whose calls were followed elsewhere.
    pub(super) fn close(&self, number: PageNumber) {
        self.table[usize::from(number.0)].calls_left.store(0, Release);
    }

    /// Counts the end of one call. Returns whether that made the page whole.
    pub(super) fn end_call(&self, number: PageNumber, is_right: bool) -> bool {
        let page = &self.table[usize::from(number.0)];
        if !is_right {
            page.has_hole.store(true, Relaxed);
        }
        page.calls_left.fetch_sub(1, AcqRel) == 1 && !page.has_hole.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_is_whole_at_its_last_call_and_only_without_a_hole() {
        let pages = Pages::new();
        let [whole, holed] = [2, 2].map(|calls| pages.open(calls).unwrap());
        assert_eq!([true, true].map(|is_right| pages.end_call(whole, is_right)), [false, true]);
        assert_eq!([false, true].map(|is_right| pages.end_call(holed, is_right)), [false, false]);
    }
}
