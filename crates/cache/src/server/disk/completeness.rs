//! Whether the folder's copy of the map can speak for servers that are absent.
//!
//! A copy is *complete* once every active server has been heard to know no more, and for as long as
//! nothing in it is lost or replaced by something earlier. An empty file records that. An old copy
//! of the folder has that file too, so a start that cannot prove its disk current renames it. Only
//! a large cluster believes that second mark.

use std::io;

use super::folder::{COMPLETE_FILE, MAP_FILE, WAS_COMPLETE_FILE, forget_completeness};
use super::open::{Disk, SavedMap};
use crate::{Error, ShardMap};

impl Disk {
    pub(in crate::server) fn saved_map(&self) -> SavedMap {
        *self.saved_map.lock()
    }

    /// The [panel](ShardMap::stamped_panel) of the copy, unless that is being replaced.
    pub(in crate::server) fn saved_panel(&self) -> Option<u64> {
        let kept = self.kept_map.try_lock()?;
        self.saved_map().digest.and(kept.as_ref()?.stamped_panel())
    }

    /// Fails if `map` has lost a founding that the copy has.
    pub(in crate::server) fn check_foundings(&self, map: &ShardMap) -> Result<(), Error> {
        self.kept_map.lock().iter().try_for_each(|kept| map.check_keeps_foundings(kept))
    }

    /// Puts `map` in the place of the copy.
    pub(super) fn replace_map(&self, map: &ShardMap) -> Result<(), Error> {
        let mut kept = self.kept_map.lock();
        let forgets = kept.as_ref().is_none_or(|kept| map.is_behind(kept));
        // With no digest, nothing is marked meanwhile.
        self.saved_map.lock().digest = None;
        let has = |name| {
            let path = self.folder.join(name);
            path.try_exists().map(|exists| exists && !forgets).map_err(Error::at(&path))
        };
        let (is_complete, was_complete) = (has(COMPLETE_FILE)?, has(WAS_COMPLETE_FILE)?);
        *self.saved_map.lock() = SavedMap { digest: None, is_complete, was_complete };
        if forgets {
            forget_completeness(&self.folder).map_err(Error::at(&self.folder))?;
        }
        if kept.as_ref() != Some(map) {
            map.save(&self.folder.join(MAP_FILE))?;
            *kept = Some(map.clone());
        }
        self.saved_map.lock().digest = Some(map.digest());
        Ok(())
    }

    /// Records that the copy is complete, unless it is not the one with this digest.
    pub(in crate::server) fn mark_map_complete(&self, digest: u64) -> io::Result<()> {
        let mut saved = self.saved_map.lock();
        if saved.digest == Some(digest) && !saved.is_complete {
            oncue_files::replace(&self.folder.join(COMPLETE_FILE), |_| Ok(()))?;
            saved.is_complete = true;
        }
        Ok(())
    }
}
