//! Generates gRPC code without the `protoc` program.
//!
//! The build script of `etcd-client` calls `tonic-prost-build`, which runs `protoc`. The workspace
//! patches that crate with this one, which parses the same files with `protox`, a compiler written
//! in Rust, and hands them to tonic's own generator. It has only the functions that the workspace's
//! build scripts call.

use std::error::Error;
use std::path::{Path, PathBuf};

use prost::Message;
use tonic_build::{CodeGenBuilder, manual};

/// Generates messages, clients and servers.
pub struct Builder {
    builds_server: bool,
    descriptors_path: Option<PathBuf>,
}

/// Where a build script starts.
pub fn configure() -> Builder {
    Builder { builds_server: true, descriptors_path: None }
}

impl Builder {
    /// Whether servers are generated too.
    pub fn build_server(self, builds_server: bool) -> Self {
        Self { builds_server, ..self }
    }

    /// Also writes the files' descriptors to `path`.
    pub fn file_descriptor_set_path(self, path: impl AsRef<Path>) -> Self {
        Self { descriptors_path: Some(path.as_ref().into()), ..self }
    }

    /// Writes one file for each protobuf package to `OUT_DIR`.
    pub fn compile_protos(self, files: &[&str], includes: &[&str]) -> Result<(), Box<dyn Error>> {
        let descriptors = protox::compile(files, includes)?;
        if let Some(path) = &self.descriptors_path {
            std::fs::write(path, descriptors.encode_to_vec())?;
        }
        Ok(prost_build::Config::new().service_generator(Box::new(self)).compile_fds(descriptors)?)
    }
}

impl prost_build::ServiceGenerator for Builder {
    fn generate(&mut self, service: prost_build::Service, code: &mut String) {
        let methods = service.methods.iter().map(describe).collect();
        let (service, generator) = (Service { service, methods }, CodeGenBuilder::new());
        code.push_str(&generator.generate_client(&service, "").to_string());
        if self.builds_server {
            code.push_str(&generator.generate_server(&service, "").to_string());
        }
    }
}

/// `manual::Service` has one name, and etcd's `KV` needs two: that on the wire, and `Kv` in Rust.
struct Service {
    service: prost_build::Service,
    methods: Vec<manual::Method>,
}

impl tonic_build::Service for Service {
    type Comment = String;
    type Method = manual::Method;

    fn name(&self) -> &str {
        &self.service.name
    }

    fn package(&self) -> &str {
        &self.service.package
    }

    fn identifier(&self) -> &str {
        &self.service.proto_name
    }

    fn methods(&self) -> &[manual::Method] {
        &self.methods
    }

    fn comment(&self) -> &[String] {
        &[]
    }
}

/// Clients and servers are generated in modules of their own, one level below the messages.
fn describe(method: &prost_build::Method) -> manual::Method {
    let mut builder = manual::Method::builder()
        .name(&method.name)
        .route_name(&method.proto_name)
        .input_type(format!("super::{}", method.input_type))
        .output_type(format!("super::{}", method.output_type))
        .codec_path("tonic_prost::ProstCodec");
    if method.client_streaming {
        builder = builder.client_streaming();
    }
    if method.server_streaming {
        builder = builder.server_streaming();
    }
    builder.build()
}
