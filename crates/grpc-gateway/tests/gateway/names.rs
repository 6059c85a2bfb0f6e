//! Which methods a path can reach.

use oncue_grpc_gateway::Limits;
use tonic::Code;

use crate::{EMPTY_NOTE, NO_HEADER, Site, status_of};

/// A proxy in front that denies `/notes.Notes/Put`, or allows `/notes.Notes/Get*`, lets this pass.
/// The name has the same 32-bit hash as `Put`.
#[tokio::test]
async fn a_method_is_not_reached_by_another_name() {
    let mut site = Site::new(None, Limits::default()).await;
    let (raw, _) = site.raw().await;
    tokio::select! {
        response = raw.call("/notes.Notes/Get6riGdG", NO_HEADER, EMPTY_NOTE) => {
            assert_eq!(status_of(&response).code(), Code::Unimplemented);
        }
        _ = site.puts.recv() => panic!("Put ran for a call of Get6riGdG"),
    }
}

#[tokio::test]
async fn the_stores_replication_is_not_reached_through_a_gateway() {
    let site = Site::new(None, Limits::default()).await;
    let (raw, _) = site.raw().await;
    let response = raw.call("/store/replicate", NO_HEADER, EMPTY_NOTE).await;
    assert_eq!(status_of(&response).code(), Code::PermissionDenied);
}
