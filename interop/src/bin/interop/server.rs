//! The server that the specification describes, as far as unary calls go.

use std::future::ready;
use std::path::Path;

use anyhow::Result;
use futures_util::stream::Pending;
use http::HeaderMap;
use http_body_util::BodyExt;
use oncue::Host;
use oncue_interop::testing::test_service_server::{SERVICE_NAME, TestService, TestServiceServer};
use oncue_interop::testing::{Empty, Payload, SimpleRequest, SimpleResponse};
use oncue_interop::{DESCRIPTORS, config};
use oncue_tonic::Schema;
use prost::Message;
use prost_types::FileDescriptorSet;
use tonic::{Request, Response, Status, Streaming};
use tower::ServiceExt;

pub(crate) const ECHO_INITIAL: &str = "x-grpc-test-echo-initial";
pub(crate) const ECHO_TRAILING: &str = "x-grpc-test-echo-trailing-bin";

struct Server;

#[tonic::async_trait]
impl TestService for Server {
    type FullDuplexCallStream = Pending<Result<Empty, Status>>;

    async fn empty_call(&self, _: Request<Empty>) -> Result<Response<Empty>, Status> {
        Ok(Response::new(Empty {}))
    }

    async fn unary_call(
        &self,
        request: Request<SimpleRequest>,
    ) -> Result<Response<SimpleResponse>, Status> {
        let SimpleRequest { response_size, response_status, .. } = request.into_inner();
        if let Some(status) = response_status {
            return Err(Status::new(status.code.into(), status.message));
        }
        let payload = Payload { body: vec![0; response_size as usize] };
        Ok(Response::new(SimpleResponse { payload: Some(payload) }))
    }

    async fn full_duplex_call(
        &self,
        _: Request<Streaming<Empty>>,
    ) -> Result<Response<Self::FullDuplexCallStream>, Status> {
        Err(Status::internal("a streaming handler ran"))
    }

    async fn unimplemented_call(&self, _: Request<Empty>) -> Result<Response<Empty>, Status> {
        Err(Status::internal("a method that the host was not given ran"))
    }
}

pub(crate) fn serve(secret_file: &Path) -> Result<()> {
    // tonic's unary handlers cannot set trailers, so a layer echoes the metadata.
    let echoing = tower::service_fn(|request: http::Request<tonic::body::Body>| async move {
        let [initial, trailing] = [ECHO_INITIAL, ECHO_TRAILING].map(|name| {
            let values = request.headers().get_all(name).iter().cloned();
            HeaderMap::from_iter(values.map(|value| (http::HeaderName::from_static(name), value)))
        });
        let mut response = TestServiceServer::new(Server).oneshot(request).await?;
        response.headers_mut().extend(initial);
        let trailing = ready((!trailing.is_empty()).then_some(Ok(trailing)));
        anyhow::Ok(response.map(|body| body.with_trailers(trailing)))
    });
    let service = schema()?.service_named(SERVICE_NAME, echoing)?;
    let host = Host::bind(config(secret_file)?)?.service(service).start()?;
    println!("listening on {}", host.address());
    std::io::stdin().lines().count();
    Ok(())
}

/// As if the server had been built before `UnimplementedCall` was added.
fn schema() -> Result<Schema> {
    let mut descriptors = FileDescriptorSet::decode(DESCRIPTORS)?;
    for service in descriptors.file.iter_mut().flat_map(|file| &mut file.service) {
        service.method.retain(|method| method.name() != "UnimplementedCall");
    }
    Ok(Schema::new(&descriptors.encode_to_vec())?)
}
