//! Generates the code for `feed.proto`. `protox` parses it, so that `protoc` is not needed.

use prost::Message;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=feed.proto");
    let descriptors = protox::compile(["feed.proto"], ["."])?;
    let path = std::path::Path::new(&std::env::var("OUT_DIR")?).join("feed.bin");
    std::fs::write(path, descriptors.encode_to_vec())?;
    Ok(tonic_prost_build::compile_fds(descriptors)?)
}
