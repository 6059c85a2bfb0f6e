//! Which process gets which of this machine's cores.

use crate::node::{CoreSpec, FAR_SERVERS, SHARED_CORE_WAIT_MAX};
use crate::plan::{REPLICAS, Size};
use crate::workload::Workload;

const CLUSTER_SERVER_CORES: usize = 2;
const CLUSTER_SERVERS_DEFAULT: usize = 8;
/// A page costs its builder a millisecond of CPU, which a full-size one spreads over 16 cores.
const BUILDER_CORES: usize = 6;
/// These are shared with the servers.
const VISITOR_CORES: usize = 3;
/// A slice cannot play more builders than fit its one block of addresses, beside an incast.
const SLICE_BUILDERS_MAX: usize = 15_000;
/// A second, with three replicas, at which a core is half busy.
const WRITES_A_SPARE_CORE: f64 = 14_000.0;
/// Those whose writes a slice's far servers make on a core, at `peak`.
const READ_COPIES_A_FAR_CORE: usize = 9;
/// A second, at which the builders are still on time.
const CALLS_A_BUILDER_CORE: f64 = 55_000.0;

/// The processes of a run. Hosts of replicas come first.
#[derive(Debug)]
pub(super) struct Layout {
    /// As `--on` names it.
    pub(super) rig: &'static str,
    pub(super) size: Size,
    pub(super) seats: Vec<Seat>,
    /// The part of the pages for those servers that its builders make.
    pub(super) page_share: f64,
    /// The kinds of event that were taken out of the workload.
    pub(super) skipped_events: Vec<&'static str>,
    /// For all that is not a polling thread: the run itself, and the store's logs and snapshots.
    pub(super) spare_cores: Vec<usize>,
    /// For a slice's far servers.
    far_cores: Vec<usize>,
    /// Where it falls short of what was asked.
    pub(super) notes: Vec<String>,
}

/// One process.
#[derive(Clone, Debug)]
pub(super) struct Seat {
    pub(super) cores: CoreSpec,
    pub(super) holds_replicas: bool,
    /// Its part of the page rate, against the other seats'.
    pub(super) page_weight: usize,
    /// Hosts that it plays, to build those pages. With none, it builds them as itself.
    pub(super) builders: usize,
    pub(super) incast_senders: usize,
    /// Holders of read copies that it plays.
    pub(super) holders: usize,
    /// It stands for machines that no measured call waits for, so it keeps off the one disk and the
    /// spare cores.
    pub(super) is_far: bool,
    /// Servers that it plays, in place of being one.
    pub(super) played_servers: usize,
}

/// Hands out cores of their own if there are enough, and threads on shared ones if not.
struct Allotter(Option<Vec<usize>>);

impl Allotter {
    fn seat(&mut self, count: usize) -> Seat {
        let cores = match &mut self.0 {
            Some(free) => CoreSpec::Pinned(free.split_off(free.len() - count)),
            None => CoreSpec::Floating(count),
        };
        Seat {
            cores,
            holds_replicas: false,
            page_weight: 0,
            builders: 0,
            incast_senders: 0,
            holders: 0,
            is_far: false,
            played_servers: 0,
        }
    }
}

impl Seat {
    pub(super) fn makes_calls(&self) -> bool {
        self.page_weight + self.incast_senders > 0
    }
}

impl Layout {
    pub(super) fn slice(workload: &Workload, usable: &[usize]) -> Self {
        let (fleet, mut notes) = (&workload.fleet, Vec::new());
        let mut allotter = Allotter((usable.len() >= 4).then(|| usable.to_vec()));
        let cores = fleet.cores.min(usable.len() / 2).max(1);
        if cores < fleet.cores {
            notes.push(format!(
                "this machine has {} cores, so the server has {cores} and not {}; its load shrinks with them",
                usable.len(),
                fleet.cores
            ));
        }
        let builders = if fleet.builders == 0 { fleet.servers } else { fleet.builders };
        if fleet.builders == 0 {
            notes.push("a slice's server builds no pages; use --on cluster to measure that".into());
        }
        let server = Seat { holds_replicas: true, ..allotter.seat(cores) };
        let stand_in = Seat { holds_replicas: true, ..Allotter(None).seat(2) };
        let left = usable.len().saturating_sub(cores + (usable.len() / 10).max(1));
        let shards = workload.copies.map_or(1, usize::from);
        let holders = shards.saturating_sub(REPLICAS);
        // Many read copies spare the builders so many sends that they can do with fewer cores.
        let far_cores = workload.copies.map_or(0, |_| 1 + holders / READ_COPIES_A_FAR_CORE);
        let far_cores = allotter.seat(far_cores.min(left.saturating_sub(1))).cores;
        let left = left - far_cores.count();
        let for_writes = cores_for_writes(workload, cores, left);
        let crowd = Seat {
            page_weight: 1,
            builders: builders.min(SLICE_BUILDERS_MAX),
            incast_senders: workload.incast_senders(),
            holders,
            ..allotter.seat((left - for_writes).max(1))
        };
        let mut seats = vec![server, stand_in.clone(), stand_in];
        let far = Seat { holds_replicas: true, is_far: true, ..Allotter(None).seat(1) };
        seats.extend(workload.copies.iter().flat_map(|_| vec![far.clone(); FAR_SERVERS]));
        seats.push(crowd);
        let size = Size { servers: 1, shards, cores, whole_pages: false };
        Self {
            far_cores: far_cores.pinned().unwrap_or_default().into(),
            ..Self::new("slice", size, seats, allotter, usable, notes)
        }
    }

    /// Where a seat's threads run that are not pinned.
    pub(super) fn spare_cores_of(&self, seat: &Seat) -> &[usize] {
        if seat.is_far && !self.far_cores.is_empty() { &self.far_cores } else { &self.spare_cores }
    }

    /// The same slice without the two other replicas, since a peer keeps one copy. The builders get
    /// the cores that those had: TCP costs them more, and they must not be what limits a peer.
    pub(super) fn without_replicas(mut self) -> Self {
        self.seats.drain(1..REPLICAS);
        if let CoreSpec::Pinned(builders) = &mut self.seats[1].cores {
            builders.extend(self.spare_cores.drain(1..));
        }
        self
    }

    pub(super) fn cluster(workload: &Workload, asked: Option<usize>, usable: &[usize]) -> Self {
        let mut notes = Vec::new();
        // Every server has a store whose threads need a spare core now and then.
        let polling = usable.len() - (usable.len() / 8).max(1);
        // The builders need two cores at the least, and are best off with one for each server.
        let fit = polling.saturating_sub(2) / CLUSTER_SERVER_CORES;
        let usual = (polling / (CLUSTER_SERVER_CORES + 1)).min(CLUSTER_SERVERS_DEFAULT);
        let servers = asked.unwrap_or(usual).min(fit).max(REPLICAS);
        if let Some(asked) = asked.filter(|&asked| asked > servers) {
            notes.push(format!("{} cores hold {servers} servers, not {asked}", usable.len()));
        }
        let mut allotter = Allotter((servers <= fit).then(|| usable.to_vec()));
        let (cores, mut left) = match allotter.0 {
            Some(_) => (CLUSTER_SERVER_CORES, polling - servers * CLUSTER_SERVER_CORES),
            None => (1, 2),
        };

        left -= cores_for_writes(workload, servers * cores, left - 1);

        let has_faults = workload.has_faults();
        let is_colocated = workload.fleet.builders == 0 && !has_faults;
        if workload.fleet.builders == 0 && has_faults {
            notes.push(
                "separate builders make the pages, so that faults cannot lose their counts".into(),
            );
        }
        let page_weight = usize::from(is_colocated);
        let server = |_| Seat { holds_replicas: true, page_weight, ..allotter.seat(cores) };
        let mut seats: Vec<_> = (0..servers).map(server).collect();
        if let incast_senders @ 1.. = workload.incast_senders() {
            seats.push(Seat { incast_senders, ..allotter.seat(left / 2) });
            left -= left / 2;
        }
        let builders = if is_colocated { 0 } else { (left / BUILDER_CORES).max(1) };
        for builders_left in (1..=builders).rev() {
            let count = left / builders_left;
            seats.push(Seat { page_weight: count, ..allotter.seat(count) });
            left -= count;
        }
        Self::new(
            "cluster",
            Size { servers, shards: servers, cores, whole_pages: true },
            seats,
            allotter,
            usable,
            notes,
        )
    }

    /// One builder at full size, and one process that plays the servers. However few of those are
    /// asked for, the builder has the rate of one of the whole fleet's.
    pub(super) fn builder(workload: &Workload, asked: Option<usize>, usable: &[usize]) -> Self {
        let (fleet, mut notes) = (&workload.fleet, Vec::new());
        let mut allotter = Allotter((usable.len() >= 4).then(|| usable.to_vec()));
        let cores = fleet.cores.min(usable.len() / 2).max(1);
        if cores < fleet.cores {
            notes.push(format!(
                "this machine has {} cores, so the builder has {cores} and not {}; its load shrinks with them",
                usable.len(),
                fleet.cores
            ));
        }
        let servers = asked.unwrap_or(fleet.servers).max(REPLICAS);
        let left = usable.len().saturating_sub(cores + (usable.len() / 10).max(1));
        let builder = Seat { page_weight: 1, ..allotter.seat(cores) };
        let played = Seat {
            holds_replicas: true,
            played_servers: servers,
            ..allotter.seat(left.clamp(1, servers))
        };
        let builders = if fleet.builders == 0 { fleet.servers } else { fleet.builders };
        let size = Size { servers, shards: servers, cores: fleet.cores, whole_pages: true };
        Self {
            page_share: (fleet.servers * cores) as f64 / (builders * servers * fleet.cores) as f64,
            skipped_events: workload.events.iter().map(|event| event.effect.kind()).collect(),
            ..Self::new("builder", size, vec![played, builder], allotter, usable, notes)
        }
    }

    /// One builder, beside servers that are running already on any of the cores.
    pub(super) fn visit(servers: usize, cores: usize, usable: &[usize]) -> Self {
        let builder =
            Seat { page_weight: 1, ..Allotter(None).seat(usable.len().min(VISITOR_CORES)) };
        let notes = [
            "the running cluster's one cache, and one service, stand for all of the workload's",
            "its links are not measured, and its longest wait for a core is since it started",
        ];
        Self {
            rig: "cluster",
            size: Size { servers, shards: servers, cores, whole_pages: true },
            page_share: 1.0,
            skipped_events: Vec::new(),
            seats: vec![builder],
            spare_cores: usable.to_vec(),
            far_cores: Vec::new(),
            notes: notes.map(String::from).into(),
        }
    }

    /// Whether it has servers of its own that it can take away.
    pub(super) fn makes_faults(&self) -> bool {
        self.size.whole_pages && self.seats[0].holds_replicas
    }

    fn new(
        rig: &'static str,
        size: Size,
        seats: Vec<Seat>,
        allotter: Allotter,
        usable: &[usize],
        mut notes: Vec<String>,
    ) -> Self {
        if allotter.0.is_none() {
            notes.push(format!(
                "all processes share {} cores, so a request may wait {SHARED_CORE_WAIT_MAX:?} for one",
usable.len()
            ));
        }
        let spare_cores = allotter.0.unwrap_or_else(|| usable.to_vec());
        let (skipped_events, far_cores) = Default::default();
        Self { rig, size, seats, page_share: 1.0, skipped_events, spare_cores, far_cores, notes }
    }
}

/// How many of the `left` cores go from the builders to the spare ones, where the stores' threads
/// save the writes that `server_cores` take. The builders keep what they need to make the load.
fn cores_for_writes(workload: &Workload, server_cores: usize, left: usize) -> usize {
    let full_servers = server_cores as f64 / workload.fleet.cores as f64;
    let calls = workload.pages_per_server_per_second * full_servers * workload.calls_per_page();
    let wanted = calls * workload.write_share() / WRITES_A_SPARE_CORE;
    (wanted as usize).min(left.saturating_sub((calls / CALLS_A_BUILDER_CORE).ceil() as usize))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn incast() -> Workload {
        include_str!("../../../../workloads/incast.toml").parse().unwrap()
    }

    #[test]
    fn any_machine_gets_a_layout_in_which_no_pinned_core_is_shared() {
        for count in 1..=70 {
            let usable: Vec<_> = (0..count).collect();
            let clusters =
                [None, Some(3), Some(40)].map(|asked| Layout::cluster(&incast(), asked, &usable));
            let slices = [None, Some(3), Some(16)]
                .map(|copies| Layout::slice(&Workload { copies, ..incast() }, &usable));
            let builder = Layout::builder(&incast(), None, &usable);
            for layout in clusters.into_iter().chain(slices).chain([builder]) {
                let mut cores = layout.spare_cores.clone();
                assert!(!cores.is_empty() && layout.seats.iter().any(|seat| seat.page_weight > 0));
                for seat in &layout.seats {
                    assert!(seat.cores.count() > 0);
                    if let CoreSpec::Pinned(pinned) = &seat.cores {
                        cores.extend(pinned);
                    }
                }
                cores.extend(&layout.far_cores);
                cores.sort_unstable();
                assert_eq!(cores, usable, "{layout:?}");
            }
        }
    }

    #[test]
    fn a_builder_makes_the_pages_of_one_of_the_fleets_however_many_servers_are_played() {
        let peak: Workload = include_str!("../../../../workloads/peak.toml").parse().unwrap();
        for (count, servers, pages) in [(32, None, 1000.0), (32, Some(5), 1000.0), (8, None, 250.0)]
        {
            let layout = Layout::builder(&peak, servers, &Vec::from_iter(0..count));
            let plan = crate::plan::Plan::new(peak.clone(), layout.size);
            assert_eq!((plan.pages_per_second() * layout.page_share).round(), pages);
        }
    }

    #[test]
    fn a_rig_that_shrinks_says_so() {
        for (count, is_enough) in [(32, true), (16, false), (2, false)] {
            let usable: Vec<_> = (0..count).collect();
            let (slice, cluster) =
                (Layout::slice(&incast(), &usable), Layout::cluster(&incast(), Some(8), &usable));
            assert_eq!([slice.size.cores == 16, cluster.size.servers == 8], [is_enough; 2]);
            assert_eq!([slice.notes.is_empty(), cluster.notes.is_empty()], [is_enough; 2]);
        }
    }
}
