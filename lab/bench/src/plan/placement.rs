//! Which servers hold which shard.

use std::net::Ipv4Addr;
use std::sync::Arc;

use oncue_cache::{CopyLayout, Locality, ReadOrder, Readers, ServerEntry, ShardMap};

use crate::workload::{Service, ServiceKind};

/// Of every shard, those that vote.
pub const REPLICAS: usize = 3;

/// Servers stand in a ring. Shard `n` of every cache has its voters on server `n` and the two after
/// it. Its read copies are where the product puts them.
#[derive(Clone, Debug)]
pub struct Placement {
    /// At least [`REPLICAS`].
    pub servers: usize,
    layout: Arc<CopyLayout>,
    /// With one cache, if there are read copies.
    map: Option<Arc<ShardMap>>,
}

impl Placement {
    /// With no read copies.
    pub fn new(servers: usize) -> Self {
        Self { servers, layout: Arc::default(), map: None }
    }

    /// With that many copies of each shard in all.
    pub fn with_copies(servers: usize, copies: usize) -> Self {
        if copies <= REPLICAS {
            return Self::new(servers);
        }
        let entry =
            |n: usize| ServerEntry::new(format!("s{n}"), (Ipv4Addr::from_bits(n as u32), 1).into());
        let mut map = ShardMap::spread((0..servers).map(entry).collect(), &["any"], servers);
        map.caches[0].copies = Some(copies as u8);
        Self::of_map(map)
    }

    /// With the read copies of the map's first cache, whose cells follow its failure domains.
    pub fn of_map(map: ShardMap) -> Self {
        let (servers, layout) = (map.servers.len(), Arc::new(map.copy_layout(&map.caches[0])));
        Self { servers, map: (layout.cells() > 0).then(|| map.into()), layout }
    }

    /// How many servers hold each shard.
    pub fn copies(&self) -> usize {
        self.layout.cells().max(REPLICAS)
    }

    /// The read copies and the cells of every cache. Without read copies it has no cells.
    pub fn layout(&self) -> &CopyLayout {
        &self.layout
    }

    /// The voters of a shard, with its preferred leader first.
    pub fn replicas(&self, shard: usize) -> [usize; REPLICAS] {
        std::array::from_fn(|replica| (shard + replica) % self.servers)
    }

    /// The voters of a shard, and then its read copies.
    pub fn holders(&self, shard: usize) -> impl Iterator<Item = usize> {
        self.replicas(shard).into_iter().chain(self.layout.read_copies(shard))
    }

    /// Where the builder with this number starts its calls to each shard, if there are cells.
    pub fn readers(&self, builder: u64) -> Option<impl Fn(usize) -> Readers + Send + Sync + use<>> {
        let (map, layout) = (Arc::clone(self.map.as_ref()?), Arc::clone(&self.layout));
        let order = ReadOrder::new(&map, &layout, &Locality { domain: None, number: builder });
        Some(move |shard| order.readers((&map, &map.caches[0], &layout), shard))
    }

    /// The three servers that the product draws for a shard of a service.
    pub fn scattered(&self, service: &str, shard: usize) -> [usize; REPLICAS] {
        let mut servers = oncue::scatter(service, shard, REPLICAS, self.servers);
        std::array::from_fn(|_| servers.next().expect("there is one for each replica"))
    }

    /// Where a builder starts its calls to a shard of any service. With cells, a compute shard lies
    /// where the caches' does.
    pub fn first_calls(&self, builder: u64) -> impl Fn(&Service, usize) -> Readers {
        let readers = self.readers(builder);
        move |service, shard| {
            let alike =
                |servers: [usize; REPLICAS]| Readers { servers: servers[..].into(), near: 0 };
            match (&readers, &service.kind) {
                (Some(readers), _) => readers(shard),
                (None, ServiceKind::Cache(_)) => alike(self.replicas(shard)),
                (None, ServiceKind::Compute(_)) => alike(self.scattered(&service.name, shard)),
            }
        }
    }

    /// Whether some cache's shard has voters on both, so that faults may not take them at once.
    pub fn share_a_shard(&self, one: usize, other: usize) -> bool {
        self.replicas(one).contains(&other) || self.replicas(other).contains(&one)
    }
}
