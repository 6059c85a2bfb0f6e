//! The servers outside the shard, which record it and give it warrants by the product's own rules.
//!
//! Each server has its own copy of the map, of any age. So they differ on who the recorders are,
//! and on whether the cluster has been upgraded.

use std::collections::BTreeSet;

use oncue_store::{
    Epoch, HandedEpochs, Latest, Time, Vouching, WarrantNeed, Withheld, warrant_quorum,
};
use rand::prelude::*;

use crate::server::Server;
use crate::steward::Steward;
use crate::world::World;

pub(crate) const OUTSIDERS: usize = 8;
const RACKS: usize = 3;
const ROUND_MS: u128 = 800;
const CALL_MS: u128 = 200;

/// What one version of the map says of the outsiders.
#[derive(Clone, Debug)]
pub(crate) struct Layout {
    pub(crate) is_upgraded: bool,
    pub(crate) recorders: Vec<usize>,
    active_servers: usize,
}

/// What a power cut leaves.
#[derive(Clone, Default)]
struct Folder {
    steward: Steward,
    epochs: HandedEpochs,
    /// Its copy of the map.
    layout: usize,
    in_map: Latest,
}

#[derive(Default)]
pub(crate) struct Outsider {
    folder: Folder,
    /// It has heard every server agree with its map, and has not rebooted since.
    is_complete: bool,
    process: Option<(Steward, Vouching)>,
    copies: Vec<Folder>,
    is_disk_full: bool,
    /// The shard's servers that it does not reach.
    pub(crate) cut_from: BTreeSet<usize>,
}

pub(crate) struct Recorders {
    pub(crate) outsiders: Vec<Outsider>,
    /// Every version.
    layouts: Vec<Layout>,
    /// By server of the shard, the version that it has. One that is new has the first.
    versions: Vec<usize>,
    pub(crate) warrants: u64,
}

impl Outsider {
    fn start(&mut self) {
        let Folder { steward, epochs, .. } = self.folder.clone();
        self.process.get_or_insert((steward, Vouching::new(epochs)));
    }

    /// Starts it, and makes room on its disk.
    pub(crate) fn revive(&mut self) {
        self.is_disk_full = false;
        self.start();
    }

    /// Returns whether its disk has the epoch, if it runs.
    pub(crate) fn take_epoch(&mut self, epoch: Epoch) -> Option<bool> {
        Some(self.process.as_mut()?.1.take_epoch(0, epoch))
    }

    fn latest(&self) -> Option<Latest> {
        let (steward, vouching) = self.process.as_ref()?;
        let epoch = steward.record.map(|it| it.epoch).unwrap_or_default();
        Some(vouching.latest(0, self.folder.in_map.merge(Latest { epoch, ..Latest::default() })))
    }

    fn reaches(&self, server: &Server, now: Time) -> bool {
        let is_awake = server.process.is_some() && now >= server.paused_until;
        self.process.is_some()
            && is_awake
            && !self.cut_from.contains(&(server.member.server as usize))
    }

    fn make_round(&mut self, servers: &mut [Server], now: Time) {
        let Some(known) = self.latest() else { return };
        let members = known.roster.members[..servers[0].replicas].iter().map(|it| it.server);
        let mut agreeing = 0;
        for server in servers.iter_mut() {
            let id = server.member.server;
            if !self.reaches(server, now) || !members.clone().any(|it| it == id) {
                continue;
            }
            let (steward, vouching) = self.process.as_mut().unwrap();
            let replica = &mut server.process.as_mut().unwrap().replica;
            let status = replica.status(now + server.clock_offset);
            let theirs = Latest { roster: status.roster, epoch: status.latest_epoch };
            replica.hear_of(known);
            steward.call(server, now);
            vouching.note_answer(id, now);
            if !theirs.is_news_to(known) {
                vouching.note_agreement((0, known.epoch), id, members.clone());
            }
            agreeing += usize::from(theirs == self.folder.in_map);
        }
        self.is_complete |= agreeing == members.len() && !self.is_disk_full;
        self.process.as_mut().unwrap().1.end_round(now);
    }

    fn save(&mut self) {
        if let Some((steward, vouching)) = self.process.as_mut().filter(|_| !self.is_disk_full) {
            let save = vouching.begin_save();
            (self.folder.steward, self.folder.epochs) = (steward.clone(), save.epochs.clone());
            vouching.end_save(save);
        }
    }

    fn judge(&self, asker: u32, now: Time) -> Option<Result<(), Withheld>> {
        Some(self.process.as_ref()?.1.judge(
            (0, self.latest()?.epoch),
            asker,
            self.is_complete,
            now,
        ))
    }

    /// Reboots it on a folder, and a map, from any earlier time.
    pub(crate) fn put_back(&mut self, random: &mut StdRng) {
        self.folder = self.copies.choose(random).unwrap().clone();
        if random.random() {
            (self.folder.steward, self.folder.epochs) = Default::default();
        }
        (self.process, self.is_complete) = (None, false);
        self.start();
    }
}

impl Recorders {
    pub(crate) fn new(world: &World, random: &mut StdRng) -> Self {
        let outsiders = Vec::from_iter((0..OUTSIDERS).map(|_| Outsider::default()));
        let mut all = Self { outsiders, layouts: Vec::new(), versions: Vec::new(), warrants: 0 };
        all.change_layout(random.random_bool(0.6), random);
        for index in 0..OUTSIDERS {
            all.tell_outsider(index, world);
            let outsider = &mut all.outsiders[index];
            outsider.copies.push(outsider.folder.clone());
            outsider.start();
        }
        all
    }

    pub(crate) fn layout(&self) -> &Layout {
        self.layouts.last().unwrap()
    }

    pub(crate) fn change_layout(&mut self, is_upgraded: bool, random: &mut StdRng) {
        let active_servers = *[4, 5, 12, 24].choose(random).unwrap();
        let count = random.random_range(3..=6).min(active_servers - 3);
        // Those that follow each other are in different racks.
        let first = random.random_range(0..=OUTSIDERS - count);
        let recorders = (first..first + count).collect();
        self.layouts.push(Layout { is_upgraded, recorders, active_servers });
    }

    fn tell_outsider(&mut self, index: usize, world: &World) {
        let epoch = world.servers.iter().map(|it| it.epoch).max().unwrap();
        let folder = &mut self.outsiders[index].folder;
        (folder.layout, folder.in_map) =
            (self.layouts.len() - 1, Latest { roster: world.roster, epoch });
    }

    pub(crate) fn tell_server(&mut self, index: usize) {
        self.versions.resize(self.versions.len().max(index + 1), 0);
        self.versions[index] = self.layouts.len() - 1;
    }

    pub(crate) fn layout_of(&self, server: usize) -> &Layout {
        &self.layouts[self.versions.get(server).copied().unwrap_or(0)]
    }

    /// One fault or remedy. Unless it `may_tell`, no outsider gets a later map.
    pub(crate) fn strike(&mut self, world: &World, may_tell: bool, random: &mut StdRng) {
        let (index, server) =
            (random.random_range(0..OUTSIDERS), random.random_range(0..world.servers.len()));
        let outsider = &mut self.outsiders[index];
        match random.random_range(0..16) {
            0 => outsider.process = None,
            1 => (outsider.process, outsider.is_complete) = (None, false),
            2 | 3 => outsider.put_back(random),
            4 => outsider.copies.push(outsider.folder.clone()),
            5 => outsider.is_disk_full ^= true,
            6 => drop(outsider.cut_from.insert(server)),
            7 => self.lose_rack(index),
            8..=10 => self.outsiders.iter_mut().for_each(Outsider::start),
            _ if !may_tell => {}
            11 => self.change_layout(self.layout().is_upgraded || random.random(), random),
            12 => self.tell_outsider(index, world),
            13 => self.tell_server(server),
            _ => self.heal(world),
        }
    }

    pub(crate) fn lose_rack(&mut self, rack: usize) {
        for outsider in self.outsiders.iter_mut().skip(rack % RACKS).step_by(RACKS) {
            (outsider.process, outsider.is_complete) = (None, false);
        }
    }

    /// Starts all, gives them room, and makes them reach every server. Their maps stay.
    pub(crate) fn mend(&mut self) {
        for outsider in &mut self.outsiders {
            outsider.cut_from.clear();
            outsider.revive();
        }
    }

    pub(crate) fn heal(&mut self, world: &World) {
        self.mend();
        (0..OUTSIDERS).for_each(|index| self.tell_outsider(index, world));
        (0..world.servers.len()).for_each(|index| self.tell_server(index));
    }

    pub(crate) fn step(&mut self, servers: &mut [Server], now: Time) {
        let is_due = |index: usize, period_ms| {
            (now.as_millis() + 97 * index as u128).is_multiple_of(period_ms)
        };
        for index in 0..OUTSIDERS {
            let outsider = &mut self.outsiders[index];
            if is_due(index, CALL_MS) {
                outsider.save();
            }
            if is_due(index, ROUND_MS)
                && self.layouts[outsider.folder.layout].recorders.contains(&index)
            {
                outsider.make_round(servers, now);
                self.catch_up_with_others(index, now);
            }
        }
        for (index, server) in servers.iter_mut().enumerate() {
            let is_upgraded = self.layout_of(index).is_upgraded;
            server.need_warrants(
                [WarrantNeed::AfterPauses, WarrantNeed::Always][is_upgraded as usize],
            );
            if is_due(index, CALL_MS) {
                self.ask(server, now);
            }
        }
    }

    fn catch_up_with_others(&mut self, index: usize, now: Time) {
        let Some(known) = self.outsiders[index].latest() else { return };
        let recorders = &self.layouts[self.outsiders[index].folder.layout].recorders;
        if recorders.iter().map(|&it| &self.outsiders[it]).any(|other| {
            other.judge(u32::MAX, now).is_some_and(|it| it != Err(Withheld::Unsure))
                && other.latest().is_some_and(|it| !it.is_news_to(known))
        }) {
            self.outsiders[index].process.as_mut().unwrap().1.catch_up((0, known.epoch));
        }
    }

    fn ask(&mut self, server: &mut Server, now: Time) {
        let (id, clock) = (server.member.server, now + server.clock_offset);
        if !server.process.as_ref().is_some_and(|it| it.replica.status(clock).wants_warrant) {
            return;
        }
        let Layout { is_upgraded, recorders, active_servers } = self.layout_of(id as usize);
        let mut given = 0;
        for outsider in recorders.iter().map(|&it| &self.outsiders[it]) {
            if outsider.reaches(server, now) {
                server.process.as_mut().unwrap().replica.hear_of(outsider.latest().unwrap());
                outsider.process.as_ref().unwrap().0.tell(server, false);
                given += usize::from(!is_upgraded || outsider.judge(id, now) == Some(Ok(())));
            }
        }
        if given >= warrant_quorum(recorders.len(), if *is_upgraded { *active_servers } else { 0 })
        {
            server.process.as_mut().unwrap().replica.take_warrant(clock);
            self.warrants += 1;
        }
    }
}
