//! What goes into and comes out of a lane's server.

use oncue_proto::{Answer, Job, Note, RequestHandle, Server, Time};

use super::Half;

pub(crate) enum JobNews {
    Admitted(Job),
    Abandoned(RequestHandle),
    Note(Note),
}

impl Half for Server {
    /// A job that has ended, with an answer or without.
    type Input = (RequestHandle, Option<Answer>);
    type Output = JobNews;

    fn apply(&mut self, now: Time, (handle, answer): Self::Input) {
        match answer {
            Some(answer) => _ = self.answer(now, handle, answer),
            None => self.let_go(handle),
        }
    }

    fn poll_output(&mut self) -> Option<JobNews> {
        self.poll_job()
            .map(JobNews::Admitted)
            .or_else(|| self.poll_abandoned().map(JobNews::Abandoned))
            .or_else(|| self.poll_note().map(JobNews::Note))
    }
}
