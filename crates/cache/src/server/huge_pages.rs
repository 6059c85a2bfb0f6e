//! When a server's process takes transparent huge pages.
//!
//! A look-up in a large table waits for memory several times, and on small pages for their
//! translations too. But the first touch of a huge page can stall its thread for tens of
//! milliseconds. So a server takes them only for the keys that it starts with: those on its disk,
//! and those of its read copies. `journal/server-cost.md` has the measurements.

use nix::sys::prctl::{get_thp_disable, set_thp_disable};

/// The switch for the whole process.
pub(super) struct HugePages {
    /// Whether it was this server that turned them off. If not, it leaves them as they are.
    is_ours: bool,
    are_on: bool,
}

impl HugePages {
    /// Turns them off, unless they are `allowed` for good.
    pub(super) fn after_loading(are_allowed: bool) -> Self {
        let is_ours = !are_allowed && get_thp_disable() != Ok(true);
        let mut pages = Self { is_ours, are_on: true };
        pages.turn(false);
        pages
    }

    pub(super) fn turn(&mut self, on: bool) {
        if self.is_ours
            && std::mem::replace(&mut self.are_on, on) != on
            && let Err(error) = set_thp_disable(!on)
        {
            tracing::warn!(
                "cannot switch huge pages, so writes may stall as memory grows: {error}"
            );
        }
    }
}

impl Drop for HugePages {
    fn drop(&mut self) {
        self.turn(false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_turns_on_only_the_huge_pages_that_it_turned_off() {
        let are_on = || !get_thp_disable().unwrap();
        set_thp_disable(false).unwrap();
        drop(HugePages::after_loading(true));
        assert!(are_on());
        let (mut first, mut second) = [false; 2].map(HugePages::after_loading).into();
        second.turn(true);
        assert!(!are_on());
        first.turn(true);
        assert!(are_on());
        drop(first);
        assert!(!are_on());
    }
}
