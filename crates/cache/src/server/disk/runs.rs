//! Telling the records that are found after damage from a client's value that looks like some.
//!
//! Records that follow one another make a *run*. One inside a value breaks off where that ends. So
//! a run is believed if it reaches the end of its file, or is too long to be in a value. That is
//! only a guess, since a file can be cut just where a value ends.

use std::ops::Range;

use oncue_store::VALUE_BYTES_MAX;

/// It leaves room for the smaller values that share a record with the largest.
const CRAFTED_BYTES_MAX: usize = 2 * VALUE_BYTES_MAX;

/// A record, and its place in the file.
pub(super) type Find<Record> = (Record, Range<usize>);

pub(super) fn believed<Record: Copy>(
    finds: &[Find<Record>],
    is_last: impl Fn(&Find<Record>) -> bool,
) -> Vec<Find<Record>> {
    let runs = finds.chunk_by(|one, next| one.1.end == next.1.start).filter(|run| {
        let last = &run[run.len() - 1];
        last.1.end - run[0].1.start > CRAFTED_BYTES_MAX || is_last(last)
    });
    runs.flatten().cloned().collect()
}
