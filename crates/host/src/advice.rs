//! What a host says, once, when a failed call looks like a newcomer's mistake.

use std::net::SocketAddr;
use std::sync::Once;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use oncue_proto::Time;
use tracing::subscriber::NoSubscriber;

use crate::{Secret, Silence, silence};

/// A fleet that is down must not have a core knock at each of its hosts.
const KNOCK_EVERY: Duration = Duration::from_secs(1);

/// Whether oncue itself was compiled at `opt-level = 0`.
pub(crate) const IS_UNOPTIMISED: bool = cfg!(unoptimised);

/// Notes that a call was refused or timed out. In an optimised build this is no code at all.
pub(crate) fn on_failed_call() {
    static TOLD: Once = Once::new();
    if IS_UNOPTIMISED {
        TOLD.call_once(|| {
            tell(
                "a call was refused or timed out, and this is a debug build, in which oncue is too \
                 slow for its own deadlines. Build with --release, or put `opt-level = 2` under \
                 `[profile.dev.package.\"*\"]` in Cargo.toml",
            );
        });
    }
}

/// Notes that a call has failed, and that its `server` has never answered this host.
pub(crate) fn on_unheard_server(now: Time, server: SocketAddr, secret: &Secret) {
    static KNOCK_AT_NS: AtomicU64 = AtomicU64::new(0);
    let claim = |at| (at <= now.as_nanos()).then(|| (now + KNOCK_EVERY).as_nanos());
    if silence::is_nowhere(server)
        || KNOCK_AT_NS.fetch_update(Relaxed, Relaxed, claim).is_err()
        || silence::is_refused(server, Duration::ZERO)
    {
        return;
    }
    KNOCK_AT_NS.store(u64::MAX, Relaxed);
    tell(&if let Some(version) = silence::wire_version_of(server) {
        format!("{server} takes no call of this host: {}", Silence::WireVersion(version))
    } else if secret.is_of_this_process() {
        format!(
            "{server} has never answered, and this host was given no secret, so no other process \
             can hear it. Make one with `oncue secret new FILE`, and on both sides use `Config {{ \
             secret: Secret::follow(FILE)?, ..config }}`"
        )
    } else if let Some(workload) = secret.workload() {
        format!(
            "{server} has never answered. If it is running, check that the policy lets {workload} \
             call it, and that `oncue secret show` there gives {}",
            secret.fingerprints().join(" or ")
        )
    } else {
        format!(
            "{server} has never answered. If it is running, it most likely has another secret: \
             `oncue secret show` there should give {}",
            secret.fingerprints().join(" or ")
        )
    });
}

/// A first program has no subscriber, and is the one that most needs to be told.
fn tell(text: &str) {
    if tracing::dispatcher::get_default(|dispatch| dispatch.is::<NoSubscriber>()) {
        oncue_log::say!("oncue: {text}");
    } else {
        tracing::warn!("{text}");
    }
}
