//! Deletes a leaver's copy in `set-aside/` once its shard is shown to have all of it.
//!
//! Each of the shard's present replicas must vouch for the copy's last entry. That takes a replica
//! that is ready, and that remembers having that very entry. A copy from an earlier epoch, a fork
//! or a damaged disk never passes, and waits for an operator. So does one that ends too long ago.

use std::time::Duration;

use futures_lite::future::block_on;
use oncue::Client;
use oncue_store::wire::{EXACTLY, GetRequest, GetResponse, Known, VOUCHED};
use oncue_store::{Epoch, Seen};
use zerocopy::{FromBytes, FromZeros, IntoBytes};

use super::disk::{Disk, Export};
use super::shared::Shared;
use super::slot::Slot;
use crate::admin;
use crate::wire::Methods;

const CALL_TIME: Duration = Duration::from_secs(1);

pub(super) fn prune(shared: &Shared, disk: &Disk, client: &Client) {
    let client = client.with_timeout(CALL_TIME);
    let copies = disk.copies_of_leavers().into_iter();
    for (path, shard_id) in copies.take_while(|_| !shared.is_stopping()) {
        let Some(slot) = shared.find(shard_id).map(|slot| shared.slot(slot)) else { continue };
        if Export::end_of(&path).is_some_and(|end| is_held_by_all(shared, &slot, end, &client)) {
            let shown = path.display();
            match std::fs::remove_dir_all(&path) {
                Ok(()) => tracing::info!("its shard has all of {shown}, so that is deleted"),
                Err(error) => tracing::warn!("cannot delete {shown}: {error}"),
            }
        }
    }
}

fn is_held_by_all(
    shared: &Shared,
    slot: &Slot,
    (epoch, end): (Epoch, Seen),
    client: &Client,
) -> bool {
    let (roster, directory) = (slot.roster(), shared.directory.load_full());
    let request = GetRequest {
        shard_id: slot.id.into(),
        known: Known::new(epoch, roster.version),
        seen: end.into(),
        shard: (slot.shard as u32).into(),
        only_checks: EXACTLY,
        ..GetRequest::new_zeroed()
    };
    let (method, request) = (Methods::of(slot.service).get, [request.as_bytes(), b"any"].concat());
    let has_it = |server| {
        let call = admin::call(client, directory.get(&server)?.address, method, &request);
        let response = block_on(call).into_result().ok()?;
        let (response, _) = GetResponse::read_from_prefix(&response).ok()?;
        Some(response.verdict == VOUCHED)
    };
    roster.members[..slot.replicas].iter().all(|it| has_it(it.server) == Some(true))
}
