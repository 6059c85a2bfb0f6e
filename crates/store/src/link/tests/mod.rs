mod health;
mod notes;

use std::collections::VecDeque;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

const START: Time = Time::from_secs(1);

/// A link from one server to another, whose frames the test carries.
struct Pair {
    sender: Link,
    receiver: Link,
    now: Time,
    envelopes: Vec<Vec<u8>>,
    arrivals: Vec<Time>,
}

type Call = (u64, Vec<u8>);

#[derive(Default)]
struct Messages {
    notes: Vec<Vec<u8>>,
    calls: Vec<Call>,
    timeouts: Vec<Duration>,
}

impl Carrier for Messages {
    fn send_note(&mut self, message: &[u8]) -> bool {
        assert!(message.len() <= NOTE_BYTES_MAX);
        self.notes.push(message.to_vec());
        true
    }

    fn call(&mut self, message: &[u8], timeout: Duration, token: u64) {
        self.timeouts.push(timeout);
        self.calls.push((token, message.to_vec()));
    }
}

impl Pair {
    fn new() -> Self {
        Self {
            sender: Link::new(1, 7),
            receiver: Link::new(2, 8),
            now: START,
            envelopes: vec![],
            arrivals: vec![],
        }
    }

    fn poll(&mut self) -> Vec<Call> {
        let mut sent = Messages::default();
        self.sender.pump(&mut sent, &mut SnapshotPace::default(), self.now);
        assert!(sent.notes.is_empty(), "no client writes");
        sent.calls
    }

    fn send(&mut self, urgency: Urgency, envelope: &[u8]) -> Vec<Call> {
        self.sender.push_with((urgency, true), (1, 0), |frame| frame.extend(envelope));
        self.poll()
    }

    fn arrive(&mut self, (_, frame): &Call) {
        let deliver = |_, bytes: &[u8], arrived_at| {
            self.envelopes.push(bytes.to_vec());
            self.arrivals.push(arrived_at);
        };
        receive(frame, self.now, |_| Some(&mut self.receiver), deliver);
    }

    fn end(&mut self, (token, _): &Call, is_delivered: bool) {
        self.sender.handle_call_end(*token, is_delivered, self.now);
    }

    /// Fails this call and every repeat of it, and returns how many calls that was.
    fn fail_for_good(&mut self, call: &Call) -> usize {
        let mut calls = 0;
        loop {
            self.end(call, false);
            (calls, self.now) = (calls + 1, self.now + CALL_TIMEOUT);
            if self.poll().is_empty() {
                return calls;
            }
        }
    }
}

fn large() -> Vec<u8> {
    (0..200_000).map(|n| (n % 251) as u8).collect()
}

#[test]
fn a_window_of_frames_goes_without_a_receipt_and_what_waits_then_shares_one() {
    let mut pair = Pair::new();
    let calls: Vec<_> = (0..100).flat_map(|n| pair.send(Urgency::Entries, &[n])).collect();
    assert_eq!(calls.len(), WINDOW_FRAMES);
    calls.iter().rev().for_each(|call| pair.arrive(call));
    calls[1..].iter().for_each(|call| pair.end(call, true));
    assert!(pair.poll().is_empty(), "the receiver could not hold more behind the first frame");
    pair.end(&calls[0], true);
    let [rest] = &pair.poll()[..] else { panic!("one frame has room for the rest") };
    pair.arrive(rest);
    assert!(pair.envelopes.concat().into_iter().eq(0..100));
}

#[test]
fn a_heartbeat_overtakes_a_large_envelope_which_arrives_whole_or_not_at_all() {
    for lost in [None, Some(2)] {
        let mut pair = Pair::new();
        let calls = pair.send(Urgency::Entries, &large());
        let beat = pair.send(Urgency::Control, b"beat");
        pair.arrive(&beat[0]);
        for (number, call) in calls.iter().enumerate().filter(|(n, _)| Some(*n) != lost) {
            (0..=number % 2).for_each(|_| pair.arrive(call));
            pair.end(call, true);
        }
        lost.inspect(|&lost| assert_eq!(pair.fail_for_good(&calls[lost]), 7));
        let next = pair.send(Urgency::Entries, b"next");
        pair.arrive(&next[0]);
        let whole = lost.is_none().then(large);
        let expected = [Some(b"beat".to_vec()), whole, Some(b"next".to_vec())];
        assert!(pair.envelopes.into_iter().eq(expected.into_iter().flatten()));
    }
}

#[test]
fn the_links_to_many_slow_servers_queue_no_more_than_that_to_one() {
    let queued_mib = |backed_up| {
        let mut link = Link::new(1, 7);
        for _ in 0..40 {
            link.share_queue_with(backed_up);
            link.push_with((Urgency::Entries, true), (1, 0), |it| it.extend(vec![0; 1 << 20]));
        }
        40 - link.take_dropped()
    };
    assert_eq!([1, 8, 1000].map(queued_mib), [32, 4, 2]);
}

#[test]
fn a_server_that_is_away_gets_one_frame_at_a_time_until_it_takes_one() {
    let mut pair = Pair::new();
    let first = pair.send(Urgency::Entries, b"a");
    pair.fail_for_good(&first[0]);
    let second = pair.send(Urgency::Entries, b"b");
    assert!(pair.send(Urgency::Entries, b"c").is_empty());
    assert_eq!((pair.fail_for_good(&second[0]), pair.sender.take_dropped()), (1, 1));
    let third = pair.send(Urgency::Entries, b"d");
    pair.end(&third[0], true);
    assert_eq!(pair.send(Urgency::Entries, &large()).len(), 4);
}

#[test]
fn a_server_that_moves_far_away_is_reached_again_and_then_every_call_has_time() {
    for trip in [90, 110, 200, 300, 900].map(Duration::from_millis) {
        let (mut pair, mut failed_at) = (Pair::new(), START);
        while pair.now < START + Duration::from_secs(10) {
            pair.sender.push_with((Urgency::Control, true), (1, 0), |frame| frame.push(0));
            let mut sent = Messages::default();
            pair.sender.pump(&mut sent, &mut SnapshotPace::default(), pair.now);
            let timeout = sent.timeouts.into_iter().min().unwrap_or(Duration::from_millis(40));
            pair.now += timeout.min(trip);
            sent.calls.iter().for_each(|call| pair.end(call, trip <= timeout));
            failed_at = if trip <= timeout || sent.calls.is_empty() { failed_at } else { pair.now };
        }
        assert!(failed_at < START + Duration::from_secs(2), "{trip:?}: {failed_at:?}");
        assert_eq!(pair.sender.health().trip(), trip);
    }
}

#[test]
fn a_stream_goes_on_after_either_end_restarts() {
    let mut pair = Pair::new();
    for step in 0..6 {
        match step {
            2 => pair.receiver = Link::new(2, 9),
            4 => pair.sender = Link::new(1, 10),
            _ => {}
        }
        let calls = pair.send(Urgency::Control, &[step]);
        pair.arrive(&calls[0]);
        pair.end(&calls[0], true);
        assert_eq!(pair.envelopes.last(), Some(&vec![step]));
    }
}

#[test]
fn a_server_that_the_map_lacks_is_still_heard() {
    let (calls, mut heard) = (Pair::new().send(Urgency::Control, b"hello"), Vec::new());
    receive(&calls[0].1, START, |_| None, |_, bytes, _| heard.extend_from_slice(bytes));
    assert_eq!(heard, b"hello");
}

#[test]
fn envelopes_come_once_and_in_order_though_calls_fail_and_overtake_each_other() {
    for seed in 0..200 {
        let (mut pair, mut random) = (Pair::new(), SmallRng::seed_from_u64(seed));
        let (mut sent, mut calls) = (Vec::new(), Vec::new());
        for step in 0..2_000_u32 {
            pair.now += Duration::from_millis(1);
            if step < 200 {
                let repeats = if random.random_bool(0.05) { 40_000 } else { 1 };
                sent.push(step.to_le_bytes().repeat(repeats));
                calls.extend(pair.send(Urgency::Entries, &sent[step as usize]));
            }
            calls.extend(pair.poll());
            if !calls.is_empty() && random.random_bool(0.8) {
                let call = calls.swap_remove(random.random_range(0..calls.len()));
                let is_delivered = random.random_bool(0.9);
                // A call that fails may have arrived all the same.
                if is_delivered || random.random() {
                    pair.arrive(&call);
                }
                pair.end(&call, is_delivered);
            }
        }
        assert!(pair.envelopes == sent, "seed {seed}");
    }
}

#[test]
fn a_frame_that_waits_behind_a_gap_keeps_the_time_of_its_own_arrival() {
    let mut pair = Pair::new();
    let [first, second] = [b"a", b"b"].map(|envelope| pair.send(Urgency::Control, envelope));
    pair.arrive(&second[0]);
    pair.now += CALL_TIMEOUT;
    pair.arrive(&first[0]);
    assert_eq!(pair.arrivals, [START + CALL_TIMEOUT, START]);
}

#[test]
fn a_receiver_that_is_slow_to_start_calls_gets_few_frames_and_all_envelopes_soon() {
    const START_TIME: Duration = Duration::from_millis(1);
    let (mut pair, mut queue, mut free_at) = (Pair::new(), VecDeque::new(), START);
    for number in 0..2_000_u32 {
        pair.now += START_TIME / 10;
        queue.extend(pair.send(Urgency::Entries, &number.to_le_bytes()));
        if let Some(call) = queue.pop_front_if(|_| free_at <= pair.now) {
            pair.arrive(&call);
            pair.end(&call, true);
            free_at = pair.now + START_TIME;
        }
        let behind = number + 1 - pair.envelopes.len() as u32;
        assert!(behind <= 80, "{behind} envelopes wait, in {} frames", queue.len());
    }
}

#[test]
fn on_a_long_path_no_envelope_waits_for_frames_that_are_only_travelling() {
    const STEP: Duration = Duration::from_micros(100);
    const STEPS_A_ROUND_TRIP: usize = 20;
    let (mut pair, mut on_their_way) = (Pair::new(), VecDeque::new());
    // The first shows how long the path is.
    let first = pair.send(Urgency::Entries, b"first");
    pair.now += STEP * STEPS_A_ROUND_TRIP as u32;
    pair.end(&first[0], true);
    for step in 0..10 * STEPS_A_ROUND_TRIP {
        if on_their_way.len() == STEPS_A_ROUND_TRIP {
            pair.end(&on_their_way.pop_front().unwrap(), true);
        }
        on_their_way.extend(pair.send(Urgency::Entries, b"entry"));
        assert!(!pair.sender.has_more(), "the envelope of step {step} waits");
        pair.now += STEP;
    }
}
