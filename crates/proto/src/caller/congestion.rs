//! A full link between two hosts, such as a rack's uplink. Neither end has a queue to show for it.
//!
//! It shows as datagrams that are lost while the round trip is long. Loss alone may be a bad cable,
//! and delay alone a stall, and shedding mends neither. The cutoff follows the share of such losses
//! and has no level of its own, so the callers that share a link shed the same pages.

use std::net::SocketAddr;
use std::time::Duration;

use super::{Caller, Origin};
use crate::class::FLOORS;
use crate::credit::cutoff_at;
use crate::tuning::{
    CONGESTION_LOSS, CONGESTION_MEMORY, LEVEL_SLACK, PING_EVERY, QUEUE_UNIT, RETEST_CUTOFF,
};
use crate::{PageClass, Time};

/// A lane tells the others of this many datagrams at once.
const LUMP_DATAGRAMS: u8 = 32;

/// The datagrams that a lane has not told of, and how many of them showed such a loss.
#[derive(Default)]
pub(super) struct Lump {
    datagrams: u8,
    losses: f32,
    /// The server of the latest loss. One that loses alone is sick, and calls can go round it.
    server: Option<SocketAddr>,
}

impl Origin {
    /// The recent share of such losses, and how long ago it was measured. It fades without news.
    fn congestion(&self, now: Time) -> (f32, Duration) {
        let (share, age) = self.congestion.get(now);
        (share * (-age.saturating_sub(PING_EVERY).div_duration_f32(CONGESTION_MEMORY)).exp(), age)
    }

    /// Zero unless the network is full. It never sheds critical pages, or all normal ones.
    pub(super) fn network_cutoff(&self, now: Time) -> u8 {
        let level = (self.congestion(now).0 - CONGESTION_LOSS.0) / CONGESTION_LOSS.1;
        let [lowest, end] = [PageClass::Normal, PageClass::Critical].map(|it| FLOORS[it as usize]);
        if level > 0.0 { cutoff_at(LEVEL_SLACK + level, lowest, end).min(RETEST_CUTOFF) } else { 0 }
    }
}

impl<T> Caller<T> {
    /// Takes a datagram, and how many its session had lost before it. A gap counts once, so a
    /// server that was cut off changes little, and a datagram that was only overtaken undoes one.
    pub(super) fn note_datagram(&mut self, now: Time, session: usize, lost_before: u32) {
        let session = &self.sessions[session];
        self.lump.datagrams += 1;
        if session.lost() != lost_before {
            // A shallow buffer adds little delay, so it has to lose more to be believed.
            let queueing = session.queueing().saturating_sub(self.backlog.wait(now));
            let weight = queueing.div_duration_f32(QUEUE_UNIT / 4).min(1.0).powi(2);
            if session.lost() < lost_before {
                self.lump.losses -= weight;
            } else if self.lump.server.replace(session.path.0) != Some(session.path.0) {
                self.lump.losses += weight;
            }
        }
        if self.lump.datagrams < LUMP_DATAGRAMS {
            return;
        }
        self.lump.datagrams = 0;
        let (origin, losses) = (&session.origin, std::mem::take(&mut self.lump.losses));
        let (share, age) = origin.congestion(now);
        // While all is well nothing is written, since all lanes read it.
        if losses != 0.0 || share > CONGESTION_LOSS.0 / 8.0 {
            let sample = losses / f32::from(LUMP_DATAGRAMS);
            let weight = age.min(PING_EVERY).div_duration_f32(CONGESTION_MEMORY);
            origin.congestion.set(now, (share + weight * (sample - share)).max(0.0));
            if origin.network_cutoff(now) > 0 {
                origin.note_cutoff(now);
            }
        }
    }
}
