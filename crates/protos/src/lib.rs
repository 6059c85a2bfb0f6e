//! Generates `etcd-client`'s gRPC code without the `protoc` program.
//!
//! The build script of `etcd-client` calls `tonic-prost-build`, which runs `protoc`. The workspace
//! patches that crate with this one, which parses the same files with `protox`, a compiler written
//! in Rust. It has only the three functions that the build script calls.

use std::error::Error;

use tonic_build::{CodeGenBuilder, manual};

/// Generates messages and clients.
pub struct Builder;

/// Where a build script starts.
pub fn configure() -> Builder {
    Builder
}

impl Builder {
    /// Only `false` is supported.
    pub fn build_server(self, is_wanted: bool) -> Self {
        assert!(!is_wanted, "only clients are generated; remove the patch, and install protoc");
        self
    }

    /// Writes one file for each protobuf package to `OUT_DIR`.
    pub fn compile_protos(self, files: &[&str], includes: &[&str]) -> Result<(), Box<dyn Error>> {
        let descriptors = protox::compile(files, includes)?;
        Ok(prost_build::Config::new().service_generator(Box::new(self)).compile_fds(descriptors)?)
    }
}

impl prost_build::ServiceGenerator for Builder {
    fn generate(&mut self, service: prost_build::Service, code: &mut String) {
        let methods = service.methods.iter().map(describe).collect();
        let client = CodeGenBuilder::new().generate_client(&Service { service, methods }, "");
        code.push_str(&client.to_string());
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

/// A client is generated in a module of its own, one level below the messages.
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
