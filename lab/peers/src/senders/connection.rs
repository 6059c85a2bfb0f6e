//! One sender's connection to one process, and the calls that are in flight on it.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Once};

use anyhow::Result;
use oncue::Time;
use oncue_bench::peer::{Answer, Request, Ticket};

use super::Socket;

/// Beyond this many unanswered calls the server is hopelessly behind, and more are refused here.
const BACKLOG_MAX: usize = 128;

/// The client's side of a protocol, on one connection. Its calls are numbered from 0.
pub(crate) trait Protocol: Sized + Send + 'static {
    fn open(socket: Arc<Socket>) -> Result<Self>;

    /// Queues a call, which the next turn sends.
    fn start(&mut self, call: u64, request: Request) -> Result<()>;

    /// Nobody waits for this call any longer.
    fn abandon(&mut self, _call: u64) {}

    /// How many calls, or batches of them, it still holds anything for.
    fn backlog(&self) -> usize;

    /// Sends and receives what it can without waiting, and hands over each whole answer.
    fn turn(&mut self, end: impl FnMut(u64, Answer)) -> Result<()>;
}

pub(super) struct Connection<P> {
    socket: Arc<Socket>,
    /// `None` once the connection has broken.
    protocol: Option<P>,
    started: u64,
    /// Oldest first.
    waiting: VecDeque<Waiting>,
}

struct Waiting {
    call: u64,
    ticket: Ticket,
}

impl<P: Protocol> Connection<P> {
    /// Makes the handshake and these calls, so that no measured call is a connection's first.
    pub(super) fn open(socket: Socket, first_calls: Vec<Request>) -> Result<Self> {
        let socket = Arc::new(socket);
        let (mut protocol, mut started) = (P::open(socket.clone())?, 0);
        for request in first_calls {
            protocol.start(started, request)?;
            started += 1;
        }
        protocol.turn(|_, _| ())?;
        Ok(Self { socket, protocol: Some(protocol), started, waiting: VecDeque::with_capacity(4) })
    }

    pub(super) fn socket(&self) -> &Socket {
        &self.socket
    }

    /// Whether every call has been answered; `None` if it has broken.
    pub(super) fn is_settled(&self) -> Option<bool> {
        self.protocol.as_ref().map(|protocol| protocol.backlog() == 0)
    }

    pub(super) fn next_deadline(&self) -> Time {
        self.waiting.front().map_or(Time::NEVER, |waiting| waiting.ticket.deadline())
    }

    pub(super) fn start(&mut self, request: Request, ticket: Ticket) {
        let Some(protocol) = self.protocol.as_mut().filter(|it| it.backlog() < BACKLOG_MAX) else {
            return ticket.end(Answer::Refused);
        };
        let call = self.started;
        self.started += 1;
        self.waiting.push_back(Waiting { call, ticket });
        if let Err(error) = protocol.start(call, request) {
            self.give_up(&error);
        }
    }

    pub(super) fn expire(&mut self, now: Time) {
        while let Some(waiting) =
            self.waiting.pop_front_if(|waiting| waiting.ticket.deadline() <= now)
        {
            self.protocol.iter_mut().for_each(|protocol| protocol.abandon(waiting.call));
            waiting.ticket.end(Answer::TimedOut);
        }
    }

    /// Returns whether there is more to send, for which it needs another turn.
    pub(super) fn turn(&mut self) -> bool {
        let Some(protocol) = &mut self.protocol else { return false };
        let result = protocol.turn(|call, answer| {
            let place = self.waiting.iter().position(|waiting| waiting.call == call);
            if let Some(waiting) = place.and_then(|place| self.waiting.remove(place)) {
                waiting.ticket.end(answer);
            }
        });
        result.inspect_err(|error| self.give_up(error)).is_ok() && self.socket.is_full.load(Relaxed)
    }

    /// The calls that it carried time out, and later ones are refused.
    fn give_up(&mut self, error: &anyhow::Error) {
        static FIRST: Once = Once::new();
        FIRST.call_once(|| eprintln!("a connection broke, and its calls now fail: {error:#}"));
        self.protocol = None;
    }
}
