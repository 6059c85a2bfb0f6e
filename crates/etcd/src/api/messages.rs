//! etcd's messages, with only the fields that oncue uses. The numbers are those of `etcdserverpb`.
//!
//! On the wire a `oneof` is a set of optional fields, and so it is here.

use std::ops::Range;

use prost::Message;

/// What every answer starts with.
#[derive(Clone, Copy, Message)]
pub struct Header {
    /// It comes from the members that etcd was founded or restored with.
    #[prost(uint64, tag = 1)]
    pub cluster_id: u64,
    /// How far the member that answered had come.
    #[prost(int64, tag = 3)]
    pub revision: i64,
    /// Each election raises it.
    #[prost(uint64, tag = 4)]
    pub raft_term: u64,
}

/// How far one member has come.
#[derive(Clone, Copy, Message)]
pub struct Progress {
    /// Its revision is read before the index.
    #[prost(message, required, tag = 1)]
    pub header: Header,
    /// The last entry of its log that it knows to be committed.
    #[prost(uint64, tag = 5)]
    pub raft_index: u64,
}

/// A key as etcd stores it.
#[derive(Clone, Message)]
pub struct KeyValue {
    /// Its whole name.
    #[prost(bytes, tag = 1)]
    pub key: Vec<u8>,
    /// The revision at which it was last written.
    #[prost(int64, tag = 3)]
    pub mod_revision: i64,
    /// It is empty in the event of a deletion.
    #[prost(bytes, tag = 5)]
    pub value: Vec<u8>,
    /// The lease with which it ends, or zero.
    #[prost(int64, tag = 6)]
    pub lease: i64,
}

/// The keys to read, delete or watch.
#[derive(Clone, Message)]
pub struct Keys {
    #[prost(string, tag = 1)]
    start: String,
    #[prost(string, tag = 2)]
    end: String,
    #[prost(uint64, tag = 3)]
    pub(super) limit: u64,
}

impl Keys {
    /// Just this key.
    pub fn one(key: impl Into<String>) -> Self {
        Self::between(key.into()..String::new())
    }

    /// All that start with `folder` and a slash. In etcd's order, `0` comes right after `/`.
    pub fn under(folder: &str) -> Self {
        Self::between(format!("{folder}/")..format!("{folder}0"))
    }

    /// All in this range.
    pub fn between(Range { start, end }: Range<String>) -> Self {
        Self { start, end, limit: 0 }
    }

    /// Whether there can be more than one.
    pub fn is_range(&self) -> bool {
        !self.end.is_empty()
    }
}

/// The answer to a read.
#[derive(Clone, Message)]
pub struct Listing {
    /// It has the revision at which the keys were read.
    #[prost(message, required, tag = 1)]
    pub header: Header,
    /// In the order of their keys.
    #[prost(message, repeated, tag = 2)]
    pub pairs: Vec<KeyValue>,
    /// Whether a limit has left some out.
    #[prost(bool, tag = 3)]
    pub has_more: bool,
}

/// A condition of a transaction. Each number of a key that does not exist is zero.
#[derive(Clone, Message)]
pub struct Compare {
    #[prost(int32, tag = 1)]
    relation: i32,
    /// Which of the optional fields is set, counted from the number 4.
    #[prost(int32, tag = 2)]
    target: i32,
    #[prost(string, tag = 3)]
    key: String,
    #[prost(int64, optional, tag = 6)]
    mod_revision: Option<i64>,
    #[prost(bytes, optional, tag = 7)]
    value: Option<Vec<u8>>,
    #[prost(int64, optional, tag = 8)]
    lease: Option<i64>,
}

impl Compare {
    const GREATER: i32 = 1;
    const LESS: i32 = 2;

    /// The key was last written at this revision.
    pub fn written_at(key: &str, revision: i64) -> Self {
        Self { target: 2, key: key.into(), mod_revision: Some(revision), ..Self::default() }
    }

    /// The key exists.
    pub fn exists(key: &str) -> Self {
        Self { relation: Self::GREATER, ..Self::written_at(key, 0) }
    }

    /// The key exists, and has this value.
    pub fn holds(key: &str, value: &[u8]) -> Self {
        Self { target: 3, key: key.into(), value: Some(value.into()), ..Self::default() }
    }

    /// The ID of the key's lease is in this range.
    pub fn lease_in(key: &str, leases: Range<i64>) -> Vec<Self> {
        let base = Self { target: 4, key: key.into(), ..Self::default() };
        vec![
            Self { relation: Self::GREATER, lease: Some(leases.start - 1), ..base.clone() },
            Self { relation: Self::LESS, lease: Some(leases.end), ..base },
        ]
    }
}

/// One operation in a transaction.
#[derive(Clone, Message)]
pub struct Step {
    #[prost(message, tag = 1)]
    get: Option<Keys>,
    #[prost(message, tag = 2)]
    put: Option<Put>,
    #[prost(message, tag = 3)]
    delete: Option<Keys>,
    #[prost(message, tag = 4)]
    txn: Option<Txn>,
}

#[derive(Clone, Message)]
struct Put {
    #[prost(string, tag = 1)]
    key: String,
    #[prost(bytes, tag = 2)]
    value: Vec<u8>,
    #[prost(int64, tag = 3)]
    lease: i64,
}

impl Step {
    /// Reads one key.
    pub fn get(key: &str) -> Self {
        Self { get: Some(Keys::one(key)), ..Self::default() }
    }

    /// Writes a key, which ends with its lease if it has one.
    pub fn put(key: &str, value: impl Into<Vec<u8>>, lease: Option<i64>) -> Self {
        let put = Put { key: key.into(), value: value.into(), lease: lease.unwrap_or(0) };
        Self { put: Some(put), ..Self::default() }
    }

    /// Deletes those of the keys that exist.
    pub fn delete(keys: Keys) -> Self {
        Self { delete: Some(keys), ..Self::default() }
    }

    /// A transaction within this one.
    pub fn txn(txn: Txn) -> Self {
        Self { txn: Some(txn), ..Self::default() }
    }
}

/// Steps that etcd takes at one revision.
#[derive(Clone, Message)]
pub struct Txn {
    /// Its conditions.
    #[prost(message, repeated, tag = 1)]
    pub when: Vec<Compare>,
    /// What to do if they all hold.
    #[prost(message, repeated, tag = 2)]
    pub then: Vec<Step>,
    /// What to do if not.
    #[prost(message, repeated, tag = 3)]
    pub otherwise: Vec<Step>,
}

impl Txn {
    /// One that does nothing unless all the conditions hold.
    pub fn new(when: impl Into<Vec<Compare>>, then: impl IntoIterator<Item = Step>) -> Self {
        Self { when: when.into(), then: Vec::from_iter(then), otherwise: Vec::new() }
    }
}

/// The outcome of a transaction.
#[derive(Clone, Message)]
pub struct TxnResponse {
    /// It has the revision after the transaction.
    #[prost(message, required, tag = 1)]
    pub header: Header,
    /// Whether its conditions held.
    #[prost(bool, tag = 2)]
    pub has_succeeded: bool,
    #[prost(message, repeated, tag = 3)]
    outcomes: Vec<Outcome>,
}

#[derive(Clone, Message)]
struct Outcome {
    #[prost(message, tag = 1)]
    listing: Option<Listing>,
}

impl TxnResponse {
    /// What each [`Step::get`] that ran has found.
    pub fn into_reads(self) -> impl Iterator<Item = Option<KeyValue>> {
        self.outcomes.into_iter().filter_map(|it| Some(it.listing?.pairs.pop()))
    }
}

#[derive(Clone, Message)]
pub(crate) struct WatchRequest {
    #[prost(message, tag = 1)]
    create: Option<WatchCreation>,
    /// prost writes a bare number as a message whose only field is the first.
    #[prost(message, tag = 2)]
    cancel: Option<i64>,
    #[prost(message, tag = 3)]
    progress: Option<()>,
}

#[derive(Clone, Message)]
struct WatchCreation {
    #[prost(string, tag = 1)]
    start: String,
    #[prost(string, tag = 2)]
    end: String,
    #[prost(int64, tag = 3)]
    from_revision: i64,
    #[prost(int64, tag = 7)]
    id: i64,
}

impl WatchRequest {
    pub(crate) fn create(id: i64, keys: &Keys, from_revision: i64) -> Self {
        let Keys { start, end, .. } = keys.clone();
        Self { create: Some(WatchCreation { start, end, from_revision, id }), ..Self::default() }
    }

    pub(crate) fn cancel(id: i64) -> Self {
        Self { cancel: Some(id), ..Self::default() }
    }

    pub(crate) fn progress() -> Self {
        Self { progress: Some(()), ..Self::default() }
    }
}

/// One message of a watch.
#[derive(Clone, Message)]
pub struct WatchResponse {
    /// It has the member's revision.
    #[prost(message, required, tag = 1)]
    pub header: Header,
    /// The ID with which the keys were asked for. It is negative in the answer to a probe.
    #[prost(int64, tag = 2)]
    pub id: i64,
    /// It answers the request for those keys.
    #[prost(bool, tag = 3)]
    pub is_created: bool,
    /// No more changes of those keys will come.
    #[prost(bool, tag = 4)]
    pub is_canceled: bool,
    #[prost(string, tag = 6)]
    pub(crate) cancel_reason: String,
    /// The changes, oldest first.
    #[prost(message, repeated, tag = 11)]
    pub events: Vec<Event>,
}

/// A change of one key.
#[derive(Clone, Message)]
pub struct Event {
    /// Otherwise the key was written.
    #[prost(bool, tag = 1)]
    pub is_deletion: bool,
    /// The key after the change.
    #[prost(message, required, tag = 2)]
    pub pair: KeyValue,
}

#[derive(Clone, Message)]
pub(super) struct LeaseRequest {
    #[prost(uint64, tag = 1)]
    pub(super) seconds: u64,
    #[prost(int64, tag = 2)]
    pub(super) id: i64,
}

/// The answer to a grant and to a renewal.
#[derive(Clone, Message)]
pub(super) struct Lease {
    #[prost(int64, tag = 2)]
    pub(super) id: i64,
    #[prost(int64, tag = 3)]
    pub(super) seconds: i64,
}

#[derive(Message)]
#[prost(skip_debug)]
pub(super) struct Login {
    #[prost(string, tag = 1)]
    pub(super) user: String,
    #[prost(string, tag = 2)]
    pub(super) password: String,
}

#[derive(Message)]
#[prost(skip_debug)]
pub(super) struct LoginResponse {
    #[prost(string, tag = 2)]
    pub(super) token: String,
}
