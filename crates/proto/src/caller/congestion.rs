//! A full link between two hosts, such as a rack's uplink. Neither end has a queue to show for it.
//!
//! It shows as datagrams that are lost while the round trip is long. Loss alone may be a bad cable,
//! and delay alone a stall, and shedding mends neither. The cutoff follows the share of such losses
//! and has no level of its own, so the callers that share a link shed the same pages.
//!
//! A bad path whose delay varies shows both signs. But it loses datagrams one at a time, and as
//! often when its round trip is short, which a queue does not. Such losses are left out.

use std::net::SocketAddr;
use std::time::Duration;

use super::session::Session;
use super::{Caller, Origin};
use crate::class::FLOORS;
use crate::credit::cutoff_at;
use crate::tuning::{
    CONGESTION_LOSS, CONGESTION_MEMORY, LEVEL_SLACK, PING_EVERY, QUEUE_UNIT, RETEST_CUTOFF,
};
use crate::{PageClass, Time};

/// A lane tells the others of this many datagrams at once.
const LUMP_DATAGRAMS: u8 = 32;

/// A session's usual time in queues is the mean of about this many datagrams'.
const USUAL_DATAGRAMS: u8 = 64;

/// A lane halves its counts of losses once they are of this many datagrams.
const PATTERN_DATAGRAMS: u32 = 4096;

/// How long one session's round trips have lately spent in queues.
#[derive(Default)]
pub(super) struct UsualQueueing {
    micros: f32,
    datagrams: u8,
}

impl UsualQueueing {
    /// Takes one more, and says whether it is *short*: under half of the mean.
    fn add(&mut self, queueing: Duration) -> bool {
        // One stall must not make the round trips after it seem short.
        let micros = queueing.min(PING_EVERY).subsec_micros().max(1) as f32;
        self.datagrams = USUAL_DATAGRAMS.min(self.datagrams + 1);
        self.micros += (micros - self.micros) / f32::from(self.datagrams);
        micros < self.micros / 2.0
    }
}

/// When datagrams are lost, in those of a lane's sessions that have lost any.
#[derive(Default)]
struct LossPattern {
    datagrams: u32,
    gaps: u32,
    short_datagrams: u32,
    /// The gaps of one datagram that those showed.
    short_gaps: u32,
}

impl LossPattern {
    /// Takes a datagram that showed so many more to be `lost`, or fewer if it was only overtaken.
    fn add(&mut self, is_short: bool, lost: i32) {
        let Self { datagrams, gaps, short_datagrams, short_gaps } = self;
        *datagrams += 1;
        *gaps = gaps.saturating_add_signed(lost.signum());
        *short_datagrams += u32::from(is_short);
        if is_short && lost.unsigned_abs() == 1 {
            *short_gaps = short_gaps.saturating_add_signed(lost);
        }
        // The evidence fades, so a queue that is never short is believed in the end.
        if *datagrams == PATTERN_DATAGRAMS {
            [datagrams, gaps, short_datagrams, short_gaps].into_iter().for_each(|it| *it /= 2);
        }
    }

    /// How far a queue is to blame for a gap of one datagram, from 0 to 1. It is not at all if such
    /// gaps are half as common in short round trips as gaps are in all, which allows for chance.
    fn blame(&self) -> f32 {
        let short_share = self.short_gaps as f32 / self.short_datagrams.max(1) as f32;
        let share = self.gaps.max(1) as f32 / self.datagrams.max(1) as f32;
        (1.0 - 2.0 * short_share / share).max(0.0)
    }
}

/// The datagrams that a lane has not told of, and how many of them showed such a loss.
#[derive(Default)]
pub(super) struct Lump {
    datagrams: u8,
    losses: f32,
    /// The server of the latest loss. One that loses alone is sick, and calls can go round it.
    server: Option<SocketAddr>,
    pattern: LossPattern,
    /// How far the latest gap counted, and so how much a datagram that was overtaken takes back.
    blame: f32,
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
        let session = &mut self.sessions[session];
        self.lump.datagrams += 1;
        let lost = session.lost().wrapping_sub(lost_before).cast_signed();
        let queueing = |it: &Session| it.queueing().saturating_sub(self.backlog.wait(now));
        if session.lost() != 0 || lost != 0 {
            let is_short = session.usual_queueing.add(queueing(session));
            self.lump.pattern.add(is_short, lost);
        }
        if lost != 0 {
            // A shallow buffer adds little delay, so it has to lose more to be believed.
            let weight = queueing(session).div_duration_f32(QUEUE_UNIT / 4).min(1.0).powi(2);
            if lost > 0 {
                self.lump.blame = if lost == 1 { self.lump.pattern.blame() } else { 1.0 };
            }
            let weight = weight * self.lump.blame;
            if lost < 0 {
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
