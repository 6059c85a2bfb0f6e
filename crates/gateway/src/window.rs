//! Which of a connection's requests may be in flight together.
//!
//! A pipeline must behave as if each request had waited for the one before. The store orders a
//! session's writes by itself, so writes may overlap. A read sees only the writes that have
//! ended, and two reads of one key may reach different replicas, so a read may overlap only
//! reads of other keys.

use std::collections::HashSet;

use bytes::Bytes;

use crate::parser::Command;

/// The most keys in flight, and so the most in one fan-out.
pub(crate) const KEYS_MAX: usize = 1024;

/// Writes in flight share a deadline, so more than a shard saves in a few milliseconds should
/// wait in the socket instead.
const WRITES_MAX: usize = 128;
const WRITE_BYTES_MAX: usize = 1024 * 1024;

/// What has been started since the connection last waited for everything.
#[derive(Default)]
pub(crate) struct Window {
    keys_read: HashSet<Bytes>,
    writes: usize,
    write_bytes: usize,
}

impl Window {
    /// Whether the command may start without waiting for those that are in flight.
    pub(crate) fn admits(&self, command: &Command) -> bool {
        match command {
            Command::Get { keys, .. } => self.admits_read(keys),
            Command::Write(write) => self.admits_write(write.value_bytes()),
            _ => false,
        }
    }

    fn admits_read(&self, keys: &[Bytes]) -> bool {
        self.writes == 0
            && self.keys_read.len() + keys.len() <= KEYS_MAX
            && !keys.iter().any(|key| self.keys_read.contains(key))
    }

    fn admits_write(&self, bytes: usize) -> bool {
        self.keys_read.is_empty()
            && self.writes < WRITES_MAX
            && self.write_bytes + bytes <= WRITE_BYTES_MAX
    }

    pub(crate) fn add_read(&mut self, keys: &[Bytes]) {
        self.keys_read.extend(keys.iter().cloned());
    }

    pub(crate) fn add_write(&mut self, bytes: usize) {
        self.writes += 1;
        self.write_bytes += bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_overlaps_only_reads_of_other_keys() {
        let mut window = Window::default();
        window.add_read(&["a".into()]);
        assert!(window.admits_read(&["b".into()]));
        assert!(!window.admits_read(&["b".into(), "a".into()]));
        assert!(!window.admits_write(0));
    }

    #[test]
    fn writes_overlap_only_each_other_and_within_bounds() {
        let mut window = Window::default();
        window.add_write(1);
        assert!(!window.admits_read(&["a".into()]));
        assert!(window.admits_write(1) && !window.admits_write(WRITE_BYTES_MAX));
        (1..WRITES_MAX).for_each(|_| window.add_write(1));
        assert!(!window.admits_write(1));
    }
}
