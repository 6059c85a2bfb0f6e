//! A copy-on-write hash trie.
//!
//! A clone is one pointer and never changes, so readers and snapshots need no lock. A change copies
//! only the nodes on its path that a clone still shares. The trie grows a leaf at a time, so there
//! is never a pause to rehash.
//!
//! A branch takes one digit of the hash. A child covers a run of digits, and a full leaf is split
//! in two, so leaves are at least about half full at any size. Halves that have lost most of their
//! keys are joined again. Each node is one allocation, and a link says what it points to. So a
//! look-up waits for memory three times: for the last branch, the leaf and the item.

use std::iter::once;

use oncue_sync::prefetch_lines;
use smallvec::SmallVec;
use triomphe::{Arc, ThinArc};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::item::{Item, NEVER_MS};

const DIGIT_BITS: u32 = 4;
const DIGITS: u32 = 1 << DIGIT_BITS;
/// Larger leaves cost less memory a key, and more time to copy.
const LEAF_ITEMS_MAX: usize = 24;
/// Two leaves are joined once they have this few together, which is far from being split again.
const JOINED_ITEMS_MAX: usize = LEAF_ITEMS_MAX / 2;
/// The path takes the high bits of a hash, and a leaf's tags the low byte.
const PATH_BITS: u32 = 56;

/// The cache lines of a leaf, of an item's header and key, and of a usual item.
const LEAF_LINES: usize = 4;
const HEAD_LINES: usize = 2;
const USUAL_LINES: usize = 10;

/// How much of an item is worth fetching ahead.
#[derive(Clone, Copy)]
pub(crate) enum Part {
    /// Its header and its key.
    Head,
    /// Those and a usual value.
    Value,
}

/// Each node holds the first expiry beneath it, which makes the trie its own expiry index.
#[derive(Clone, Default)]
enum Link {
    #[default]
    Empty,
    Branch(Runs, ThinArc<u64, Link>),
    Leaf(Leaf),
}

/// A bit for each digit at which a child's run begins.
#[derive(Clone, Copy)]
struct Runs(u32);

/// A look-up scans the tags, and touches an item only when its tag matches.
#[derive(Clone)]
struct Leaf(ThinArc<(u64, [u8; LEAF_ITEMS_MAX]), Option<Item>>);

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
}

impl Path {
    #[inline]
    fn new(key: &[u8], seed: u64) -> Self {
        Self { hash: xxh3_64_with_seed(key, seed), bits_used: 0 }
    }

    #[inline]
    fn descend(&mut self) -> u32 {
        let digit = (self.hash << self.bits_used >> (u64::BITS - DIGIT_BITS)) as u32;
        self.bits_used += DIGIT_BITS;
        digit
    }

    #[inline]
    fn tag(self) -> u8 {
        self.hash as u8
    }
}

/// The start of a key's path, and its tag. That finds a key among some hundreds of millions.
pub(super) fn place_of(key: &[u8], seed: u64) -> u32 {
    let path = Path::new(key, seed);
    (path.hash >> u32::BITS) as u32 & !0xff | u32::from(path.tag())
}

impl Runs {
    #[inline]
    fn child_of(self, digit: u32) -> usize {
        (self.0 << (u32::BITS - 1 - digit)).count_ones() as usize - 1
    }

    /// The digits that share a child with this one.
    fn around(self, digit: u32) -> std::ops::Range<u32> {
        let before = (self.0 << (u32::BITS - 1 - digit)).leading_zeros();
        digit - before..(digit + 1 + (self.0 >> digit >> 1).trailing_zeros()).min(DIGITS)
    }

    /// Where this digit's run was split from its other half, unless that has been split further.
    fn split_beside(self, digit: u32) -> Option<u32> {
        let run = self.around(digit);
        let other = self.around(run.start ^ ((run.end - run.start) % DIGITS));
        (other != run && other.len() == run.len()).then(|| run.start.max(other.start))
    }
}

impl Trie {
    /// `seed` keeps clients from choosing keys that collide.
    pub(crate) fn new(seed: u64) -> Self {
        Self { root: Link::Empty, seed, memory_bytes: 0 }
    }

    pub(crate) fn seed(&self) -> u64 {
        self.seed
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    #[inline]
    pub(crate) fn get(&self, key: &[u8]) -> Option<&Item> {
        let path = Path::new(key, self.seed);
        let leaf = self.leaf(path)?;
        leaf.prefetch();
        let tagged = leaf.tagged(path.tag()).map(|(_, item)| item);
        tagged.inspect(|item| item.prefetch(USUAL_LINES)).find(|item| item.key() == key)
    }

    #[inline]
    fn leaf(&self, mut path: Path) -> Option<&Leaf> {
        let mut link = &self.root;
        loop {
            match link {
                Link::Empty => return None,
                Link::Branch(runs, node) => link = child(node, runs.child_of(path.descend())),
                Link::Leaf(leaf) => return Some(leaf),
            }
        }
    }

    /// The leaves of these keys, each in its own trie, with the keys' tags. It takes each step for
    /// all of them before the next, so that they wait for memory together. `visit` is shown the
    /// children of each branch.
    fn walk_together<'a, 'b>(
        keys: impl Iterator<Item = (&'a Self, &'b [u8])>,
        visit: impl Fn(&[Link]),
    ) -> SmallVec<[(&'a Leaf, u8); 32]> {
        let mut walks: SmallVec<[_; 32]> =
            keys.map(|(trie, key)| (&trie.root, Path::new(key, trie.seed))).collect();
        let mut leaves = SmallVec::new();
        while !walks.is_empty() {
            walks.iter().for_each(|&(link, path)| link.prefetch(path));
            walks.retain(|(link, path)| match *link {
                Link::Empty => false,
                Link::Branch(runs, node) => {
                    visit(&node.slice);
                    *link = &node.slice[runs.child_of(path.descend())];
                    true
                }
                Link::Leaf(leaf) => {
                    leaves.push((leaf, path.tag()));
                    false
                }
            });
        }
        leaves
    }

    /// Starts to fetch what [`Self::get`] will read.
    pub(crate) fn prefetch_reads<'a>(keys: impl Iterator<Item = (&'a Self, &'a [u8])>, part: Part) {
        let lines = match part {
            Part::Head => HEAD_LINES,
            Part::Value => if oncue_sync::trial::on(128) { 4 } else if oncue_sync::trial::on(256) { 20 } else { USUAL_LINES },
        };
        let leaves = Self::walk_together(keys, |_| ());
        let items = leaves.into_iter().flat_map(|(leaf, tag)| leaf.tagged(tag));
        items.for_each(|(_, item)| item.prefetch(lines));
    }

    /// The same for [`Self::set`]. A copy of a node counts a reference to each child. Those counts
    /// are atomic, so the processor would wait for each one's memory in turn.
    pub(crate) fn prefetch<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) {
        let fetch_count = |link: &Link| match link {
            Link::Empty => {}
            Link::Branch(_, node) => prefetch_lines(node.heap_ptr().cast(), 1),
            Link::Leaf(leaf) => prefetch_lines(leaf.0.heap_ptr().cast(), 1),
        };
        let keys = keys.map(|key| (self, key));
        let leaves = Self::walk_together(keys, |children| children.iter().for_each(fetch_count));
        leaves.into_iter().flat_map(|(leaf, _)| leaf.items()).for_each(|item| item.prefetch(1));
    }

    /// The items whose keys may have this [`place_of`].
    pub(super) fn items_at(&self, place: u32) -> impl Iterator<Item = &Item> {
        let leaf = self.leaf(Path { hash: u64::from(place) << u32::BITS, bits_used: 0 });
        leaf.into_iter().flat_map(move |leaf| leaf.tagged(place as u8)).map(|(_, item)| item)
    }

    /// The items of the leaf that covers this hash, and the last hash that it covers. If keys
    /// were removed since a walk's last step, it may begin before that hash, and repeat some items.
    pub(super) fn leaf_at(&self, hash: u64) -> (impl Iterator<Item = &Item>, u64) {
        let (mut link, mut path, mut last) = (&self.root, Path { hash, bits_used: 0 }, u64::MAX);
        while let Link::Branch(runs, node) = link {
            let digit = path.descend();
            let further = u64::from(runs.around(digit).end - 1 - digit);
            last = (hash | u64::MAX >> path.bits_used) + (further << (u64::BITS - path.bits_used));
            link = &node.slice[runs.child_of(digit)];
        }
        let slots = if let Link::Leaf(leaf) = link { &leaf.0.slice } else { &[][..] };
        (slots.iter().flatten(), last)
    }

    /// Puts `item` under `key`, or removes the key if there is none. Returns what was there.
    pub(crate) fn set(&mut self, key: &[u8], item: Option<Item>) -> Option<Item> {
        self.memory_bytes += item.as_ref().map_or(0, Item::memory_bytes);
        let old = self.root.set((key, self.seed), Path::new(key, self.seed), item);
        self.memory_bytes -= old.as_ref().map_or(0, Item::memory_bytes);
        old
    }

    pub(crate) fn earliest_expiry_ms(&self) -> u64 {
        self.root.earliest_ms()
    }

    /// An item that expires at or before `time_ms`.
    pub(crate) fn find_expired(&self, time_ms: u64) -> Option<&Item> {
        let is_due = |link: &&Link| link.earliest_ms() <= time_ms;
        let mut link = Some(&self.root).filter(is_due)?;
        loop {
            match link {
                Link::Empty => return None,
                Link::Branch(_, node) => link = node.slice.iter().find(is_due)?,
                Link::Leaf(leaf) => return leaf.items().find(|it| expiry_of(it) <= time_ms),
            }
        }
    }

    /// Every item of the trie as it is now.
    pub(crate) fn items(&self) -> Items {
        Items { links: vec![self.root.clone()], leaf: Vec::new() }
    }
}

/// The node's length and this child are often in two cache lines, which are then fetched together.
#[inline]
fn child(node: &ThinArc<u64, Link>, index: usize) -> &Link {
    prefetch_child(node, index);
    &node.slice[index]
}

#[inline]
fn prefetch_child(node: &ThinArc<u64, Link>, index: usize) {
    let offset = 3 * size_of::<u64>() + index * size_of::<Link>();
    prefetch_lines(node.heap_ptr().cast::<u8>().wrapping_add(offset + size_of::<u64>()), 1);
}

fn expiry_of(item: &Item) -> u64 {
    item.header().expires_ms
}

/// Changes a node, after copying it if a clone shares it.
fn change<Head: Copy, Slot: Clone, T>(
    node: &mut ThinArc<Head, Slot>,
    work: impl FnOnce(&mut Head, &mut [Slot]) -> T,
) -> T {
    if !node.with_arc(Arc::is_unique) {
        *node = ThinArc::from_header_and_iter(node.header.header, node.slice.iter().cloned());
    }
    node.with_arc_mut(|node| {
        let node = Arc::get_mut(node).expect("nothing else points to it");
        let mut head = *node.header();
        let result = work(&mut head, node.slice_mut());
        *node.header_mut() = head;
        result
    })
}

fn take_children(node: &mut ThinArc<u64, Link>) -> Vec<Link> {
    change(node, |_, children| children.iter_mut().map(std::mem::take).collect())
}

/// Keeps a node's first expiry right, once an item that expires at `new_ms` has replaced `old`.
fn update_earliest(
    earliest_ms: &mut u64,
    (old, new_ms): (Option<&Item>, u64),
    all: impl Iterator<Item = u64>,
) {
    if *earliest_ms < new_ms && old.is_some_and(|old| expiry_of(old) == *earliest_ms) {
        *earliest_ms = all.fold(NEVER_MS, u64::min);
    }
    *earliest_ms = new_ms.min(*earliest_ms);
}

impl Link {
    fn set(&mut self, (key, seed): (&[u8], u64), path: Path, item: Option<Item>) -> Option<Item> {
        let is_removal = item.is_none();
        if !is_removal {
            self.make_room(path, seed);
        }
        let new_ms = item.as_ref().map_or(NEVER_MS, expiry_of);
        let old = match self {
            Self::Empty => {
                *self = Leaf::link(item.map(|item| (path.tag(), item)).into_iter().collect());
                return None;
            }
            Self::Branch(runs, node) => change(node, |earliest_ms, children| {
                let mut path = path;
                let old = children[runs.child_of(path.descend())].set((key, seed), path, item);
                let all = children.iter().map(Self::earliest_ms);
                update_earliest(earliest_ms, (old.as_ref(), new_ms), all);
                old
            }),
            Self::Leaf(leaf) => {
                let found = leaf.tagged(path.tag()).find(|(_, item)| item.key() == key);
                let free = || leaf.0.slice.iter().position(Option::is_none);
                let Some(slot) = found.map(|(slot, _)| slot).or_else(free) else {
                    let new = (path.tag(), item?);
                    *self = Leaf::link(leaf.take_all().into_iter().chain([new]).collect());
                    return None;
                };
                change(&mut leaf.0, |(earliest_ms, tags), slots| {
                    tags[slot] = path.tag();
                    let old = std::mem::replace(&mut slots[slot], item);
                    let all = slots.iter().flatten().map(expiry_of);
                    update_earliest(earliest_ms, (old.as_ref(), new_ms), all);
                    old
                })
            }
        };
        if is_removal && old.is_some() {
            self.give_back_room(path);
        }
        old
    }

    /// Shrinks a leaf that is mostly empty, or undoes the needless splits on this path.
    fn give_back_room(&mut self, mut path: Path) {
        match self {
            Self::Leaf(leaf) if 3 * leaf.items().count() < leaf.0.slice.len() => {
                *self = Leaf::link(leaf.take_all());
            }
            Self::Branch(runs, node) => {
                let digit = path.descend();
                while let Some(middle) = runs.split_beside(digit)
                    && let high = runs.child_of(middle)
                    && Self::are_few(&node.slice[high - 1..=high])
                {
                    let mut children = take_children(node);
                    let items = children.drain(high - 1..=high).flat_map(|half| match half {
                        Self::Leaf(mut leaf) => leaf.take_all(),
                        _ => Tagged::new(),
                    });
                    let joined = Leaf::link(items.collect());
                    children.insert(high - 1, joined);
                    *node = ThinArc::from_header_and_iter(node.header.header, children.into_iter());
                    runs.0 &= !(1 << middle);
                }
                if let [only] = &node.slice {
                    *self = only.clone();
                }
            }
            _ => {}
        }
    }

    fn are_few(halves: &[Self]) -> bool {
        let count = |half: &Self| match half {
            Self::Empty => Some(0),
            Self::Branch(..) => None,
            Self::Leaf(leaf) => Some(leaf.items().count()),
        };
        halves.iter().map(count).sum::<Option<usize>>().is_some_and(|it| it <= JOINED_ITEMS_MAX)
    }

    /// Puts a full leaf under a branch, and splits the leaf on this path if that is full and has
    /// more than one digit.
    fn make_room(&mut self, path @ Path { bits_used, .. }: Path, seed: u64) {
        if self.is_full() {
            assert!(bits_used < PATH_BITS, "so many keys cannot share a hash whose seed is secret");
            let (earliest_ms, leaf) = (self.earliest_ms(), std::mem::take(self));
            *self = Self::Branch(Runs(1), ThinArc::from_header_and_iter(earliest_ms, once(leaf)));
        }
        let Self::Branch(runs, node) = self else { return };
        let digit = { path }.descend();
        while let (run, index) = (runs.around(digit), runs.child_of(digit))
            && run.len() > 1
            && node.slice[index].is_full()
        {
            let middle = run.start.midpoint(run.end);
            let mut children = take_children(node);
            let Self::Leaf(leaf) = &mut children[index] else { unreachable!("it is full") };
            let (low, high) = leaf.take_all().into_iter().partition(|(_, item)| {
                Path { bits_used, ..Path::new(item.key(), seed) }.descend() < middle
            });
            children.splice(index..=index, [low, high].map(Leaf::link));
            *node = ThinArc::from_header_and_iter(node.header.header, children.into_iter());
            runs.0 |= 1 << middle;
        }
    }

    fn is_full(&self) -> bool {
        let Self::Leaf(Leaf(node)) = self else { return false };
        node.slice.len() == LEAF_ITEMS_MAX && node.slice.iter().all(Option::is_some)
    }

    fn earliest_ms(&self) -> u64 {
        match self {
            Self::Empty => NEVER_MS,
            Self::Branch(_, node) => node.header.header,
            Self::Leaf(leaf) => leaf.0.header.header.0,
        }
    }

    /// Starts to fetch what this path will read of its node.
    fn prefetch(&self, mut path: Path) {
        match self {
            Self::Empty => {}
            Self::Branch(runs, node) => {
                prefetch_lines(node.heap_ptr().cast(), 1);
                prefetch_child(node, runs.child_of(path.descend()));
            }
            Self::Leaf(leaf) => leaf.prefetch(),
        }
    }
}

/// Items, each with its tag.
type Tagged = SmallVec<[(u8, Item); LEAF_ITEMS_MAX]>;

impl Leaf {
    fn link(items: Tagged) -> Link {
        if items.is_empty() {
            return Link::Empty;
        }
        let earliest_ms = items.iter().map(|(_, item)| expiry_of(item)).fold(NEVER_MS, u64::min);
        let tags = std::array::from_fn(|slot| items.get(slot).map_or(0, |&(tag, _)| tag));
        // With the six words before them, these make a multiple of 32 bytes.
        let count = ((items.len() + 2).next_multiple_of(4) - 2).min(LEAF_ITEMS_MAX);
        let mut items = items.into_iter().map(|(_, item)| item);
        let slots = (0..count).map(|_| items.next());
        Link::Leaf(Self(ThinArc::from_header_and_iter((earliest_ms, tags), slots)))
    }

    fn take_all(&mut self) -> Tagged {
        self.items().for_each(|item| item.prefetch(1));
        change(&mut self.0, |(_, tags), slots| {
            tags.iter().zip(slots).filter_map(|(&tag, slot)| Some((tag, slot.take()?))).collect()
        })
    }

    fn items(&self) -> impl Iterator<Item = &Item> {
        self.0.slice.iter().flatten()
    }

    /// The items that have this tag, with their slots.
    #[inline]
    fn tagged(&self, tag: u8) -> impl Iterator<Item = (usize, &Item)> {
        let tags = self.0.header.header.1.iter().enumerate();
        let mut matches = tags.fold(0u32, |all, (slot, &it)| all | u32::from(it == tag) << slot);
        let slots = std::iter::from_fn(move || {
            let slot = (matches != 0).then(|| matches.trailing_zeros() as usize);
            matches &= matches.wrapping_sub(1);
            slot
        });
        slots.filter_map(|slot| Some((slot, self.0.slice.get(slot)?.as_ref()?)))
    }

    #[inline]
    fn prefetch(&self) {
        prefetch_lines(self.0.heap_ptr().cast(), LEAF_LINES);
    }
}

/// Owns what it has yet to visit, and lets go of the rest.
pub(crate) struct Items {
    links: Vec<Link>,
    leaf: Vec<Item>,
}

impl Iterator for Items {
    type Item = Item;

    fn next(&mut self) -> Option<Item> {
        while self.leaf.is_empty() {
            match self.links.pop()? {
                Link::Empty => {}
                Link::Branch(_, node) => self.links.extend_from_slice(&node.slice),
                Link::Leaf(leaf) => self.leaf.extend(leaf.items().cloned()),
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
                let (mut walked, mut next) = (Vec::new(), Some(0));
                while let Some((items, last)) = next.map(|hash| trie.leaf_at(hash)) {
                    walked.extend(items.map(Item::key));
                    next = last.checked_add(1);
                }
                walked.sort_unstable();
                assert!(walked.into_iter().eq(model.keys()));
                clones.push((trie.clone(), model.clone()));
            }
        }
        assert!(clones.iter().all(|(trie, model)| contents(trie) == *model));
        model.keys().for_each(|key| drop(trie.set(key, None)));
        assert!(matches!(trie.root, Link::Empty) && trie.memory_bytes() == 0);
    }

    #[test]
    fn a_key_costs_at_most_100_bytes_once_most_others_are_deleted() {
        fn node_bytes(link: &Link) -> usize {
            size_of::<Link>()
                + match link {
                    Link::Empty => 0,
                    Link::Branch(_, node) => node.slice.iter().map(node_bytes).sum(),
                    Link::Leaf(Leaf(node)) => size_of_val(&node.header) + size_of_val(&node.slice),
                }
        }
        let (mut trie, value) = (Trie::new(1), ItemRef { value: b"v", flags: 0, cas: 1 });
        for key in (0..100_000u32).map(u32::to_le_bytes) {
            trie.set(&key, Some(Item::new(&key, value, NEVER_MS)));
        }
        (5_000..100_000u32).for_each(|key| drop(trie.set(&key.to_le_bytes(), None)));
        let bytes = node_bytes(&trie.root) / 5_000;
        assert!(bytes <= 100, "the nodes alone take {bytes} bytes for each key");
    }
}
