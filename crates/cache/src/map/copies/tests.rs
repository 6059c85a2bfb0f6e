use std::collections::BTreeSet;

use itertools::{Itertools, iproduct};

use crate::{CopyLayout, MapChange, ServerEntry, ServerState, ShardMap};

/// With no domains, each server is its own.
fn server(number: usize, domains: usize) -> ServerEntry {
    let entry = ServerEntry::new(format!("s{number}"), ([10, 0, 0, 1], 1 + number as u16).into());
    ServerEntry { domain: number.checked_rem(domains).map(|it| format!("d{it}")), ..entry }
}

fn map(servers: usize, domains: usize, copies: usize) -> ShardMap {
    let entries = (0..servers).map(|it| server(it, domains)).collect();
    let mut map = ShardMap::spread(entries, &["a"], servers * ShardMap::SHARDS_A_SERVER);
    map.caches[0].copies = Some(copies as u8);
    map.record_cells();
    map
}

fn layout(map: &ShardMap) -> CopyLayout {
    map.copy_layout(&map.caches[0])
}

fn holders(layout: &CopyLayout, shard: usize) -> Vec<usize> {
    (0..layout.cells()).map(|cell| layout.holder_in(shard, cell).unwrap()).collect()
}

fn shards(map: &ShardMap) -> std::ops::Range<usize> {
    0..map.caches[0].shards.len()
}

/// Checks what holds of every layout, and returns the load of each server that takes replicas.
fn loads(map: &ShardMap) -> Vec<usize> {
    let (layout, mut loads) = (layout(map), vec![0; map.servers.len()]);
    let takes = |server: &usize| map.servers[*server].takes_replicas();
    let takers = Vec::from_iter((0..map.servers.len()).filter(takes));
    assert_eq!(layout.cells(), map.caches[0].copies().min(takers.len()));
    for shard in shards(map) {
        let holders = holders(&layout, shard);
        assert!(holders.iter().all_unique() && holders.iter().all(takes));
        let voters = map.caches[0].shards[shard].iter().copied().filter(takes);
        assert!(
            voters.chain(layout.read_copies(shard)).sorted().eq(holders.iter().copied().sorted())
        );
        holders.into_iter().for_each(|server| loads[server] += 1);
    }
    takers.into_iter().map(|server| loads[server]).collect()
}

/// How far the furthest is from the mean, as a share of it.
fn skew(loads: &[usize]) -> f64 {
    let mean = loads.iter().sum::<usize>() as f64 / loads.len() as f64;
    loads.iter().map(|&it| (it as f64 / mean - 1.0).abs()).fold(0.0, f64::max)
}

/// How many read copies must be filled after a change, which is made as `MapSource` makes it.
fn refills(map: &mut ShardMap, change: impl FnOnce(&mut ShardMap)) -> usize {
    let copies = |map: &ShardMap| {
        let (layout, mut all) = (layout(map), BTreeSet::new());
        for shard in shards(map) {
            all.extend(layout.read_copies(shard).map(|it| (shard, map.servers[it].id())));
        }
        all
    };
    let before = copies(map);
    change(map);
    let unrecorded = layout(map);
    map.record_cells();
    assert_eq!(layout(map), unrecorded);
    copies(map).difference(&before).count()
}

#[test]
fn servers_hold_equal_parts_in_fleets_of_any_size() {
    let small = iproduct!(4..=40, [0], 4..=16);
    let large = iproduct!([64, 100, 200, 250, 1000], [0, 25], [4, 6, 8, 16]);
    for (servers, domains, copies) in small.chain(large).chain(iproduct!([48, 999], [3], [6, 15])) {
        let loads = loads(&map(servers, domains, copies));
        assert!(skew(&loads) <= 0.1, "{servers} in {domains}, {copies} copies: {loads:?}");
    }
}

#[test]
fn three_servers_or_three_copies_make_no_cells() {
    for layout in [layout(&map(3, 0, 8)), layout(&map(20, 3, 3))] {
        assert_eq!((layout.cells(), layout.read_copies(0).count()), (0, 0));
        assert_eq!((layout.cell_of(0), layout.holder_in(0, 0)), (None, None));
    }
}

#[test]
fn a_large_fleets_cells_are_even_and_closed_and_its_servers_feed_few_others() {
    let (map, mut pairs) = (map(1000, 25, 16), BTreeSet::new());
    let layout = layout(&map);
    let sizes = (0..1000).counts_by(|server| layout.cell_of(server).unwrap());
    assert!(sizes.len() == 16 && sizes.values().all(|size| (62..=63).contains(size)));
    for shard in shards(&map) {
        let holders = holders(&layout, shard);
        assert!(holders.iter().map(|&it| layout.cell_of(it).unwrap()).eq(0..16));
        let racks = holders.iter().counts_by(|&it| &map.servers[it].domain);
        assert!(racks.values().all(|&copies| copies <= 2));
        pairs.extend(layout.read_copies(shard).map(|it| (map.caches[0].shards[shard][0], it)));
    }
    for peers in [pairs.iter().counts_by(|it| it.0), pairs.iter().counts_by(|it| it.1)] {
        assert!(peers.values().all(|&peers| peers <= 24), "{:?}", peers.values().max());
    }
}

#[test]
fn caches_with_as_many_copies_have_the_same_cells_whenever_they_were_added() {
    let mut map = map(40, 0, 8);
    refills(&mut map, |map| map.servers[7].state = ServerState::Gone);
    let cache = crate::CacheEntry::spread("b", &map.servers, 77);
    map.caches.push(crate::CacheEntry { copies: Some(8), ..cache });
    let [one, other] = [0, 1].map(|cache| map.copy_layout(&map.caches[cache]));
    assert!((0..40).all(|server| one.cell_of(server) == other.cell_of(server)));
}

#[test]
fn a_caller_that_names_its_zone_reads_inside_it_although_servers_come_and_go() {
    for (servers, zones, copies) in iproduct!([9, 31, 100], [3], 4..=16).chain([(64, 4, 8)]) {
        let mut map = map(servers, zones, copies);
        for step in 0..4 {
            let layout = layout(&map);
            for (zone, caller) in iproduct!(0..zones, 0..8) {
                let zone = Some(format!("d{zone}"));
                let cell = layout.home_cell(zone.as_deref(), caller);
                let holder = |shard| &map.servers[layout.holder_in(shard, cell).unwrap()];
                assert!(shards(&map).all(|it| holder(it).domain == zone), "{servers}, {copies}");
            }
            refills(&mut map, |map| match step {
                1 => map.servers.push(server(servers, zones)),
                _ => map.servers[step].state = ServerState::Gone,
            });
        }
    }
}

#[test]
fn callers_load_each_server_alike() {
    let layout = layout(&map(64, 0, 8));
    assert!((0..16).all(|caller| layout.home_cell(None, caller) as u64 == caller % 8));
    // Cells of one and of two.
    let layout = self::layout(&map(24, 0, 16));
    let callers = (0..48_000).counts_by(|caller| layout.home_cell(Some("unknown"), caller));
    let sizes = (0..24).counts_by(|server| layout.cell_of(server).unwrap());
    assert!(skew(&Vec::from_iter((0..16).map(|cell| callers[&cell] / sizes[&cell]))) < 0.1);
}

/// A server's own part is the least that its coming or going can cost.
#[test]
fn a_change_of_one_server_refills_a_few_servers_parts_and_keeps_loads_even() {
    for (servers, domains, copies) in [(20, 0, 6), (64, 0, 8), (200, 25, 16), (1000, 25, 16)] {
        let (mut map, mut total) = (map(servers, domains, copies), 0);
        for step in 0..8 {
            total += refills(&mut map, |map| match step % 4 {
                0 => map.servers[step].state = ServerState::Gone,
                1 => map.servers[step].state = ServerState::Draining,
                _ => map.servers.push(server(servers + step, domains)),
            });
            assert!(skew(&loads(&map)) <= 0.1, "{servers}: {:?}", loads(&map));
        }
        let parts = total as f64 / (8 * copies * ShardMap::SHARDS_A_SERVER) as f64;
        assert!(parts < 4.0, "{servers}: {parts}");
    }
}

#[test]
fn a_voters_move_refills_a_few_copies() {
    let mut map = map(1000, 25, 16);
    let total: usize = (0..10)
        .map(|it| refills(&mut map, |map| map.caches[0].shards[it * 7][it % 3] = 500 + it * 31))
        .sum();
    assert!(total < 10 * 16, "{total}");
}

#[test]
fn a_server_that_returns_gets_its_copies_back_and_a_removal_moves_none() {
    let mut map = map(200, 25, 4);
    let before = layout(&map);
    refills(&mut map, |map| map.servers[3].state = ServerState::Gone);
    refills(&mut map, |map| map.servers[3].state = ServerState::Filling);
    assert_eq!(layout(&map), before);

    refills(&mut map, |map| {
        map.servers[3].state = ServerState::Draining;
        let voters = map.caches[0].shards.iter_mut().flatten();
        voters.filter(|it| **it == 3).for_each(|it| *it = 100);
    });
    assert_eq!(refills(&mut map, |map| drop(map.remove_server(3).unwrap())), 0);
}

#[test]
fn a_dead_rack_or_zone_is_made_up_for_and_a_recorder_holds_nothing() {
    for (servers, domains, copies) in [(200, 25, 16), (1000, 25, 16), (60, 3, 6)] {
        let mut map = map(servers, domains, copies);
        refills(&mut map, |map| {
            map.servers.iter_mut().step_by(domains).for_each(|it| it.state = ServerState::Gone);
            map.servers.push(ServerEntry { recorder_only: true, ..server(servers + 1, domains) });
        });
        assert!(skew(&loads(&map)) <= 0.1, "{servers}: {:?}", loads(&map));
    }
}

#[test]
fn voters_that_share_cells_add_no_copy() {
    let mut map = map(40, 0, 4);
    let random = &mut <rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(1);
    for voters in map.caches[0].shards.iter_mut() {
        *voters = rand::seq::index::sample(random, 40, 3).into_iter().collect();
    }
    assert_eq!(loads(&map).iter().sum::<usize>(), 4 * shards(&map).len());
}

#[test]
fn the_setting_and_the_cells_survive_a_file_and_make_small_changes() {
    let before = map(1000, 25, 3);
    let mut with_copies = before.clone();
    refills(&mut with_copies, |map| map.caches[0].copies = Some(16));
    let mut grown = with_copies.clone();
    refills(&mut grown, |map| map.servers.push(server(1000, 25)));
    let later = ShardMap { version: 9, ..grown.clone() };
    for (before, after, bytes_max) in
        [(&before, &with_copies, 1500), (&with_copies, &grown, 1500), (&grown, &later, 400)]
    {
        let change = MapChange::between(before, after);
        assert!(toml::to_string(&change).unwrap().len() < bytes_max);
        assert_eq!(change.apply(before).unwrap(), *after);
        assert_eq!(ShardMap::parse(&after.to_toml().unwrap(), "it").unwrap(), *after);
    }
}

#[test]
fn mistakes_are_named() {
    type Mistake = fn(&mut ShardMap);
    let mistakes: [(Mistake, &str); 4] = [
        (|map| map.caches[0].copies = Some(2), "give it 3 to 16"),
        (|map| map.caches[0].copies = Some(17), "give it 3 to 16"),
        (|map| map.format = Some(12), "oncue cluster upgrade"),
        (|map| drop(map.cells.insert(4, "0x".into())), "`cells` are wrong"),
    ];
    for (mistake, advice) in mistakes {
        let mut map = map(5, 0, 4);
        mistake(&mut map);
        assert!(map.check().unwrap_err().to_string().contains(advice), "{advice}");
    }
}

/// Nodes of two releases must agree. To change this, go by the map's format.
#[test]
fn the_layout_is_the_same_in_every_release() {
    let all = [(7, 0, 5), (31, 3, 8), (200, 25, 16)].map(|(a, b, c)| layout(&map(a, b, c)).holders);
    assert_eq!(xxhash_rust::xxh3::xxh3_64(&oncue_store::encode(&all)), 5_382_775_178_471_625_648);
}
