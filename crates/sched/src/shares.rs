//! From the guarantees that services ask for to the cores that each is due.

/// Even a service that was guaranteed nothing must get its turn.
const SHARE_MIN: f64 = 0.01;

/// Whether a service may use cores beyond its share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Lending {
    /// Idle cores go to whoever has work, and are taken back between requests.
    #[default]
    Lent,
    // Off by default. In an incast it kept 99.99% of a neighbour's calls in time, against 99.92 to
    // 99.95%. It is off because on `hot-cpu` it kept about 92%, against 99.95% or more. Turn it on
    // only to compare. See journal/ranking.md.
    /// Each service runs only on its own cores. There to compare with.
    Fixed,
}

oncue_proto::spelled!(Lending { Lent => "lent", Fixed => "fixed" });

/// Shares that add up to `cores`. Spare cores are split evenly; a shortfall is borne in proportion.
pub(crate) fn shares(guarantees: &[f64], cores: usize) -> Vec<f64> {
    let spare = (cores as f64 - guarantees.iter().sum::<f64>()).max(0.0);
    let bonus = spare / guarantees.len() as f64;
    let weights: Vec<_> = guarantees.iter().map(|it| (it + bonus).max(SHARE_MIN)).collect();
    let scale = cores as f64 / weights.iter().sum::<f64>();
    weights.iter().map(|weight| weight * scale).collect()
}

/// For each core, the services that it runs when nothing is lent.
pub(crate) fn fixed_pools(shares: &[f64], cores: usize) -> Vec<Vec<usize>> {
    let mut pools = vec![Vec::new(); cores];
    let mut owed = shares.to_vec();
    // First a core each, shared if there are too few; then the rest to whoever is owed most.
    for service in 0..shares.len() {
        pools[service % cores].push(service);
        owed[service] -= 1.0;
    }
    for pool in pools.iter_mut().skip(shares.len()) {
        if let Some(service) = (0..owed.len()).max_by(|&a, &b| owed[a].total_cmp(&owed[b])) {
            pool.push(service);
            owed[service] -= 1.0;
        }
    }
    pools
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn guarantees_are_met_when_they_fit_and_scaled_when_not() {
        assert_eq!(shares(&[3.0, 1.0], 8), [5.0, 3.0]);
        assert_eq!(shares(&[3.0, 1.0], 2), [1.5, 0.5]);
        assert!(shares(&[4.0, 0.0], 4)[1] > 0.0);
    }

    #[test]
    fn fixed_pools_leave_no_core_or_service_out() {
        assert_eq!(fixed_pools(&[3.0, 1.0], 4), [[0], [1], [0], [0]]);
        assert_eq!(fixed_pools(&[0.7, 0.7, 0.6], 2), [vec![0, 2], vec![1]]);
    }
}
