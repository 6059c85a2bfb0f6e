//! What a forwarded server sends in answer to one write.

use oncue::MESSAGE_BYTES_MAX;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tonic::Code;

const SETTINGS: [u8; 9] = [0, 0, 0, 4, 0, 0, 0, 0, 0];
const GOAWAY: u8 = 7;

/// The input is frames of HTTP/2, each with one byte for its kind, flags, stream and length.
///
/// A response has a status, and a success one whole message. A write is said not to have run only
/// if the server has said that it never took it.
pub(crate) fn run(mut input: &[u8]) {
    let (mut frames, mut is_disowned) = (SETTINGS.to_vec(), false);
    while let Some((&[kind, flags, stream, length], rest)) = input.split_first_chunk() {
        let payload;
        (payload, input) = rest.split_at(rest.len().min(length.into()));
        frames.extend([0, 0, payload.len() as u8, kind, flags, 0, 0, 0, stream]);
        frames.extend(payload);
        is_disowned |= kind == GOAWAY && matches!(payload, [0 | 0x80, 0, 0, 0, ..]);
    }
    let (near, mut far) = tokio::io::duplex(1 << 20);
    let server = async {
        let mut request = Vec::new();
        while !request.ends_with(b"last") {
            request.push(far.read_u8().await.unwrap());
        }
        let _ = far.write_all(&frames).await;
        let _ = far.shutdown().await;
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let both = futures_util::future::join(oncue_forward::fuzzing::write_over(near), server);
    match runtime.block_on(both).0 {
        Ok(response) => {
            let (headers, body) = (response.headers(), response.body());
            let code = oncue_tonic::code_in(headers, &body.trailers).unwrap();
            assert!(code != Code::Ok || body.is_one_message());
            assert!(body.message(headers).map_or(0, |it| it.len()) <= MESSAGE_BYTES_MAX);
            oncue_tonic::text_in(headers, &body.trailers);
            // It panics at what the host should have refused.
            let _ = [headers, &body.trailers].map(tonic::Status::from_header_map);
        }
        Err(status) => {
            assert!(!matches!(status.code(), Code::Ok | Code::DeadlineExceeded), "{status}");
            assert!(status.code() != Code::Unavailable || is_disowned, "{status}");
        }
    }
}
