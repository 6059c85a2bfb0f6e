//! The few fields of `google/protobuf/descriptor.proto` that a schema needs.
//!
//! The others are skipped unread. They hold a `.proto` file's comments, in whatever encoding its
//! editor chose.

use prost::Message;

/// The value of `idempotency_level` that makes a method a read.
const NO_SIDE_EFFECTS: i32 = 1;

#[derive(Message)]
pub(crate) struct FileSet {
    #[prost(message, repeated, tag = 1)]
    pub(crate) files: Vec<File>,
}

#[derive(Message)]
pub(crate) struct File {
    #[prost(string, tag = 2)]
    pub(crate) package: String,
    #[prost(message, repeated, tag = 6)]
    pub(crate) services: Vec<Service>,
}

#[derive(Message)]
pub(crate) struct Service {
    #[prost(string, tag = 1)]
    pub(crate) name: String,
    #[prost(message, repeated, tag = 2)]
    pub(crate) methods: Vec<Method>,
}

#[derive(Message)]
pub(crate) struct Method {
    #[prost(string, tag = 1)]
    pub(crate) name: String,
    #[prost(message, optional, tag = 4)]
    options: Option<MethodOptions>,
    #[prost(bool, tag = 5)]
    client_streaming: bool,
    #[prost(bool, tag = 6)]
    server_streaming: bool,
}

#[derive(Message)]
struct MethodOptions {
    #[prost(int32, tag = 34)]
    idempotency_level: i32,
}

impl Method {
    pub(crate) fn is_read(&self) -> bool {
        self.options.as_ref().is_some_and(|it| it.idempotency_level == NO_SIDE_EFFECTS)
    }

    pub(crate) fn streams(&self) -> bool {
        self.client_streaming || self.server_streaming
    }
}
