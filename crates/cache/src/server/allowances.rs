//! How a server's volatile replicas share the memory that its durable ones leave.

/// Durable memory is counted in steps of this part of the limit, so that allowances seldom change.
const STEP_RATIO: u64 = 128;

/// The most that any volatile replica may take, given each one's own quota. What one with a smaller
/// quota cannot use goes to the others.
fn ceiling_bytes(limit_bytes: u64, durable_bytes: u64, mut quotas: Vec<u64>) -> u64 {
    let mut left_bytes = left_bytes(limit_bytes, durable_bytes);
    quotas.sort_unstable();
    for (&quota, sharers) in quotas.iter().zip((1..=quotas.len() as u64).rev()) {
        if quota > left_bytes / sharers {
            return left_bytes / sharers;
        }
        left_bytes -= quota;
    }
    u64::MAX
}

/// The same, given each one's quota and what it holds. What a replica is not about to use is lent
/// to the others, until it grows. So this is never less.
pub fn lent_ceiling_bytes(limit_bytes: u64, durable_bytes: u64, replicas: &[(u64, u64)]) -> u64 {
    let ceiling_for = |quotas| ceiling_bytes(limit_bytes, durable_bytes, quotas);
    let sure_bytes = ceiling_for(replicas.iter().map(|it| it.0).collect());
    if sure_bytes == u64::MAX {
        return sure_bytes;
    }
    let step_bytes = (sure_bytes / 8).max(1);
    let wanted =
        |&(quota, held): &(u64, u64)| (held + held / 4 + 1).next_multiple_of(step_bytes).min(quota);
    let wants = Vec::from_iter(replicas.iter().map(wanted));
    let (most_bytes, all_bytes) =
        (wants.iter().copied().max().unwrap_or(0), wants.iter().sum::<u64>());
    let lent_bytes = match ceiling_for(wants) {
        u64::MAX => {
            let spare_bytes = left_bytes(limit_bytes, durable_bytes) - all_bytes;
            most_bytes + spare_bytes / replicas.len() as u64
        }
        bytes => bytes,
    };
    lent_bytes.max(sure_bytes)
}

fn left_bytes(limit_bytes: u64, durable_bytes: u64) -> u64 {
    limit_bytes.saturating_sub(durable_bytes.next_multiple_of((limit_bytes / STEP_RATIO).max(1)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quotas_that_fit_are_kept_and_the_rest_is_shared() {
        assert_eq!(ceiling_bytes(1280, 0, vec![500, 600]), u64::MAX);
        assert_eq!(ceiling_bytes(1280, 0, vec![u64::MAX, 280, 900]), 500);
        assert_eq!(ceiling_bytes(1280, 1_000, vec![500, 600]), 140);
        assert_eq!(ceiling_bytes(1280, 1_201, vec![500, 600]), 35);
        assert_eq!(ceiling_bytes(1280, 1_300, vec![500]), 0);
    }

    #[test]
    fn what_empty_replicas_do_not_use_is_lent_until_they_grow() {
        let beside = |held_bytes| {
            let mut replicas = vec![(u64::MAX, held_bytes); 30];
            replicas.extend([(u64::MAX, 48_000); 3]);
            lent_ceiling_bytes(396_000, 0, &replicas)
        };
        assert!(beside(0) > 60_000 && beside(5_000) > 48_000);
        assert!((0..12_000).step_by(100).all(|held| 3 * beside(held) + 30 * held <= 396_000));
        assert_eq!(beside(12_000), 12_000);
        assert_eq!(lent_ceiling_bytes(1280, 1_300, &[(500, 7)]), 0);
    }
}
