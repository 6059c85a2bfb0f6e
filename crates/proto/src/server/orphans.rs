//! Handlers whose callers have gone. Each still has its request, so it is charged until it ends.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::peers::{Account, Table};
use super::request::Stage;
use super::{RequestHandle, Server, Target};
use crate::Time;

/// What a handler is charged besides its request, so that empty ones have a limit too.
const HANDLER_BYTES: usize = 1 << 10;

/// Beyond this many that the host has not asked for, abandoned jobs are left to run. One `Floor`
/// can give up all of a caller's, so it is as many as a lane has records.
const ABANDONED_MAX: usize = 1 << 16;

struct Orphan {
    account: Account,
    target: Target,
    bytes: usize,
}

#[derive(Default)]
pub(super) struct Orphans {
    charged: FxHashMap<RequestHandle, Orphan>,
    /// The sums of those charges, by account and method.
    bytes: BTreeMap<(Account, usize), usize>,
    /// Those that the host has yet to hear of.
    abandoned: Vec<RequestHandle>,
    /// The records that were made for brief reads while they ran, by those reads' handles.
    late_records: FxHashMap<RequestHandle, usize>,
    /// For each service its [version](super::Workers::version), and the last serial before that.
    versions: Vec<(u64, u64)>,
}

impl Orphans {
    pub(super) fn report(&mut self, handle: RequestHandle) {
        if self.abandoned.len() < ABANDONED_MAX {
            self.abandoned.push(handle);
        }
    }

    pub(super) fn has_abandoned(&self) -> bool {
        !self.abandoned.is_empty()
    }

    /// What an account is charged for those of its service's other methods.
    pub(super) fn bytes_beside(&self, account: Account, method: usize) -> usize {
        let all = self.bytes.range((account, 0)..=(account, usize::MAX));
        all.filter(|(key, _)| key.1 != method).map(|(_, bytes)| bytes).sum()
    }

    fn insert(&mut self, handle: RequestHandle, orphan: Orphan) {
        *self.bytes.entry((orphan.account, orphan.target.method)).or_default() += orphan.bytes;
        self.charged.insert(handle, orphan);
    }

    fn remove(&mut self, handle: RequestHandle) -> Option<Orphan> {
        let orphan = self.charged.remove(&handle)?;
        let key = (orphan.account, orphan.target.method);
        if let Some(sum) = self.bytes.remove(&key).filter(|&sum| sum > orphan.bytes) {
            self.bytes.insert(key, sum - orphan.bytes);
        }
        Some(orphan)
    }

    /// The handle by which the server knows a job that has just ended.
    #[inline]
    pub(super) fn end_of(&mut self, handle: RequestHandle) -> RequestHandle {
        if self.late_records.is_empty() {
            return handle;
        }
        RequestHandle { key: self.late_records.remove(&handle).unwrap_or(handle.key), ..handle }
    }
}

impl RequestHandle {
    /// No other request of its server has this number.
    pub fn serial(self) -> u64 {
        self.serial
    }
}

impl Server {
    /// A job whose caller has given up. If it has not started, the host should drop it, release its
    /// claim and [let go](Self::let_go) of it. One that has is known by its
    /// [serial](RequestHandle::serial) alone.
    pub fn poll_abandoned(&mut self) -> Option<RequestHandle> {
        self.orphans.abandoned.pop()
    }

    /// Says that a handler has begun to wait. If it is a brief read's, that gets a record, so that
    /// it is abandoned as a job is: when its caller gives up, or its deadline has passed.
    pub fn note_waiting(&mut self, now: Time, handle: RequestHandle) {
        let Some(record) = self.record_running_read(now, handle) else { return };
        let Some(key) = record else { return self.orphans.report(handle) };
        self.requests[key].serial = handle.serial;
        self.enter(key, Stage::Running { has_handler: true });
        self.orphans.late_records.insert(handle, key);
    }

    /// Ends a job that will have no [answer](Self::answer). Until one or the other, its request
    /// counts toward its caller's share of memory.
    pub fn let_go(&mut self, handle: RequestHandle) {
        self.drop_read(handle);
        let handle = self.orphans.end_of(handle);
        if let Some(request) = self.requests.get_mut(handle.key)
            && request.serial == handle.serial
            && let Stage::Running { has_handler } = &mut request.stage
        {
            *has_handler = false;
        }
        if let Some(Orphan { account, bytes, .. }) = self.orphans.remove(handle) {
            self.sessions.peers.charge(account, Table::Bytes, bytes, 0);
            self.aside.note_freed();
        }
    }

    /// Says that a running request's caller has given up.
    pub(super) fn abandon(&mut self, key: usize) {
        let (request, orphans) = (&self.requests[key], &mut self.orphans);
        let (handle, target) = (RequestHandle { key, serial: request.serial }, request.target());
        orphans.report(handle);
        if orphans.versions.get(target.service).is_none_or(|&(_, serial)| serial < handle.serial) {
            let (account, bytes) =
                (request.account, request.announce.size as usize + HANDLER_BYTES);
            self.sessions.peers.charge(account, Table::Bytes, 0, bytes);
            orphans.insert(handle, Orphan { account, target, bytes });
        }
    }

    /// A new version of a service has room of its own, whatever the last one's handlers wait for.
    /// They are in that one's process, which is given no more.
    pub(super) fn watch_version(&mut self, target: Target) {
        let (version, versions) = (self.workers.version(target), &mut self.orphans.versions);
        if versions.get(target.service).map_or(0, |it| it.0) == version {
            return;
        }
        versions.resize(versions.len().max(target.service + 1), (0, 0));
        versions[target.service] = (version, self.next_serial);
        let former =
            self.orphans.charged.iter().filter(|(_, it)| it.target.service == target.service);
        for handle in former.map(|(&handle, _)| handle).collect::<Vec<_>>() {
            self.let_go(handle);
        }
    }
}
