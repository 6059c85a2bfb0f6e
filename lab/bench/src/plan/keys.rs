//! A cache's keys: their popularity, their names and their values.

use rand::Rng;
use rand_distr::Zipf;

use super::{Plan, Purpose};
use crate::payload::Pattern;
use crate::workload::{Effect, Service, ServiceKind, ZipfOver};

/// The write ID of the value that a key starts with.
pub const PRELOADED: u32 = 0;

/// One key of one cache: its service, shard and index in that shard, packed into a word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Key(pub u64);

impl Key {
    /// The `index`th key of a shard.
    pub fn new(service: usize, shard: usize, index: usize) -> Self {
        Self((service as u64) << 56 | (shard as u64) << 32 | index as u64)
    }

    /// An index into the workload's services.
    pub fn service(self) -> usize {
        (self.0 >> 56) as usize
    }

    /// The shard that holds it.
    pub fn shard(self) -> usize {
        (self.0 >> 32) as usize & 0xff_ffff
    }

    /// The key that has its place in another shard.
    pub(super) fn in_shard(self, shard: usize) -> Self {
        Self::new(self.service(), shard, self.index() as usize)
    }

    /// Its place in its shard.
    pub fn index(self) -> u32 {
        self.0 as u32
    }

    /// Names its shard among those of all caches.
    pub fn shard_id(self) -> u32 {
        (self.0 >> 32) as u32
    }

    /// What it is stored under: the word, in hexadecimal.
    pub fn name(self) -> [u8; 16] {
        std::array::from_fn(|digit| b"0123456789abcdef"[(self.0 >> (60 - 4 * digit)) as usize & 15])
    }

    /// The key that has this [`name`](Self::name).
    pub fn from_name(name: &[u8]) -> Option<Self> {
        u64::from_str_radix(str::from_utf8(name).ok()?, 16).ok().map(Self)
    }
}

#[derive(Clone, Debug)]
pub(super) struct KeySpace {
    keys_per_shard: usize,
    over: ZipfOver,
    ranks: Zipf<f64>,
}

impl KeySpace {
    pub(super) fn new(service: &Service, plan: &Plan) -> Option<Self> {
        let ServiceKind::Cache(cache) = &service.kind else { return None };
        let keys_per_shard = (cache.keys_per_server as f64 * plan.shrink()).ceil() as usize;
        let ranked = match cache.zipf_over {
            ZipfOver::Fleet => keys_per_shard * plan.size.shards,
            ZipfOver::Shard => keys_per_shard,
        };
        let ranks = Zipf::new(ranked as f64, cache.zipf).expect("the parser checks the ranges");
        Some(Self { keys_per_shard, over: cache.zipf_over, ranks })
    }
}

impl Plan {
    /// Every key of one shard of a cache.
    pub fn keys(&self, service: usize, shard: usize) -> impl Iterator<Item = Key> + use<> {
        let first = self.workload.portion.first_key();
        (first..first + self.key_space(service).keys_per_shard)
            .map(move |index| Key::new(service, shard, index))
    }

    /// What the write with this ID stores under `key`. Its size is drawn anew for each write.
    pub fn value(&self, key: Key, write_id: u32) -> Pattern {
        let ServiceKind::Cache(cache) = &self.workload.services[key.service()].kind else {
            unreachable!("only caches have keys")
        };
        let mut random = self.random(Purpose::Value, key.0, write_id.into());
        Pattern { seed: random.random(), bytes: cache.value_bytes.sample_count(&mut random) }
    }

    pub(super) fn draw_key(&self, service: usize, at_ns: u64, random: &mut impl Rng) -> Key {
        if let Some(event) = self.draw_hot_key_event(service, at_ns, random) {
            let mut random = self.random(Purpose::EventServers, event as u64, 0);
            return self.key(service, random.random_range(0..self.size.shards), 0);
        }
        let (space, shards) = (self.key_space(service), self.size.shards);
        let rank = random.sample(space.ranks) as usize - 1;
        match space.over {
            // The offset keeps the most popular keys of different caches on different shards.
            ZipfOver::Fleet => self.key(service, (rank + service) % shards, rank / shards),
            ZipfOver::Shard => self.key(service, random.random_range(0..shards), rank),
        }
    }

    pub(super) fn draw_key_of_shard(
        &self,
        service: usize,
        shard: usize,
        random: &mut impl Rng,
    ) -> Key {
        self.key(service, shard, random.random_range(0..self.key_space(service).keys_per_shard))
    }

    fn draw_hot_key_event(&self, cache: usize, at_ns: u64, random: &mut impl Rng) -> Option<usize> {
        self.events().position(|(_, event, window)| match event.effect {
            Effect::HotKey { service, share } => {
                service == cache && window.contains(at_ns) && random.random_bool(share)
            }
            _ => false,
        })
    }

    fn key(&self, service: usize, shard: usize, rank: usize) -> Key {
        Key::new(service, shard, self.workload.portion.first_key() + rank)
    }

    fn key_space(&self, service: usize) -> &KeySpace {
        self.key_spaces[service].as_ref().expect("only caches have keys")
    }
}
