//! A core's way to the network: the direct path where the host has it, and the lanes' sockets.

use std::io;
use std::time::Duration;

use oncue_proto::{Time, Transmit};

use super::Shared;
use super::backlog::Backlog;
use crate::Config;
use crate::direct::FrameSender;
use crate::lane::Lane;
use crate::os::{self, Batch, Inbox};
use crate::stats::CoreFigures;

/// Beside the direct path a socket gets little, and asking it is a system call.
const ASK_QUIET_SOCKET_EVERY: Duration = Duration::from_micros(50);

/// What would wait longer than this for the link is better dropped: its caller will have moved on.
const SEND_QUEUE_MAX: Duration = Duration::from_micros(1500);
const SEND_BUFFER_BYTES_MIN: usize = 128 << 10;

/// One core's share of that queue.
fn send_buffer_bytes(config: &Config) -> usize {
    let bytes = SEND_QUEUE_MAX.as_nanos() as f64 * config.settings().link_gbit / 8.0;
    SEND_BUFFER_BYTES_MIN.max(bytes as usize / config.cores.count())
}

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
            direct.sender(send_buffer_bytes(&shared.config)).inspect_err(warn).ok()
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
            let Lane { socket, emptied, .. } = &self.shared.lanes[lane];
            if self.inbox.receive(now, socket, emptied, &mut self.batch) {
                return Some(&self.batch);
            }
            if is_home {
                self.ask_socket_at = now + ASK_QUIET_SOCKET_EVERY;
            }
        }
        direct?.receive(now, lane, &mut self.batch).then(|| {
            self.figures.direct_reads.add(1);
            &self.batch
        })
    }

    pub(super) fn send(&mut self, now: Time, lane: usize, transmit: &Transmit) -> io::Result<()> {
        if let Some(sender) = &mut self.sender
            && let Some(result) = sender.send(transmit)
        {
            self.figures.direct_sends.add(1);
            let unsent_bytes = || os::unsent_bytes(sender.socket());
            if self.backlog.is_found(now, transmit.bytes().len(), unsent_bytes) || result.is_err() {
                self.note_backlog(now);
            }
            return result;
        }
        let result = os::send(&self.shared.lanes[lane].socket, transmit);
        if result.as_ref().is_err_and(os::is_queue_full) {
            self.note_backlog(now);
        }
        result
    }

    fn note_backlog(&self, now: Time) {
        self.figures.send_backlogs.add(1);
        self.shared.dialer.link.note_send_backlog(now);
    }
}
