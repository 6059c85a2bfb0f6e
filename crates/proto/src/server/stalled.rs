//! Speaking for another lane, whose lock a stalled core has.

use super::Server;
use crate::Arrival;
use crate::wire::{self, Direction, Frame, Kind};

/// More than the word takes, so that a recording amplifies no flood.
const DATAGRAM_BYTES_MIN: usize = 68;

impl Server {
    /// Tells the sender of a datagram that it waits for such a lane, so that its reads can go
    /// round. As with a `Reset`, nothing of its session is needed.
    pub fn report_stalled(&mut self, arrival: Arrival, datagram: &[u8]) {
        let Some((header, mut frames)) = wire::open(datagram, Direction::ToServer) else { return };
        let may_be_of_a_read = |(frame, _)| match frame {
            Frame::Announce { announce } => announce.kind == Kind::Read,
            _ => matches!(frame, Frame::Data { .. }),
        };
        if header.server != 0
            && datagram.len() >= DATAGRAM_BYTES_MIN
            && self.settings.versions.contains(header.version)
            && let Ok(number) = header.number.try_into()
            && frames.any(may_be_of_a_read)
        {
            let (lanes, word) = (self.link.lanes() as u8, Frame::Stalled { number });
            self.sessions.answer_aside((&header, arrival), word, lanes, &mut self.random);
        }
    }
}
