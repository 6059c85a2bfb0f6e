//! What generated code does not say of its methods: which there are, which stream, and which read.

use std::collections::BTreeMap;
use std::sync::Arc;

use oncue::Error;
use prost::Message;
use prost_types::method_options::IdempotencyLevel;
use prost_types::{FileDescriptorSet, MethodDescriptorProto};

/// The services of some `.proto` files, and which of their methods are reads.
///
/// A method is a **write**, which runs at most once, unless it is [listed](Self::with_reads) as a
/// **read** or has `option idempotency_level = NO_SIDE_EFFECTS`. A read may be hedged, and retried
/// on any replica. A server refuses a caller that takes one of its writes for a read, so list a new
/// read on the servers first.
///
/// The default schema is empty. A channel that has it calls every method as a write.
#[derive(Clone, Debug, Default)]
pub struct Schema {
    /// By the service's full name, and then by the method's.
    services: Arc<BTreeMap<String, Methods>>,
}

pub(crate) type Methods = BTreeMap<String, Kind>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Read,
    Write,
    Streaming { is_read: bool },
}

impl Schema {
    /// Reads an encoded `FileDescriptorSet`. A build script gets one from `tonic-prost-build` with
    /// `file_descriptor_set_path`, and `protoc` writes one with `--descriptor_set_out`.
    pub fn new(descriptors: &[u8]) -> Result<Self, Error> {
        let descriptors = FileDescriptorSet::decode(descriptors).map_err(|error| {
            Error::Invalid(format!(
                "cannot read the descriptors ({error}); give what `file_descriptor_set_path` or \
                 `protoc --descriptor_set_out` wrote"
            ))
        })?;
        let mut services = BTreeMap::new();
        for file in &descriptors.file {
            for service in &file.service {
                let name = match file.package() {
                    "" => service.name().into(),
                    package => format!("{package}.{}", service.name()),
                };
                let methods = service.method.iter().map(|it| (it.name().into(), Kind::of(it)));
                services.insert(name, methods.collect());
            }
        }
        Ok(Self { services: services.into() })
    }

    // Off by default. A read may be hedged and sent again after a host's death; that gain was not
    // measured. It is off because only a service can say what is safe to run twice. Turn it on for
    // a method without side effects whose descriptor does not say so. No journal entry covers it;
    // journal/tonic.md says why servers need descriptors.
    /// Makes reads of these methods, each given as `package.Service/Method`.
    pub fn with_reads(
        mut self,
        paths: impl IntoIterator<Item = impl AsRef<str>>,
    ) -> Result<Self, Error> {
        for path in paths {
            let path = path.as_ref();
            let kind = split_path(path).and_then(|(service, method)| {
                Arc::make_mut(&mut self.services).get_mut(service)?.get_mut(method)
            });
            let Some(kind) = kind else {
                let known = self.paths().join(", ");
                return Err(Error::Invalid(format!(
                    "{path} is not a method of the schema; give one of these: {known}"
                )));
            };
            *kind = if kind.streams() { Kind::Streaming { is_read: true } } else { Kind::Read };
        }
        Ok(self)
    }

    /// Whether `/package.Service/Method` is a read.
    pub fn is_read(&self, path: &str) -> bool {
        let kind = split_path(path).and_then(|(service, method)| self.kind(service, method));
        matches!(kind, Some(Kind::Read | Kind::Streaming { is_read: true }))
    }

    pub(crate) fn kind(&self, service: &str, method: &str) -> Option<Kind> {
        self.services.get(service)?.get(method).copied()
    }

    pub(crate) fn methods(&self, service: &str) -> Result<&Methods, Error> {
        self.services.get(service).ok_or_else(|| {
            let known = Vec::from_iter(self.services.keys());
            Error::Invalid(format!(
                "the schema has {known:?}, but not {service}; give it that service's descriptors"
            ))
        })
    }

    fn paths(&self) -> Vec<String> {
        let paths = self.services.iter().flat_map(|(service, methods)| {
            methods.keys().map(move |method| format!("{service}/{method}"))
        });
        paths.collect()
    }
}

impl Kind {
    pub(crate) fn streams(self) -> bool {
        matches!(self, Self::Streaming { .. })
    }

    fn of(method: &MethodDescriptorProto) -> Self {
        let level = method.options.as_ref().map(|options| options.idempotency_level());
        let is_read = level == Some(IdempotencyLevel::NoSideEffects);
        if method.client_streaming() || method.server_streaming() {
            Self::Streaming { is_read }
        } else if is_read {
            Self::Read
        } else {
            Self::Write
        }
    }
}

/// The service and the method of `/package.Service/Method`, whose first slash may be left out.
pub(crate) fn split_path(path: &str) -> Option<(&str, &str)> {
    path.strip_prefix('/').unwrap_or(path).split_once('/')
}
