//! Takes the client's place in a build without the `etcd` feature. None can be made.

use std::convert::Infallible;

use oncue_cache::EtcdEntry;

use super::Stored;
use crate::{Error, invalid};

pub(crate) struct Etcd {
    never: Infallible,
}

impl Etcd {
    pub(crate) fn new(_: EtcdEntry) -> Result<Self, Error> {
        Err(invalid("the map lives in etcd; build oncue-fleet with its `etcd` feature".into()))
    }

    pub(crate) fn entry(&self) -> &EtcdEntry {
        match self.never {}
    }

    pub(in crate::source) fn get(&self) -> Result<Stored, Error> {
        match self.never {}
    }

    pub(in crate::source) fn swap(&self, _: &Stored, _: &str) -> Result<bool, Error> {
        match self.never {}
    }

    pub(in crate::source) fn watch(
        &self,
        _: i64,
        _: impl FnMut(Stored) -> bool,
    ) -> Result<(), Error> {
        match self.never {}
    }
}
