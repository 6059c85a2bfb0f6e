//! Numbers that no other process may ever draw.

use rand::distr::{Distribution, StandardUniform};
use rand::rngs::OsRng;
use rand::{Rng, TryRngCore};

/// Straight from the kernel. A fork copies the thread's own generator, so each worker of a program
/// would draw the same, and a shard would take one's writes for retries of another's.
pub(crate) fn unique<Number>() -> Number
where
    StandardUniform: Distribution<Number>,
{
    OsRng.unwrap_err().random()
}
