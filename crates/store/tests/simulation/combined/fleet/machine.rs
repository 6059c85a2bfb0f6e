//! A server of the fleet, apart from its replica: its copy of the map, its records and its roll
//! call. The rules are the product's. Only the threads and the calls between them are played here.

use std::rc::Rc;

use oncue_cache::rules::{
    Completeness, CopyStatus, Handovers, Recollection, Records, Roll, ShardRecord, Tenure,
};
use oncue_cache::{ServerEntry, ShardMap};
use oncue_store::{HandedEpochs, Latest, Time, Vouching};

use crate::server::Map;

/// One version of the map. Its first cache has the simulated shard, and no other.
pub(super) struct Version {
    pub(super) map: ShardMap,
    pub(super) digest: u64,
    pub(super) panel: Option<u64>,
    pub(super) recorders: Vec<usize>,
    pub(super) shard_id: u64,
    /// What it says of the shard, in the world's numbering of servers.
    pub(super) shard: Map,
}

impl Version {
    pub(super) fn new(map: ShardMap, shard: Map) -> Rc<Self> {
        let (digest, panel, recorders) = (map.digest(), map.stamped_panel(), map.recorders());
        let shard_id = map.shard_id(&map.caches[0], 0);
        Rc::new(Self { map, digest, panel, recorders, shard_id, shard })
    }

    pub(super) fn latest(&self) -> Latest {
        self.map.latest(&self.map.caches[0], 0)
    }

    pub(super) fn members(&self) -> impl Iterator<Item = &ServerEntry> + Clone {
        self.map.caches[0].shards[0].iter().map(|&index| &self.map.servers[index])
    }

    pub(super) fn newcomer(&self) -> Option<&ServerEntry> {
        self.map.caches[0].moves.get(&0).map(|entry| &self.map.servers[entry.to])
    }

    pub(super) fn entry(&self, name: &str) -> Option<&ServerEntry> {
        self.map.servers.iter().find(|it| it.name == name)
    }

    /// Whether this server records the shard.
    pub(super) fn charges(&self, name: &str) -> bool {
        self.recorders.iter().any(|&it| self.map.servers[it].name == name)
            && self.members().all(|it| it.name != name)
    }
}

/// What a power cut leaves.
#[derive(Clone)]
pub(super) struct Folder {
    pub(super) version: Rc<Version>,
    pub(super) records: Records,
    epochs: HandedEpochs,
    pub(super) has_lost_records: bool,
    pub(super) completeness: Completeness,
}

impl Folder {
    pub(super) fn empty(version: Rc<Version>) -> Self {
        let (records, epochs, completeness) = Default::default();
        Self { version, records, epochs, has_lost_records: true, completeness }
    }
}

pub(super) struct Process {
    pub(super) version: Rc<Version>,
    pub(super) records: Records,
    pub(super) vouching: Vouching,
    pub(super) handovers: Handovers,
    pub(super) roll: Roll,
    pub(super) roll_began_at: Time,
    /// It has yet to read the map where that lives.
    pub(super) is_by_copy: bool,
    pub(super) is_cleared: bool,
    pub(super) may_recover: bool,
}

pub(super) struct Machine {
    pub(super) entry: ServerEntry,
    pub(super) id: u32,
    pub(super) folder: Folder,
    pub(super) process: Option<Process>,
    /// Its replica's server in the world, with which it stops and starts.
    pub(super) replica: Option<usize>,
    /// That server's boot and start, when it was last seen running.
    pub(super) life: (u64, u64),
    pub(super) is_disk_full: bool,
    /// It reads no new map.
    pub(super) lags: bool,
    /// An old copy of the map, which it takes for the latest.
    pub(super) own_file: Option<Rc<Version>>,
    /// Machines reach only those on their side of a partition.
    pub(super) is_cut_off: bool,
}

impl Machine {
    pub(super) fn new(entry: ServerEntry, version: Rc<Version>) -> Self {
        let (id, folder) = (entry.id(), Folder::empty(version));
        let (process, replica, life, is_disk_full, lags, own_file, is_cut_off) = Default::default();
        Self { entry, id, folder, process, replica, life, is_disk_full, lags, own_file, is_cut_off }
    }

    pub(super) fn start(&mut self, now: Time) {
        if self.process.is_none() {
            let Folder { version, records, epochs, .. } = self.folder.clone();
            self.process = Some(Process {
                version: Rc::clone(&version),
                records,
                vouching: Vouching::new(epochs),
                handovers: Handovers::default(),
                roll: Roll::default(),
                roll_began_at: now,
                is_by_copy: true,
                is_cleared: false,
                may_recover: false,
            });
            self.follow(version);
        }
    }

    pub(super) fn power_off(&mut self) {
        self.process = None;
        if self.folder.completeness == Completeness::Complete {
            self.folder.completeness = Completeness::BeforeReboot;
        }
    }

    /// Takes the map from where it lives. Returns whether that was news.
    pub(super) fn read_map(&mut self, version: &Rc<Version>, now: Time) -> bool {
        let Some(process) = &mut self.process else { return false };
        if std::mem::take(&mut process.is_by_copy) {
            (process.roll, process.roll_began_at) = (Roll::default(), now);
        } else if Rc::ptr_eq(version, &process.version) {
            return false;
        }
        self.follow(Rc::clone(version));
        true
    }

    fn follow(&mut self, version: Rc<Version>) {
        let (name, process) = (&self.entry.name, self.process.as_mut().unwrap());
        process.roll.follow(name, &version.map, version.digest);
        process.records.panels.follow(&version.map);
        Tenure::follow(
            &mut process.records.tenure,
            version.panel.filter(|_| version.charges(name)),
        );
        process.handovers.follow(&version.map, name, process.records.tenure.as_ref());
        process.version = version;
    }

    pub(super) fn save(&mut self) {
        let Some(process) = self.process.as_mut().filter(|_| !self.is_disk_full) else { return };
        let (save, folder) = (process.vouching.begin_save(), &mut self.folder);
        folder.has_lost_records &= !process.records.has(process.version.shard_id);
        (folder.version, folder.records) = (Rc::clone(&process.version), process.records.clone());
        folder.epochs.clone_from(&save.epochs);
        process.vouching.end_save(save);
    }

    /// The panel that its maps in use and on disk both have.
    pub(super) fn saved_panel(&self) -> Option<u64> {
        self.process.as_ref()?.version.panel.filter(|&it| Some(it) == self.folder.version.panel)
    }

    /// What it tells of the shard, if its replica knows `own` and may be a member.
    pub(super) fn record(&self, own: Option<Latest>, is_member: bool) -> ShardRecord {
        let Process { version, records, vouching, .. } = self.process.as_ref().unwrap();
        let latest = own.map_or(version.latest(), |it| it.merge(version.latest()));
        records.of_shard(version.shard_id, vouching.latest(version.shard_id, latest), is_member)
    }

    pub(super) fn recall(&self, is_member: bool) -> Recollection {
        let Process { version, records, .. } = self.process.as_ref().unwrap();
        let in_use = version.panel.map(|it| (it, version.map.version));
        records.recall([version.shard_id].into_iter(), self.folder.has_lost_records, in_use, |_| {
            is_member
        })
    }

    /// `known` is all that it knows of the shard.
    pub(super) fn copy_status(&self, known: Latest) -> CopyStatus {
        let version = &self.process.as_ref().unwrap().version;
        let digest = (!known.is_news_to(version.latest())).then_some(version.digest);
        let completeness = match self.folder.completeness {
            Completeness::BeforeReboot if !version.map.has_format_13() => Completeness::Incomplete,
            completeness => completeness,
        };
        CopyStatus { digest, completeness }
    }
}
