//! The writes that have left their queue with no word to the client, and have not ended.

use std::collections::BTreeMap;

/// How many steps each has open, by its request's number.
#[derive(Default)]
pub(super) struct Departed {
    noreply: BTreeMap<usize, usize>,
    /// Their clients take silence for success.
    quiet: BTreeMap<usize, usize>,
}

impl Departed {
    pub(super) fn add(&mut self, request: usize, open_steps: usize, noreply: bool) {
        if noreply { &mut self.noreply } else { &mut self.quiet }.insert(request, open_steps);
    }

    /// Returns whether the step was of a quiet write.
    pub(super) fn end_step(&mut self, request: usize) -> bool {
        let is_quiet = self.quiet.contains_key(&request);
        let writes = if is_quiet { &mut self.quiet } else { &mut self.noreply };
        if let Some(open_steps @ 2..) = writes.remove(&request) {
            writes.insert(request, open_steps - 1);
        }
        is_quiet
    }

    pub(super) fn is_empty(&self) -> bool {
        self.noreply.is_empty() && self.quiet.is_empty()
    }

    pub(super) fn has_noreply(&self, request: usize) -> bool {
        self.noreply.contains_key(&request)
    }

    /// Whether this request, or a later one, is a quiet write that is here.
    pub(super) fn has_quiet_from(&self, request: usize) -> bool {
        self.quiet.range(request..).next().is_some()
    }
}
