//! Whether a replica may serve, and why not. Readiness, health and every status go by this.

use oncue_store::{Problem, Status};

use crate::ReplicaState;

/// What its server knows of a replica, besides what that says of itself.
#[derive(Clone, Copy)]
pub(super) struct Circumstances {
    /// Its view may be read at this moment. That runs out by itself, even if the engine is stuck.
    pub(super) is_readable: bool,
    /// Answering reads is not enough. A replica whose log is blocked stays up to date for as long
    /// as its shard commits nothing, and the shard may be waiting for that very log.
    pub(super) is_log_blocked: bool,
    pub(super) awaits_founded_map: bool,
}

#[derive(Debug, PartialEq)]
pub(super) struct Verdict {
    pub(super) may_serve: bool,
    /// One that may serve can still refuse writes, as at its quota. One that may not has a reason.
    pub(super) state: ReplicaState,
}

/// A replica that has panicked has no `status`.
pub(super) fn judge(status: Option<&Status>, circumstances: Circumstances) -> Verdict {
    let Circumstances { is_readable, is_log_blocked, awaits_founded_map } = circumstances;
    let stop = |state| Verdict { may_serve: false, state };
    match status.map(|it| it.problem.clone()) {
        None => stop(ReplicaState::Stopped),
        Some(_) if awaits_founded_map => stop(ReplicaState::UnfoundedMap),
        Some(_) if is_log_blocked => stop(ReplicaState::Hindered(Problem::DiskFull)),
        Some(problem) if !is_readable => {
            stop(ReplicaState::Hindered(problem.unwrap_or(Problem::CatchingUp)))
        }
        Some(problem) => {
            let state = problem.map_or(ReplicaState::Serving, ReplicaState::Hindered);
            Verdict { may_serve: true, state }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_serves_only_if_nothing_stops_it_and_otherwise_has_a_reason() {
        let (well, full) = (Status::default(), Some(Problem::QuotaFull));
        let full = Status { problem: full, ..well.clone() };
        for (bits, status) in itertools::iproduct!(0..8, [None, Some(&well), Some(&full)]) {
            let [is_readable, is_log_blocked, awaits_founded_map] =
                [1, 2, 4].map(|bit| bits & bit != 0);
            let verdict =
                judge(status, Circumstances { is_readable, is_log_blocked, awaits_founded_map });
            assert_eq!(verdict.may_serve, bits == 1 && status.is_some());
            assert_eq!(verdict.state == ReplicaState::Serving, bits == 1 && status == Some(&well));
        }
    }
}
