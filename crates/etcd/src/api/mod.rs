//! The part of etcd's gRPC API that oncue uses. It is written out, so building needs no `protoc`.

mod calls;
mod messages;

pub use calls::Client;
pub(crate) use calls::{Duplex, Token};
pub(crate) use messages::WatchRequest;
pub use messages::{
    Compare, Event, Header, KeyValue, Keys, Listing, Progress, Step, Txn, TxnResponse,
    WatchResponse,
};
pub use tonic::{Code, Status};
