//! The cases, from a generated client. `client.py` has the same ones, by the same names.

use std::fmt::Debug;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::BoxFuture;
use futures_util::{StreamExt, stream};
use oncue_interop::testing::test_service_client::TestServiceClient;
use oncue_interop::testing::unimplemented_service_client::UnimplementedServiceClient;
use oncue_interop::testing::{EchoStatus, Empty, Payload, SimpleRequest, SimpleResponse};
use oncue_tonic::Channel;
use tonic::metadata::MetadataValue;
use tonic::{Code, Request, Status};

use crate::server::{ECHO_INITIAL, ECHO_TRAILING};

const REQUEST_BYTES: usize = 271_828;
const RESPONSE_BYTES: usize = 314_159;
const SPECIAL_MESSAGE: &str = "\t\ntest with whitespace\r\nand Unicode BMP ☺ and non-BMP 😈\t\n";

type Case = fn(Channel) -> BoxFuture<'static, Result<()>>;

/// The last is not the specification's. It is what oncue does in place of the streaming cases.
pub(crate) const ALL: [(&str, Case); 8] = [
    ("empty_unary", |it| Box::pin(empty_unary(it))),
    ("large_unary", |it| Box::pin(large_unary(it))),
    ("custom_metadata", |it| Box::pin(custom_metadata(it))),
    ("status_code_and_message", |it| Box::pin(echo_status(it, "test status message"))),
    ("special_status_message", |it| Box::pin(echo_status(it, SPECIAL_MESSAGE))),
    ("unimplemented_method", |it| Box::pin(unimplemented_method(it))),
    ("unimplemented_service", |it| Box::pin(unimplemented_service(it))),
    ("streaming_is_unimplemented", |it| Box::pin(streaming_is_unimplemented(it))),
];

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
    let response = TestServiceClient::new(channel).unary_call(request).await?;
    let metadata = response.metadata();
    ensure!(metadata.get(ECHO_INITIAL).context("no initial metadata")? == initial);
    ensure!(metadata.get_bin(ECHO_TRAILING).context("no trailing metadata")? == trailing);
    check_large(response.get_ref())
}

async fn echo_status(channel: Channel, message: &str) -> Result<()> {
    let wanted = EchoStatus { code: Code::Unknown as i32, message: message.into() };
    let request = SimpleRequest { response_status: Some(wanted), ..SimpleRequest::default() };
    let status = failure(TestServiceClient::new(channel).unary_call(request).await, Code::Unknown)?;
    ensure!(status.message() == message, "the message is {:?}", status.message());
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

async fn streaming_is_unimplemented(channel: Channel) -> Result<()> {
    let endless = stream::iter([Empty {}]).chain(stream::pending());
    let outcome = TestServiceClient::new(channel).full_duplex_call(endless).await;
    ensure!(failure(outcome, Code::Unimplemented)?.message().contains("streaming method"));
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
