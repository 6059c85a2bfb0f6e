//! Calls that leave together.

use std::sync::Arc;

use oncue_host::Wakeups;
use oncue_proto::Call;

use super::pending::{Pending, Slot};
use super::{Client, Shard};
use crate::{Buffer, Method, Outcome, RawMethod, Sink, Time};

/// A long batch does not hold its first calls back while the rest are being made. Smaller waves
/// than this cost more sends and gain nothing.
const CALLS_A_WAKE: usize = 48;

/// Calls that leave together, at the latest when the batch is dropped. Their timeouts run from
/// when it was made.
pub struct Batch<'a> {
    client: &'a Client,
    now: Time,
    wakeups: Wakeups,
    calls: usize,
}

impl<'a> Batch<'a> {
    pub(super) fn new(client: &'a Client) -> Self {
        Self { client, now: crate::now(), wakeups: Wakeups::default(), calls: 0 }
    }

    /// When its calls time out.
    pub fn deadline(&self) -> Time {
        self.client.deadline.min(self.now + self.client.timeout)
    }

    /// Adds a call. Dropping the result gives the call up.
    pub fn call<Request, Response>(
        &mut self,
        shard: &Shard,
        method: Method<Request, Response>,
        request: Request,
    ) -> Pending<Response> {
        let (slot, cancel_id) = Slot::take();
        let call = self.describe(shard, &method, (method.request.encode)(request));
        let call = Call { cancel_id: Some(cancel_id), ..call };
        let ticket = self.submit(call, Arc::clone(&slot) as Arc<dyn Sink>, cancel_id);
        Pending::new(slot, method.response, self.client.identity.link.clone(), ticket)
    }

    /// Adds a call whose outcome goes to `sink`, with `token`.
    pub fn start(
        &mut self,
        shard: &Shard,
        method: RawMethod,
        payload: Buffer,
        sink: Arc<dyn Sink>,
        token: u64,
    ) {
        let call = self.describe(shard, &method, payload);
        self.submit(call, sink, token);
    }

    fn describe<Request, Response>(
        &self,
        shard: &Shard,
        method: &Method<Request, Response>,
        mut payload: Buffer,
    ) -> Call {
        let Client { priority, may_hedge, may_retry, .. } = *self.client;
        Call {
            first_replica: shard.0.choose(self.now, method.id.service, rand::random()),
            replicas: Arc::clone(&shard.0),
            method: method.id,
            is_write: method.is_write,
            is_traced: self.client.trace.as_ref().is_some_and(|it| it.append_to(&mut payload)),
            payload,
            deadline: self.deadline(),
            priority,
            may_hedge,
            may_retry,
            cancel_id: None,
        }
    }

    /// Returns the call's ticket.
    fn submit(&mut self, call: Call, sink: Arc<dyn Sink>, token: u64) -> u64 {
        if call.deadline <= self.now {
            // A caller that has fallen behind must not load its host's cores further. Nothing
            // cancels a call that has ended, so its ticket is never used.
            sink.finish(token, Outcome::Timeout);
            return 0;
        }
        let link = &self.client.identity.link;
        let ticket = link.start(call, (sink, token), &mut self.wakeups);
        self.calls += 1;
        if self.calls.is_multiple_of(CALLS_A_WAKE) {
            link.wake(&mut self.wakeups);
        }
        ticket
    }
}

impl Drop for Batch<'_> {
    fn drop(&mut self) {
        self.client.identity.link.wake(&mut self.wakeups);
    }
}
