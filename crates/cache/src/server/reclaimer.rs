//! Frees the views that readers no longer get: cheap ones here, and whole tables on another thread.

use std::sync::Arc;
use std::sync::mpsc::SyncSender;

use arc_swap::ArcSwapOption;
use oncue_store::View;

use super::shared::Shared;
use super::turned_away::Bound;
use super::workers::Retired;

const OUTGROWN_MAX: usize = 16;

pub(super) struct Reclaimer {
    shared: Arc<Shared>,
    retired: SyncSender<Retired>,
    /// Views that later writes have replaced.
    outgrown: Vec<Arc<View>>,
}

impl Reclaimer {
    pub(super) fn new(shared: Arc<Shared>, retired: SyncSender<Retired>) -> Self {
        Self { shared, retired, outgrown: Vec::new() }
    }

    /// Has another thread free this memory, if that thread has room.
    pub(super) fn free(&self, memory: Option<Retired>) {
        if memory.is_some_and(|memory| self.retired.try_send(memory).is_err()) {
            self.shared.turned_away.add(Bound::Retired, 1);
        }
    }

    /// Gives readers this view in place of the one that they have.
    pub(super) fn replace(&mut self, shown: &ArcSwapOption<View>, view: Option<View>) {
        let view = view.map(Arc::new);
        let Some(old) = shown.swap(view.clone()) else { return };
        let is_followed = view.is_some_and(|view| view.follows(&old));
        self.outgrown.push(old);
        if !is_followed {
            // The others go along, since any of them might be left with the last reference to that
            // whole table.
            for view in std::mem::take(&mut self.outgrown) {
                self.free(Some(Retired::View(view)));
            }
        }
    }

    /// Frees what this turn's writes replaced, which costs little while it is in this core's cache.
    /// A view that a reader still holds waits for a later turn.
    pub(super) fn free_outgrown_views(&mut self) {
        self.outgrown.retain(|view| Arc::strong_count(view) > 1);
        while self.outgrown.len() > OUTGROWN_MAX {
            let oldest = self.outgrown.remove(0);
            self.free(Some(Retired::View(oldest)));
        }
    }
}
