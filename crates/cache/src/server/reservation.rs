//! Whether somebody may be about to stop this server.

use std::time::Duration;

use oncue::Time;

use crate::admin::{RESERVATION_TIME, Receipt};

/// A server that is asked about again and again, and never stopped, is reserved no further.
const RENEWAL_TIME_MAX: Duration = Duration::from_secs(30);
/// It is then free for this long, so that its neighbours get a turn.
const REST: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Reservation {
    /// When it began and when it ends, in nanoseconds.
    term: Option<(u64, u64)>,
}

impl Reservation {
    pub(super) fn holds(&self, now: Time) -> bool {
        self.term.is_some_and(|(_, until)| now.as_nanos() < until)
    }

    /// `None` if it is the neighbours' turn.
    pub(super) fn renew(&mut self, now: Time) -> Option<Receipt> {
        let recent = self.term.filter(|&(_, until)| now < Time::from_nanos(until) + REST);
        let (began, until) = recent.unwrap_or((now.as_nanos(), 0));
        if now >= Time::from_nanos(began) + RENEWAL_TIME_MAX {
            return None;
        }
        // Each renewal has an end of its own, by which its receipt is known.
        let after = (began, (now + RESERVATION_TIME).as_nanos().max(until + 1));
        Some(Receipt { before: self.term.replace(after), after })
    }

    /// Takes back one renewal. Whoever asked before or after it may have been told yes.
    pub(super) fn undo(&mut self, Receipt { before, after }: Receipt) {
        if self.term == Some(after) {
            self.term = before;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(second: u64) -> Time {
        Time::from_nanos(second * 1_000_000_000)
    }

    #[test]
    fn undoing_one_renewal_leaves_the_others() {
        for undone in 0..2 {
            let mut reservation = Reservation::default();
            let receipts = [(); 2].map(|()| reservation.renew(at(1)).unwrap());
            reservation.undo(receipts[undone]);
            assert!(reservation.holds(at(10)) && !reservation.holds(at(12)));
        }
        let mut reservation = Reservation::default();
        let receipt = reservation.renew(at(1)).unwrap();
        reservation.undo(receipt);
        assert!(!reservation.holds(at(1)));
    }

    #[test]
    fn a_server_that_is_polled_for_ever_leaves_its_neighbours_turns() {
        for period in 1..20 {
            let (mut reservation, mut passed_at) = (Reservation::default(), 0);
            let (mut free_seconds, mut turn_at) = (0, 0);
            for second in 0..600 {
                if second % period == 0 && reservation.renew(at(second)).is_some() {
                    passed_at = second;
                }
                let holds = reservation.holds(at(second));
                assert_eq!(holds, second < passed_at + RESERVATION_TIME.as_secs());
                free_seconds = if holds { 0 } else { free_seconds + 1 };
                if free_seconds >= REST.as_secs() {
                    turn_at = second;
                }
                assert!(second - turn_at < 60 && second - passed_at < 30, "{period} {second}");
            }
        }
    }
}
