//! Takes the registry's place in a build without the `etcd` feature. None can be made.

use std::net::SocketAddr;
use std::sync::Weak;

use oncue::Serving;
use oncue_etcd::EtcdEntry;

use crate::hosts::Feed;
use crate::{Error, Shards};

#[derive(Clone)]
pub(crate) enum Registry {}

pub(crate) enum Lease {}

impl Registry {
    pub(crate) fn new(_: EtcdEntry) -> Result<Self, Error> {
        Err(Error::Invalid("names are in etcd; build oncue-names with its `etcd` feature".into()))
    }

    pub(crate) fn follow(&self, _: &str, _: Feed) -> Result<(), Error> {
        match *self {}
    }

    pub(crate) fn announce(
        &self,
        _: &str,
        _: SocketAddr,
        _: Shards,
        _: Weak<Serving>,
    ) -> Result<Lease, Error> {
        match *self {}
    }
}
