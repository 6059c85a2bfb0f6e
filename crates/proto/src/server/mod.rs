//! The half of a lane that answers calls.
//!
//! The server never sends data again by itself: callers probe.
//!
//! | modules | their job |
//! |---|---|
//! | `request` | a request's stages, and what each holds |
//! | `session`, `receive`, `transmit`, `path_mtu` | speaking to one caller |
//! | `reads`, `replies` | reads that need no record, and their answers |
//! | `access` | answering at once those who may not call a method |
//! | `admission`, `forecast` | **whether a request may start, and when**; what that is judged by |
//! | `admit`, `defer`, `grant` | carrying those verdicts out |
//! | `tail` | the calls of a batch that wait behind its first |
//! | `grant_queue`, `outbox` | the order of grants; the order of sends |
//! | `shedder`, `watch` | whom an overload excludes; what its controller sees |
//! | `peers`, `room` | keeping any one caller or service from taking it all; waiting for memory |
//! | `orphans`, `tend` | handlers that outlive their callers; what dead callers leave behind |
//! | `notes` | one-way messages |
//! | `stalled` | speaking for a lane that cannot |
//! | `gaps`, `turned_away` | which late attempts may still run; which are known never to have |
//! | `workers` | what it asks of the host's scheduler, and hands to its cores |
//! | `drain`, `tally`, `error_code` | stopping; counting |

mod access;
mod admission;
mod admit;
mod defer;
mod drain;
mod error_code;
mod forecast;
mod gaps;
mod grant;
mod grant_queue;
mod notes;
mod orphans;
mod outbox;
mod path_mtu;
mod peers;
mod reads;
mod receive;
mod replies;
mod request;
mod room;
mod session;
mod shedder;
mod stalled;
mod tail;
mod tally;
mod tend;
mod transmit;
mod turned_away;
mod watch;
mod workers;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::StdRng;
use slab::Slab;

pub use self::access::FindDenial;
use self::admission::Bounds;
pub use self::drain::Drain;
pub use self::error_code::ErrorCode;
use self::grant_queue::GrantQueue;
pub use self::notes::{NOTE_BYTES_MAX, Note};
use self::orphans::Orphans;
use self::outbox::Outbox;
use self::reads::Reads;
use self::replies::Replies;
use self::request::{Request, Stage};
use self::room::Aside;
use self::session::Sessions;
use self::shedder::Shedder;
use self::tally::Tallies;
pub use self::tally::{Histogram, Tally};
pub use self::workers::{Answer, Claim, Commitment, Job, Ready, RequestHandle, Target, Workers};
use crate::credit::{Class, SendQueue, Unbooked};
use crate::support::{Backlog, Timers};
use crate::tuning::TEND_EVERY;
use crate::wire::Reason;
use crate::{Arrival, Counters, Downlink, Machine, Settings, Status, Time, Transmit};

/// Receives requests, admits or refuses them, and sends their responses.
///
/// Every attempt that a caller makes becomes [`Ready`] at most once, whatever the network does.
pub struct Server {
    settings: Settings,
    bounds: Bounds,
    lane: usize,
    workers: Arc<dyn Workers>,
    link: Arc<Downlink>,
    find_denial: Option<FindDenial>,
    random: StdRng,
    sessions: Sessions,
    requests: Slab<Request>,
    timers: Timers,
    grant_queue: GrantQueue,
    shedder: Shedder,
    outbox: Outbox,
    send_queue: SendQueue,
    backlog: Backlog,
    jobs: VecDeque<Job>,
    reads: Reads,
    replies: Replies,
    /// The batch head whose tail has grown since its claim was made, if one has.
    last_head: Option<usize>,
    notes: VecDeque<Note>,
    orphans: Orphans,
    aside: Aside,
    unbooked_in: Unbooked,
    unbooked_out: Unbooked,
    next_serial: u64,
    drain: Drain,
    counters: Counters,
    tallies: Tallies,
}

impl Server {
    /// The server for `lane` of a host. `seed` must be fresh entropy, or else a restarted host
    /// could be mistaken for its last life.
    pub fn new(
        settings: Settings,
        lane: usize,
        workers: Arc<dyn Workers>,
        link: Arc<Downlink>,
        seed: [u8; 32],
    ) -> Self {
        Self {
            settings,
            bounds: Bounds::new(&settings, link.lanes()),
            lane,
            workers,
            shedder: Shedder::new(Arc::clone(&link), lane),
            link,
            find_denial: None,
            random: StdRng::from_seed(seed),
            sessions: Sessions::new(settings.marks),
            requests: Slab::new(),
            timers: Timers::default(),
            grant_queue: GrantQueue::default(),
            outbox: Outbox::default(),
            send_queue: SendQueue::default(),
            backlog: Backlog::default(),
            jobs: VecDeque::new(),
            reads: Reads::default(),
            replies: Replies::default(),
            last_head: None,
            notes: VecDeque::new(),
            orphans: Orphans::default(),
            aside: Aside::default(),
            unbooked_in: Unbooked::default(),
            unbooked_out: Unbooked::default(),
            next_serial: 0,
            drain: Drain::Staying,
            counters: Counters::default(),
            tallies: Tallies::default(),
        }
    }

    /// The next work that has been admitted.
    pub fn poll_job(&mut self) -> Option<Job> {
        self.jobs.pop_front()
    }

    /// Whether any job, abandoned job or note waits to be polled.
    pub fn has_news(&self) -> bool {
        !(self.jobs.is_empty() && self.notes.is_empty()) || self.orphans.has_abandoned()
    }

    /// Ends a request. Returns whether its caller has more running, in which case a short wait
    /// before the next transmit may put their answers in one send.
    pub fn answer(&mut self, now: Time, handle: RequestHandle, answer: Answer) -> bool {
        let answer = match self.answer_read(now, handle, answer) {
            Ok(session) => return self.sessions[session].running > 0,
            Err(answer) => answer,
        };
        let handle = self.orphans.end_of(handle);
        let is_awaited = |request: &&Request| {
            request.serial == handle.serial && matches!(request.stage, Stage::Running { .. })
        };
        let Some(request) = self.requests.get(handle.key).filter(is_awaited) else {
            self.let_go(handle);
            return false;
        };
        let session = request.session;
        self.end_job(now, handle.key, answer);
        self.sessions[session].running > 0
    }

    fn end_job(&mut self, now: Time, key: usize, answer: Answer) {
        match answer {
            Answer::Response(status, body) => self.take_response(now, key, status, None, body),
            Answer::Failed(code, body) => {
                self.take_response(now, key, Status::Ok, Some(code), body);
            }
            Answer::Busy => self.defer(now, key),
            Answer::Declined => self.turn_down(key, Reason::Declined),
        }
    }

    /// How many requests are remembered, in any stage.
    pub fn open_requests(&self) -> usize {
        self.requests.len()
    }

    /// How many callers are remembered.
    pub fn open_sessions(&self) -> usize {
        self.sessions.len()
    }

    /// The callers that hold credit, of the link or of the workers, and when each was last granted.
    pub fn creditors(&self) -> impl Iterator<Item = (SocketAddr, Time)> {
        self.requests.iter().filter_map(|(_, request)| {
            let Stage::Arriving(arriving) = &request.stage else { return None };
            let is_deferred = matches!(arriving.place, Some((Class::Deferred, _)));
            let holds = arriving.claim.is_some() && !is_deferred || arriving.inbound.holds_credit();
            let since = arriving.granted_at.max(request.announced_at);
            holds.then(|| (self.sessions[request.session].path.0, since))
        })
    }

    /// The bytes of the requests and responses that are held, here or by handlers.
    pub fn held_bytes(&self) -> usize {
        self.sessions.peers.held_bytes()
    }
}

impl Machine for Server {
    fn handle_datagram(&mut self, now: Time, arrival: Arrival, datagram: &[u8]) {
        self.backlog.note_read(now, arrival);
        if self.receive(now, arrival, datagram).is_none() {
            self.counters.ignored += 1;
        }
    }

    fn handle_timers(&mut self, now: Time) {
        while let Some(key) = self.timers.pop_due(now) {
            let request = &self.requests[key];
            if request.forget_at <= now {
                self.forget(key);
                continue;
            }
            self.set_timer(key, now + TEND_EVERY);
            if self.tend(now, key) {
                continue;
            }
            match &self.requests[key].stage {
                Stage::Aside { .. } => self.review_aside(now, key),
                Stage::Arriving(arriving) => match arriving.place {
                    Some((Class::Prompt, _)) => self.defer(now, key),
                    Some((Class::Deferred, _)) => self.review(now, key),
                    Some((Class::Continuing, _)) | None => self.end_lease(now, key),
                },
                Stage::Refused(_) => self.press_refusal(now, key),
                _ => self.review_response(now, key),
            }
        }
        self.end_leases(now);
        self.release_overdue_replies(now);
        // A reply needs its session.
        if self.replies.next_session().is_none() {
            self.sessions.expire(now, &mut self.outbox);
        }
    }

    fn poll_transmit(&mut self, now: Time, transmit: &mut Transmit) -> bool {
        self.queue_aside(now);
        self.grant(now);
        // The link's queue shows only what has been sent, so responses are released once all else
        // has left. But a lane that is behind always has something else to send.
        if self.send_queue.is_neglected(now) {
            self.release_responses(now);
        }
        self.pack(now, transmit)
            || {
                self.release_responses(now);
                self.pack(now, transmit)
            }
            || !self.has_brief_reads() && {
                self.use_spare_time(now);
                self.pack(now, transmit)
            }
    }

    fn due_at(&self) -> Time {
        // There is no time to spare while reads wait to be run.
        let outbox_at = self.outbox.due_at(!self.has_brief_reads());
        let queues_at = self.grant_queue.due_at().min(self.send_queue.reconsider_at);
        let sends_at = outbox_at.min(self.sessions.due_at()).min(self.replies.due_at());
        self.timers.next().min(queues_at).min(sends_at).min(self.aside.due_at())
    }

    fn counters(&self) -> Counters {
        self.counters
    }
}
