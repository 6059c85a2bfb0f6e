use super::*;
use crate::{Answer, Refusal, Reply};

#[test]
fn a_new_client_gets_past_a_dead_leader() {
    let mut writer = Writer::new(1, 3);
    writer.push(Write::delete("k"), Time::from_millis(22), ());
    let done = Answer::Done(vec![Reply::Deleted], Progress::default());
    let expired = Answer::Refused(Refusal::Expired { time_ms: 90_000 });
    let mut now = Time::ZERO;
    for (replica, expires_ms, answer) in
        [(0, 0, Answer::Unknown), (1, 0, expired), (1, 93_000, done)]
    {
        let Step::Send(attempt) = writer.poll(now) else { panic!("it should send") };
        assert_eq!((attempt.replica, attempt.request.expires_ms), (replica, expires_ms));
        now = if answer == Answer::Unknown { attempt.deadline } else { now };
        writer.handle_answer(answer);
    }
    assert_eq!(writer.take_ended(), [((), Ending::Saved(Reply::Deleted))]);
}

#[test]
fn a_leader_that_is_away_is_asked_only_once_another_replica_names_it() {
    let mut writer = Writer::new(1, 3);
    writer.push(Write::delete("k"), Time::from_millis(22), ());
    for replica in [1, 0] {
        writer.pass_over(|rank| rank == 0);
        let Step::Send(attempt) = writer.poll(Time::ZERO) else { panic!("it should send") };
        assert_eq!(attempt.replica, replica);
        writer.handle_answer(Answer::Refused(Refusal::NotLeader(Some(0))));
    }
}

#[test]
fn a_heavy_request_is_split_and_stays_in_order() {
    let mut writer = Writer::new(1, 3);
    writer.learn(Hints { heard_at: Some(Time::ZERO), ..Hints::default() });
    (0..5).for_each(|key| writer.push(Write::delete([key]), Time::from_millis(22), key));
    let done = |count| Answer::Done(vec![Reply::Deleted; count], Progress::default());
    let heavy = Answer::Refused(Refusal::TooHeavy(2));
    for (keys, answer) in [(0..5, heavy), (0..2, done(2)), (2..5, done(3))] {
        let Step::Send(attempt) = writer.poll(Time::ZERO) else { panic!("it should send") };
        assert!(attempt.request.writes.iter().map(|write| write.key[0]).eq(keys));
        writer.handle_answer(answer);
    }
    assert!(writer.take_ended().into_iter().map(|(key, _)| key).eq(0..5));
}

#[test]
fn a_denied_flush_fails_alone_whether_or_not_an_answer_was_lost() {
    for is_lost in [false, true] {
        let mut writer = Writer::new(1, 3).shared(true);
        writer.learn(Hints { heard_at: Some(Time::ZERO), ..Hints::default() });
        let writes = [
            (Write::new("*", crate::Change::FlushAll(Duration::ZERO)), "flush"),
            (Write::delete("k"), "delete"),
        ];
        for (write, tag) in writes {
            writer.push_with(write, Time::ZERO + RETRY_TIME, Retry::Patiently, tag);
        }
        let mut lost = is_lost.then_some(Answer::Unknown);
        for now in (0..50).map(Time::from_millis) {
            let attempt = match writer.poll(now) {
                Step::Send(attempt) => attempt,
                Step::Wait => continue,
                Step::Pause => {
                    writer.resume();
                    continue;
                }
            };
            let answer = match attempt.request.clone().refuse_flushes() {
                Ok(it) => Answer::Done(vec![Reply::Deleted; it.writes.len()], Progress::default()),
                Err(refusal) => Answer::Refused(refusal),
            };
            writer.handle_answer(lost.take().unwrap_or(answer));
        }
        let endings = [("flush", Ending::Busy), ("delete", Ending::Saved(Reply::Deleted))];
        assert_eq!(writer.take_ended(), endings, "lost: {is_lost}");
    }
}

#[test]
fn the_caller_chooses_the_next_replica_unless_one_names_the_leader() {
    let mut writer = Writer::new(1, 3);
    writer.push(Write::delete("k"), Time::from_millis(22), ());
    let not_leader = |hint| Answer::Refused(Refusal::NotLeader(hint));
    for (replica, answer) in [
        (0, Answer::Unknown),
        (2, not_leader(None)),
        (0, not_leader(Some(1))),
        (1, Answer::Unknown),
    ] {
        let Step::Send(attempt) = writer.poll(Time::ZERO) else { panic!("it should send") };
        assert_eq!(attempt.replica, replica);
        writer.handle_answer_choosing(answer, |replica| 2 - replica);
    }
}

/// A server that was started with another cluster's map declines every call.
#[test]
fn a_replica_that_declines_the_call_is_not_asked_first_again() {
    let mut writer = Writer::new(1, 3);
    for replica in [0, 1] {
        writer.push(Write::delete("k"), Time::from_millis(22), ());
        let Step::Send(attempt) = writer.poll(Time::ZERO) else { panic!("it should send") };
        assert_eq!(attempt.replica, replica);
        writer.handle_answer(Answer::Refused(Refusal::Invalid));
        assert_eq!(writer.take_ended(), [((), Ending::Busy)]);
    }
}

#[test]
fn a_write_that_comes_during_a_probe_goes_with_the_first() {
    let mut writer = Writer::new(1, 3);
    let expired = Answer::Refused(Refusal::Expired { time_ms: 90_000 });
    let done = Answer::Done(vec![Reply::Deleted; 2], Progress::default());
    writer.push(Write::delete([0]), Time::from_millis(22), 0);
    for (next_key, keys, answer) in [(1, 0..0, expired), (2, 0..2, done)] {
        let Step::Send(attempt) = writer.poll(Time::ZERO) else { panic!("it should send") };
        assert!(attempt.request.writes.iter().map(|write| write.key[0]).eq(keys));
        writer.push(Write::delete([next_key]), Time::from_millis(22), next_key);
        writer.handle_answer(answer);
    }
    assert!(writer.take_ended().into_iter().map(|(key, _)| key).eq(0..2));
}

#[test]
fn a_write_outlasts_an_earlier_one_of_its_request() {
    for (answer, first_ending, replies) in [
        (Answer::Refused(Refusal::NotLeader(None)), Ending::Busy, vec![Reply::Deleted]),
        (Answer::Unknown, Ending::Timeout, vec![Reply::NotFound, Reply::Deleted]),
    ] {
        let mut writer = Writer::new(1, 3);
        writer.learn(Hints { heard_at: Some(Time::ZERO), ..Hints::default() });
        writer.push(Write::delete([0]), Time::from_millis(22), 0);
        writer.push(Write::delete([1]), Time::from_millis(2000), 1);
        let Step::Send(attempt) = writer.poll(Time::ZERO) else { panic!("it should send") };
        let sequence = attempt.request.sequence;
        writer.handle_answer(answer);
        let Step::Send(again) = writer.poll(Time::from_millis(22)) else { panic!("it gave up") };
        // What may have run goes again as it was, and what was refused never does.
        assert_eq!(again.request.sequence == sequence, first_ending == Ending::Timeout);
        assert_eq!(again.request.writes.len(), replies.len());
        writer.handle_answer(Answer::Done(replies, Progress::default()));
        assert_eq!(writer.take_ended(), [(0, first_ending), (1, Ending::Saved(Reply::Deleted))]);
    }
}

#[test]
fn a_write_that_comes_too_late_at_a_gate_does_not_shorten_the_others_attempt() {
    let (mut writer, ms) = (Writer::new(1, 3), Time::from_millis);
    writer.learn(Hints { heard_at: Some(Time::ZERO), ..Hints::default() });
    writer.push(Write::delete([0]), ms(40), 0);
    assert!(matches!(writer.poll_through(Time::ZERO, |_, _, _| None), Step::Wait));
    writer.push(Write::delete([1]), ms(10), 1);
    writer.push(Write::delete([2]), ms(39), 2);
    writer.handle_verdict(Verdict::Go {
        patience: ms(33),
        places: 1,
        needed: ms(15),
        is_busy: false,
    });
    let Step::Send(attempt) = writer.poll(ms(1)) else { panic!("it should send") };
    assert_eq!((attempt.request.writes.len(), attempt.deadline - attempt.spare), (2, ms(39)));
    assert_eq!(writer.take_ended(), [(1, Ending::Busy)]);
}

fn writer_with_deadlines(deadlines_ms: [u64; 3]) -> Writer<u64> {
    let mut writer = Writer::new(1, 3).shared(true);
    writer.learn(Hints { heard_at: Some(Time::ZERO), ..Hints::default() });
    for ms in deadlines_ms {
        writer.push(Write::delete([ms as u8]), Time::from_millis(ms), ms);
    }
    writer
}

#[test]
fn a_write_times_out_alone_and_the_others_of_its_attempt_still_get_the_answer() {
    let done = Answer::Done(vec![Reply::Deleted; 3], Progress::default());
    let late = Answer::Refused(Refusal::Late);
    for (answer, ending) in [(done, Ending::Saved(Reply::Deleted)), (late, Ending::Busy)] {
        let (mut writer, ms) = (writer_with_deadlines([5, 9, 11]), Time::from_millis);
        let Step::Send(attempt) = writer.poll(Time::ZERO) else { panic!("it should send") };
        assert_eq!((attempt.deadline, attempt.spare), (ms(11), ms(6)));
        assert_eq!(writer.review_at(), Some(ms(5)));
        assert!(matches!(writer.poll(ms(5)), Step::Wait));
        assert_eq!(writer.take_ended(), [(5, Ending::Timeout)]);
        assert_eq!(writer.review_at(), Some(ms(9)));
        writer.handle_answer(answer);
        assert_eq!(writer.take_ended(), [(9, ending), (11, ending)]);
    }
}

#[test]
fn a_shared_writer_that_has_been_idle_for_seconds_probes_only_for_a_write_that_may_last() {
    let probes = |idle_s, retry| {
        let (mut writer, now) = (Writer::new(1, 3).shared(true), Time::from_secs(idle_s));
        writer.learn(Hints { heard_at: Some(Time::ZERO), ..Hints::default() });
        writer.push_with(Write::delete("k"), now + RETRY_TIME, retry, ());
        let Step::Send(attempt) = writer.poll(now) else { panic!("it should send") };
        attempt.request.writes.is_empty()
    };
    assert!(!probes(20, Retry::Briefly) && probes(40, Retry::Briefly));
    assert!(probes(2, Retry::Patiently) && probes(2, Retry::OnceInDoubt));
}

#[test]
fn an_idle_writer_counts_the_time_on_and_lets_no_later_request_expire_before_one_in_doubt() {
    let expiry = |writer: &mut Writer<()>, at_ms, answer: &Answer| {
        let now = Time::from_millis(at_ms);
        writer.push(Write::delete("k"), now + Time::from_millis(22), ());
        let Step::Send(attempt) = writer.poll(now) else { panic!("it should send") };
        let expires_ms = attempt.request.expires_ms;
        writer.handle_answer(answer.clone());
        expires_ms
    };
    let writer = || {
        let mut writer = Writer::new(1, 3);
        writer.learn(Hints { time_ms: 500, heard_at: Some(Time::ZERO), ..Hints::default() });
        writer
    };
    // The shard has been idle too, so its time has stood still.
    let done = Answer::Done(vec![Reply::Deleted], Progress { time_ms: 600, ..Progress::default() });
    for (idle_ms, expires_ms) in [(1_200, 3_500), (11_200, 13_500), (31_200, 33_500), (31_201, 0)] {
        assert_eq!(expiry(&mut writer(), idle_ms, &done), expires_ms);
    }
    let (mut unanswered, mut next) = (writer(), writer());
    expiry(&mut unanswered, 100, &Answer::Unknown);
    next.learn(unanswered.hints());
    assert_eq!(expiry(&mut next, 11_200, &done), 0, "in an outage it probes");
    for (first, later_ms) in [(&done, 3_600), (&Answer::Unknown, 13_500)] {
        let mut writer = writer();
        expiry(&mut writer, 11_200, first);
        writer.learn(Hints {
            time_ms: 600,
            heard_at: Some(Time::from_millis(11_250)),
            ..writer.hints()
        });
        expiry(&mut writer, 11_300, &done);
        assert_eq!(expiry(&mut writer, 11_400, &done), later_ms);
    }
}

#[test]
fn expiries_follow_a_time_that_has_gone_back_unless_an_attempt_may_still_arrive() {
    let (week_ms, ms) = (604_800_000, Time::from_millis);
    let before = Hints { time_ms: week_ms, heard_at: Some(ms(1)), ..Hints::default() };
    let done = Answer::Done(vec![Reply::Deleted], Progress { time_ms: 50, ..Progress::default() });
    let expiry = |writer: &mut Writer<()>, now, answer: &Answer| {
        writer.push(Write::delete("k"), now + ms(22), ());
        let Step::Send(attempt) = writer.poll(now) else { panic!("it should send") };
        let expires_ms = attempt.request.expires_ms;
        writer.handle_answer(answer.clone());
        expires_ms
    };
    for (first, own_ms) in [(&done, 3_050), (&Answer::Unknown, week_ms + 3_000)] {
        let mut writer = Writer::new(1, 3);
        writer.learn(before);
        assert_eq!(expiry(&mut writer, ms(100), first), week_ms + 3_000);
        expiry(&mut writer, ms(200), &done);
        let same_client = Writer::new(1, 3).after(writer.sequence(), writer.doubt_ms());
        for (mut next, expires_ms) in [(same_client, own_ms), (Writer::new(2, 3), 3_050)] {
            [before, writer.hints(), before].into_iter().for_each(|hints| next.learn(hints));
            assert_eq!(expiry(&mut next, ms(300), &done), expires_ms);
        }
    }
}
