//! How many moves may run at once. They share links and disks with clients, so what counts is the
//! bytes that they copy, and many small replicas may move in place of one large one.

/// A replica of this size or more counts as large.
pub(super) const LARGE_BYTES: u64 = 64 << 20;
/// Even an empty replica costs files and flushes, so only this many count as one large one.
const SMALL_IN_A_LARGE: u64 = 16;
pub(super) const LARGE_TO_A_SERVER_MAX: u64 = 2;
/// In all, this many large ones, or one for every few servers if that is more.
const LARGE_MAX: u64 = 64;
const SERVERS_FOR_A_LARGE: u64 = 4;

/// What a move of a replica of this size counts as.
pub(super) fn weight(bytes: u64) -> u64 {
    bytes.clamp(LARGE_BYTES / SMALL_IN_A_LARGE, LARGE_BYTES)
}

/// The weight of the moves that are under way.
pub(super) struct Traffic {
    incoming: Vec<u64>,
    total: u64,
}

impl Traffic {
    pub(super) fn new(servers: usize) -> Self {
        Self { incoming: vec![0; servers], total: 0 }
    }

    pub(super) fn add(&mut self, to: usize, bytes: u64) {
        self.incoming[to] += weight(bytes);
        self.total += weight(bytes);
    }

    pub(super) fn to(&self, server: usize) -> u64 {
        self.incoming[server]
    }

    pub(super) fn has_room(&self) -> bool {
        let large = LARGE_MAX.max(self.incoming.len() as u64 / SERVERS_FOR_A_LARGE);
        self.total < large * LARGE_BYTES
    }

    pub(super) fn has_room_at(&self, server: usize, bytes: u64) -> bool {
        self.has_room() && self.to(server) + weight(bytes) <= LARGE_TO_A_SERVER_MAX * LARGE_BYTES
    }
}
