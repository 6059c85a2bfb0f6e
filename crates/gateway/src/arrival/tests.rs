use super::*;

fn at(ms: u64) -> Time {
    Time::from_nanos(ms * 1_000_000)
}

#[test]
fn input_may_be_as_old_as_the_push_back_that_it_follows() {
    for (quiet_ms, earliest_ms) in [(10, 1000), (600, 5600)] {
        let pulse = Pulse::new();
        let mut arrivals = Arrivals::new(&pulse, at(1000));
        arrivals.note_pushed_back();
        arrivals.note_drained(true, at(5000), || at(5000));
        let now = at(5000 + quiet_ms);
        pulse.beat(now);
        arrivals.look(now, now, || 1);
        assert_eq!(arrivals.date(false), at(earliest_ms));
    }
}

#[test]
fn a_new_sockets_input_may_be_as_old_as_the_socket_unless_it_is_one_segment() {
    let pulse = Pulse::new();
    let mut arrivals = Arrivals::new(&pulse, at(1000));
    arrivals.look(at(5000), at(5000), || 25);
    arrivals.note_read(25, None, at(5000));
    let doubts = [1, 2].map(|segments| arrivals.doubt(at(4000), Some(segments)).as_secs());
    assert_eq!(doubts, [0, 3]);
}

#[test]
fn a_socket_that_is_never_empty_has_input_little_older_than_its_backlog() {
    for backlog_ms in [1, 100, 5000] {
        let pulse = Pulse::new();
        let mut arrivals = Arrivals::new(&pulse, at(1000));
        // A byte comes in each millisecond.
        for ms in 0..60_000 {
            let now = at(1000 + ms);
            arrivals.look(now, now, || 1 + ms.min(backlog_ms) as usize);
            arrivals.note_held_back();
            if ms >= backlog_ms {
                arrivals.note_read(1, None, now);
                let age_ms = (now - arrivals.earliest).as_millis() as u64;
                assert!((backlog_ms..=backlog_ms * 11 / 10 + 11).contains(&age_ms), "{age_ms}");
            }
        }
    }
}

impl Arrivals<'_> {
    /// Reads `bytes` at this time, and leaves `left`. Returns from when those count.
    fn read(&mut self, ms: u64, bytes: usize, left: usize) -> Option<Time> {
        self.pulse.beat(at(ms) - PROMPT_TIME);
        self.pulse.beat(at(ms));
        self.look(at(ms), at(ms), || bytes + left);
        let unread = Unread { bytes: bytes + left, is_full: bytes + left >= 16 << 10 };
        self.note_read(bytes, self.is_stalled(at(ms)).then_some(unread), at(ms));
        self.stalled_since()
    }

    /// The same for a read that empties the socket.
    fn read_all(&mut self, ms: u64, bytes: usize, is_whole: bool) -> Option<Time> {
        let since = self.read(ms, bytes, 0);
        self.note_drained(is_whole, at(ms), || at(ms));
        since
    }
}

#[test]
fn a_socket_that_is_read_steadily_has_no_stall_however_full_it_is() {
    let pulse = Pulse::new();
    let mut arrivals = Arrivals::new(&pulse, at(1_000));
    (1_000..6_000).step_by(100).for_each(|ms| assert_eq!(arrivals.read(ms, 100, 1 << 20), None));
}

/// A stall from 1 s to 3 s, whose input is read by 4 s.
fn drained_after_a_stall(pulse: &Pulse, unread: usize, lacks_room: bool) -> Arrivals<'_> {
    let mut arrivals = Arrivals::new(pulse, at(1_000));
    arrivals.lacks_room = lacks_room;
    for (step, ms) in (1..=10).zip((3_000..).step_by(100)) {
        assert_eq!(arrivals.read(ms, unread / 10, unread / 10 * (10 - step)), Some(at(1_000)));
    }
    arrivals.note_drained(true, at(4_000), || at(4_000));
    arrivals
}

#[test]
fn a_stall_covers_the_kernel_of_a_client_that_it_has_stopped_until_that_must_have_asked_again() {
    for (unread, in_reach_ms, ms, is_covered) in [
        (100, None, 4_001, false),
        (1 << 20, None, 170_000, true),
        (1 << 20, Some(5_000), 6_400, true),
        (1 << 20, Some(5_000), 6_600, false),
        (1 << 20, Some(14_000), 24_400, true),
        (1 << 20, Some(14_000), 24_600, false),
    ] {
        for lacks_room in [false, true] {
            let pulse = Pulse::new();
            let mut arrivals = drained_after_a_stall(&pulse, unread, lacks_room);
            in_reach_ms.inspect(|&ms| arrivals.note_in_reach(at(ms)));
            assert_eq!(arrivals.read(ms, 100, 0).is_some(), is_covered, "{unread} {ms}");
        }
    }
}

#[test]
fn only_input_that_a_window_or_a_slow_path_has_cut_short_keeps_a_stall_going() {
    for (bytes, is_whole, goes_on) in
        [(20_000, true, false), (1_400, false, true), (65_000, true, true)]
    {
        let pulse = Pulse::new();
        let mut arrivals = drained_after_a_stall(&pulse, 100_000, false);
        for ms in (4_300..10_000).step_by(300) {
            let is_covered = arrivals.read_all(ms, bytes, is_whole).is_some();
            assert_eq!(is_covered, goes_on || ms < 5_700, "{bytes} {ms}");
        }
    }
}

#[test]
fn the_last_input_that_fitted_a_window_does_not_show_that_its_client_is_in_reach() {
    let pulse = Pulse::new();
    let mut arrivals = drained_after_a_stall(&pulse, 100_000, true);
    arrivals.read_all(4_200, 100, true);
    assert_eq!(arrivals.read(60_000, 100, 0), Some(at(1_000)));
}

#[test]
fn input_that_keeps_waiting_for_room_counts_from_before_it_came() {
    // Each piece lies in the socket for a second, and one is read every 10 ms. Large ones may have
    // lain in their client's kernel for 640 ms before.
    for (bytes, age_ms) in [(1, 1_000), (64 << 10, 1_640)] {
        let pulse = Pulse::new();
        let mut arrivals = Arrivals::new(&pulse, at(1_000));
        for ms in (1_000..11_000).step_by(10) {
            arrivals.note_lack_of_room();
            let since = arrivals.read(ms, bytes, 100 * bytes);
            if ms > 1_100 + age_ms {
                let age = (at(ms) - since.unwrap()).as_millis() as u64;
                assert!((age_ms..age_ms + 100).contains(&age), "{age} ms");
            }
        }
    }
}

#[test]
fn only_a_write_that_had_no_room_is_dated_to_its_stall_and_never_ahead_of_an_earlier_one() {
    for (lacks_room, first_ms) in [(false, 5_000), (true, 1_000)] {
        let pulse = Pulse::new();
        let mut arrivals = drained_after_a_stall(&pulse, 100_000, lacks_room);
        arrivals.read(5_000, 100, 0);
        let dates = [true, false, true].map(|is_unheeded| arrivals.date(is_unheeded));
        assert_eq!(dates, [first_ms, 5_000, 5_000].map(at));
    }
}
