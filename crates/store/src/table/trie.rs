//! A copy-on-write hash trie.
//!
//! A clone is one pointer and never changes, so readers and snapshots need no lock. A change copies
//! only the nodes on its path that a clone still shares. The trie grows a leaf at a time, so there
//! is never a pause to rehash.

use std::sync::Arc;

use oncue_sync::prefetch;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::item::{Item, NEVER_MS};

const FAN_OUT_BITS: u32 = 3;
const FAN_OUT: usize = 1 << FAN_OUT_BITS;
/// Larger leaves cost less memory a key, and more time to copy. This makes one as large as a
/// branch.
const LEAF_ITEMS_MAX: usize = 40;
/// The path takes the low bits of a hash, and a leaf's tags the high ones.
const PATH_BITS: u32 = 54;

/// The cache lines of an item's header and key, and of a usual item.
const HEAD_LINES: usize = 2;
const USUAL_LINES: usize = 10;

type Link = Option<Arc<Node>>;

#[derive(Clone)]
struct Node {
    /// The first expiry beneath this node, which makes the trie its own expiry index.
    earliest_ms: u64,
    kind: Kind,
}

#[derive(Clone)]
enum Kind {
    Branch([Link; FAN_OUT]),
    Leaf(Leaf),
}

/// A look-up scans the tags, and touches an item only when its tag matches.
#[derive(Clone)]
struct Leaf {
    tags: [u8; LEAF_ITEMS_MAX],
    items: Vec<Item>,
}

/// Items by their keys.
#[derive(Clone)]
pub(crate) struct Trie {
    root: Link,
    seed: u64,
    memory_bytes: u64,
}

/// A key on its way down the trie.
#[derive(Clone, Copy)]
struct Path {
    hash: u64,
    bits_used: u32,
    seed: u64,
}

impl Path {
    fn new(key: &[u8], seed: u64) -> Self {
        Self { hash: xxh3_64_with_seed(key, seed), bits_used: 0, seed }
    }

    fn descend(&mut self) -> usize {
        let child = (self.hash >> self.bits_used) as usize % FAN_OUT;
        self.bits_used += FAN_OUT_BITS;
        child
    }

    fn tag(self) -> u8 {
        (self.hash >> (u64::BITS - u8::BITS)) as u8
    }
}

/// The start of a key's path, and its tag. That finds a key among some hundreds of millions.
pub(super) fn place_of(key: &[u8], seed: u64) -> u32 {
    let path = Path::new(key, seed);
    (path.hash as u32) << u8::BITS | u32::from(path.tag())
}

impl Trie {
    /// `seed` keeps clients from choosing keys that collide.
    pub(crate) fn new(seed: u64) -> Self {
        Self { root: None, seed, memory_bytes: 0 }
    }

    pub(crate) fn seed(&self) -> u64 {
        self.seed
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    pub(crate) fn get(&self, key: &[u8]) -> Option<&Item> {
        let mut node = self.root.as_deref()?;
        let mut path = Path::new(key, self.seed);
        loop {
            match &node.kind {
                Kind::Branch(children) => {
                    node = children[path.descend()].as_deref()?;
                    prefetch(node);
                }
                Kind::Leaf(leaf) => {
                    prefetch(&leaf.items[..]);
                    let tagged = leaf.tagged(path.tag()).map(|(_, item)| item);
                    return tagged
                        .inspect(|item| item.prefetch(USUAL_LINES))
                        .find(|item| item.key() == key);
                }
            }
        }
    }

    /// Starts to fetch what [`Self::get`] will read. A look-up is five cache misses in a row, so
    /// this takes each step for several keys before the next.
    pub(crate) fn prefetch_reads(&self, keys: &[&[u8]]) {
        let Some(root) = self.root.as_deref() else { return };
        let mut walks: SmallVec<[_; 32]> =
            keys.iter().map(|key| (root, Path::new(key, self.seed))).collect();
        let mut leaves = SmallVec::<[_; 32]>::new();
        while !walks.is_empty() {
            walks.retain(|(node, path)| match &node.kind {
                Kind::Branch(children) => {
                    let child = children[path.descend()].as_deref();
                    child.inspect(|&child| prefetch(child)).map(|child| *node = child).is_some()
                }
                Kind::Leaf(leaf) => {
                    prefetch(&leaf.items[..]);
                    leaves.push((leaf, path.tag()));
                    false
                }
            });
        }
        let items = leaves.into_iter().flat_map(|(leaf, tag)| leaf.tagged(tag));
        items.for_each(|(_, item)| item.prefetch(HEAD_LINES));
    }

    /// The items whose keys may have this [`place_of`].
    pub(super) fn items_at(&self, place: u32) -> impl Iterator<Item = &Item> {
        let mut path = Path { hash: u64::from(place >> u8::BITS), bits_used: 0, seed: self.seed };
        let mut node = self.root.as_deref();
        let leaf = loop {
            match node.map(|node| &node.kind) {
                Some(Kind::Branch(children)) => node = children[path.descend()].as_deref(),
                Some(Kind::Leaf(leaf)) => break Some(leaf),
                None => break None,
            }
        };
        leaf.into_iter().flat_map(move |leaf| leaf.tagged(place as u8)).map(|(_, item)| item)
    }

    /// A copy of a node counts a reference to each child. Those counts are atomic, so the
    /// processor waits for each one's memory in turn. Plain reads of many paths, a level at a time,
    /// wait together.
    pub(crate) fn prefetch<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) {
        let Some(root) = self.root.as_deref() else { return };
        let mut walks: Vec<_> = keys.map(|key| (root, Path::new(key, self.seed))).collect();
        let (mut leaves, mut sum) = (Vec::with_capacity(walks.len()), 0);
        while !walks.is_empty() {
            walks.retain_mut(|(node, path)| match &node.kind {
                Kind::Branch(children) => {
                    sum += children.iter().flatten().map(Arc::strong_count).sum::<usize>();
                    children[path.descend()].as_deref().map(|child| *node = child).is_some()
                }
                Kind::Leaf(leaf) => {
                    leaves.push(&leaf.items);
                    false
                }
            });
        }
        sum += leaves.into_iter().flatten().map(Item::references).sum::<usize>();
        std::hint::black_box(sum);
    }

    /// Puts `item` under `key`, or removes the key if there is none. Returns what was there.
    pub(crate) fn set(&mut self, key: &[u8], item: Option<Item>) -> Option<Item> {
        self.memory_bytes += item.as_ref().map_or(0, Item::memory_bytes);
        let old = set(&mut self.root, key, Path::new(key, self.seed), item);
        self.memory_bytes -= old.as_ref().map_or(0, Item::memory_bytes);
        old
    }

    pub(crate) fn earliest_expiry_ms(&self) -> u64 {
        self.root.as_ref().map_or(NEVER_MS, |root| root.earliest_ms)
    }

    /// An item that expires at or before `time_ms`.
    pub(crate) fn find_expired(&self, time_ms: u64) -> Option<&Item> {
        let mut node = self.root.as_deref().filter(|root| root.earliest_ms <= time_ms)?;
        loop {
            match &node.kind {
                Kind::Branch(children) => {
                    node = children.iter().flatten().find(|child| child.earliest_ms <= time_ms)?
                }
                Kind::Leaf(leaf) => {
                    return leaf.items.iter().find(|item| item.header().expires_ms <= time_ms);
                }
            }
        }
    }

    /// Every item of the trie as it is now.
    pub(crate) fn items(&self) -> Items {
        Items { nodes: self.root.iter().cloned().collect(), leaf: Vec::new() }
    }
}

fn set(link: &mut Link, key: &[u8], mut path: Path, item: Option<Item>) -> Option<Item> {
    let empty = || Arc::new(Node { earliest_ms: NEVER_MS, kind: Kind::Leaf(Leaf::EMPTY) });
    let node = Arc::make_mut(link.get_or_insert_with(empty));
    node.split_if_full(path);
    node.earliest_ms =
        node.earliest_ms.min(item.as_ref().map_or(NEVER_MS, |item| item.header().expires_ms));
    let old = match &mut node.kind {
        Kind::Branch(children) => set(&mut children[path.descend()], key, path, item),
        Kind::Leaf(leaf) => leaf.set(key, path.tag(), item),
    };
    if node.earliest_ms != NEVER_MS
        && old.as_ref().is_some_and(|old| old.header().expires_ms == node.earliest_ms)
    {
        node.earliest_ms = node.find_earliest_ms();
    }
    if node.is_empty() {
        *link = None;
    }
    old
}

impl Node {
    fn split_if_full(&mut self, Path { bits_used, seed, .. }: Path) {
        let Kind::Leaf(leaf) = &mut self.kind else { return };
        if leaf.items.len() < LEAF_ITEMS_MAX {
            return;
        }
        assert!(bits_used < PATH_BITS, "so many keys cannot share a hash whose seed is secret");
        let mut children = <[Link; FAN_OUT]>::default();
        for item in &leaf.items {
            let mut path = Path { bits_used, ..Path::new(item.key(), seed) };
            set(&mut children[path.descend()], item.key(), path, Some(item.clone()));
        }
        self.kind = Kind::Branch(children);
    }

    fn find_earliest_ms(&self) -> u64 {
        let earliest = match &self.kind {
            Kind::Branch(children) => {
                children.iter().flatten().map(|child| child.earliest_ms).min()
            }
            Kind::Leaf(leaf) => leaf.items.iter().map(|item| item.header().expires_ms).min(),
        };
        earliest.unwrap_or(NEVER_MS)
    }

    fn is_empty(&self) -> bool {
        match &self.kind {
            Kind::Branch(children) => children.iter().all(Option::is_none),
            Kind::Leaf(leaf) => leaf.items.is_empty(),
        }
    }
}

impl Leaf {
    const EMPTY: Self = Self { tags: [0; LEAF_ITEMS_MAX], items: Vec::new() };

    fn find(&self, key: &[u8], tag: u8) -> Option<usize> {
        self.tagged(tag).find(|(_, item)| item.key() == key).map(|(slot, _)| slot)
    }

    /// The items that have this tag, with their slots.
    fn tagged(&self, tag: u8) -> impl Iterator<Item = (usize, &Item)> {
        self.items.iter().enumerate().filter(move |&(slot, _)| self.tags[slot] == tag)
    }

    fn set(&mut self, key: &[u8], tag: u8, item: Option<Item>) -> Option<Item> {
        match (self.find(key, tag), item) {
            (Some(slot), Some(item)) => Some(std::mem::replace(&mut self.items[slot], item)),
            (Some(slot), None) => {
                self.tags[slot] = self.tags[self.items.len() - 1];
                Some(self.items.swap_remove(slot))
            }
            (None, Some(item)) => {
                if self.items.len() == self.items.capacity() {
                    // Doubling would waste up to half of every leaf.
                    self.items.reserve_exact(4);
                }
                self.tags[self.items.len()] = tag;
                self.items.push(item);
                None
            }
            (None, None) => None,
        }
    }
}

/// Owns what it has yet to visit, and lets go of the rest.
pub(crate) struct Items {
    nodes: Vec<Arc<Node>>,
    leaf: Vec<Item>,
}

impl Iterator for Items {
    type Item = Item;

    fn next(&mut self) -> Option<Item> {
        while self.leaf.is_empty() {
            match &self.nodes.pop()?.kind {
                Kind::Branch(children) => self.nodes.extend(children.iter().flatten().cloned()),
                Kind::Leaf(leaf) => self.leaf.extend_from_slice(&leaf.items),
            }
        }
        self.leaf.pop()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;
    use crate::ItemRef;

    fn contents(trie: &Trie) -> BTreeMap<Vec<u8>, u64> {
        trie.items().map(|item| (item.key().to_vec(), item.header().expires_ms)).collect()
    }

    #[test]
    fn matches_a_map_and_clones_never_change() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut trie, mut model) = (Trie::new(7), BTreeMap::new());
        let mut clones = Vec::new();
        for step in 0..60_000 {
            let key = random.random_range(0..5_000u32).to_le_bytes().to_vec();
            if random.random_bool(if step < 30_000 { 0.8 } else { 0.1 }) {
                let expires_ms =
                    if random.random() { NEVER_MS } else { random.random_range(0..2_000) };
                trie.set(
                    &key,
                    Some(Item::new(&key, ItemRef { value: b"v", flags: 0, cas: 0 }, expires_ms)),
                );
                model.insert(key.clone(), expires_ms);
            } else {
                trie.set(&key, None);
                model.remove(&key);
            }
            assert_eq!(
                trie.get(&key).map(|item| item.header().expires_ms),
                model.get(&key).copied()
            );
            if step % 500 == 0 {
                assert_eq!(
                    trie.earliest_expiry_ms(),
                    model.values().copied().min().unwrap_or(NEVER_MS)
                );
                assert_eq!(
                    trie.find_expired(3).is_some(),
                    model.values().any(|&expires_ms| expires_ms <= 3)
                );
                clones.push((trie.clone(), model.clone()));
            }
        }
        assert!(clones.iter().all(|(trie, model)| contents(trie) == *model));
        model.keys().for_each(|key| drop(trie.set(key, None)));
        assert!(trie.root.is_none() && trie.memory_bytes() == 0);
    }
}
