//! Gaps in etcd's record, where nobody else records.
//!
//! A broken seal says that a server may have saved writes which the record lacks. To a server that
//! starts, that is as if etcd were down. Only its own server mends a seal, and only while it
//! serves, so old disks cannot.

use oncue_store::WarrantNeed;

use super::MapSource;
use super::etcd::Etcd;
use crate::Error;
use crate::steward::Survey;

impl MapSource {
    /// Those whose seals count. What a server without replicas knew is with three others by now.
    fn sealing_servers(&self) -> Vec<String> {
        let map = self.latest();
        let needs_recorders = match map.has_format_13() {
            true => map.has_recorder_quorum(),
            false => map.warrant_need() == WarrantNeed::Always,
        };
        if needs_recorders {
            return Vec::new();
        }
        let servers = map.servers.iter().zip(map.replica_counts());
        servers.filter(|it| it.1 > 0).map(|it| it.0.name.clone()).collect()
    }

    /// Says that the record lacks nothing of this server's.
    pub(super) fn seal(&self, etcd: &Etcd, server: &str) -> Result<(), Error> {
        let mut own = self.sealing_servers();
        own.retain(|it| it == server);
        if own.is_empty() || etcd.seals(&own)?.get(server) == Some(&true) {
            return Ok(());
        }
        etcd.place_seal(server, true)
    }

    /// Gives a new home the seals of the old. A pair that runs without its third goes on recording
    /// in the old one until it can follow, so its seals are broken until then.
    pub(super) fn carry_seals(&self, old: &Etcd, new: &Etcd, survey: &Survey) -> Result<(), Error> {
        let servers = self.sealing_servers();
        let (seals, lacks_one) = (old.seals(&servers)?, servers.iter().any(|it| !survey.hears(it)));
        servers.iter().try_for_each(|it| {
            let is_broken = seals.get(it) == Some(&false) || lacks_one && survey.hears(it);
            new.place_seal(it, !is_broken)
        })
    }

    /// Advice for an operator, if a seal is broken.
    pub(super) fn describe_gap(&self, etcd: &Etcd) -> Result<Option<String>, Error> {
        let seals = etcd.seals(&self.sealing_servers())?.into_iter();
        let broken = Vec::from_iter(seals.filter(|(_, is_intact)| !is_intact).map(|it| it.0));
        Ok((!broken.is_empty()).then(|| {
            format!(
                "etcd's record may lack writes of {}, since it was full or the map has moved, so \
                 servers that start take no map. That ends once those serve and can write to etcd. \
                 If they cannot, make sure that no disk is an old copy, and run `etcdctl del \
                 --prefix {}/data/seals/`",
                broken.join(" and "),
                etcd.way().key
            )
        }))
    }
}
