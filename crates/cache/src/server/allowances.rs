//! How a server's volatile replicas share the memory that its durable ones leave.

/// Durable memory is counted in steps of this part of the limit, so that allowances seldom change.
const STEP_RATIO: u64 = 128;

/// The most that any volatile replica may take, given each one's own quota. What one with a smaller
/// quota cannot use goes to the others.
pub fn ceiling_bytes(limit_bytes: u64, durable_bytes: u64, mut quotas: Vec<u64>) -> u64 {
    let durable_bytes = durable_bytes.next_multiple_of((limit_bytes / STEP_RATIO).max(1));
    let mut left_bytes = limit_bytes.saturating_sub(durable_bytes);
    quotas.sort_unstable();
    for (&quota, sharers) in quotas.iter().zip((1..=quotas.len() as u64).rev()) {
        if quota > left_bytes / sharers {
            return left_bytes / sharers;
        }
        left_bytes -= quota;
    }
    u64::MAX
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
}
