//! What goes into and comes out of a lane's server.

use std::time::Duration;

use oncue_proto::{Answer, Job, Machine, Note, Ready, RequestHandle, Server, Time};

use super::{Half, Station};

pub(crate) enum JobNews {
    Admitted(Job),
    Abandoned(RequestHandle),
    Note(Note),
}

/// What became of a request.
pub(crate) enum JobEnd {
    Answered(RequestHandle, Answer),
    Dropped(RequestHandle),
    /// It was expected to end in its first turn, and has not.
    Waits(RequestHandle),
    NotRun(Ready),
}

impl Station<Server> {
    /// As [`Server::take_brief_reads`]. It takes none if the lock is busy.
    pub(crate) fn take_brief_reads(&self, time: Duration, reads: &mut Vec<Ready>) {
        if self.has_reads_to_run()
            && let Some(mut server) = self.lock_briefly()
        {
            server.take_brief_reads(time, reads);
            self.show_reads(&server);
        }
    }
}

impl Half for Server {
    type Input = JobEnd;
    type Output = JobNews;

    fn apply(&mut self, now: Time, end: JobEnd) {
        match end {
            JobEnd::Answered(handle, answer) => _ = self.answer(now, handle, answer),
            JobEnd::Dropped(handle) => self.let_go(handle),
            JobEnd::Waits(handle) => self.note_waiting(now, handle),
            JobEnd::NotRun(read) => self.give_back(now, read),
        }
    }

    fn step_due_at(&self) -> Time {
        if self.has_news() { Time::ZERO } else { self.due_at() }
    }

    fn has_reads_to_run(&self) -> bool {
        self.has_brief_reads()
    }

    fn poll_output(&mut self) -> Option<JobNews> {
        self.poll_job()
            .map(JobNews::Admitted)
            .or_else(|| self.poll_abandoned().map(JobNews::Abandoned))
            .or_else(|| self.poll_note().map(JobNews::Note))
    }
}
