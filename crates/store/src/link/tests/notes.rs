//! A link while clients write.

use super::*;

/// Two servers' ends of a link, which have heard each other. The first leads.
struct Ends {
    links: [Link; 2],
    now: Time,
    /// What each has received.
    envelopes: [Vec<Vec<u8>>; 2],
}

impl Ends {
    fn new(links_a_server: usize) -> Self {
        let links = [Link::new(0, 7), Link::new(1, 8)];
        let mut ends = Self { links, now: START, envelopes: Default::default() };
        for from in [0, 1] {
            ends.links[from].share_with(links_a_server);
            ends.push(from, (Urgency::Control, true), b"hello");
            assert_eq!(ends.exchange(from), (0, 1));
        }
        ends.links[0].health.note_clients(START);
        ends.envelopes = Default::default();
        ends
    }

    fn push(&mut self, from: usize, kind: (Urgency, bool), envelope: &[u8]) {
        self.links[from].push_with(kind, (1, 0), |frame| frame.extend(envelope));
    }

    fn pump(&mut self, from: usize) -> (Messages, Due) {
        let mut sent = Messages::default();
        let due = self.links[from].pump(&mut sent, &mut SnapshotPace::default(), self.now);
        (sent, due)
    }

    fn arrive(&mut self, to: usize, message: &[u8]) {
        self.links[to].health().hear(Pulse::split(message).unwrap().0, self.now);
        let deliver = |_, bytes: &[u8], _| self.envelopes[to].push(bytes.to_vec());
        receive(message, self.now, |_| Some(&mut self.links[to]), deliver);
    }

    /// Delivers all that one end sends now. Returns how many notes and calls that was.
    fn exchange(&mut self, from: usize) -> (usize, usize) {
        let (Messages { notes, calls, .. }, _) = self.pump(from);
        notes.iter().for_each(|note| self.arrive(1 - from, note));
        for (token, message) in &calls {
            self.arrive(1 - from, message);
            self.links[from].handle_call_end(*token, true, self.now);
        }
        (notes.len(), calls.len())
    }
}

const APPEND: (Urgency, bool) = (Urgency::Entries, true);
const COMMIT: (Urgency, bool) = (Urgency::Entries, false);
const ANSWER: (Urgency, bool) = (Urgency::Control, true);

#[test]
fn a_write_takes_three_notes_and_no_timer_and_its_receipts_ride_on_the_next() {
    let mut ends = Ends::new(2);
    for _ in 0..100 {
        for (from, kind) in [(0, APPEND), (1, ANSWER), (0, COMMIT)] {
            ends.now += Duration::from_micros(200);
            ends.push(from, kind, &[0; 1000]);
            assert_eq!((ends.exchange(from), ends.exchange(1 - from)), ((1, 0), (0, 0)));
            assert_eq!([0, 1].map(|end| ends.pump(end).1.at), [Time::MAX; 2]);
        }
    }
    ends.now += TICK;
    assert_eq!([ends.exchange(1), ends.exchange(0)], [(1, 0), (0, 0)], "one bare receipt");
    assert_eq!([0, 1].map(|end| ends.pump(end).1), [Due::NEVER; 2]);
}

#[test]
fn a_notice_of_a_commit_waits_only_while_an_answer_is_about_to_come() {
    let mut ends = Ends::new(2);
    ends.push(0, APPEND, b"second write");
    ends.exchange(0);
    ends.push(0, COMMIT, b"first is committed");
    assert_eq!(ends.exchange(0), (0, 0));
    ends.push(0, ANSWER, b"of another shard");
    assert_eq!((ends.exchange(0), ends.envelopes[1].len()), ((1, 0), 3));
    ends.push(0, COMMIT, b"another is committed");
    ends.push(1, ANSWER, b"second is flushed");
    assert_eq!([0, 1, 0].map(|from| ends.exchange(from)), [(0, 0), (1, 0), (1, 0)]);
}

#[test]
fn notes_stay_within_the_receivers_credit_and_the_rest_is_granted() {
    let mut ends = Ends::new(16);
    let (mut noted_bytes, mut calls) = (0, 0);
    for _ in 0..20 {
        ends.push(0, APPEND, &[0; 1000]);
        let (sent, _) = ends.pump(0);
        (noted_bytes, calls) = (noted_bytes + 1000 * sent.notes.len(), calls + sent.calls.len());
    }
    assert_eq!((noted_bytes, calls), (CREDIT_BYTES / 16 / 1000 * 1000, 16));
}

#[test]
fn a_lost_note_goes_again_as_soon_as_a_later_one_shows_that_or_else_within_three_ticks() {
    let mut ends = Ends::new(2);
    ends.push(0, APPEND, b"a");
    ends.pump(0);
    ends.push(0, APPEND, b"b");
    assert_eq!([0, 1, 0].map(|from| ends.exchange(from)), [(1, 0), (1, 0), (0, 1)]);
    ends.push(1, ANSWER, b"both are flushed");
    ends.exchange(1);
    ends.push(0, APPEND, b"c");
    let (_, due) = ends.pump(0);
    assert!(due.by_tick <= ends.now + 2 * TICK);
    ends.now = due.by_tick;
    assert_eq!((ends.exchange(0), ends.envelopes[1].concat()), ((0, 1), b"abc".into()));
}

#[test]
fn envelopes_come_once_and_in_order_both_ways_though_notes_are_lost_and_overtaken() {
    for seed in 0..200 {
        let (mut ends, mut random) = (Ends::new(2), SmallRng::seed_from_u64(seed));
        let (mut sent, mut wire) = ([vec![], vec![]], Vec::new());
        let (mut due, mut notes) = ([Due::NEVER; 2], 0);
        for step in 0..4_000_u32 {
            ends.now += Duration::from_micros(200);
            let mut is_stirred = due.map(|it| it.at.min(it.by_tick) <= ends.now);
            if step < 400 {
                let (from, repeats) = (random.random_range(0..2), [1, 300, 30_000]);
                let size = [0, 1].map(|_| random.random_bool(0.2) as usize).iter().sum::<usize>();
                let envelope = step.to_le_bytes().repeat(repeats[size]);
                ends.push(from, (Urgency::Entries, random.random()), &envelope);
                sent[from].push(envelope);
                is_stirred[from] = true;
            }
            while !wire.is_empty() && random.random_bool(0.7) {
                let (from, token, message): (usize, _, Vec<u8>) =
                    wire.swap_remove(random.random_range(0..wire.len()));
                let is_delivered = random.random_bool(0.9);
                if is_delivered {
                    ends.arrive(1 - from, &message);
                    is_stirred[1 - from] = true;
                }
                if let Some(token) = token {
                    ends.links[from].handle_call_end(token, is_delivered, ends.now);
                    is_stirred[from] = true;
                }
            }
            for from in (0..2).filter(|&end| is_stirred[end]) {
                let messages;
                (messages, due[from]) = ends.pump(from);
                notes += messages.notes.len();
                wire.extend(messages.notes.into_iter().map(|note| (from, None, note)));
                wire.extend(messages.calls.into_iter().map(|(it, call)| (from, Some(it), call)));
            }
        }
        assert!(ends.envelopes[1] == sent[0] && ends.envelopes[0] == sent[1], "seed {seed}");
        assert!(notes > 20 && due == [Due::NEVER; 2], "seed {seed}: {notes} notes, {due:?}");
    }
}

#[test]
fn a_receipt_for_an_earlier_life_of_a_link_ends_no_frame() {
    let mut ends = Ends::new(2);
    ends.push(0, APPEND, b"old");
    ends.exchange(0);
    ends.push(1, ANSWER, b"late");
    let (late, _) = ends.pump(1);
    ends.links[0] = Link::new(0, 9);
    ends.links[0].health.note_clients(ends.now);
    ends.arrive(0, &late.notes[0]);
    ends.push(0, APPEND, b"new");
    assert_eq!(ends.pump(0).0.notes.len(), 1);
    ends.arrive(0, &late.notes[0]);
    ends.now += 3 * TICK;
    ends.exchange(0);
    assert_eq!(ends.envelopes[1].concat(), b"oldnew");
}
