//! What goes into and comes out of a lane's server.

use oncue_proto::{Answer, Job, RequestHandle, Server, Time};

use super::Half;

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
