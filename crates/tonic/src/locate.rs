//! Which hosts a call goes to.

use std::borrow::Cow;
use std::sync::Arc;

use oncue::{Pool, Shard};
use oncue_names::Hosts;
use tonic::metadata::{MetadataMap, MetadataValue};
use tonic::{Request, Status};

/// A key travels as metadata, so that any gRPC client can give one.
const TEXT_KEY: &str = "oncue-key";
const BINARY_KEY: &str = "oncue-key-bin";

/// Finds the hosts that can answer a call: a fixed [`Shard`] or [`Pool`], the [`Hosts`] of a
/// service that was found by name, or a function.
pub trait Locate: Send + Sync + 'static {
    /// The shard of `service` that has `key`, or any if there is no key. It must be made by the
    /// channel's client. This is asked for every call, so it must not block.
    fn locate(&self, service: &str, key: Option<&[u8]>) -> Result<Shard, Status>;

    /// The shard of `service` that has this `number`, if it has `count` of them.
    fn numbered(&self, service: &str, number: usize, count: usize) -> Result<Shard, Status> {
        match (number, count) {
            (0, 1) => self.locate(service, None),
            _ => Err(Status::invalid_argument(format!(
                "{service} has no numbered shards here; give a key, or find it by name"
            ))),
        }
    }
}

impl Locate for Shard {
    fn locate(&self, _: &str, _: Option<&[u8]>) -> Result<Shard, Status> {
        Ok(self.clone())
    }
}

impl Locate for Pool {
    fn locate(&self, _: &str, _: Option<&[u8]>) -> Result<Shard, Status> {
        Ok(self.draw())
    }
}

/// A call with a [key](keyed) goes to that key's shard. One without needs a stateless service.
impl Locate for Hosts {
    fn locate(&self, _: &str, key: Option<&[u8]>) -> Result<Shard, Status> {
        let shard = key.map_or_else(|| self.any(), |key| self.for_key(key));
        shard.map_err(|error| status_of(error, format_args!(", in the metadata {TEXT_KEY}")))
    }

    fn numbered(&self, _: &str, number: usize, count: usize) -> Result<Shard, Status> {
        if number >= count {
            return Err(Status::invalid_argument("a shard's number must be below the count"));
        }
        self.shard(number, count).map_err(|error| status_of(error, ""))
    }
}

fn status_of(error: oncue_names::Error, advice: impl std::fmt::Display) -> Status {
    let mut status = match error {
        oncue_names::Error::NoHost(_) => Status::unavailable(error.to_string()),
        _ => Status::invalid_argument(format!("{error}{advice}")),
    };
    status.set_source(Arc::new(error));
    status
}

impl<Function> Locate for Function
where
    Function: Fn(&str, Option<&[u8]>) -> Result<Shard, Status> + Send + Sync + 'static,
{
    fn locate(&self, service: &str, key: Option<&[u8]>) -> Result<Shard, Status> {
        self(service, key)
    }
}

/// A request for the shard that has `key`. It sets the metadata `oncue-key-bin`; a key that is
/// plain text may be given as `oncue-key` instead.
pub fn keyed<Message>(key: impl AsRef<[u8]>, message: Message) -> Request<Message> {
    let mut request = Request::new(message);
    request.metadata_mut().insert_bin(BINARY_KEY, MetadataValue::from_bytes(key.as_ref()));
    request
}

pub(crate) fn key_of(metadata: &MetadataMap) -> Result<Option<Cow<'_, [u8]>>, Status> {
    let Some(key) = metadata.get_bin(BINARY_KEY) else {
        return Ok(metadata.get(TEXT_KEY).map(|key| key.as_encoded_bytes().into()));
    };
    let key = key.to_bytes().map_err(|_| {
        Status::invalid_argument(format!("{BINARY_KEY} is not base64; give text as {TEXT_KEY}"))
    })?;
    Ok(Some(Vec::from(key).into()))
}
