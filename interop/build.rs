//! Generates the gRPC code. `protox` parses the files, so that `protoc` is not needed.

use std::path::Path;

use prost::Message;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let descriptors = protox::compile(["testing.proto", "narrow.proto", "flow.proto"], ["proto"])?;
    let path = Path::new(&std::env::var("OUT_DIR")?).join("descriptors.bin");
    std::fs::write(path, descriptors.encode_to_vec())?;
    Ok(tonic_prost_build::compile_fds(descriptors)?)
}
