//! A fuzzer's way to the code that reads a server's answer, which otherwise needs a socket.

use http::uri::PathAndQuery;
use http::{HeaderMap, Response};
use oncue_tonic::WholeBody;
use tokio::io::{AsyncRead, AsyncWrite};
use tonic::Status;

use crate::connection::Connection;
use crate::exchange::{Call, exchange};

/// Makes one unary write over `socket`.
pub async fn write_over(
    socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
) -> Result<Response<WholeBody>, Status> {
    let opened = Connection::over(socket, ([127, 0, 0, 1], 1).into()).await;
    let (connection, _) = opened.map_err(Status::from_error)?;
    let (path, deadline) = (PathAndQuery::from_static("/a.B/C"), oncue::now() + oncue::TIMEOUT_MAX);
    let call = Call::new(path, HeaderMap::new(), b"\0\0\0\0\x04last"[..].into(), deadline);
    exchange(&connection, &call).await.map_err(|fault| fault.ending(false).status("the server"))
}
