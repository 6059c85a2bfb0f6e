//! The cases, from a generated client. `client.py` has the same ones, by the same names.

use std::fmt::Debug;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, StreamExt, stream};
use oncue_interop::testing::test_service_client::TestServiceClient;
use oncue_interop::testing::unimplemented_service_client::UnimplementedServiceClient;
use oncue_interop::testing::{
    EchoStatus, Empty, Payload, ResponseParameters, SimpleRequest, SimpleResponse,
    StreamingInputCallRequest, StreamingOutputCallRequest, StreamingOutputCallResponse,
};
use oncue_tonic::Channel;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tonic::metadata::MetadataValue;
use tonic::{Code, Request, Status};

use crate::server::{ECHO_INITIAL, ECHO_TRAILING, payload};

const REQUEST_BYTES: usize = 271_828;
const RESPONSE_BYTES: usize = 314_159;
const REQUEST_SIZES: [usize; 4] = [27_182, 8, 1828, 45_904];
const RESPONSE_SIZES: [usize; 4] = [31_415, 9, 2653, 58_979];
const SPECIAL_MESSAGE: &str = "\t\ntest with whitespace\r\nand Unicode BMP ☺ and non-BMP 😈\t\n";

type Responses = tonic::Streaming<StreamingOutputCallResponse>;
type Case = fn(Channel) -> BoxFuture<'static, Result<()>>;

pub(crate) const ALL: [(&str, Case); 14] = [
    ("empty_unary", |it| Box::pin(empty_unary(it))),
    ("large_unary", |it| Box::pin(large_unary(it))),
    ("custom_metadata", |it| Box::pin(custom_metadata(it))),
    ("status_code_and_message", |it| Box::pin(echo_status(it, "test status message"))),
    ("special_status_message", |it| Box::pin(echo_status(it, SPECIAL_MESSAGE))),
    ("unimplemented_method", |it| Box::pin(unimplemented_method(it))),
    ("unimplemented_service", |it| Box::pin(unimplemented_service(it))),
    ("client_streaming", |it| Box::pin(client_streaming(it))),
    ("server_streaming", |it| Box::pin(server_streaming(it))),
    ("ping_pong", |it| Box::pin(ping_pong(it))),
    ("empty_stream", |it| Box::pin(empty_stream(it))),
    ("cancel_after_begin", |it| Box::pin(cancel_after_begin(it))),
    ("cancel_after_first_response", |it| Box::pin(cancel_after_first_response(it))),
    ("timeout_on_sleeping_server", |it| Box::pin(timeout_on_sleeping_server(it))),
];

/// A forwarded server is refused until it has passed its first health check.
pub(crate) async fn await_server(channel: &Channel) -> Result<()> {
    for _ in 0..600 {
        if empty_unary(channel.clone()).await.is_ok() {
            return Ok(());
        }
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    empty_unary(channel.clone()).await
}

async fn empty_unary(channel: Channel) -> Result<()> {
    TestServiceClient::new(channel).empty_call(Empty {}).await?;
    Ok(())
}

async fn large_unary(channel: Channel) -> Result<()> {
    check_large(TestServiceClient::new(channel).unary_call(large()).await?.get_ref())
}

/// tonic's client gives a unary call's trailers as part of its metadata.
async fn custom_metadata(channel: Channel) -> Result<()> {
    let (initial, trailing) =
        ("test_initial_metadata_value", MetadataValue::from_bytes(&[0xab; 3]));
    let mut request = Request::new(large());
    request.metadata_mut().insert(ECHO_INITIAL, initial.parse()?);
    request.metadata_mut().insert_bin(ECHO_TRAILING, trailing.clone());
    let requests = stream::iter([ask(REQUEST_BYTES, &[RESPONSE_BYTES])]);
    let requests = Request::from_parts(request.metadata().clone(), <_>::default(), requests);
    let mut client = TestServiceClient::new(channel);
    let (headers, mut responses, _) = client.full_duplex_call(requests).await?.into_parts();
    check_next(&mut responses, Some(RESPONSE_BYTES)).await?;
    let trailers = responses.trailers().await?.context("no trailers")?;
    ensure!(headers.get(ECHO_INITIAL).context("no initial metadata")? == initial);
    ensure!(trailers.get_bin(ECHO_TRAILING).context("no trailing metadata")? == trailing);

    let response = client.unary_call(request).await?;
    let metadata = response.metadata();
    ensure!(metadata.get(ECHO_INITIAL).context("no initial metadata")? == initial);
    ensure!(metadata.get_bin(ECHO_TRAILING).context("no trailing metadata")? == trailing);
    check_large(response.get_ref())
}

async fn echo_status(channel: Channel, message: &str) -> Result<()> {
    let wanted = EchoStatus { code: Code::Unknown as i32, message: message.into() };
    let first = StreamingOutputCallRequest { response_status: Some(wanted.clone()), ..ask(0, &[]) };
    let streamed = async { full_duplex(channel.clone(), first).await?.1.message().await }.await;
    let request = SimpleRequest { response_status: Some(wanted), ..SimpleRequest::default() };
    let unary = TestServiceClient::new(channel).unary_call(request).await;
    for status in [failure(unary, Code::Unknown)?, failure(streamed, Code::Unknown)?] {
        ensure!(status.message() == message, "the message is {:?}", status.message());
    }
    Ok(())
}

async fn unimplemented_method(channel: Channel) -> Result<()> {
    let outcome = TestServiceClient::new(channel).unimplemented_call(Empty {}).await;
    failure(outcome, Code::Unimplemented).map(drop)
}

async fn unimplemented_service(channel: Channel) -> Result<()> {
    let outcome = UnimplementedServiceClient::new(channel).unimplemented_call(Empty {}).await;
    failure(outcome, Code::Unimplemented).map(drop)
}

async fn client_streaming(channel: Channel) -> Result<()> {
    let requests = REQUEST_SIZES.map(|size| StreamingInputCallRequest { payload: payload(size) });
    let mut client = TestServiceClient::new(channel);
    let response = client.streaming_input_call(stream::iter(requests)).await?;
    ensure!(response.get_ref().aggregated_payload_size == 74_922);
    Ok(())
}

async fn server_streaming(channel: Channel) -> Result<()> {
    let mut client = TestServiceClient::new(channel);
    let mut responses = client.streaming_output_call(ask(0, &RESPONSE_SIZES)).await?.into_inner();
    for size in RESPONSE_SIZES.map(Some).into_iter().chain([None]) {
        check_next(&mut responses, size).await?;
    }
    Ok(())
}

/// A grpcio server sends its headers only with its first response, so `first` goes at once.
async fn full_duplex(
    channel: Channel,
    first: StreamingOutputCallRequest,
) -> Result<(UnboundedSender<StreamingOutputCallRequest>, Responses), Status> {
    let (sender, mut receiver) = unbounded_channel();
    let _ = sender.send(first);
    let requests = stream::poll_fn(move |context| receiver.poll_recv(context));
    Ok((sender, TestServiceClient::new(channel).full_duplex_call(requests).await?.into_inner()))
}

async fn ping_pong(channel: Channel) -> Result<()> {
    let nth = |it: usize| ask(REQUEST_SIZES[it], &RESPONSE_SIZES[it..=it]);
    let (sender, mut responses) = full_duplex(channel, nth(0)).await?;
    check_next(&mut responses, Some(RESPONSE_SIZES[0])).await?;
    for (turn, size) in RESPONSE_SIZES.into_iter().enumerate().skip(1) {
        sender.send(nth(turn))?;
        check_next(&mut responses, Some(size)).await?;
    }
    drop(sender);
    check_next(&mut responses, None).await
}

async fn empty_stream(channel: Channel) -> Result<()> {
    let response = TestServiceClient::new(channel).full_duplex_call(stream::empty()).await?;
    check_next(&mut response.into_inner(), None).await
}

/// tonic cancels a call by dropping it, so it has no status. Its requests must be let go.
async fn cancel_after_begin(channel: Channel) -> Result<()> {
    let (sender, mut receiver) = unbounded_channel();
    let mut client = TestServiceClient::new(channel);
    let call = client.streaming_input_call(stream::poll_fn(move |it| receiver.poll_recv(it)));
    ensure!(call.now_or_never().is_none());
    sender.closed().await;
    Ok(())
}

async fn cancel_after_first_response(channel: Channel) -> Result<()> {
    let (sender, mut responses) = full_duplex(channel, ask(27_182, &[31_415])).await?;
    check_next(&mut responses, Some(31_415)).await?;
    drop(responses);
    sender.closed().await;
    Ok(())
}

async fn timeout_on_sleeping_server(channel: Channel) -> Result<()> {
    for timeout_ms in [1, 500] {
        let mut request = Request::new(stream::iter([ask(27_182, &[])]).chain(stream::pending()));
        request.set_timeout(std::time::Duration::from_millis(timeout_ms));
        let mut client = TestServiceClient::new(channel.clone());
        let first = async { client.full_duplex_call(request).await?.into_inner().message().await };
        failure(first.await, Code::DeadlineExceeded)?;
    }
    Ok(())
}

fn ask(size: usize, response_sizes: &[usize]) -> StreamingOutputCallRequest {
    let parameters = response_sizes.iter().map(|&it| ResponseParameters { size: it as i32 });
    let response_parameters = parameters.collect();
    StreamingOutputCallRequest {
        response_parameters,
        payload: payload(size),
        response_status: None,
    }
}

/// With no `size`, the responses must have ended.
async fn check_next(responses: &mut Responses, size: Option<usize>) -> Result<()> {
    ensure!(responses.message().await?.map(|it| it.payload) == size.map(payload), "wrong payload");
    Ok(())
}

fn large() -> SimpleRequest {
    let payload = Some(Payload { body: vec![0; REQUEST_BYTES] });
    SimpleRequest { response_size: RESPONSE_BYTES as i32, payload, response_status: None }
}

fn check_large(response: &SimpleResponse) -> Result<()> {
    ensure!(response.payload == Some(Payload { body: vec![0; RESPONSE_BYTES] }), "wrong payload");
    Ok(())
}

fn failure(outcome: Result<impl Debug, Status>, code: Code) -> Result<Status> {
    match outcome {
        Err(status) if status.code() == code => Ok(status),
        other => bail!("wanted {code:?}, and got {other:?}"),
    }
}
