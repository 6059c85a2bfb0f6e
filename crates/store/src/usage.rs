//! What replicas take of their server's memory, and whose bytes count against whom.
//!
//! Volatile replicas have what the durable ones leave. So they heed the bytes of both classes, and
//! nothing that they hold ever costs a durable one a write.
//!
//! What is held for a replica that is behind has no write refused and no key evicted. It is let go
//! instead, so that a slow replica costs no more than a dead one.

use std::ops::{Add, Sub};

use crate::{Headroom, Replica, Time};

const HEADROOM_BYTES_MIN: u64 = 32 << 20;
const HEADROOM_BYTES_SMALL: u64 = 64 << 20;
const HEADROOM_BYTES: u64 = 256 << 20;
/// Only durable keys take the last such part of the limit from volatile ones.
const KEPT_RATIO: u64 = 32;

/// Log in memory may take a server this far past its memory limit.
/// Its process is allowed three times that limit, so a small one has less.
pub(crate) fn headroom_bytes(limit_bytes: u64) -> u64 {
    (limit_bytes / 2)
        .clamp(limit_bytes.clamp(HEADROOM_BYTES_MIN, HEADROOM_BYTES_SMALL), HEADROOM_BYTES)
}

/// What all the catch-ups that a server gives may hold, while it receives none. Of three times the
/// limit, the allocator and the snapshots that are being saved need the rest.
fn catch_up_budget_bytes(limit_bytes: u64) -> u64 {
    (limit_bytes / 3 * 2).max(HEADROOM_BYTES_MIN)
}

/// The memory of some replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Footprint {
    /// Their keys and values.
    pub key_bytes: u64,
    /// The log that they cannot do without.
    pub log_bytes: u64,
    /// The rest of it, but for what their catch-ups hold.
    pub spare_log_bytes: u64,
    /// The snapshots that they are receiving.
    pub incoming_bytes: u64,
}

impl Footprint {
    const NONE: Self = Self { key_bytes: 0, log_bytes: 0, spare_log_bytes: 0, incoming_bytes: 0 };

    fn bytes_over(self, limit_bytes: u64) -> u64 {
        (self.key_bytes + self.log_bytes + self.incoming_bytes).saturating_sub(limit_bytes)
    }

    fn combine(&mut self, other: Self, operation: fn(u64, u64) -> u64) {
        self.key_bytes = operation(self.key_bytes, other.key_bytes);
        self.log_bytes = operation(self.log_bytes, other.log_bytes);
        self.spare_log_bytes = operation(self.spare_log_bytes, other.spare_log_bytes);
        self.incoming_bytes = operation(self.incoming_bytes, other.incoming_bytes);
    }
}

/// What some replicas take of their server.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The memory of those that are durable.
    pub durable: Footprint,
    /// That of the others.
    pub volatile: Footprint,
    /// How many of them are catching up, or have just had a slow flush.
    pub catching_up: u64,
    /// The servers to which they are sending a large snapshot, once for each.
    pub snapshot_recipients: Vec<u32>,
    /// What they hold for the catch-ups that they give, and for the read copies that they fill.
    pub catch_up_bytes: u64,
    /// For each that gives one, since when that has been wanted.
    pub catch_ups: Vec<Time>,
    /// The writes that wait for their answers.
    pub waiting_bytes: u64,
}

impl Usage {
    /// That of no replica.
    pub const NONE: Self = Self {
        durable: Footprint::NONE,
        volatile: Footprint::NONE,
        catching_up: 0,
        snapshot_recipients: Vec::new(),
        catch_up_bytes: 0,
        catch_ups: Vec::new(),
        waiting_bytes: 0,
    };

    /// That of one replica.
    pub fn of(replica: &Replica) -> Self {
        let log_bytes = replica.needed_log_bytes();
        let own = Footprint {
            key_bytes: replica.memory_bytes(),
            log_bytes,
            spare_log_bytes: replica.log_bytes() - log_bytes.max(replica.catch_up_log_bytes()),
            incoming_bytes: replica.incoming_bytes(),
        };
        let (durable, volatile) =
            if replica.is_volatile() { (Footprint::NONE, own) } else { (own, Footprint::NONE) };
        Self {
            durable,
            volatile,
            catching_up: (replica.is_catching_up() || replica.was_disk_slow()).into(),
            snapshot_recipients: replica.snapshot_recipients().collect(),
            catch_up_bytes: replica.catch_up_bytes() + replica.fill_bytes(),
            catch_ups: replica.catch_up_wanted_since().into_iter().collect(),
            waiting_bytes: replica.waiting_bytes(),
        }
    }

    /// Counts more replicas in.
    pub fn add(&mut self, more: &Self) {
        self.durable.combine(more.durable, u64::add);
        self.volatile.combine(more.volatile, u64::add);
        self.catching_up += more.catching_up;
        self.snapshot_recipients.extend(&more.snapshot_recipients);
        self.catch_up_bytes += more.catch_up_bytes;
        self.catch_ups.extend(&more.catch_ups);
        self.waiting_bytes += more.waiting_bytes;
    }

    pub(crate) fn remove(&mut self, part: &Self) {
        self.durable.combine(part.durable, u64::sub);
        self.volatile.combine(part.volatile, u64::sub);
        self.catching_up -= part.catching_up;
        remove_each(&mut self.snapshot_recipients, &part.snapshot_recipients);
        self.catch_up_bytes -= part.catch_up_bytes;
        remove_each(&mut self.catch_ups, &part.catch_ups);
        self.waiting_bytes -= part.waiting_bytes;
    }

    /// How much of the memory limit is wanted for other things than volatile keys.
    fn claimed_bytes(&self, limit_bytes: u64) -> u64 {
        let log_bytes = self.durable.log_bytes + self.volatile.log_bytes;
        self.durable.key_bytes + log_bytes.saturating_sub(headroom_bytes(limit_bytes))
    }

    /// How much of that those keys give up. Logs soon go, and so leave them a little,
    /// without which they could take no write.
    pub fn ceded_bytes(&self, limit_bytes: u64) -> u64 {
        let left_bytes = limit_bytes.saturating_sub(self.durable.key_bytes);
        let kept_bytes = left_bytes.min(limit_bytes / KEPT_RATIO);
        self.claimed_bytes(limit_bytes).min(limit_bytes - kept_bytes)
    }

    /// What read copies may take. They give way to the keys of every voter.
    pub fn left_for_copies_bytes(&self, limit_bytes: u64) -> u64 {
        limit_bytes.saturating_sub(self.key_bytes() + self.incoming_bytes())
    }

    /// What they leave to the one of them that takes `own`.
    pub(crate) fn headroom(&self, is_volatile: bool, limit_bytes: u64, own: &Self) -> Headroom {
        let (counted, headroom_bytes) = (self.against(is_volatile), headroom_bytes(limit_bytes));
        let passing_bytes = counted.log_bytes + counted.spare_log_bytes + counted.incoming_bytes;
        // Refusing volatile writes stops nothing from growing but their own logs.
        let is_to_blame = self.volatile.log_bytes > headroom_bytes / 2;
        // Two servers that each wait for the other's snapshots must still send some.
        let budget_bytes = catch_up_budget_bytes(limit_bytes);
        let budget_bytes = budget_bytes.saturating_sub(self.incoming_bytes()).max(budget_bytes / 4);
        // Volatile keys do not make way for log that may never be needed, so they count here.
        let over_bytes = (self.key_bytes() + passing_bytes).saturating_sub(limit_bytes);
        // Such log makes way for catch-ups, but followers that are in step need a little of it.
        let spare_bytes_max =
            budget_bytes.saturating_sub(self.catch_up_bytes).max(headroom_bytes / 8);
        let is_displaced = self.catch_up_bytes > 0 && counted.spare_log_bytes > spare_bytes_max;
        Headroom {
            is_used_up: over_bytes > headroom_bytes / 2 || is_displaced,
            // Volatile keys make way only once the other logs have all of it, and that takes a
            // moment.
            is_overdrawn: is_to_blame && counted.bytes_over(limit_bytes) > headroom_bytes / 4 * 5,
            snapshot_bytes_max: limit_bytes
                .saturating_add(HEADROOM_BYTES)
                .saturating_sub(counted.incoming_bytes - own.incoming_bytes()),
            waiting_bytes_max: (headroom_bytes / 2)
                .saturating_sub(self.waiting_bytes - own.waiting_bytes),
            ..self.share_of_catch_ups(budget_bytes, own)
        }
    }

    /// What they leave of a budget for catch-ups to the one of them that takes `own`.
    pub fn share_of_catch_ups(&self, budget_bytes: u64, own: &Self) -> Headroom {
        let is_first = |since| self.catch_ups.iter().filter(|&it| it <= since).count() == 1;
        let is_first_in_line = own.catch_ups.first().is_some_and(is_first);
        let others_bytes =
            if is_first_in_line { 0 } else { self.catch_up_bytes - own.catch_up_bytes };
        Headroom {
            is_crowded: self.catch_up_bytes >= budget_bytes / 2,
            catch_up_bytes_max: budget_bytes.saturating_sub(others_bytes),
            is_first_in_line,
            ..Headroom::default()
        }
    }

    pub(crate) fn key_bytes(&self) -> u64 {
        self.durable.key_bytes + self.volatile.key_bytes
    }

    pub(crate) fn incoming_bytes(&self) -> u64 {
        self.durable.incoming_bytes + self.volatile.incoming_bytes
    }

    /// What counts against a replica of this class.
    fn against(&self, is_volatile: bool) -> Footprint {
        let mut counted = self.durable;
        if is_volatile {
            counted.combine(self.volatile, u64::add);
        }
        counted
    }

    /// Whether durable replicas may grow. Volatile ones evict instead. Snapshots on their way in
    /// have a bound of their own, and refusing writes would not make them smaller.
    pub(crate) fn has_durable_room(&self, limit_bytes: u64) -> bool {
        let lasting = Footprint { incoming_bytes: 0, ..self.durable };
        lasting.key_bytes < limit_bytes
            && lasting.bytes_over(limit_bytes) <= headroom_bytes(limit_bytes)
    }
}

fn remove_each<T: PartialEq>(all: &mut Vec<T>, part: &[T]) {
    for item in part {
        all.swap_remove(all.iter().position(|it| it == item).expect("it was added"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT_BYTES: u64 = 600 << 20;

    #[test]
    fn a_volatile_catch_up_takes_no_room_from_durable_replicas() {
        let volatile = Footprint {
            key_bytes: LIMIT_BYTES,
            log_bytes: 0,
            incoming_bytes: LIMIT_BYTES,
            ..Footprint::NONE
        };
        let usage = Usage { volatile, ..Usage::NONE };
        let [durable, volatile] =
            [false, true].map(|it| usage.headroom(it, LIMIT_BYTES, &Usage::NONE));
        assert!(usage.has_durable_room(LIMIT_BYTES));
        assert!(!durable.is_used_up && durable.snapshot_bytes_max >= LIMIT_BYTES);
        assert!(volatile.is_used_up && volatile.snapshot_bytes_max == HEADROOM_BYTES);
    }

    #[test]
    fn a_snapshot_on_its_way_in_has_no_write_refused() {
        let durable = Footprint {
            key_bytes: 550 << 20,
            log_bytes: 0,
            incoming_bytes: 550 << 20,
            ..Footprint::NONE
        };
        assert!(Usage { durable, ..Usage::NONE }.has_durable_room(LIMIT_BYTES));
    }

    #[test]
    fn a_small_server_lets_logs_go_before_they_double_its_memory_or_have_a_write_refused() {
        let limit_bytes = 100 << 20;
        let durable = Footprint {
            key_bytes: 90 << 20,
            log_bytes: 60 << 20,
            incoming_bytes: 0,
            ..Footprint::NONE
        };
        let usage = Usage { durable, ..Usage::NONE };
        assert!(usage.headroom(false, limit_bytes, &Usage::NONE).is_used_up);
        assert!(usage.has_durable_room(limit_bytes));
    }

    #[test]
    fn volatile_keys_that_have_made_way_for_the_logs_have_no_write_refused() {
        let limit_bytes = 64 << 20;
        for log_bytes in (0..128).map(|mib| mib << 20) {
            let volatile = Footprint { log_bytes, ..Footprint::NONE };
            let mut usage = Usage { volatile, ..Usage::NONE };
            usage.volatile.key_bytes = limit_bytes - usage.claimed_bytes(limit_bytes);
            assert!(!usage.headroom(true, limit_bytes, &Usage::NONE).is_overdrawn, "{log_bytes}");
        }
    }

    #[test]
    fn a_durable_snapshot_that_fits_beside_the_limit_evicts_no_volatile_key() {
        let durable = Footprint {
            key_bytes: 400 << 20,
            log_bytes: 0,
            incoming_bytes: 200 << 20,
            ..Footprint::NONE
        };
        assert_eq!(Usage { durable, ..Usage::NONE }.claimed_bytes(LIMIT_BYTES), 400 << 20);
    }

    #[test]
    fn a_durable_catch_up_of_any_size_leaves_room_for_volatile_writes() {
        let durable = Footprint {
            key_bytes: 550 << 20,
            log_bytes: 0,
            incoming_bytes: 550 << 20,
            ..Footprint::NONE
        };
        let mut usage = Usage { durable, ..Usage::NONE };
        assert!(usage.ceded_bytes(LIMIT_BYTES) < LIMIT_BYTES - (16 << 20));
        assert!(!usage.headroom(true, LIMIT_BYTES, &Usage::NONE).is_overdrawn);
        (usage.durable.key_bytes, usage.volatile.log_bytes) = (LIMIT_BYTES, HEADROOM_BYTES);
        assert_eq!(usage.ceded_bytes(LIMIT_BYTES), LIMIT_BYTES);
        assert!(usage.headroom(true, LIMIT_BYTES, &Usage::NONE).is_overdrawn);
    }

    #[test]
    fn the_logs_of_a_tiny_server_do_not_take_three_times_its_limit() {
        let durable = Footprint {
            key_bytes: 15 << 20,
            log_bytes: 48 << 20,
            incoming_bytes: 0,
            ..Footprint::NONE
        };
        assert!(!Usage { durable, ..Usage::NONE }.has_durable_room(16 << 20));
    }

    #[test]
    fn what_is_held_for_a_replica_that_is_behind_costs_no_write_and_no_key() {
        let (spare_log_bytes, incoming_bytes) = (LIMIT_BYTES, LIMIT_BYTES);
        let each =
            Footprint { key_bytes: 250 << 20, log_bytes: 0, spare_log_bytes, incoming_bytes };
        let usage =
            Usage { durable: each, volatile: each, catch_up_bytes: LIMIT_BYTES, ..Usage::NONE };
        let headroom = usage.headroom(true, LIMIT_BYTES, &Usage::NONE);
        assert!(headroom.is_used_up && headroom.is_crowded && !headroom.is_overdrawn);
        assert!(usage.has_durable_room(LIMIT_BYTES));
        assert_eq!(usage.ceded_bytes(LIMIT_BYTES), 250 << 20);
    }

    #[test]
    fn volatile_keys_make_way_for_their_own_logs() {
        let volatile = Footprint { log_bytes: HEADROOM_BYTES + LIMIT_BYTES, ..Footprint::NONE };
        assert_eq!(Usage { volatile, ..Usage::NONE }.claimed_bytes(LIMIT_BYTES), LIMIT_BYTES);
    }

    #[test]
    fn durable_logs_push_volatile_keys_out_before_they_have_writes_refused() {
        let with_log = |log_bytes| {
            let usage =
                Usage { durable: Footprint { log_bytes, ..Footprint::NONE }, ..Usage::NONE };
            (usage.claimed_bytes(LIMIT_BYTES), usage.has_durable_room(LIMIT_BYTES))
        };
        assert_eq!(with_log(HEADROOM_BYTES), (0, true));
        assert_eq!(with_log(HEADROOM_BYTES + LIMIT_BYTES), (LIMIT_BYTES, true));
        assert_eq!(with_log(HEADROOM_BYTES + LIMIT_BYTES + 1), (LIMIT_BYTES + 1, false));
    }
}
