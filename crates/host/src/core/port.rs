//! A core's way to the network: the direct path where the host has it, and the lanes' sockets.

use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

use oncue_proto::{Time, Transmit};

use super::Shared;
use super::backlog::Backlog;
use crate::Datapath;
use crate::direct::FrameSender;
use crate::os::uring::Uring;
use crate::os::{self, Batch, Inbox};
use crate::stats::CoreFigures;

/// Beside the direct path a socket gets little, and asking it is a system call.
const ASK_QUIET_SOCKET_EVERY: Duration = Duration::from_micros(50);

pub(super) struct Port<'a> {
    shared: &'a Shared,
    figures: &'a CoreFigures,
    inbox: Inbox,
    batch: Batch,
    sender: Option<FrameSender>,
    uring: Option<Uring>,
    ask_socket_at: Time,
    backlog: Backlog,
}

impl<'a> Port<'a> {
    pub(super) fn new(shared: &'a Shared, figures: &'a CoreFigures, core: usize) -> Self {
        let direct = shared.direct.as_ref();
        let sender = direct.and_then(|direct| {
            let warn = |error: &_| tracing::warn!(%error, "a core sends through sockets instead");
            direct.sender(core).inspect_err(warn).ok()
        });
        let datapath = shared.config.datapath;
        let uring = matches!(datapath, Datapath::Uring | Datapath::UringPolled).then(|| {
            let sockets: Vec<_> = shared.lanes.iter().map(|lane| lane.socket.as_raw_fd()).collect();
            let is_polled = datapath == Datapath::UringPolled;
            Uring::new(&sockets, core % sockets.len(), is_polled).expect("io_uring is allowed")
        });
        Self {
            shared,
            figures,
            inbox: Inbox::new(),
            batch: Batch::new(),
            sender,
            uring,
            ask_socket_at: Time::ZERO,
            backlog: Backlog::default(),
        }
    }

    /// It may have been a socket that woke this core.
    pub(super) fn note_woken(&mut self) {
        self.ask_socket_at = Time::ZERO;
    }

    /// Reads what is waiting for a lane.
    pub(super) fn receive(&mut self, now: Time, lane: usize, is_home: bool) -> Option<&Batch> {
        if is_home && let Some(uring) = &mut self.uring {
            return uring.receive();
        }
        let direct = self.shared.direct.as_ref();
        if direct.is_none() || !is_home || now >= self.ask_socket_at {
            if self.inbox.receive(&self.shared.lanes[lane].socket, &mut self.batch) {
                return Some(&self.batch);
            }
            if is_home {
                self.ask_socket_at = now + ASK_QUIET_SOCKET_EVERY;
            }
        }
        direct?.receive(lane, &mut self.batch).then(|| {
            self.figures.direct_reads.add(1);
            &self.batch
        })
    }

    /// Call it after each send.
    pub(super) fn watch_backlog(&mut self, now: Time, lane: usize, sent_bytes: usize) {
        let lane_socket = &self.shared.lanes[lane].socket;
        let socket = self.sender.as_ref().map_or(lane_socket, FrameSender::socket);
        if self.backlog.is_found(now, sent_bytes, || os::unsent_bytes(socket)) {
            self.figures.send_backlogs.add(1);
            self.shared.dialer.link.note_send_backlog(now);
        }
    }

    /// Starts the sends that were gathered. Returns whether there were any.
    pub(super) fn flush(&mut self) -> bool {
        let Some(uring) = &mut self.uring else { return false };
        self.figures.send_errors.add(uring.take_failed_sends());
        uring.flush()
    }

    pub(super) fn send(&mut self, lane: usize, transmit: &mut Transmit) -> io::Result<()> {
        if self.uring.as_mut().is_some_and(|uring| uring.queue(lane, transmit)) {
            return Ok(());
        }
        if self.sender.as_mut().is_some_and(|sender| sender.send(transmit)) {
            self.figures.direct_sends.add(1);
            return Ok(());
        }
        os::send(&self.shared.lanes[lane].socket, transmit)
    }
}
