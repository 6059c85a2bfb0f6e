//! Starting a request whose service has [`Slots`].

use std::sync::{Arc, Weak};

use oncue_proto::{Answer, Target, Time};

use super::Shared;
use crate::slots::Place;
use crate::{Order, Slots, Started, now, this_core};

impl Shared {
    /// As [`Self::start`], once the request has a slot.
    pub(super) fn start_in_slot(
        self: &Arc<Self>,
        slots: &Slots,
        core: usize,
        target: Target,
        order: Order,
    ) -> (Started, Option<Time>) {
        let Some(slot) = slots.try_take(target) else {
            let waiting = wait_and_run(Arc::downgrade(self), slots.line_up(), target, order);
            return (Started::Later(Box::pin(waiting)), None);
        };
        let wanted = (order.request.cancellation, order.request.deadline);
        let (started, at) = self.start(core, target, order);
        (slot.hold_through(started, wanted), at)
    }
}

async fn wait_and_run(shared: Weak<Shared>, place: Place, target: Target, order: Order) -> Answer {
    let Some(slot) = place.wait(target, order.start_by).await else { return Answer::Busy };
    let (cancellation, deadline, now) = (order.request.cancellation, order.request.deadline, now());
    let is_wanted = now < deadline && !cancellation.is_set();
    // A write whose host has stopped is polled on tokio, and must not begin there.
    let started = shared.upgrade().zip(this_core()).filter(|_| is_wanted).map(|(shared, core)| {
        let start_by = deadline.min(now + shared.config.core_wait_max);
        shared.start(core, target, Order { start_by, ..order }).0
    });
    match slot
        .hold_through(started.unwrap_or(Started::Done(Answer::Busy)), (cancellation, deadline))
    {
        Started::Done(answer) => answer,
        Started::Later(answering) => answering.await,
        Started::Divided(work) => work.on_one_core().await,
    }
}
