//! The map's tables that have a row for each shard.
//!
//! A large fleet has tens of thousands of rows, and a change of the map touches a few. So rows are
//! kept in chunks, which clones share until one of them writes. Cloning a table then costs nothing,
//! and comparing two versions of it skips the chunks that they share.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fmt;
use std::ops::{Index, IndexMut};
use std::sync::Arc;

use itertools::{EitherOrBoth, Itertools};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const CHUNK_ROWS: usize = 64;

/// A row for each shard. It is used like a `Vec`, and is cheap to clone and to compare.
#[derive(Clone, PartialEq, Eq)]
pub struct ShardTable<Row: Eq>(Arc<Vec<Arc<Vec<Row>>>>);

impl<Row: Clone + Eq> ShardTable<Row> {
    /// How many rows it has.
    pub fn len(&self) -> usize {
        self.0.split_last().map_or(0, |(last, full)| full.len() * CHUNK_ROWS + last.len())
    }

    /// Whether it has no rows.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The shard's row.
    pub fn get(&self, shard: usize) -> Option<&Row> {
        self.0.get(shard / CHUNK_ROWS)?.get(shard % CHUNK_ROWS)
    }

    /// The shard's row, to change.
    pub fn get_mut(&mut self, shard: usize) -> Option<&mut Row> {
        (shard < self.len()).then(|| &mut self.own_chunk(shard)[shard % CHUNK_ROWS])
    }

    /// The rows, in order.
    pub fn iter(&self) -> Rows<'_, Row> {
        self.0.iter().flat_map(|chunk| chunk.iter())
    }

    /// The rows, to change. It copies every chunk that a clone shares.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Row> {
        Arc::make_mut(&mut self.0).iter_mut().flat_map(Arc::make_mut)
    }

    /// Adds a row at the end.
    pub fn push(&mut self, row: Row) {
        self.own_chunk(self.len()).push(row);
    }

    /// Cuts it to `len` rows, or adds copies of `row` up to that.
    pub fn resize(&mut self, len: usize, row: Row) {
        if len < self.len() {
            *self = self.iter().take(len).cloned().collect();
        }
        (self.len()..len).for_each(|_| self.push(row.clone()));
    }

    /// The shards whose rows differ, or that only one of the two has.
    pub(super) fn differences<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = usize> + 'a {
        let chunk = |table: &'a Self, number: usize| table.0.get(number).map_or(&[][..], |it| it);
        let address = |table: &Self, number: usize| table.0.get(number).map(Arc::as_ptr);
        let is_unshared = move |&number: &usize| address(self, number) != address(other, number);
        (0..self.0.len().max(other.0.len())).filter(is_unshared).flat_map(move |number| {
            let (ours, theirs) = (chunk(self, number), chunk(other, number));
            let rows = 0..ours.len().max(theirs.len());
            let different = rows.filter(|&row| ours.get(row) != theirs.get(row));
            different.map(move |row| number * CHUNK_ROWS + row)
        })
    }

    /// The shard's chunk, which is first made or copied if need be.
    fn own_chunk(&mut self, shard: usize) -> &mut Vec<Row> {
        let (chunks, number) = (Arc::make_mut(&mut self.0), shard / CHUNK_ROWS);
        chunks.resize_with(chunks.len().max(number + 1), Arc::default);
        Arc::make_mut(&mut chunks[number])
    }
}

type Rows<'a, Row> = std::iter::FlatMap<
    std::slice::Iter<'a, Arc<Vec<Row>>>,
    std::slice::Iter<'a, Row>,
    fn(&'a Arc<Vec<Row>>) -> std::slice::Iter<'a, Row>,
>;

impl<'a, Row: Clone + Eq> IntoIterator for &'a ShardTable<Row> {
    type Item = &'a Row;
    type IntoIter = Rows<'a, Row>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl<Row: Eq> Default for ShardTable<Row> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<Row: Eq> FromIterator<Row> for ShardTable<Row> {
    fn from_iter<All: IntoIterator<Item = Row>>(rows: All) -> Self {
        let mut rows = rows.into_iter().fuse();
        let chunks = std::iter::repeat_with(|| Vec::from_iter(rows.by_ref().take(CHUNK_ROWS)));
        Self(Arc::new(chunks.take_while(|it| !it.is_empty()).map(Arc::new).collect()))
    }
}

impl<Row: Eq> From<Vec<Row>> for ShardTable<Row> {
    fn from(rows: Vec<Row>) -> Self {
        rows.into_iter().collect()
    }
}

impl<Row: Clone + Eq> Index<usize> for ShardTable<Row> {
    type Output = Row;

    fn index(&self, shard: usize) -> &Row {
        self.get(shard).expect("the table has this shard")
    }
}

impl<Row: Clone + Eq> IndexMut<usize> for ShardTable<Row> {
    fn index_mut(&mut self, shard: usize) -> &mut Row {
        self.get_mut(shard).expect("the table has this shard")
    }
}

impl<Row: Clone + Eq + fmt::Debug> fmt::Debug for ShardTable<Row> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self).finish()
    }
}

impl<Row: Clone + Eq + Serialize> Serialize for ShardTable<Row> {
    fn serialize<To: Serializer>(&self, serializer: To) -> Result<To::Ok, To::Error> {
        Vec::from_iter(self).serialize(serializer)
    }
}

impl<'de, Row: Eq + Deserialize<'de>> Deserialize<'de> for ShardTable<Row> {
    fn deserialize<Input: Deserializer<'de>>(input: Input) -> Result<Self, Input::Error> {
        Vec::deserialize(input).map(Self::from)
    }
}

/// A row for some shards. It is used like a `BTreeMap`, and is cheap to clone and to compare.
#[derive(Clone)]
pub struct SparseShardTable<Row>(Arc<BTreeMap<usize, Arc<BTreeMap<usize, Row>>>>);

impl<Row: Clone + Eq> SparseShardTable<Row> {
    /// Whether it has no rows.
    pub fn is_empty(&self) -> bool {
        self.iter().next().is_none()
    }

    /// The shard's row.
    pub fn get(&self, shard: &usize) -> Option<&Row> {
        self.0.get(&(shard / CHUNK_ROWS))?.get(shard)
    }

    /// Each shard that has a row, in order, with that row.
    pub fn iter(&self) -> impl Iterator<Item = (&usize, &Row)> {
        self.0.values().flat_map(|chunk| chunk.iter())
    }

    /// Gives the shard a row, and returns the one that it had.
    pub fn insert(&mut self, shard: usize, row: Row) -> Option<Row> {
        self.own_chunk(shard).insert(shard, row)
    }

    /// Takes the shard's row out.
    pub fn remove(&mut self, shard: &usize) -> Option<Row> {
        self.own_chunk(*shard).remove(shard)
    }

    /// The place of the shard's row.
    pub fn entry(&mut self, shard: usize) -> Entry<'_, usize, Row> {
        self.own_chunk(shard).entry(shard)
    }

    /// The shards whose rows differ, or that only one of the two has.
    pub(super) fn differences(&self, other: &Self) -> Vec<usize> {
        if Arc::ptr_eq(&self.0, &other.0) {
            return Vec::new();
        }
        let empty = Arc::default();
        let in_chunk = |number| {
            let [ours, theirs] = [self, other].map(|it| it.0.get(&number).unwrap_or(&empty));
            differences(ours, theirs, Row::eq)
        };
        differences(&self.0, &other.0, Arc::ptr_eq).flat_map(in_chunk).collect()
    }

    fn own_chunk(&mut self, shard: usize) -> &mut BTreeMap<usize, Row> {
        Arc::make_mut(Arc::make_mut(&mut self.0).entry(shard / CHUNK_ROWS).or_default())
    }
}

/// The keys whose values are not the same, or that only one of the two has.
pub(super) fn differences<'a, Value>(
    one: &'a BTreeMap<usize, Value>,
    other: &'a BTreeMap<usize, Value>,
    is_same: fn(&Value, &Value) -> bool,
) -> impl Iterator<Item = usize> + 'a {
    let pairs = one.iter().merge_join_by(other, |one, other| one.0.cmp(other.0));
    pairs.filter_map(move |pair| match pair {
        EitherOrBoth::Both((_, one), (_, other)) if is_same(one, other) => None,
        pair => Some(*pair.into_left().0),
    })
}

impl<Row> Default for SparseShardTable<Row> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<Row: Clone + Eq> PartialEq for SparseShardTable<Row> {
    fn eq(&self, other: &Self) -> bool {
        self.differences(other).is_empty()
    }
}

impl<Row: Clone + Eq> Eq for SparseShardTable<Row> {}

impl<Row: Clone + Eq> FromIterator<(usize, Row)> for SparseShardTable<Row> {
    fn from_iter<All: IntoIterator<Item = (usize, Row)>>(rows: All) -> Self {
        let mut table = Self::default();
        rows.into_iter().for_each(|(shard, row)| drop(table.insert(shard, row)));
        table
    }
}

impl<Row: Clone + Eq + fmt::Debug> fmt::Debug for SparseShardTable<Row> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self.iter()).finish()
    }
}

impl<Row: Clone + Eq + Serialize> Serialize for SparseShardTable<Row> {
    fn serialize<To: Serializer>(&self, serializer: To) -> Result<To::Ok, To::Error> {
        BTreeMap::from_iter(self.iter()).serialize(serializer)
    }
}

impl<'de, Row: Clone + Eq + Deserialize<'de>> Deserialize<'de> for SparseShardTable<Row> {
    fn deserialize<Input: Deserializer<'de>>(input: Input) -> Result<Self, Input::Error> {
        BTreeMap::deserialize(input).map(Self::from_iter)
    }
}
