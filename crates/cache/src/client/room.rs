//! Room on the caller's link for responses that are known to be large.
//!
//! The transport holds calls in one line until the link can take their responses, so a small read
//! would wait there for all the large ones before it. They wait here instead, and only a few
//! milliseconds' worth are in that line at a time. A session shares this with its siblings.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use oncue::{Buffer, Client, Outcome, Refusal, Resolver, Time};
use oncue_store::PAUSE;
use oncue_store::batch::RESPONSE_BYTES_MAX;
use oncue_sync::plain::Mutex;

use super::pause;

/// No more is lent while the responses that are awaited take this long on the link.
const LINK_TIME_MAX: Duration = Duration::from_millis(3);

/// A response that takes longer is not coming soon, and a dead shard must not hold up the others.
const LOAN_TIME: Duration = Duration::from_millis(10);

/// A call with less time than this would turn a `Busy` into a `Timeout`.
const CALL_TIME_MIN: Duration = PAUSE.saturating_mul(3);

/// A session's part in its host's link.
pub(super) struct Link {
    client: Client,
    room: Mutex<Room>,
}

impl Link {
    pub(super) fn new(client: Client) -> Arc<Self> {
        Arc::new(Self { client, room: Mutex::new(Room::new()) })
    }
}

/// How many bytes of values each of a batch's first `calls` may bring. They wait for no room, so
/// together they get no more than is ever lent, or than one response holds.
pub(super) fn free_share(link: &Link, calls: usize) -> u32 {
    let bytes = (LINK_TIME_MAX.as_nanos() as f64 * link.client.link_gbit() / 8.0) as usize;
    (bytes.max(RESPONSE_BYTES_MAX) / calls.max(1)).min(RESPONSE_BYTES_MAX) as u32
}

/// A call's deadline, and its number. The earliest goes first.
type Ticket = (Time, u64);

/// `Waiter` is what is told whether its call may go.
struct Room<Waiter = Resolver> {
    tickets: u64,
    /// Each with its time on the link.
    waiting: BTreeMap<Ticket, (Duration, Waiter)>,
    /// The same, and when it lapses.
    lent: Vec<(Ticket, Duration, Time)>,
    has_timer: bool,
}

impl<Waiter> Room<Waiter> {
    fn new() -> Self {
        Self { tickets: 0, waiting: BTreeMap::new(), lent: Vec::new(), has_timer: false }
    }

    fn leave(&mut self, ticket: Ticket) -> Option<Waiter> {
        self.lent.retain(|&(other, ..)| other != ticket);
        self.waiting.remove(&ticket).map(|(_, waiter)| waiter)
    }

    /// Takes out those whose wait is over, each with whether it has room.
    fn decide(&mut self, now: Time) -> Vec<(Waiter, bool)> {
        self.lent.retain(|&(.., lapses_at)| now < lapses_at);
        let mut lent: Duration = self.lent.iter().map(|&(_, time, _)| time).sum();
        let mut decided = Vec::new();
        while let Some(first) = self.waiting.first_entry() {
            let (ticket, time) = (*first.key(), first.get().0);
            let has_time = ticket.0 - now >= CALL_TIME_MIN;
            // One that is nearly out of time may still have room that nobody else is using.
            let has_room = lent < LINK_TIME_MAX && (has_time || lent.is_zero());
            if has_room {
                lent += time;
                // One that fills the room alone makes way in time to keep the link busy.
                let loan_time = if time < LINK_TIME_MAX { LOAN_TIME } else { time - 2 * PAUSE };
                self.lent.push((ticket, time, now + loan_time));
            } else if has_time {
                break;
            }
            decided.push((first.remove().1, has_room));
        }
        decided
    }
}

/// A call's place in the line, and then its room, until this is dropped.
pub(super) struct Loan {
    link: Arc<Link>,
    ticket: Ticket,
}

impl Loan {
    /// With the step that waits for it. That ends with an empty response, or as `Busy`.
    pub(super) fn new(
        link: &Arc<Link>,
        bytes: usize,
        deadline: Time,
    ) -> (Self, impl FnOnce(Resolver) + Send + use<>) {
        let time = Duration::from_nanos((bytes as f64 * 8.0 / link.client.link_gbit()) as u64);
        let mut room = link.room.lock();
        room.tickets += 1;
        let (ticket, for_step) = ((deadline, room.tickets), Arc::clone(link));
        let step = move |resolver| {
            for_step.room.lock().waiting.insert(ticket, (time, resolver));
            serve(&for_step);
        };
        (Self { link: Arc::clone(link), ticket }, step)
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        // A resolver wakes its task as it is dropped, so that is done without the lock.
        let _resolver = self.link.room.lock().leave(self.ticket);
        serve(&self.link);
    }
}

/// Ends the waits that are over, and looks again after each pause while there are others.
fn serve(link: &Arc<Link>) {
    let mut room = link.room.lock();
    let decided = room.decide(oncue::now());
    let needs_timer = !room.waiting.is_empty() && !std::mem::replace(&mut room.has_timer, true);
    drop(room);
    for (resolver, has_room) in decided {
        resolver.resolve(match has_room {
            true => Outcome::Response(Ok(Buffer::new())),
            false => Outcome::Busy(Refusal::Overloaded),
        });
    }
    if needs_timer {
        let later = Arc::clone(link);
        pause::then(&link.client, move || {
            later.room.lock().has_timer = false;
            serve(&later);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Time {
        Time::ZERO + Duration::from_millis(ms)
    }

    /// Calls for a megabyte each at 10 Gbit, whose deadline is at 40 ms.
    fn with_waiting(count: u64) -> Room<u64> {
        let time = Duration::from_micros(800);
        let waiting = (0..count).map(|number| ((at(40), number), (time, number)));
        Room { waiting: waiting.collect(), ..Room::new() }
    }

    #[test]
    fn large_reads_go_a_few_at_a_time_and_in_order() {
        let mut room = with_waiting(31);
        assert_eq!(room.decide(at(0)), [0, 1, 2, 3].map(|number| (number, true)));
        assert_eq!(room.decide(at(1)), []);
        assert_eq!((room.leave((at(40), 2)), room.leave((at(40), 4))), (None, Some(4)));
        assert_eq!(room.decide(at(1)), [(5, true)]);
    }

    #[test]
    fn reads_that_get_no_answer_give_up_their_room_and_none_waits_past_its_deadline() {
        let mut room = with_waiting(10);
        room.decide(at(20));
        assert_eq!(room.decide(at(30)), [4, 5, 6, 7].map(|number| (number, true)));
        assert_eq!(room.decide(at(38)), [(8, false), (9, false)]);
    }
}
