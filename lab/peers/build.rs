//! Generates tonic's usual server code. The service is described here, so that no `protoc` is
//! needed.

use tonic_build::manual::{Builder, Method, Service};

fn main() {
    let mut service = Service::builder().package("bench").name("Shard");
    for (name, route) in
        [("compute", "Compute"), ("get", "Get"), ("set", "Set"), ("batch", "Batch")]
    {
        let method = Method::builder()
            .name(name)
            .route_name(route)
            .input_type(format!("super::{route}Request"))
            .output_type(format!("super::{route}Reply"))
            .codec_path("tonic_prost::ProstCodec");
        service = service.method(method.build());
    }
    Builder::new().build_client(false).build_transport(false).compile(&[service.build()]);
}
