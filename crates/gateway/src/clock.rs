//! The gateway's time. Its own tests take that from tokio, so that they can pause it.

#[cfg(not(test))]
pub(crate) use oncue::now;

#[cfg(test)]
pub(crate) fn now() -> oncue::Time {
    use std::sync::LazyLock;
    use std::time::{Duration, Instant};

    // A clock that was paused before this is first used must be past it too.
    static ORIGIN: LazyLock<Instant> = LazyLock::new(|| Instant::now() - Duration::from_secs(3600));
    oncue::Time::ZERO + (tokio::time::Instant::now().into_std() - *ORIGIN)
}
