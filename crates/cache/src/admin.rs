//! What an operator can ask of a server.

use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use oncue::{Buffer, Client, ErrorKind, Outcome, RawMethod};
use oncue_store::{
    Checkpoint, Disk, Epoch, Latest, NewEpoch, Problem, ReportReceipt, Roster, Withheld, decode,
    decode_record, encode,
};
use serde::{Deserialize, Serialize};

use crate::server::panels::PanelsSeen;
use crate::server::roll_call;
use crate::server::tenure::Tenure;
use crate::wire::{
    BEGIN_EPOCH, CHECK_ADMIN, COMPARE, DISK_ROOM, HAND_EPOCHS, NOTE_NEW, REACH, READ_COPIES,
    RESERVE, RESTORE_EXCESS, SET_ASIDE, SLOW_DISK, STATUS, WARRANT, WARRANTORS, call_error,
    decompress, undecodable,
};
use crate::{ServerEntry, ShardMap};

/// What keeps a replica from reads or writes, for programs. It is sent to operators, so add
/// variants at the end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub enum ReplicaState {
    /// Its server is of a release that does not tell, or that has more states than this one.
    #[default]
    Unknown,
    /// Nothing does.
    Serving,
    /// It has hit an internal error, and does nothing until it is loaded again.
    Stopped,
    /// Its server's map is a copy from before the shard was founded.
    UnfoundedMap,
    /// This does.
    Hindered(Problem),
}

/// How one replica is doing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// Its cache.
    pub cache: String,
    /// Its shard.
    pub shard: usize,
    /// Its [shard's id](crate::ShardMap::shard_id), which is another in another cluster's map.
    pub shard_id: u64,
    /// Its server.
    pub server: String,
    /// It is trusted and up to date, it answers reads, and its log is not blocked.
    pub ready: bool,
    /// It is the shard's leader.
    pub leads: bool,
    /// What its disk is known to be.
    pub disk: Disk,
    /// The epoch of its log. The default means that it has never been part of a shard.
    pub epoch: Epoch,
    /// The latest epoch that its server's map, or anyone else, has named.
    pub latest_epoch: Epoch,
    /// Its server's map names an epoch. Until then the replica serves no client.
    pub is_map_founded: bool,
    /// It is stopped, and stays so unless a server or a disk comes back, or an operator acts.
    pub needs_operator: bool,
    /// Another replica has a log that differs from its own, so neither is the more advanced.
    pub has_diverged: bool,
    /// The term and index of its last entry. Within an epoch, the greatest is the most advanced.
    pub log_end: (u64, u64),
    /// The numbers of the earliest and the latest epoch in which that entry may have been written.
    /// They differ only for an entry from disk format 11.
    pub written_in: (u32, u32),
    /// The first index from which it can still send entries.
    pub log_start: u64,
    /// The index of the last entry that it applied.
    pub applied: u64,
    /// Entries that are known to be committed, and that it has not applied.
    pub lag: u64,
    /// How far it has come with a snapshot: the chunks received, plus those written to disk.
    pub snapshot_chunks: u64,
    /// How many keys it holds.
    pub keys: u64,
    /// What its keys and values take, overhead included.
    pub memory_bytes: u64,
    /// What they may take: its part of its cache's quota, or less if it is volatile and its server
    /// is short of memory.
    pub quota_bytes: Option<u64>,
    /// Its cache is of that [class](crate::Class).
    pub is_volatile: bool,
    /// How many keys its shard has evicted in this epoch.
    pub evictions: u64,
    /// The latest roster that it knows.
    pub roster: Roster,
    /// That roster lists it. One that is moving in or out has no say, and answers nothing.
    pub is_member: bool,
    /// If it leads, the servers of the shard that it does not hear.
    pub unheard: Vec<String>,
    /// It leads, and is filling the newcomer of a move.
    pub is_filling: bool,
    /// What keeps it from reads or writes, and what to do about that.
    pub problem: Option<String>,
    /// The same as a code. It travels apart, since an earlier release expects no more fields here.
    #[serde(skip)]
    pub state: ReplicaState,
}

impl ReplicaStatus {
    /// Its epoch, and the term and index of its last entry.
    pub fn last_entry(&self) -> (Epoch, u64, u64) {
        (self.epoch, self.log_end.0, self.log_end.1)
    }

    /// How far it knows its shard to have moved on.
    pub fn latest(&self) -> Latest {
        Latest { roster: self.roster, epoch: self.latest_epoch }
    }

    /// Whether it has hit an internal error, and does nothing until it is loaded again.
    pub fn has_stopped(&self) -> bool {
        self.state == ReplicaState::Stopped
    }
}

impl fmt::Display for ReplicaStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { cache, shard, server, keys, log_end: (term, index), .. } = self;
        let role = match (self.ready, self.leads) {
            (false, _) => "not ready",
            (true, true) => "leader",
            (true, false) => "follower",
        };
        let disk = match self.disk {
            Disk::Whole => "",
            Disk::Empty => ", disk was empty",
            Disk::Damaged => ", disk was damaged or old",
        };
        write!(formatter, "{cache}/{shard} on {server}: {role}, {keys} keys")?;
        write!(
            formatter,
            ", log ends at epoch {} term {term} index {index}{disk}",
            self.epoch.number
        )?;
        self.problem.iter().try_for_each(|problem| write!(formatter, "; {problem}"))
    }
}

/// What a server can take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacity {
    /// The most that its replicas' keys and values may take.
    pub memory_limit_bytes: u64,
    /// Its disk is not full, and its log is not blocked.
    pub has_disk_room: bool,
    /// It has been told to stop.
    pub is_stopping: bool,
    /// Somebody has just [asked whether it can stop](reserve), and may be about to stop it.
    pub is_reserved: bool,
    /// The [digest](ShardMap::digest) of the copy of the map in its data folder.
    pub saved_map_digest: Option<u64>,
    /// The newest [format](ShardMap::format()) that its release reads.
    pub newest_format: u32,
}

/// How a server does as a recorder, or would. It tells of troubles that have lasted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recording {
    /// Its disk takes no records, so it gives no warrant.
    pub cannot_save: bool,
    /// The [ids](ServerEntry::id) of the servers that do not answer its calls.
    pub unheard: Vec<u32>,
    /// The ids of the shards on which it has caught up, in order, unless it has on all.
    pub sure_only_of: Option<Vec<u64>>,
    /// Its disk has yet to get a record of each shard, so a power cut would leave it none.
    pub lacks_records: bool,
    /// The ids of the servers whose recent answers it has saved, unless that is all. This alone is
    /// of the moment, since a new recorder has had no time for a trouble to last.
    pub records_only: Option<Vec<u32>>,
}

impl Recording {
    /// Whether it has caught up on the shard with this [id](ShardMap::shard_id).
    pub fn is_sure_of(&self, shard_id: u64) -> bool {
        self.sure_only_of.as_ref().is_none_or(|ids| ids.binary_search(&shard_id).is_ok())
    }
}

/// The map that a server has last read, whether or not it could use it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapSeen {
    /// It takes only a higher one.
    pub version: u64,
    /// Tells its file from a copy: the inode, and when that last changed, in seconds and
    /// nanoseconds. `None` if the map lives in etcd.
    pub file: Option<(u64, i64, i64)>,
}

/// Who a server says that it is. An address may have gone to a server of another cluster, or to one
/// that is left over from an earlier founding, and both have the same secret and the same names.
#[derive(Serialize, Deserialize)]
pub(crate) struct Nameplate {
    pub(crate) cluster: String,
    pub(crate) server: String,
    /// Of the first shard of each cache, since a server may have no replicas.
    pub(crate) epochs: Vec<(String, Epoch)>,
    pub(crate) map_seen: Option<MapSeen>,
}

impl Nameplate {
    /// Fails, with what it is instead, unless it is the server that `map` calls `name`.
    fn check(&self, replicas: &[ReplicaStatus], map: &ShardMap, name: &str) -> Result<(), String> {
        let Self { cluster, server, epochs, .. } = self;
        if (cluster.as_str(), server.as_str()) != (&map.cluster, name) {
            return Err(format!("{server} of the cluster {cluster}"));
        }
        let of_replicas = replicas.iter().map(|it| (&it.cache, it.shard, it.latest_epoch));
        let mut all = epochs.iter().map(|(cache, epoch)| (cache, 0, *epoch)).chain(of_replicas);
        if all.any(|(cache, shard, epoch)| {
            map.cache(cache).is_ok_and(|cache| cache.epoch(shard).is_foreign_to(epoch))
        }) {
            return Err("a server of another founding of this cluster".into());
        }
        let splits_otherwise = |it: &ReplicaStatus| {
            map.cache(&it.cache).is_ok_and(|cache| map.shard_id(cache, it.shard) != it.shard_id)
        };
        match replicas.iter().any(splits_otherwise) {
            true => Err("a server whose map has another number of shards".into()),
            false => Ok(()),
        }
    }
}

/// The status of every replica on whichever server has this address. To act on it, use [`report`].
pub async fn status(client: &Client, server: SocketAddr) -> Outcome<Vec<ReplicaStatus>> {
    ask_status(client, server).await.and_then(|(_, replicas, ..)| Ok(replicas))
}

/// The status of every replica on one of a map's servers, what the server itself can take, the
/// names of the caches that it started with, the map that it has read, and how it does as a
/// recorder. It is an error if anyone else answers at that address.
pub async fn report(
    client: &Client,
    map: &ShardMap,
    server: &ServerEntry,
) -> Outcome<(Vec<ReplicaStatus>, Capacity, Vec<String>, Option<MapSeen>, Option<Recording>)> {
    ask_status(client, server.address).await.and_then(
        |(nameplate, replicas, capacity, recording)| {
            let stranger = |who| {
                let advice = "stop that one, or correct the map";
                call_error(ErrorKind::Service, format!("its address is taken by {who}; {advice}"))
            };
            nameplate.check(&replicas, map, &server.name).map_err(stranger)?;
            let caches = nameplate.epochs.into_iter().map(|(cache, _)| cache).collect();
            Ok((replicas, capacity, caches, nameplate.map_seen, recording))
        },
    )
}

/// The status of every read copy on a server. Ask only in a cluster of format 13 or later.
pub async fn read_copies(
    client: &Client,
    server: SocketAddr,
) -> Outcome<Vec<crate::ReadCopyStatus>> {
    let outcome = call(client, server, READ_COPIES, &[]).await;
    outcome.and_then(|response| decode(&decompress(&response)?).map_err(|_| undecodable()))
}

/// How much of a server's disk its snapshots and more log could take, if it shed all that it has.
pub async fn usable_disk_bytes(client: &Client, server: SocketAddr) -> Outcome<u64> {
    let outcome = call(client, server, DISK_ROOM, &[]).await;
    outcome.and_then(|response| decode(&response).map_err(|_| undecodable()))
}

/// By how much a server, as a shard's leader, lets restored keys pass the memory limit.
pub async fn restore_excess_bytes(client: &Client, server: SocketAddr) -> Outcome<u64> {
    let outcome = call(client, server, RESTORE_EXCESS, &[]).await;
    outcome.and_then(|response| decode(&response).map_err(|_| undecodable()))
}

/// How a server's disk has done within the last few seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpeed {
    /// A flush has stalled.
    pub has_stalled: bool,
    /// What a save with its stamp has usually taken, if there was any. Earlier releases do not say.
    #[serde(default)]
    pub save_time: Option<std::time::Duration>,
}

/// Asks a server how its disk has done.
pub async fn disk_speed(client: &Client, server: SocketAddr) -> Outcome<DiskSpeed> {
    let outcome = call(client, server, SLOW_DISK, &[]).await;
    outcome.and_then(|response| oncue_store::decode_record(&response).map_err(|_| undecodable()))
}

/// Somebody outside a server's shards who has told it that they were not overruled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warrantor {
    /// Its name, or `None` for etcd.
    pub recorder: Option<String>,
    /// The [ids](crate::ShardMap::shard_id) of the shards that it spoke for.
    pub shard_ids: Vec<u64>,
}

/// Those whom a server has asked for warrants within `age`, and who gave some. The call has it ask
/// them all, so repeat it.
pub async fn warrantors(
    client: &Client,
    server: SocketAddr,
    age: Duration,
) -> Outcome<Vec<Warrantor>> {
    let outcome = call(client, server, WARRANTORS, &encode(&age)).await;
    outcome.and_then(|response| decode(&response).map_err(|_| undecodable()))
}

/// Fails with [`ErrorKind::Denied`] unless the caller has `admin` access to a cache or a service.
pub async fn check_admin(client: &Client, server: SocketAddr, service: &str) -> Outcome<()> {
    call(client, server, CHECK_ADMIN, &encode(&service)).await.and_then(|_| Ok(()))
}

/// What a replica left in its server's `set-aside/` when its shard moved away.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetAside {
    /// Its [shard's id](crate::ShardMap::shard_id).
    pub shard_id: u64,
    /// Where it is, on that server.
    pub path: String,
    /// The [position](Epoch::position) of its last entry, or 0 if some of it is missing.
    pub position: u64,
}

/// A server's most advanced such copy of each of these shards. It reads them, which takes time.
pub async fn set_aside(
    client: &Client,
    server: SocketAddr,
    shard_ids: &[u64],
) -> Outcome<Vec<SetAside>> {
    let outcome = call(client, server, SET_ASIDE, &encode(&shard_ids)).await;
    outcome.and_then(|response| decode(&response).map_err(|_| undecodable()))
}

type Status = (Nameplate, Vec<ReplicaStatus>, Capacity, Option<Recording>);

async fn ask_status(client: &Client, server: SocketAddr) -> Outcome<Status> {
    let outcome = call(client, server, STATUS, &[]).await;
    outcome.and_then(|response| decode_status(&decompress(&response)?).ok_or_else(undecodable))
}

/// A server's answer to [`status`].
#[derive(Serialize, Deserialize)]
struct StatusAnswer {
    nameplate: Nameplate,
    replicas: Vec<ReplicaStatus>,
    capacity: Capacity,
    /// Each is encoded by itself, so one of a later release spoils no other.
    #[serde(default)]
    states: Vec<Vec<u8>>,
    #[serde(default)]
    recording: Option<Recording>,
}

pub(crate) fn encode_status(
    nameplate: Nameplate,
    replicas: Vec<ReplicaStatus>,
    capacity: Capacity,
    recording: Recording,
) -> Vec<u8> {
    let states = replicas.iter().map(|it| encode(&it.state)).collect();
    encode(&StatusAnswer { nameplate, replicas, capacity, states, recording: Some(recording) })
}

fn decode_status(bytes: &[u8]) -> Option<Status> {
    let StatusAnswer { nameplate, mut replicas, capacity, states, recording } =
        decode_record(bytes).ok()?;
    for (replica, state) in replicas.iter_mut().zip(states) {
        replica.state = decode(&state).unwrap_or_default();
    }
    Some((nameplate, replicas, capacity, recording))
}

/// Tells a server of `cluster` how far some shards have moved on, each by
/// [its id](crate::ShardMap::shard_id). Its replicas take whatever is news to them, and it answers
/// with whatever is news to the caller. Anyone else at its address takes nothing, and fails the
/// call.
pub async fn compare(
    client: &Client,
    cluster: &str,
    server: &ServerEntry,
    shards: &[(u64, Latest)],
) -> Outcome<Vec<(u64, Latest)>> {
    let shards = shards.iter().map(|&(shard_id, latest)| (shard_id, latest.into())).collect();
    let outcome =
        exchange(client, cluster, server, &Exchange { shards, ..Exchange::default() }).await;
    outcome.and_then(|it| Ok(it.news.iter().map(|(id, record)| (*id, record.latest)).collect()))
}

/// How far a server knows a shard to have come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[doc(hidden)]
pub struct ShardRecord {
    /// Its roster and epoch.
    pub latest: Latest,
    /// The last entry that it has recorded, if it is outside the shard.
    pub committed: Option<Checkpoint>,
}

/// Whether an answer has no later epoch or roster of a shard than the question had. No map names
/// the first epoch of an imported shard.
#[doc(hidden)]
pub fn agrees(&(shard_id, asked): &(u64, ShardRecord), news: &[(u64, ShardRecord)]) -> bool {
    let known = Latest { epoch: asked.latest.epoch.max(Epoch::FIRST), ..asked.latest };
    let is_later = |it: Latest| it.epoch > known.epoch || it.roster.version > known.roster.version;
    !news.iter().any(|(id, record)| *id == shard_id && is_later(record.latest))
}

impl From<Latest> for ShardRecord {
    fn from(latest: Latest) -> Self {
        Self { latest, committed: None }
    }
}

/// What the server that begins an [`exchange`] says.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Exchange {
    /// By shard id.
    pub(crate) shards: Vec<(u64, ShardRecord)>,
    /// A recorder asks for a report by handing back the receipt of the last one.
    pub(crate) receipt: Option<ReportReceipt>,
    pub(crate) roll_call: Option<roll_call::Question>,
}

/// The answer to an [`Exchange`]. Its lists are by shard id. Add fields at the end, where an
/// earlier release ignores them.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Exchanged {
    /// The records that are news to the caller.
    pub(crate) news: Vec<(u64, ShardRecord)>,
    /// A receipt, and the last entry of each ready replica whose log continues the caller's record.
    pub(crate) report: Option<(ReportReceipt, Vec<(u64, Checkpoint)>)>,
    pub(crate) roll_call: Option<roll_call::Answer>,
    /// For a roll call, the ids of the caller's shards whose records the answering server has lost.
    pub(crate) lost_records: Vec<u64>,
    /// The ids of the caller's shards of which it may have missed or forgotten a new epoch. It is
    /// never `None`, but `0d5881fc` sends and expects the tag of an `Option`.
    pub(crate) unsure_of: Option<Vec<u64>>,
    /// For a roll call, a recorder's handovers of the caller's shards.
    #[serde(default)]
    pub(crate) tenure: Option<Tenure>,
    /// With a report, the panel that the maps in use and on disk both had before it was made.
    #[serde(default)]
    pub(crate) panel: Option<u64>,
    /// For a roll call.
    #[serde(default)]
    pub(crate) panels: PanelsSeen,
    /// It leaves out the shards that have used too few to matter.
    #[serde(default)]
    pub(crate) versions: Vec<(u64, VersionsUsed)>,
}

/// The highest version that a server knows a shard to have given a value, or zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionsUsed {
    /// In the log of its own replica.
    pub by_replica: u64,
    /// In any log that it has recorded.
    pub recorded: u64,
}

/// What a server of `cluster` knows of these shards' versions, by [shard
/// id](crate::ShardMap::shard_id). It leaves out those that any new epoch would skip.
pub async fn versions_used(
    client: &Client,
    (cluster, server): (&str, &ServerEntry),
    shard_ids: &[u64],
) -> Outcome<Vec<(u64, VersionsUsed)>> {
    let shards = shard_ids.iter().map(|&id| (id, Latest::default().into())).collect();
    let request = Exchange { shards, ..Exchange::default() };
    exchange(client, cluster, server, &request).await.and_then(|it| Ok(it.versions))
}

/// [`compare`], with the entries that stewards record too.
pub(crate) async fn exchange(
    client: &Client,
    cluster: &str,
    server: &ServerEntry,
    request: &Exchange,
) -> Outcome<Exchanged> {
    let request = encode(&((cluster, &server.name), request));
    let outcome = call(client, server.address, COMPARE, &request).await;
    outcome.and_then(|response| decode_record(&response).map_err(|_| undecodable()))
}

/// A recorder's answer to a question for warrants.
#[derive(Serialize, Deserialize)]
pub(crate) struct Vouched {
    /// By shard id, the records that are news to the caller.
    pub(crate) news: Vec<(u64, ShardRecord)>,
    /// For each shard, in the order of the question.
    pub(crate) verdicts: Vec<Result<(), Withheld>>,
}

/// Asks a recorder for a warrant for each of these shards, for the server with the id `asker`.
pub(crate) async fn ask_for_warrants(
    client: &Client,
    (cluster, server): (&str, &ServerEntry),
    asker: u32,
    shards: &[(u64, ShardRecord)],
) -> Outcome<Vouched> {
    let request = encode(&((cluster, &server.name), (asker, shards)));
    let outcome = call(client, server.address, WARRANT, &request).await;
    outcome.and_then(|response| decode_record(&response).map_err(|_| undecodable()))
}

/// Tells a server of `cluster` of epochs that are about to begin, by [shard
/// id](crate::ShardMap::shard_id). From then on it stops each replica of an earlier one that it
/// hears. Returns whether it has them on its disk yet. Repeat the call until it has.
pub async fn hand_epochs(
    client: &Client,
    (cluster, server): (&str, &ServerEntry),
    epochs: &[(u64, Epoch)],
) -> Outcome<bool> {
    let request = encode(&((cluster, &server.name), epochs));
    let outcome = call(client, server.address, HAND_EPOCHS, &request).await;
    outcome.and_then(|response| decode(&response).map_err(|_| undecodable()))
}

/// Has a server of `cluster` call the servers with these names, and returns those that answered it
/// within `time`. That must leave room for this call's own way.
pub async fn reach(
    client: &Client,
    (cluster, server): (&str, &ServerEntry),
    peers: &[&str],
    time: Duration,
) -> Outcome<Vec<String>> {
    let request = encode(&((cluster, &server.name), (peers, time)));
    let outcome = call(client, server.address, REACH, &request).await;
    outcome.and_then(|response| decode(&response).map_err(|_| undecodable()))
}

/// Tells a server of `cluster` that no shard has ever had data, so its empty folder has lost no
/// records. Returns whether it has that on its disk yet. Repeat the call until it has.
pub async fn note_new_cluster(
    client: &Client,
    cluster: &str,
    server: &ServerEntry,
) -> Outcome<bool> {
    let request = encode(&((cluster, &server.name), ()));
    let outcome = call(client, server.address, NOTE_NEW, &request).await;
    outcome.and_then(|response| decode(&response).map_err(|_| undecodable()))
}

/// How long a server stays reserved. That is time enough to send it a signal.
pub const RESERVATION_TIME: Duration = Duration::from_secs(10);

/// What [`reserve`] changed, for [`release`] to undo.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Receipt {
    pub(crate) before: Option<(u64, u64)>,
    pub(crate) after: (u64, u64),
}

/// Has a server of `cluster` report that it may be about to stop. That ends after
/// [`RESERVATION_TIME`], or when it restarts. It declines for a while, with `None`, if it has been
/// reserved for long and has not stopped. It denies a caller whose release is too old for its map.
pub async fn reserve(
    client: &Client,
    cluster: &str,
    server: &ServerEntry,
) -> Outcome<Option<Receipt>> {
    let request = encode(&((cluster, &server.name), None::<Receipt>, crate::newest_format()));
    let outcome = call(client, server.address, RESERVE, &request).await;
    outcome.and_then(|response| decode(&response).map_err(|_| undecodable()))
}

/// Undoes one [`reserve`], and nobody else's.
pub async fn release(
    client: &Client,
    cluster: &str,
    server: &ServerEntry,
    receipt: Receipt,
) -> Outcome<()> {
    let request = encode(&((cluster, &server.name), Some(receipt)));
    call(client, server.address, RESERVE, &request).await.and_then(|_| Ok(()))
}

/// Makes a server's replica the start of a new epoch of its shard, so **writes that only the other
/// replicas had are lost to the shard**. The epoch must have been taken from the map first, as
/// `oncue_fleet::epochs` does. Returns whether it has begun. If not, it is writing a snapshot, so
/// repeat the call.
pub async fn begin_epoch(
    client: &Client,
    server: SocketAddr,
    shard_id: u64,
    order: NewEpoch,
) -> Outcome<bool> {
    let outcome = call(client, server, BEGIN_EPOCH, &encode(&(shard_id, order, true))).await;
    outcome.and_then(|response| Ok(matches!(decode(&response), Ok(true))))
}

/// Stops a server's replica until it can join a new epoch, which another replica is about to begin.
/// Returns whether the replica has that on its disk yet. Repeat the call until it has.
pub async fn await_epoch(
    client: &Client,
    server: SocketAddr,
    shard_id: u64,
    order: NewEpoch,
) -> Outcome<bool> {
    let outcome = call(client, server, BEGIN_EPOCH, &encode(&(shard_id, order, false))).await;
    outcome.and_then(|response| Ok(matches!(decode(&response), Ok(true))))
}

pub(crate) async fn call(
    client: &Client,
    server: SocketAddr,
    method: RawMethod,
    request: &[u8],
) -> Outcome<Buffer> {
    match client.shard(&[server]) {
        Ok(shard) => client.with_top_rank().call(&shard, method, request.into()).await,
        Err(error) => Outcome::Response(Err(call_error(ErrorKind::Service, error))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_status_passes_between_this_release_and_one_without_states() {
        // All of its fields are 0, false or empty.
        let replica: ReplicaStatus = decode(&[0; 64]).unwrap();
        let state = ReplicaState::Hindered(Problem::Unwarranted(vec![2]));
        let replicas = vec![ReplicaStatus { state, ..replica.clone() }];
        let (nameplate, capacity) = decode(&[0; 16]).unwrap();
        let new = encode_status(nameplate, replicas.clone(), capacity, Recording::default());
        assert_eq!(decode_status(&new).unwrap().1, replicas);

        let old: (Nameplate, Vec<ReplicaStatus>, Capacity) = decode(&new).unwrap();
        assert_eq!(decode_status(&encode(&old)).unwrap().1, std::slice::from_ref(&replica));
        let later = encode(&(old, vec![vec![100u8]]));
        assert_eq!(decode_status(&later).unwrap().1, [replica]);
    }
}
