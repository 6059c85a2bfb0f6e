//! The server that the specification describes.

use std::future::ready;
use std::path::Path;

use anyhow::Result;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use http::HeaderMap;
use http_body_util::BodyExt;
use oncue::Host;
use oncue_interop::testing::test_service_server::{SERVICE_NAME, TestService, TestServiceServer};
use oncue_interop::testing::{
    Empty, Payload, SimpleRequest, SimpleResponse, StreamingInputCallRequest,
    StreamingInputCallResponse, StreamingOutputCallRequest, StreamingOutputCallResponse,
};
use oncue_interop::{DESCRIPTORS, config};
use oncue_tonic::Schema;
use prost::Message;
use prost_types::FileDescriptorSet;
use tonic::{Request, Response, Status, Streaming};
use tower::ServiceExt;

pub(crate) const ECHO_INITIAL: &str = "x-grpc-test-echo-initial";
pub(crate) const ECHO_TRAILING: &str = "x-grpc-test-echo-trailing-bin";

type Responses = BoxStream<'static, Result<StreamingOutputCallResponse, Status>>;

pub(crate) fn payload(size: usize) -> Option<Payload> {
    Some(Payload { body: vec![0; size] })
}

fn responses_to(request: StreamingOutputCallRequest) -> Responses {
    if let Some(status) = request.response_status {
        return stream::iter([Err(Status::new(status.code.into(), status.message))]).boxed();
    }
    let sizes = stream::iter(request.response_parameters).map(|it| it.size as usize);
    sizes.map(|size| Ok(StreamingOutputCallResponse { payload: payload(size) })).boxed()
}

struct Server;

#[tonic::async_trait]
impl TestService for Server {
    type StreamingOutputCallStream = Responses;
    type FullDuplexCallStream = Responses;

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
        Ok(Response::new(SimpleResponse { payload: payload(response_size as usize) }))
    }

    async fn streaming_output_call(
        &self,
        request: Request<StreamingOutputCallRequest>,
    ) -> Result<Response<Responses>, Status> {
        Ok(Response::new(responses_to(request.into_inner())))
    }

    async fn streaming_input_call(
        &self,
        requests: Request<Streaming<StreamingInputCallRequest>>,
    ) -> Result<Response<StreamingInputCallResponse>, Status> {
        let sizes = requests.into_inner().map_ok(|it| it.payload.unwrap_or_default().body.len());
        let size = sizes.try_fold(0, async |sum, size| Ok(sum + size)).await?;
        Ok(Response::new(StreamingInputCallResponse { aggregated_payload_size: size as i32 }))
    }

    async fn full_duplex_call(
        &self,
        requests: Request<Streaming<StreamingOutputCallRequest>>,
    ) -> Result<Response<Responses>, Status> {
        Ok(Response::new(requests.into_inner().map_ok(responses_to).try_flatten().boxed()))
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
