//! A core's way to the network: the direct path where the host has it, and the lanes' sockets.

use std::io;
use std::time::Duration;

use oncue_proto::{Time, Transmit};

use super::Shared;
use super::backlog::Backlog;
use crate::direct::FrameSender;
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
    ask_socket_at: Time,
    backlog: Backlog,
}

impl<'a> Port<'a> {
    pub(super) fn new(shared: &'a Shared, figures: &'a CoreFigures) -> Self {
        let direct = shared.direct.as_ref();
        let sender = direct.and_then(|direct| {
            let warn = |error: &_| tracing::warn!(%error, "a core sends through sockets instead");
            direct.sender().inspect_err(warn).ok()
        });
        Self {
            shared,
            figures,
            inbox: Inbox::new(),
            batch: Batch::new(),
            sender,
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

    pub(super) fn send(&mut self, lane: usize, transmit: &Transmit) -> io::Result<()> {
        if self.sender.as_mut().is_some_and(|sender| sender.send(transmit)) {
            self.figures.direct_sends.add(1);
            return Ok(());
        }
        os::send(&self.shared.lanes[lane].socket, transmit)
    }
}
