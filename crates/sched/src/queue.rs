//! The requests that wait on one lane, and which of them a core should run.

use std::collections::VecDeque;
use std::time::Duration;

use oncue_proto::{Claim, Job, Ready, RequestHandle, Time};

use crate::tuning::{HALF_WAIT, MERGE_WINDOW, SHARE_QUEUE_AFTER, URGENT_WAIT_SHARE};

/// What a core can be given to run. `T` is whatever the host needs to carry on with a handler.
#[expect(clippy::large_enum_variant, reason = "a box would cost each request an allocation")]
pub enum Work<T> {
    /// One request that has yet to start, or a run of them.
    Start {
        /// The lane whose server is owed the answer.
        lane: usize,
        /// The requests.
        job: Job,
    },
    /// A handler that was waiting, and has been woken.
    Resume {
        /// The handler.
        task: T,
        /// The time set aside for its next turn.
        claim: Claim,
    },
}

impl<T> Work<T> {
    /// The time that is set aside for it.
    pub fn claim(&self) -> &Claim {
        match self {
            Self::Start { job, .. } => &job.claim,
            Self::Resume { claim, .. } => claim,
        }
    }
}

/// The first instant at which it is too late to start `request`.
pub(crate) fn too_late_at(request: &Ready, wait_max: Duration) -> Time {
    request.deadline.min(request.arrived_at + wait_max)
}

struct Entry<T> {
    since: Time,
    /// From when it goes by its service's share, and not by its age.
    due_at: Time,
    work: Work<T>,
}

/// A queue for each service.
pub struct Queue<T> {
    by_service: Box<[VecDeque<Entry<T>>]>,
    len: usize,
    wait_max: Duration,
    urgent_after: Duration,
}

/// A request that could run next. Of two, the lesser should.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Choice {
    standing: Standing,
    since: Time,
    service: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    /// It is nearly too late. A flood gains little by going first then, since admission keeps its
    /// backlog to what its own share could run.
    Urgent,
    /// It is brief, or has waited half its time. This is its service's place in the core's order.
    ByShare(usize),
    /// Oldest first, which spreads a passing queue over all services.
    ByAge,
}

impl<T> Queue<T> {
    /// Empty queues for this many services, whose requests are refused after `wait_max`.
    pub fn new(services: usize, wait_max: Duration) -> Self {
        let by_service = (0..services).map(|_| VecDeque::new()).collect();
        Self { by_service, len: 0, wait_max, urgent_after: wait_max.mul_f32(URGENT_WAIT_SHARE) }
    }

    /// How many requests wait.
    pub fn waiting(&self) -> usize {
        self.len
    }

    /// The services that have any.
    pub fn services(&self) -> impl Iterator<Item = usize> {
        (0..self.by_service.len()).filter(|&service| !self.by_service[service].is_empty())
    }

    /// Adds work. A request's age counts from its arrival, and a woken handler's from `now`.
    pub fn push(&mut self, now: Time, work: Work<T>) {
        let &Claim { target, cost_ns, .. } = work.claim();
        let (since, requests) = match &work {
            Work::Start { job, .. } => (job.requests[0].arrived_at, job.requests.len() as u32),
            Work::Resume { .. } => (now, 1),
        };
        let is_brief = Duration::from_nanos(cost_ns) <= MERGE_WINDOW * requests;
        let due_at = if is_brief { Time::ZERO } else { since + HALF_WAIT };
        self.by_service[target.service].push_back(Entry { since, due_at, work });
        self.len += 1;
    }

    /// From when other cores should help. [`Time::NEVER`] exactly while nothing waits.
    pub fn shared_at(&self) -> Time {
        let heads = self.by_service.iter().filter_map(VecDeque::front);
        heads.map(|head| head.since + SHARE_QUEUE_AFTER).min().unwrap_or(Time::NEVER)
    }

    /// The request that a core should run, given its [`Picker`](crate::Picker)'s `order`.
    pub fn choose(&self, now: Time, order: impl Iterator<Item = usize>) -> Option<Choice> {
        let choice = |(place, service): (usize, usize)| {
            let head = self.by_service[service].front()?;
            let standing = if head.since + self.urgent_after <= now {
                Standing::Urgent
            } else if head.due_at <= now {
                Standing::ByShare(place)
            } else {
                Standing::ByAge
            };
            Some(Choice { standing, since: head.since, service })
        };
        order.enumerate().filter_map(choice).min()
    }

    /// Takes what [`Self::choose`] would choose.
    pub fn pop(&mut self, now: Time, order: impl Iterator<Item = usize>) -> Option<Work<T>> {
        self.remove(self.choose(now, order)?.service, 0)
    }

    /// When it will be too late to start the oldest request of `service`.
    pub fn late_at(&self, service: usize) -> Time {
        let oldest = self.oldest_job(service).map(|(_, job)| &job.requests[0]);
        oldest.map_or(Time::NEVER, |request| too_late_at(request, self.wait_max))
    }

    /// Takes that request if the time has come, so that it can be refused.
    pub fn pop_late(&mut self, now: Time, service: usize) -> Option<Work<T>> {
        let (position, _) = self.oldest_job(service).filter(|_| self.late_at(service) <= now)?;
        self.remove(service, position)
    }

    /// Removes the requests of `lane` that have one of these `handles`, which must be sorted, and
    /// adds them to `dropped`. The claim of a job that has none left goes to `release`.
    pub(crate) fn remove_requests(
        &mut self,
        (lane, handles): (usize, &[RequestHandle]),
        dropped: &mut Vec<RequestHandle>,
        release: impl Fn(Claim),
    ) {
        let mut is_wanted = |request: &mut Ready| {
            let is_named = handles.binary_search(&request.handle).is_ok();
            dropped.extend(is_named.then_some(request.handle));
            !is_named
        };
        for service in 0..self.by_service.len() {
            for position in (0..self.by_service[service].len()).rev() {
                match &mut self.by_service[service][position].work {
                    Work::Start { lane: its_lane, job } if *its_lane == lane => {
                        job.requests.retain(&mut is_wanted);
                        if job.requests.is_empty()
                            && let Some(Work::Start { job, .. }) = self.remove(service, position)
                        {
                            release(job.claim);
                        }
                    }
                    _ => {}
                }
            }
        }
    }

    fn oldest_job(&self, service: usize) -> Option<(usize, &Job)> {
        self.by_service[service].iter().enumerate().find_map(|(position, entry)| {
            match &entry.work {
                Work::Start { job, .. } => Some((position, job)),
                Work::Resume { .. } => None,
            }
        })
    }

    fn remove(&mut self, service: usize, position: usize) -> Option<Work<T>> {
        let entry = self.by_service[service].remove(position)?;
        self.len -= 1;
        Some(entry.work)
    }
}
