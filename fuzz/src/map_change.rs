//! A change is checked only where it differs from the map before it. Whatever passes that must pass
//! the whole check too, and be of use to a client.

use oncue_cache::{Cache, MapChange, ServerEntry, ShardMap};

/// Each line is a change to the map that the lines before it have made.
pub(crate) fn run(input: &[u8]) {
    let server = |it: u16| ServerEntry::new(format!("s{it}"), ([10, 0, 0, 1], 1 + it).into());
    let mut map = ShardMap::spread((0..6).map(server).collect(), &["a", "b"], 3);
    for line in input.split(|&byte| byte == b'\n') {
        let Ok(change) = serde_json::from_slice::<MapChange>(line) else { continue };
        let Ok(next) = change.apply(&map) else { continue };
        next.check().unwrap();
        assert_eq!(MapChange::between(&map, &next).apply(&map).unwrap(), next);
        for entry in &next.caches {
            Cache::new(&next, &entry.name).unwrap();
            _ = Cache::new(&map, &entry.name).map(|cache| cache.follow(&next));
        }
        map = next;
    }
}
