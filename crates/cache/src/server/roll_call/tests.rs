use std::ops::Range;
use std::time::Duration;

use oncue_store::encode;

use super::relay::{Relay, Ticket};
use super::roll::Roll;
use super::{Cleared, Completeness, CopyStatus};
use crate::admin::ShardRecord;
use crate::server::panels::Panels;
use crate::server::records::Recollection;
use crate::server::tenure::{Handovers, Report, Tenure};
use crate::{MoveEntry, RosterEntry, ServerEntry, ServerState, ShardMap};

const WAIT: Duration = Duration::from_secs(2);
const LATER: Duration = Duration::from_secs(5);

/// The roll call of s0, in a ring with one shard for each server. Shard 0 is on s0, s1 and s2.
struct Start {
    map: ShardMap,
    roll: Roll,
}

impl Start {
    fn new(servers: u16) -> Self {
        let entry = |it| ServerEntry::new(format!("s{it}"), ([10, 0, 0, 1], 1 + it).into());
        let map = ShardMap::spread((0..servers).map(entry).collect(), &["a"], servers.into());
        let mut start = Self { map, roll: Roll::default() };
        start.edit(|_| {});
        start
    }

    fn edit(&mut self, change: impl FnOnce(&mut ShardMap)) {
        change(&mut self.map);
        self.roll.follow("s0", &self.map, self.map.digest());
    }

    fn copy(&self, is_complete: bool) -> CopyStatus {
        let completeness =
            if is_complete { Completeness::Complete } else { Completeness::Incomplete };
        CopyStatus { digest: Some(self.map.digest()), completeness }
    }

    fn ids(&self, servers: Range<usize>) -> Vec<u32> {
        self.map.servers[servers].iter().map(ServerEntry::id).collect()
    }

    /// `None` is silence, and otherwise they say whether their copies are complete.
    fn call(&mut self, servers: Range<usize>, are_complete: Option<bool>) {
        for server in self.ids(servers) {
            self.roll.hear(server, are_complete.map(|it| self.copy(it)));
        }
    }

    fn call_after_reboots(&mut self, servers: Range<usize>) {
        let copy = CopyStatus { completeness: Completeness::BeforeReboot, ..self.copy(false) };
        self.ids(servers).into_iter().for_each(|server| self.roll.hear(server, Some(copy)));
    }

    /// These recorders say that they recorded shard 0 while they had that map.
    fn hear_records(&mut self, servers: Range<usize>, map: &ShardMap) {
        let tenure = handover(map, &[0, 1, 2], map.stamped_panel());
        for server in self.ids(servers) {
            self.roll
                .hear_of_records(server, Recollection { tenure: tenure.clone(), ..<_>::default() });
        }
    }

    /// s5 says that it has a handover of s0's shards, so no former recorder is waited for.
    fn hand_over(&mut self) {
        let count = self.map.servers.len();
        let peers = [count - 2, count - 1, 0, 1, 2];
        let tenure = handover(&self.map, &peers, self.map.stamped_panel());
        if let Some(server) = self.map.servers.get(5) {
            self.roll.hear_of_records(server.id(), Recollection { tenure, ..<_>::default() });
        }
    }

    fn shard_id(&self) -> u64 {
        self.map.shard_id(&self.map.caches[0], 0)
    }

    fn clears(&self, shard: usize) -> bool {
        let cleared = self.roll.recoverable(self.roll.cleared(LATER, WAIT));
        cleared.contains(self.map.shard_id(&self.map.caches[0], shard))
    }
}

/// The tenure of s5, once these servers have reported on all their shards with this panel.
fn handover(map: &ShardMap, servers: &[usize], panel: Option<u64>) -> Option<Tenure> {
    let (cache, mut tenure, mut handovers) = (&map.caches[0], None, Handovers::default());
    Tenure::follow(&mut tenure, map.stamped_panel());
    handovers.follow(map, "s5", tenure.as_ref());
    for (shard, members) in cache.shards.iter().enumerate() {
        let id = map.shard_id(cache, shard);
        let asked = &[(id, ShardRecord::from(map.latest(cache, shard)))];
        for &index in servers {
            let entries = members.contains(&index).then_some(id).into_iter().collect();
            let server = map.servers[index].id();
            let report = Report { server, asked, news: &[], entries, panel };
            tenure.iter_mut().for_each(|it| handovers.hear(it, &report));
        }
    }
    tenure
}

fn lost(shard_id: u64) -> Recollection {
    Recollection { lost: vec![shard_id], ..Recollection::default() }
}

#[test]
fn a_start_does_without_a_tenth_of_the_servers_or_one_of_at_least_seven() {
    for (servers, absent_max) in [(4, 0), (5, 0), (6, 0), (7, 1), (19, 1), (20, 2), (1000, 100)] {
        let (mut start, all) = (Start::new(servers), usize::from(servers));
        let last = all - absent_max - 1;
        start.hand_over();
        start.call(1..last, Some(true));
        start.call(last..all, None);
        assert!(!start.clears(0), "{servers} servers");
        start.call(last..last + 1, Some(true));
        assert!(start.clears(0), "{servers} servers");
    }
}

#[test]
fn one_outsider_is_enough_only_for_members_that_have_all_stayed_up() {
    for (servers, rebooted) in [(4, 9), (5, 0), (5, 1), (5, 3), (5, 9)] {
        let (mut start, last) = (Start::new(servers), usize::from(servers) - 1);
        start.roll.is_complete = rebooted != 0;
        (1..last).for_each(|server| start.call(server..server + 1, Some(server != rebooted)));
        start.call(last..last + 1, None);
        let shard_id = start.map.shard_id(&start.map.caches[0], 0);
        let is_cleared = start.roll.cleared(LATER, WAIT).contains(shard_id);
        assert_eq!(is_cleared, (servers, rebooted) == (5, 9), "{servers}, {rebooted}");
        assert!(!start.clears(0), "a recovery election still waits");
    }
}

#[test]
fn a_server_is_passed_over_only_once_it_was_called_and_has_had_five_seconds() {
    let mut start = Start::new(7);
    start.hand_over();
    start.call(1..6, Some(true));
    assert!(!start.clears(0));
    start.call(6..7, None);
    assert_eq!(start.roll.cleared(LATER - Duration::from_millis(1), WAIT), Cleared::default());
    assert!(start.clears(0));
    start.call(6..7, Some(true));
    assert_eq!(start.roll.cleared(WAIT / 2, WAIT), Cleared::default());
    assert_eq!(start.roll.cleared(WAIT, WAIT), Cleared::All);
}

#[test]
fn an_incomplete_copy_counts_as_an_absence_except_in_its_own_shards() {
    let mut start = Start::new(8);
    start.hand_over();
    start.call(1..2, Some(true));
    start.call(2..3, Some(false));
    start.call(3..6, Some(true));
    start.call(6..7, None);
    start.call(7..8, Some(true));
    assert_eq!([0, 7].map(|shard| start.clears(shard)), [true, false]);
    assert_eq!(start.roll.pending(false).len(), 2);
    start.call(6..7, Some(false));
    assert!(start.clears(7));
}

#[test]
fn only_a_moving_shard_waits_for_its_newcomer_and_a_drain_ends_that() {
    let mut start = Start::new(8);
    start.hand_over();
    let entry = MoveEntry { rank: 2, to: 6, is_called_off: false };
    start.edit(|map| _ = map.caches[0].moves.insert(0, entry));
    start.call(1..6, Some(true));
    start.call(6..7, None);
    start.call(7..8, Some(true));
    assert_eq!([0, 7].map(|shard| start.clears(shard)), [false, true]);
    start.edit(|map| map.servers[6].state = ServerState::Draining);
    assert!(start.clears(0));
}

#[test]
fn no_recorder_is_passed_over() {
    for absent in 3..6 {
        let mut start = Start::new(100);
        start.hand_over();
        start.call(1..absent, Some(true));
        start.call(absent..absent + 1, None);
        start.call(absent + 1..100, Some(true));
        assert!(!start.clears(0));
    }
}

#[test]
fn a_power_cut_does_without_a_tenth_only_from_twenty_servers_of_format_13() {
    for (servers, format, absent_max) in [(19, 13, 0), (20, 13, 2), (1000, 13, 100), (1000, 12, 0)]
    {
        let (mut start, all) = (Start::new(servers), usize::from(servers));
        start.edit(|map| map.format = Some(format));
        let last = all - absent_max - 1;
        start.hand_over();
        start.call_after_reboots(1..last);
        start.call(last..all, None);
        assert!(!start.clears(0), "{servers} servers");
        start.call_after_reboots(last..last + 1);
        assert!(start.clears(0), "{servers} servers");
    }
}

/// Shard 0 has three recorders, of which two make a warrant.
#[test]
fn a_recorder_is_passed_over_only_if_the_others_have_recorded_under_this_panel_and_roster() {
    type Earlier = fn(&mut ShardMap);
    let histories: [(Range<usize>, Earlier, bool); 5] = [
        (4..6, |_| {}, true),
        (5..6, |_| {}, false),
        (4..6, |map| map.servers[3].state = ServerState::Gone, false),
        (4..6, |map| map.format = Some(12), false),
        (4..6, |map| map.caches[0].rosters.entry(0).or_default().version = 1, false),
    ];
    for (recorders, change, goes_on) in histories {
        let mut start = Start::new(24);
        start.call(3..4, None);
        [1..3, 4..24].into_iter().for_each(|servers| start.call_after_reboots(servers));
        let mut then = start.map.clone();
        change(&mut then);
        start.hear_records(recorders, &then);
        assert_eq!(start.clears(0), goes_on);
    }
}

#[test]
fn a_server_that_is_gone_is_waited_for_until_a_recorder_has_a_handover_or_it_is_drained() {
    let endings: [fn(&mut Start); 3] = [
        |start| start.hear_records(4..5, &start.map.clone()),
        |start| start.edit(|map| map.servers[3].state = ServerState::Draining),
        |start| start.call(3..4, Some(false)),
    ];
    for end in endings {
        let mut start = Start::new(7);
        let before = start.map.clone();
        start.edit(|map| map.servers[3].state = ServerState::Gone);
        start.call(3..4, None);
        [1..3, 4..7].into_iter().for_each(|servers| start.call(servers, Some(true)));
        start.hear_records(4..7, &before);
        assert!(!start.clears(0));
        assert!(start.roll.awaited().eq(["s3"]));
        assert!(start.roll.pending(false).iter().any(|it| it.name == "s4"), "it may get one");
        end(&mut start);
        assert!(start.clears(0));
    }
}

#[test]
fn without_a_handover_a_stewards_word_does_for_nobody() {
    let mut start = Start::new(40);
    start.roll.hear_of(&start.ids(0..40), start.copy(true));
    start.call(1..39, Some(true));
    assert!(!start.clears(0));
    assert!(start.roll.pending(false).iter().any(|it| it.name == "s39"));
    start.call(39..40, Some(true));
    assert!(start.clears(0));
}

#[test]
fn a_handover_takes_every_replica_and_the_newcomer_with_the_recorders_own_panel() {
    let mut start = Start::new(7);
    start.edit(|map| {
        map.caches[0].moves.insert(0, MoveEntry { rank: 2, to: 6, is_called_off: false });
    });
    let (panel, id) = (start.map.stamped_panel(), start.shard_id());
    let is_handed = |servers: &[usize], theirs| {
        handover(&start.map, servers, theirs).unwrap().roster_of(panel, id).is_some()
    };
    assert!(is_handed(&[6, 2, 1, 0], panel));
    assert!(!is_handed(&[0, 1, 2], panel) && !is_handed(&[1, 2, 6, 1], panel));
    assert!(!is_handed(&[0, 1, 2, 6], None) && !is_handed(&[0, 1, 2, 6], Some(1)));
}

#[test]
fn a_pair_beside_a_replica_that_is_gone_cannot_make_a_copy_complete_by_itself() {
    for (servers, last) in [(4, 3), (5, 3), (5, 4)] {
        // s0 records the shard on s1, s2 and s3.
        let mut start = Start::new(servers);
        start.edit(|map| (3..=last).for_each(|it| map.servers[it].state = ServerState::Gone));
        start.call(1..3, Some(false));
        assert!(!start.roll.is_unanimous());
        start.call(usize::from(servers) - 1..servers.into(), Some(false));
        assert!(start.roll.is_unanimous());
    }
}

#[test]
fn a_new_recorder_stops_no_shard_that_is_as_well_guarded_as_before_it_came() {
    use ServerState::{Active, Filling};
    for (state, counts, is_kept, goes_on) in [
        (Filling, false, false, true),
        (Filling, true, true, true),
        (Filling, true, false, false),
        (Active, true, true, false),
    ] {
        let mut start = Start::new(5);
        start.edit(|map| {
            map.servers[3].state = ServerState::Draining;
            (map.servers[4].state, map.servers[4].stays_counted) = (state, counts);
        });
        start.call(1..5, Some(true));
        let (id, servers) = (start.shard_id(), start.ids(3..5));
        let kept = is_kept.then_some(id).into_iter().collect();
        start.roll.hear_of_records(servers[0], Recollection { kept, ..Recollection::default() });
        start.roll.hear_of_records(servers[1], lost(id));
        assert_eq!(start.clears(0), goes_on);
    }
}

#[test]
fn only_an_outsider_with_the_same_map_from_etcd_stands_in_for_etcd() {
    use Completeness::{Complete, Confirmed};
    for (server, completeness, agrees) in
        itertools::iproduct!([2, 3], [Complete, Confirmed], [false, true])
    {
        let mut start = Start::new(5);
        let digest = Some(start.map.digest() ^ u64::from(!agrees));
        start.roll.hear(start.map.servers[server].id(), Some(CopyStatus { digest, completeness }));
        let shard_id = start.map.shard_id(&start.map.caches[0], 0);
        let confirms = |cleared| start.roll.confirmed_by_others(cleared).contains(shard_id);
        assert_eq!(confirms(&Cleared::All), server == 3 && completeness == Confirmed && agrees);
        assert!(!confirms(&Cleared::default()));
    }
}

#[test]
fn completeness_is_sent_as_0d5881fc_sends_it() {
    assert_eq!(encode(&[Completeness::Incomplete, Completeness::Complete]), encode(&[false, true]));
}

#[test]
fn a_recovery_needs_one_recorder_that_has_not_lost_its_record() {
    let mut start = Start::new(5);
    start.call(1..5, Some(true));
    let (shard, recorders) = (start.map.shard_id(&start.map.caches[0], 0), start.ids(3..5));
    recorders.iter().for_each(|&server| start.roll.hear_of_records(server, lost(shard)));
    assert!(!start.roll.recoverable(Cleared::All).contains(shard));
    assert!(start.roll.pending(false).iter().any(|it| it.name == "s4"));
    start.roll.hear_of_records(recorders[1], Recollection::default());
    assert_eq!(start.roll.recoverable(Cleared::All), Cleared::All);
}

#[test]
fn a_newcomer_counts_itself_among_the_recorders_as_the_members_do() {
    for (has_lost, is_recorder) in itertools::iproduct!([false, true], [false, true]) {
        let mut start = Start::new(5);
        start.edit(|map| {
            map.caches[0].shards[1] = [1, 2, 3].into();
            map.caches[0].moves.insert(1, MoveEntry { rank: 0, to: 0, is_called_off: false });
            if !is_recorder {
                map.servers[0].state = ServerState::Draining;
            }
            map.format = Some(13);
        });
        start.call(1..5, Some(true));
        let shard = start.map.shard_id(&start.map.caches[0], 1);
        start.roll.hear_of_records(start.map.servers[4].id(), lost(shard));
        start.roll.hear_of_own_records(if has_lost {
            lost(shard)
        } else {
            Recollection::default()
        });
        assert_eq!(start.clears(1), is_recorder && !has_lost);
    }
}

#[test]
fn a_steward_speaks_only_for_servers_that_have_the_same_map_and_keep_no_records() {
    let mut start = Start::new(1000);
    let mut later = start.map.clone();
    later.caches[0].rosters.insert(0, RosterEntry { version: 1, ..RosterEntry::default() });
    start.roll.hear_of(&start.ids(0..998), start.copy(true));
    for (server, digest) in [(998, Some(later.digest())), (999, None)] {
        let copy = CopyStatus { digest, ..start.copy(true) };
        start.roll.hear_of(&start.ids(server..server + 1), copy);
    }
    let mut pending = Vec::from_iter(start.roll.pending(true).iter().map(|it| it.name.clone()));
    pending.sort_unstable();
    assert_eq!(pending, ["s1", "s2", "s3", "s4", "s5", "s998", "s999"]);
}

#[test]
fn a_copy_is_complete_only_once_every_active_server_has_agreed_with_it() {
    let mut start = Start::new(6);
    start.call(1..5, Some(false));
    start.roll.hear(start.map.servers[5].id(), Some(CopyStatus::default()));
    assert!(!start.roll.is_unanimous());
    assert_eq!([true, false].map(|it| start.roll.pending(it).len()), [1, 0]);
    start.call(5..6, Some(false));
    assert!(start.roll.is_unanimous());
}

#[test]
fn a_relay_passes_on_only_a_round_that_began_after_it_was_asked_and_each_once() {
    let (mut relay, mut early, mut late) = (Relay::default(), Ticket::default(), Ticket::default());
    let ask = |relay: &mut Relay, it: &mut Ticket| it.redeem(relay.answer(*it)).is_some();
    assert_eq!(relay.begin_round(), None);
    assert!(!ask(&mut relay, &mut early));
    let round = relay.begin_round().unwrap();
    assert!(!ask(&mut relay, &mut late));
    relay.end_round(round, Vec::new());
    assert!(ask(&mut relay, &mut early));
    assert!(!ask(&mut relay, &mut early));
    assert!(!ask(&mut relay, &mut late));

    let mut restarted = Relay::default();
    assert!(!ask(&mut restarted, &mut late));
    let round = restarted.begin_round().unwrap();
    restarted.end_round(round, Vec::new());
    assert!(ask(&mut restarted, &mut late));
}

/// Of seven servers, s6 is silent, and s5 has a handover. s3 has had these changes to the map.
fn start_beside(changes: &[fn(&mut ShardMap)]) -> Start {
    let mut start = Start::new(7);
    let (mut map, mut panels) = (start.map.clone(), Panels::default());
    panels.follow(&map);
    for change in changes {
        let before = map.clone();
        change(&mut map);
        map.stamp_panel(&before);
        map.version += 1;
        panels.follow(&map);
    }
    start.call(1..6, Some(true));
    start.call(6..7, None);
    start.hand_over();
    let panels = panels.tell(map.stamped_panel().map(|it| (it, map.version)));
    start.roll.hear_of_records(start.ids(3..4)[0], Recollection { panels, ..<_>::default() });
    start
}

#[test]
fn no_recovery_begins_by_a_map_whose_recorders_have_changed_since() {
    assert!(start_beside(&[|map| map.repair_after_seconds = Some(1)]).clears(0));
    let mut start = start_beside(&[|map| map.servers[4].state = ServerState::Draining]);
    start.call(6..7, Some(true));
    assert!(!start.clears(0) && start.roll.ahead().is_some_and(|it| it == "s3"));
}

#[test]
fn a_map_that_has_overtaken_later_recorders_waits_for_every_server() {
    let mut start = start_beside(&[|map| map.servers[4].state = ServerState::Draining]);
    start.edit(|map| map.version += 2);
    assert!(!start.clears(0) && start.roll.awaited().eq(["s6"]));
    start.call(6..7, Some(true));
    assert!(start.clears(0));
}
