//! Memory for values that are on their way.
//!
//! A response cannot be turned away once it has been asked for. So each call of a batch takes its
//! room before it leaves, and tells its server how much that is.

use std::sync::Arc;

use oncue::CallError;

/// A limit on the values that [batches](crate::Session::with_quota) have asked for, and have not
/// yet handed over.
pub trait Quota: Send + Sync {
    /// Takes room for values whose size is known. If there is none, their keys end with this error.
    fn take(&self, bytes: usize) -> Result<(), CallError>;

    /// Takes what can be spared for values of unknown size, up to `bytes_max`, and says how much.
    /// Those that do not fit in it take a second call.
    fn take_spare(&self, bytes_max: usize) -> usize;

    /// Undoes either.
    fn give_back(&self, bytes: usize);
}

/// The room of one call, until this is dropped.
pub(super) struct Held {
    quota: Arc<dyn Quota>,
    bytes: usize,
}

impl Held {
    /// With some to spare, or a value that keeps growing would never fit.
    pub(super) fn for_size(quota: &Arc<dyn Quota>, bytes: usize) -> Result<Self, CallError> {
        let bytes = bytes + bytes / 16 + 16;
        quota.take(bytes).map(|()| Self { quota: Arc::clone(quota), bytes })
    }

    pub(super) fn spare(quota: &Arc<dyn Quota>, bytes_max: usize) -> Self {
        Self { quota: Arc::clone(quota), bytes: quota.take_spare(bytes_max) }
    }

    /// Takes out an even part, for the first of this many calls.
    pub(super) fn split(&mut self, calls: usize) -> Self {
        let bytes = self.bytes / calls;
        self.bytes -= bytes;
        Self { quota: Arc::clone(&self.quota), bytes }
    }

    pub(super) fn bytes(&self) -> u32 {
        self.bytes as u32
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.quota.give_back(self.bytes);
    }
}
