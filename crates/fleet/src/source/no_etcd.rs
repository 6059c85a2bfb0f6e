//! Takes the place of the `etcd` module in a build without that feature. No client can be made.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use oncue_cache::{EtcdEntry, ShardMap};
use oncue_store::Checkpoint;

use crate::{Error, invalid};

pub(super) struct Etcd {
    never: Infallible,
}

#[derive(Default)]
pub(super) struct Stored {}

impl Stored {
    pub(super) fn is_unchecked(&self) -> bool {
        false
    }

    pub(super) fn tag(&self) -> &'static str {
        ""
    }

    pub(super) fn replaces(&self) -> Option<&str> {
        None
    }

    pub(super) fn was_seen_since(&self, _: i64) -> bool {
        false
    }

    pub(super) fn moved_to(&self) -> Option<&EtcdEntry> {
        None
    }

    pub(super) fn map(&self) -> Option<&Arc<ShardMap>> {
        None
    }
}

impl Etcd {
    pub(super) fn new(_: EtcdEntry) -> Result<Self, Error> {
        Err(invalid("the map lives in etcd; build oncue-fleet with its `etcd` feature".into()))
    }

    pub(super) fn redirect(&self, _: EtcdEntry) -> Result<Self, Error> {
        match self.never {}
    }

    pub(super) fn way(&self) -> &EtcdEntry {
        match self.never {}
    }

    pub(super) fn pass_over_member(&self) {
        match self.never {}
    }

    pub(super) fn was_unchecked(&self) -> bool {
        match self.never {}
    }

    pub(super) fn check_takes_writes(&self) -> Result<(), Error> {
        match self.never {}
    }

    pub(super) fn is_full(&self) -> bool {
        match self.never {}
    }

    pub(super) fn entry(&self) -> &EtcdEntry {
        match self.never {}
    }

    pub(super) fn get(&self, _: &Arc<ShardMap>) -> Result<Stored, Error> {
        match self.never {}
    }

    pub(super) fn swap(&self, _: &Stored, _: &Arc<ShardMap>, _: bool) -> Result<bool, Error> {
        match self.never {}
    }

    pub(super) fn swap_home(
        &self,
        _: &Stored,
        _: &Arc<ShardMap>,
        _: Option<(&EtcdEntry, &str)>,
    ) -> Result<bool, Error> {
        match self.never {}
    }

    pub(super) fn add_reached(&self, _: &str, _: &[(u64, Checkpoint)]) -> Result<(), Error> {
        match self.never {}
    }

    pub(super) fn all_reached(&self) -> Result<Vec<(u64, Checkpoint)>, Error> {
        match self.never {}
    }

    pub(super) fn raise_ceilings(&self, _: &str, _: &BTreeMap<u64, u64>) -> Result<(), Error> {
        match self.never {}
    }

    pub(super) fn ceilings(&self) -> Result<BTreeMap<u64, u64>, Error> {
        match self.never {}
    }

    pub(super) fn seals(&self, _: &[String]) -> Result<BTreeMap<String, bool>, Error> {
        match self.never {}
    }

    pub(super) fn place_seal(&self, _: &str, _: bool) -> Result<(), Error> {
        match self.never {}
    }

    pub(super) fn note_gap(&self, _: &str, _: &Error) -> Result<(), Error> {
        match self.never {}
    }

    pub(super) fn check_stamp(
        &self,
        _: impl FnOnce() -> Result<(), Error>,
        _: impl FnOnce() -> Result<(), Error>,
    ) -> Result<i64, Error> {
        match self.never {}
    }

    pub(super) fn hidden_status(&self) -> Option<&'static str> {
        match self.never {}
    }

    pub(super) fn refused_compaction(&self) -> Option<&'static str> {
        match self.never {}
    }

    pub(super) fn note_replacement(&self, _: &str) -> Result<(), Error> {
        match self.never {}
    }

    pub(super) fn has_replacement(&self, _: &str) -> Result<bool, Error> {
        match self.never {}
    }

    pub(super) fn watch(
        &self,
        _: Stored,
        _: impl FnMut(&Stored) -> Result<(), Error>,
    ) -> Result<(), Error> {
        match self.never {}
    }
}
