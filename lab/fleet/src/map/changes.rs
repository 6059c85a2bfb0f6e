//! A fleet's map, and the changes that operators and stewards make to it.

use std::net::SocketAddr;

use oncue_cache::{Epoch, MoveEntry, RosterEntry, ServerEntry, ShardMap};

/// The index of the one server that runs. The first three are stewards, and it is not.
pub(crate) const OWN: usize = 5;
const MOVES_A_CHANGE: usize = 64;

type Change = fn(&mut ShardMap);

/// They are made in this order, again and again.
pub(crate) const CHANGES: [(&str, Change); 6] = [
    ("a setting", |map| *map.repair_after_seconds.get_or_insert(300) += 1),
    ("a server is added", |map| {
        map.servers.push(ServerEntry::new("new", ([127, 0, 0, 1], sink_port(map)).into()));
    }),
    ("a server is removed", |map| drop(map.remove_server(map.servers.len() - 1))),
    ("a replica comes to this server", |map| start_move(map, || OWN)),
    ("a move of its shard ends", |map| record_moves(map, |it| it.to == OWN)),
    ("64 moves end and 64 start", |map| {
        record_moves(map, |_| true);
        let others = OWN + 1..map.servers.len();
        (0..MOVES_A_CHANGE).for_each(|_| start_move(map, || rand::random_range(others.clone())));
    }),
];

fn sink_port(map: &ShardMap) -> u16 {
    map.servers[0].address.port()
}

/// A founded map in which every server but one has a loopback address with `sink_port`.
pub(crate) fn fleet(size: &crate::Size, own_address: SocketAddr, sink_port: u16) -> ShardMap {
    let server = |number: u16| {
        let [high, low] = number.to_be_bytes();
        ServerEntry::new(format!("s{number}"), ([127, high, low, 2], sink_port).into())
    };
    let names = Vec::from_iter((0..size.caches).map(|number| format!("cache{number}")));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    let shards = usize::from(size.servers) * ShardMap::SHARDS_A_SERVER;
    let mut map = ShardMap::spread((0..size.servers).map(server).collect(), &names, shards);
    map.servers[OWN].address = own_address;
    let roster = RosterEntry { version: 1, since: [0, 1, 0], ..RosterEntry::default() };
    for cache in &mut map.caches {
        cache.epochs = (0..shards).filter_map(|_| Epoch::default().next(rand::random())).collect();
        cache.rosters = (0..shards).filter(|_| size.all_moved).map(|it| (it, roster)).collect();
    }
    map
}

fn start_move(map: &mut ShardMap, choose_server: impl Fn() -> usize) {
    let cache = rand::random_range(0..map.caches.len());
    let cache = &mut map.caches[cache];
    loop {
        let (shard, to) = (rand::random_range(0..cache.shards.len()), choose_server());
        let servers = &cache.shards[shard];
        if !servers.contains(&to) && servers[0] != OWN && !cache.moves.contains_key(&shard) {
            cache.moves.insert(shard, MoveEntry { rank: 0, to, is_called_off: false });
            return;
        }
    }
}

fn record_moves(map: &mut ShardMap, is_done: fn(&MoveEntry) -> bool) {
    for cache in 0..map.caches.len() {
        for (shard, _) in map.caches[cache].moves.clone().into_iter().filter(|it| is_done(&it.1)) {
            let wish = map.wish(&map.caches[cache], shard).expect("it is moving");
            let mut roster = map.roster(&map.caches[cache], shard);
            (roster.version, roster.members[wish.rank]) = (wish.to.since, wish.to);
            map.record(cache, shard, roster);
        }
    }
}
