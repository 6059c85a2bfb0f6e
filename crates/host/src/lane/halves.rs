//! What goes into and comes out of a lane's two machines.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use oncue_proto::{Answer, Call, Ending, Job, RequestHandle, Server, Time};

use super::Half;
use crate::Sink;

pub(crate) enum Command {
    Start(Call, Completion),
    Cancel(u64),
    /// Ends the completion at that time.
    Timer(Time, Completion),
}

/// The duty to tell a sink how its call ended. Dropping it is a timeout, so that even a host
/// that stops ends every call.
pub(crate) struct Completion {
    sink: Option<Arc<dyn Sink>>,
    token: u64,
}

impl Completion {
    pub(crate) fn new(sink: Arc<dyn Sink>, token: u64) -> Self {
        Self { sink: Some(sink), token }
    }

    /// Gives the duty up, without telling the sink.
    pub(crate) fn dismiss(mut self) {
        self.sink = None;
    }

    pub(crate) fn end(&mut self, ending: Ending) {
        if let Some(sink) = self.sink.take() {
            // The panic has been printed, and must not take the core with it.
            let _ = catch_unwind(AssertUnwindSafe(|| sink.finish(self.token, ending.into())));
        }
    }
}

impl Drop for Completion {
    fn drop(&mut self) {
        self.end(Ending::Timeout);
    }
}

pub(crate) enum JobNews {
    Admitted(Job),
    Abandoned(RequestHandle),
}

impl Half for Server {
    type Input = (RequestHandle, Answer);
    type Output = JobNews;

    fn apply(&mut self, now: Time, (handle, answer): Self::Input) {
        self.answer(now, handle, answer);
    }

    fn poll_output(&mut self) -> Option<JobNews> {
        self.poll_job()
            .map(JobNews::Admitted)
            .or_else(|| self.poll_abandoned().map(JobNews::Abandoned))
    }
}
