//! Which servers hold which shard.

/// Of every shard.
pub const REPLICAS: usize = 3;

/// Servers stand in a ring. Shard `n` of every cache is on server `n` and the two after it.
#[derive(Clone, Copy, Debug)]
pub struct Placement {
    /// At least [`REPLICAS`].
    pub servers: usize,
}

impl Placement {
    /// The servers of a shard, with its preferred leader first.
    pub fn replicas(self, shard: usize) -> [usize; REPLICAS] {
        std::array::from_fn(|replica| (shard + replica) % self.servers)
    }

    /// The servers of a compute service's shard, where the product would put them.
    pub fn scattered(self, service: &str, shard: usize) -> [usize; REPLICAS] {
        let mut servers = oncue::scatter(service, shard, REPLICAS, self.servers);
        std::array::from_fn(|_| servers.next().expect("there is one for each replica"))
    }

    /// Whether some cache's shard is on both, so that faults may not take them at once.
    pub fn share_a_shard(self, one: usize, other: usize) -> bool {
        self.replicas(one).contains(&other) || self.replicas(other).contains(&one)
    }
}
