//! Chance, for choices that need be neither secret nor unique.

use std::cell::RefCell;

use rand::distr::{Distribution, StandardUniform};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

thread_local! {
    /// Unlike `rand`'s own, it has no destructor. So it outlasts those of a program's thread-locals
    /// and statics, which may make a last call.
    static DICE: RefCell<SmallRng> = RefCell::new(SmallRng::from_os_rng());
}

const _: () = assert!(!std::mem::needs_drop::<RefCell<SmallRng>>());

pub(super) fn with<T>(throw: impl FnOnce(&mut SmallRng) -> T) -> T {
    DICE.with_borrow_mut(throw)
}

pub(super) fn roll<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    with(Rng::random)
}
