//! Generates the code for `lanternway.proto`, as any tonic project does.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=lanternway.proto");
    let descriptors = std::path::Path::new(&std::env::var("OUT_DIR")?).join("lanternway.bin");
    tonic_prost_build::configure()
        .file_descriptor_set_path(descriptors)
        .compile_protos(&["lanternway.proto"], &["."])
}
