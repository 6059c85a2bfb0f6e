//! The handlers. They run on polling cores, and all but a read hand their request to the engine.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_channel::oneshot;
use futures_util::future::join_all;
use oncue::{Access, Buffer, Client, Context, Failure, Service};
use oncue_store::gate::Notice;
use oncue_store::hot::Heat;
use oncue_store::link::link_id_of;
use oncue_store::wire::{Addressed, Get, Known};
use oncue_store::{Answer, Holds, Malformed, Refusal, Time, View, batch, decode, encode};
use serde::de::DeserializeOwned;
use zerocopy::FromBytes;

use super::answers::{self, Waiter};
use super::config::{ReadHook, ServerConfig};
use super::inbox::{Heard, Input};
use super::inventory::Inventory;
use super::shared::Shared;
use super::slot::Slot;
use super::turned_away::Bound;
use super::{copies, exchange, recorder, status};
use crate::admin;
use crate::wire::{
    BEGIN_EPOCH, CHECK_ADMIN, COMPARE, DISK_ROOM, HAND_EPOCHS, Methods, NOTE_NEW, REACH, REPLICATE,
    RESERVE, RESTORE_EXCESS, SCAN, SET_ASIDE, SLOW_DISK, STATUS, STORE_SERVICE, ScanRequest,
    WARRANT, WARRANTORS, compress, join,
};

/// More than the end of the largest request.
const STAGED_BYTES_MAX: usize = 4096;

thread_local!(static HEAT: RefCell<Heat> = const { RefCell::new(Heat::new()) });

pub(super) fn cache_service(shared: &Arc<Shared>, cache: &str, hook: Option<ReadHook>) -> Service {
    let methods = Methods::of(cache);
    let [for_get, for_write, for_stage, for_barrier] = [(); 4].map(|()| Arc::clone(shared));
    let [for_batch, for_large] = [(); 2].map(|()| {
        let (shared, hook) = (Arc::clone(shared), hook.clone());
        move |context: &Context, request: &[u8]| get_batch(&shared, hook.as_ref(), context, request)
    });
    // A request may name a shard of any cache.
    Service::new(methods.service)
        .checking_its_own_access()
        .checking_for(
            Access::Read,
            &[methods.get, methods.get_batch, methods.get_large, methods.barrier],
        )
        .checking_for(Access::Write, &[methods.write, methods.stage])
        .handle(methods.get, move |context, request| {
            get(&for_get, hook.as_ref(), context, &request)
        })
        .handle(methods.get_batch, move |context, request| for_batch(context, &request))
        .handle(methods.get_large, move |context, request| for_large(context, &request))
        .handle_async(methods.write, move |context, payload| {
            let (arrived_at, deadline) = times_of(&context);
            ask_engine(
                &for_write,
                (&context, Access::Write),
                payload,
                &|slot, header, payload, answer| {
                    let look = |slot: &Slot| {
                        (slot.admits(payload.len()), context.has_access(slot.cache, Access::Admin))
                    };
                    let (is_admitted, may_flush) =
                        for_write.with_slot(slot, look).unwrap_or_default();
                    if !is_admitted {
                        for_write.turned_away.add(Bound::Shed, 1);
                        return Err(Refusal::Shed);
                    }
                    Ok(Input::Write {
                        slot,
                        header,
                        payload,
                        arrived_at,
                        deadline: header.first_deadline(deadline),
                        may_flush,
                        answer,
                    })
                },
            )
        })
        .handle(methods.stage, move |context, payload| stage(&for_stage, context, payload))
        .handle_async(methods.barrier, move |context, payload| {
            let (arrived_at, deadline) = times_of(&context);
            ask_engine(
                &for_barrier,
                (&context, Access::Read),
                payload,
                &|slot, header, _, answer| {
                    Ok(Input::Barrier { slot, header, arrived_at, deadline, answer })
                },
            )
        })
}

pub(super) fn store_service(
    (shared, inventory): (&Arc<Shared>, &Arc<Inventory>),
    client: Client,
    config: &ServerConfig,
) -> Service {
    let (memory_limit_bytes, map_hook) = (config.memory_limit_bytes, config.map_hook.clone());
    let (for_room, inventory) = (Arc::clone(shared), Arc::clone(inventory));
    let [for_frames, for_status, for_witness, for_epochs, for_stops, for_peers] =
        [(); 6].map(|()| Arc::clone(shared));
    let [for_scans, for_founder, for_slowness, for_inquiry] = [(); 4].map(|()| Arc::clone(shared));
    let [for_warrants, for_operator] = [(); 2].map(|()| Arc::clone(shared));
    copies::handlers::add_to(Service::new(STORE_SERVICE), shared, &client)
        .handle(REPLICATE, move |context, payload| {
            let arrived_at = Time::from_nanos(context.arrived_at().as_nanos());
            let link_id = link_id_of(&payload);
            for_frames.hear(Heard::Frame { payload, arrived_at })?;
            for_frames.driver.visit();
            let rebuffs = link_id.and_then(|it| for_frames.rebuffs.try_lock()?.respond(it));
            Ok(rebuffs.map_or_else(Buffer::new, Buffer::from))
        })
        .handle(STATUS, move |_, _| {
            let capacity = status::capacity(&for_status, memory_limit_bytes);
            let replicas = status::describe_all(&for_status);
            let nameplate = status::nameplate(&for_status, map_hook.as_ref().map(|hook| hook()));
            let recording = status::recording(&for_status);
            Ok(compress(&admin::encode_status(nameplate, replicas, capacity, recording)))
        })
        .handle(COMPARE, move |_, request| {
            let theirs = addressed_here(&for_witness, &request)?;
            Ok(encode(&exchange::answer(&for_witness, theirs)?).into())
        })
        .handle(WARRANT, move |_, request| vouch(&for_warrants, &request))
        .handle(HAND_EPOCHS, move |_, request| take_epochs(&for_operator, &request))
        .handle(NOTE_NEW, move |_, request| note_new_cluster(&for_founder, &request))
        .handle(RESERVE, move |_, request| reserve(&for_stops, &request))
        .handle(DISK_ROOM, move |_, _| {
            let usable_bytes = for_room.disk_verdict.load().usable_bytes;
            Ok(encode(&if for_room.is_log_blocked() { 0 } else { usable_bytes }).into())
        })
        .handle_async(SET_ASIDE, move |_, request| {
            let (inventory, shard_ids) = (Arc::clone(&inventory), decode(&request));
            async move { Ok(encode(&inventory.ask(shard_ids.map_err(malformed)?).await?).into()) }
        })
        .handle(RESTORE_EXCESS, |_, _| Ok(encode(&oncue_store::RESTORE_EXCESS_BYTES).into()))
        .handle(SLOW_DISK, move |_, _| Ok(encode(&status::disk_speed(&for_slowness)).into()))
        .handle(WARRANTORS, move |_, request| warrantors(&for_inquiry, &request))
        .handle(CHECK_ADMIN, |context, request| {
            context.check_access(decode(&request).map_err(malformed)?, Access::Admin)?;
            Ok(Buffer::new())
        })
        .requiring(SLOW_DISK, Access::Read)
        .requiring(CHECK_ADMIN, Access::Read)
        .requiring(SET_ASIDE, Access::Read)
        .requiring(DISK_ROOM, Access::Read)
        .requiring(RESTORE_EXCESS, Access::Read)
        .requiring(STATUS, Access::Read)
        .requiring(SCAN, Access::Read)
        .handle(SCAN, move |context, request| scan(&for_scans, context, &request))
        .handle_async(REACH, move |_, request| {
            reach(Arc::clone(&for_peers), client.clone(), request)
        })
        .handle_async(BEGIN_EPOCH, move |_, request| begin_epoch(Arc::clone(&for_epochs), request))
}

fn scan(shared: &Shared, context: &Context, request: &[u8]) -> Result<Buffer, Failure> {
    let asked: ScanRequest = decode(request).map_err(malformed)?;
    let answer = |slot: &Slot| {
        context.check_access(slot.cache, Access::Read)?;
        shared.scans.answer(slot, asked)
    };
    let part = shared.slots.with_shard(asked.shard_id, answer).ok_or_else(not_here)??;
    Ok(encode(&part).into())
}

/// Leaves the end of a large request with the engine that its start will go to.
fn stage(shared: &Shared, context: &Context, payload: Buffer) -> Result<Buffer, Failure> {
    let header = Addressed::ref_from_prefix(&payload).ok();
    let (header, _) =
        header.filter(|_| payload.len() <= STAGED_BYTES_MAX).ok_or_else(|| malformed(()))?;
    let slot = find_slot(shared, (context, Access::Write), header)?;
    shared.submit(Input::Stage { slot, payload }).map(|()| Buffer::new())
}

/// The caller goes on to judge whether this server can stop, so it must know the map's rules. One
/// that names no format knows 13 at most.
fn reserve(shared: &Shared, request: &[u8]) -> Result<Buffer, Failure> {
    if let Some(receipt) = addressed_here(shared, request)? {
        shared.reservation.lock().undo(receipt);
        return Ok(Buffer::new());
    }
    let named = addressed_here::<(Option<admin::Receipt>, u32)>(shared, request);
    if named.map_or(13, |(_, format)| format) < shared.map.load().format() {
        return Err(Failure::Denied(format!(
            "this command is too old to tell whether {} can stop; use the server's own release of \
             `oncue`, or ask its `/can-stop`",
            shared.name
        )));
    }
    Ok(encode(&shared.reservation.lock().renew(oncue::now())).into())
}

fn warrantors(shared: &Shared, request: &[u8]) -> Result<Buffer, Failure> {
    let age = decode(request).map_err(malformed)?;
    let heard = shared.inquiry.lock().answer(age);
    Ok(encode(&heard).into())
}

/// Two followers hear nothing of each other, so only a call shows that they could.
async fn reach(shared: Arc<Shared>, client: Client, request: Buffer) -> Result<Buffer, Failure> {
    let (names, time): (Vec<String>, Duration) = addressed_here(&shared, &request)?;
    let (client, directory) = (client.with_timeout(time), shared.directory.load_full());
    let peers = Vec::from_iter(directory.values().filter(|peer| names.contains(&peer.name)));
    let calls = peers.iter().map(|peer| admin::compare(&client, &shared.cluster, peer, &[]));
    let answers = peers.iter().zip(join_all(calls).await);
    let heard = answers.filter_map(|(peer, answer)| answer.into_result().ok().map(|_| &peer.name));
    Ok(encode(&Vec::from_iter(heard)).into())
}

/// When a call arrived, and its deadline.
fn times_of(context: &Context) -> (Time, Time) {
    [context.arrived_at(), context.deadline()].map(|it| Time::from_nanos(it.as_nanos())).into()
}

/// Reads a request that starts with the cluster and the server that it is meant for.
fn addressed_here<T: DeserializeOwned>(shared: &Shared, request: &[u8]) -> Result<T, Failure> {
    let (meant, body): ((&str, &str), T) = decode(request).map_err(malformed)?;
    if meant == (&shared.cluster, &shared.name) { Ok(body) } else { Err(exchange::stranger()) }
}

fn vouch(shared: &Shared, request: &[u8]) -> Result<Buffer, Failure> {
    Ok(encode(&exchange::vouch(shared, addressed_here(shared, request)?)?).into())
}

fn take_epochs(shared: &Shared, request: &[u8]) -> Result<Buffer, Failure> {
    let epochs: Vec<_> = addressed_here(shared, request)?;
    Ok(encode(&exchange::take_epochs(shared, &epochs)?).into())
}

fn note_new_cluster(shared: &Shared, request: &[u8]) -> Result<Buffer, Failure> {
    addressed_here(shared, request).map(|()| encode(&recorder::note_new_cluster(shared)).into())
}

/// The read path: no lock, no allocation, and no write to memory that another core reads.
fn get(
    shared: &Shared,
    hook: Option<&ReadHook>,
    context: &Context,
    request: &[u8],
) -> Result<Buffer, Failure> {
    let get = Get::parse(request).map_err(malformed)?;
    read(shared, context, (&get, &[get.key]), |slot, view| {
        if let Some(hook) = hook {
            hook(context, get.key);
        }
        let (asked, item) = ((&get, times_of(context).0), view.get(get.key));
        HEAT.with_borrow_mut(|heat| heat.respond(asked, (view, item), || ranks(slot), join))
    })
}

fn get_batch(
    shared: &Shared,
    hook: Option<&ReadHook>,
    context: &Context,
    request: &[u8],
) -> Result<Buffer, Failure> {
    let (get, room, keys) = batch::parse_request(request).map_err(malformed)?;
    read(shared, context, (&get, &keys), |slot, view| {
        if let Some(hook) = hook {
            keys.iter().for_each(|key| hook(context, key));
        }
        HEAT.with_borrow_mut(|heat| {
            batch::respond((&get, room, &keys), (view, heat, crate::now()), || ranks(slot), join)
        })
    })
}

/// Has `respond` answer from the shard's view, unless the caller must ask another replica.
#[inline]
fn read(
    shared: &Shared,
    context: &Context,
    (get @ Get { request, .. }, keys): (&Get, &[&[u8]]),
    respond: impl FnOnce(&Slot, &View) -> Buffer,
) -> Result<Buffer, Failure> {
    let shard_id = request.shard_id.get();
    shared.copies.with_shard(shard_id, |copy| {
        let Some(copy) = copy else {
            let answer = shared.slots.with_shard(shard_id, |slot| {
                context.check_access(slot.cache, Access::Read)?;
                read_slot(shared, slot, (get, keys), respond)
            });
            return answer.unwrap_or_else(|| Err(not_here()));
        };
        context.check_access(copy.slot.cache, Access::Read)?;
        shared.copies.read(copy, (get, keys), respond).or_else(|respond| {
            // A voter may be moving here.
            let voter = shared.slots.held(shard_id);
            read_slot(shared, voter.as_ref().unwrap_or(&copy.slot), (get, keys), respond)
        })
    })
}

#[inline]
fn read_slot(
    shared: &Shared,
    slot: &Slot,
    (get @ Get { request, .. }, keys): (&Get, &[&[u8]]),
    respond: impl FnOnce(&Slot, &View) -> Buffer,
) -> Result<Buffer, Failure> {
    // In this order: a view is published before the time that allows it to be read.
    let (readable, view) = (slot.is_readable(), slot.view.load());
    let is_overdue = |view: &View| matches!(keys, [key] if view.is_overdue(key, crate::now));
    let view = view.as_ref().filter(|view| readable && !is_overdue(view));
    let holds = view.map_or(Holds::NotYet, |view| get.is_held_by(view));
    let Some(view) = view.filter(|_| holds == Holds::Yes) else {
        if holds != Holds::NotYet {
            if let Some(span) = view.and_then(|view| get.doubted_span(view)) {
                pass_on_doubt(shared, slot, span);
            }
            return Err(other_history());
        }
        if slot.was_never_here() && !shared.copies.has_had_any() {
            return Err(not_here());
        }
        return Ok(get.send_elsewhere(
            &whereabouts(shared, slot, request.known),
            ranks(slot),
            join,
        ));
    };
    Ok(if get.needs_vouching(view) {
        get.vouch(view, ranks(slot), join)
    } else {
        respond(slot, view)
    })
}

/// Or the reader would be answered once the replica has forgotten that entry.
#[cold]
fn pass_on_doubt(shared: &Shared, slot: &Slot, span: u32) {
    let (last, slot) = (&slot.doubted_span, slot.index);
    if last.load(Ordering::Relaxed) != span && shared.submit(Input::Doubt { slot, span }).is_ok() {
        last.store(span, Ordering::Relaxed);
    }
}

fn ranks(slot: &Slot) -> [u8; 2] {
    [&slot.rank, &slot.leader].map(|it| it.load(Ordering::Relaxed))
}

/// A caller of another founding is told nothing, since it would take that for news of its own
/// shard.
fn whereabouts(shared: &Shared, slot: &Slot, known: Known) -> Vec<u8> {
    if known.is_foreign_to(slot.latest().epoch) {
        return Vec::new();
    }
    slot.whereabouts(&shared.directory).as_ref().map(encode).unwrap_or_default()
}

/// Hands a write or a barrier to the engine, unless `input` refuses it. It fails only before the
/// engine has the input, so a failure means that nothing was done.
fn ask_engine(
    shared: &Arc<Shared>,
    asker: (&Context, Access),
    payload: Buffer,
    input: &dyn Fn(usize, Addressed, Buffer, Waiter) -> Result<Input, Refusal>,
) -> impl Future<Output = Result<Buffer, Failure>> + use<> {
    let (waiter, answer) = answers::wait();
    let header = Addressed::read_from_prefix(&payload).map(|(header, _)| header).map_err(malformed);
    let submitted = header.and_then(|header| {
        let slot = find_slot(shared, asker, &header)?;
        match input(slot, header, payload, waiter) {
            Ok(input) => shared.submit(input).map(|()| (slot, header.known, None)),
            Err(refusal) => Ok((slot, header.known, Some(refusal))),
        }
    });
    let shared = Arc::clone(shared);
    async move {
        let (slot, known, refusal) = submitted?;
        let (answer, notice) = match refusal {
            None => answer.await,
            Some(refusal) => (Answer::Refused(refusal), Notice::default()),
        };
        if answer == Answer::Refused(Refusal::OtherHistory) {
            return Err(other_history());
        }
        if answer == Answer::Refused(Refusal::Denied) {
            let text = "only a workload in the cache's `admin` may flush it or restore it; change the policy";
            return Err(Failure::Denied(text.into()));
        }
        let mut response = encode(&answer);
        if matches!(answer.refusal(), Some(Refusal::NotLeader(_))) {
            response.extend(whereabouts(&shared, &shared.slot(slot), known));
        } else if let Answer::Done(_, progress) = answer
            && !known.names_epoch_of(progress.position)
        {
            let slot = shared.slot(slot);
            let renewed = slot.view.load().as_ref().and_then(|view| view.epoch_to_tell(known));
            response.extend(encode(&(slot.latest().epoch.founding, renewed)));
        }
        notice.add_to(&mut response);
        Ok(response.into())
    }
}

/// The index of the shard that a request for the engine names, if its caller has this access.
fn find_slot(
    shared: &Shared,
    (context, needed): (&Context, Access),
    header: &Addressed,
) -> Result<usize, Failure> {
    let find = |slot: &Slot| {
        context.check_access(slot.cache, needed)?;
        if slot.was_never_here() { Err(not_here()) } else { Ok(slot.index) }
    };
    shared.slots.with_shard(header.shard_id.get(), find).unwrap_or_else(|| Err(not_here()))
}

async fn begin_epoch(shared: Arc<Shared>, request: Buffer) -> Result<Buffer, Failure> {
    let (shard_id, order, is_chosen) = decode(&request).map_err(malformed)?;
    let slot = shared.find(shard_id).filter(|&slot| shared.slot(slot).is_held());
    let (answer, receiver) = oneshot::channel();
    shared.submit(Input::NewEpoch {
        slot: slot.ok_or_else(not_here)?,
        order,
        is_chosen,
        answer,
    })?;
    let result = receiver.await.map_err(|_| Failure::Error(status::STOPPED.into()))?;
    let taken = result.map_err(|error| Failure::Error(error.to_string()))?;
    Ok(encode(&taken.is_ready()).into())
}

pub(super) fn malformed<Cause>(_: Cause) -> Failure {
    Failure::Error(Malformed.to_string())
}

fn other_history() -> Failure {
    Failure::Error(
        "the shard's log lacks what this client or its token has seen, or that is too old to check; \
         disks may have gone back, so see `oncue shard status`; to go on without it, start a new \
         session or restart the gateway"
            .into(),
    )
}

fn not_here() -> Failure {
    Failure::NotHere(
        "the server holds no such shard; give it and the caller the same cluster's map".into(),
    )
}
