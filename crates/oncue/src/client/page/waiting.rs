//! The three ways to wait for a page. Each sends it first, and loses nothing if it is dropped.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use oncue_host::Ticket;

use super::{Handle, Page, Record, Stage};
use crate::client::link::Link;
use crate::{Outcome, Time};

/// The timer of one wait. It is cancelled when the wait ends, or is dropped, before its time.
struct Timer {
    link: Link,
    ticket: Ticket,
    record: Arc<Record>,
    at: Time,
}

impl Timer {
    fn start(page: &Page, at: Time) -> Option<Self> {
        let (link, record) = (page.client.identity.link.clone(), Arc::clone(&page.record));
        let ticket = link.start_timer(at, Arc::clone(&record) as _, at.as_nanos())?;
        Some(Self { link, ticket, record, at })
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        if !self.record.has_rung_for(self.at) {
            self.link.cancel(self.ticket);
        }
    }
}

impl Page {
    /// Waits until every call has ended.
    pub async fn all(&mut self) {
        self.send();
        poll_fn(|context| self.poll_ended(self.stages.len(), context)).await;
    }

    /// Waits for a call to end, and gives its [number](Handle::number). Each is named once, unless
    /// its outcome has been taken by then. `None` once there are no more.
    pub async fn next_ended(&mut self) -> Option<usize> {
        self.send();
        loop {
            while let Some(number) = self.unnamed.pop_front() {
                if matches!(self.stages[number], Stage::Ended(_)) {
                    return Some(number);
                }
            }
            if self.ended_calls == self.stages.len() {
                return None;
            }
            poll_fn(|context| self.poll_ended(self.ended_calls + 1, context)).await;
        }
    }

    /// Waits until every call has ended or `deadline` has come, and says whether they all have. The
    /// others go on, so the page may be awaited again. The host's cores keep the time, and if they
    /// have no room for a timer this does not wait.
    ///
    /// Calls that have not been sent yet get until `deadline`, if they had only the default timeout
    /// and that is sooner.
    pub async fn until(&mut self, deadline: Time) -> bool {
        self.extend_round(deadline);
        self.send();
        if deadline >= self.ends_by {
            self.all().await;
        } else if self.record.ended_calls() < self.stages.len()
            && deadline > crate::now()
            && let Some(_timer) = Timer::start(self, deadline)
        {
            poll_fn(|context| match self.poll_ended(self.stages.len(), context) {
                Poll::Pending if !self.record.has_rung_for(deadline) => Poll::Pending,
                _ => Poll::Ready(()),
            })
            .await;
        }
        self.collect();
        self.ended_calls == self.stages.len()
    }

    fn extend_round(&mut self, deadline: Time) {
        let Some(usual) = self.unsent.deadline else { return };
        let allowed = self.client.with_deadline(deadline).deadline_from(crate::now());
        if self.client.chosen_timeout().is_none() && allowed > usual {
            let calls = self.unsent.calls.iter_mut().filter(|(call, _)| call.deadline == usual);
            calls.for_each(|(call, _)| call.deadline = allowed);
            self.unsent.deadline = Some(allowed);
        }
    }

    fn poll_ended(&mut self, wanted: usize, context: &Context<'_>) -> Poll<()> {
        if !self.record.has_ended(wanted, context.waker()) {
            return Poll::Pending;
        }
        self.collect();
        Poll::Ready(())
    }
}

/// A page of calls to one method, from [`fan_out`](crate::Client::fan_out). Await it for all their
/// outcomes, in order; drop it to give them up.
#[must_use = "dropping calls gives them up"]
pub struct FanOut<Response> {
    page: Page,
    handles: Vec<Handle<Response>>,
}

impl<Response> FanOut<Response> {
    pub(in crate::client) fn new(mut page: Page, handles: Vec<Handle<Response>>) -> Self {
        page.send();
        Self { page, handles }
    }
}

impl<Response> Future for FanOut<Response> {
    type Output = Vec<Outcome<Response>>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let Self { page, handles } = self.get_mut();
        ready!(page.poll_ended(handles.len(), context));
        Poll::Ready(handles.drain(..).map(|handle| page.take(handle).outcome).collect())
    }
}
