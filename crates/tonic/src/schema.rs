//! What generated code does not say of its methods: which there are, which stream, and which read.

use std::collections::BTreeMap;
use std::sync::Arc;

use oncue::Error;
use prost::Message;

use crate::descriptors::{FileSet, Method};
use crate::server::is_name;

/// Far beyond any real name, and well within what a URI and a request's headers may hold.
const PATH_BYTES_MAX: usize = 4096;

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
        let descriptors = FileSet::decode(descriptors).map_err(|error| {
            Error::Invalid(format!(
                "cannot read the descriptors ({error}); give what `file_descriptor_set_path` or \
                 `protoc --descriptor_set_out` wrote"
            ))
        })?;
        let mut services = BTreeMap::new();
        for file in &descriptors.files {
            for service in &file.services {
                let name = match &*file.package {
                    "" => service.name.clone(),
                    package => format!("{package}.{}", service.name),
                };
                service.methods.iter().try_for_each(|method| check_path(&name, &method.name))?;
                let methods = service.methods.iter().map(|it| (it.name.clone(), Kind::of(it)));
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

    fn of(method: &Method) -> Self {
        let is_read = method.is_read();
        if method.streams() {
            Self::Streaming { is_read }
        } else if is_read {
            Self::Read
        } else {
            Self::Write
        }
    }
}

/// No compiler writes other names than these, and each path becomes a URI.
fn check_path(service: &str, method: &str) -> Result<(), Error> {
    let mut names = service.split('.').chain([method]);
    let fits = service.len() + method.len() <= PATH_BYTES_MAX;
    if fits && names.all(|name| !name.is_empty() && is_name(name.as_bytes())) {
        return Ok(());
    }
    let path = format!("{:.80}", format!("{service}/{method}"));
    Err(Error::Invalid(format!(
        "the descriptors are damaged, since {path:?} cannot name a method; compile them again"
    )))
}

/// The service and the method of `/package.Service/Method`, whose first slash may be left out.
pub(crate) fn split_path(path: &str) -> Option<(&str, &str)> {
    path.strip_prefix('/').unwrap_or(path).split_once('/')
}

#[cfg(test)]
mod tests {
    use prost::encoding::bytes::encode;

    use super::*;

    fn field(tag: u32, content: &[u8]) -> Vec<u8> {
        let mut field = Vec::new();
        encode(tag, &content.to_vec(), &mut field);
        field
    }

    /// A set with the one service `t.S`.
    fn schema(method: &str, comment: &[u8]) -> Result<Schema, Error> {
        let service = [field(1, b"S"), field(2, &field(1, method.as_bytes()))].concat();
        let source_info = field(9, &field(1, &field(3, comment)));
        Schema::new(&field(1, &[field(2, b"t"), field(6, &service), source_info].concat()))
    }

    #[test]
    fn comments_may_be_in_any_encoding() {
        assert_eq!(schema("Get", b"Gr\xf6\xdfe").unwrap().kind("t.S", "Get"), Some(Kind::Write));
    }

    #[test]
    fn a_method_whose_name_no_path_can_hold_is_refused() {
        for method in ["Get It", "", "Get/It", "Größe", &"x".repeat(70_000)] {
            let error = schema(method, b"").unwrap_err().to_string();
            assert!(error.contains("cannot name a method") && error.len() < 200, "{error}");
        }
    }
}
