//! A lock whose waiters sleep, and never yield. No test's scheduler knows of it.
//!
//! Linux charges a thread for a whole time slice each time that it yields. `parking_lot`'s lock
//! yields seven times before it sleeps, so where threads share CPUs, a wait of microseconds became
//! one of over 10 ms. See `journal/bugs/yields-cost-whole-time-slices.md`.

pub use std::sync::MutexGuard;
use std::sync::{PoisonError, TryLockError};

/// The standard library's, which a holder's panic does not poison.
#[derive(Debug, Default)]
pub struct Mutex<T: ?Sized>(std::sync::Mutex<T>);

impl<T> Mutex<T> {
    /// An open one.
    pub const fn new(value: T) -> Self {
        Self(std::sync::Mutex::new(value))
    }
}

impl<T: ?Sized> Mutex<T> {
    /// Spins for a moment, and then sleeps until it has the lock.
    #[inline]
    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// `None` if it is taken.
    #[inline]
    pub fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        match self.0.try_lock() {
            Ok(guard) => Some(guard),
            Err(TryLockError::Poisoned(error)) => Some(error.into_inner()),
            Err(TryLockError::WouldBlock) => None,
        }
    }

    /// For its only owner.
    pub fn get_mut(&mut self) -> &mut T {
        self.0.get_mut().unwrap_or_else(PoisonError::into_inner)
    }
}
