//! A writer that has been idle guesses the shard's time, and on an idle shard guesses too late.

use std::time::Duration;

use oncue_store::{Answer, Change, Ending, Step, Write, WriteRequest, Writer};

use crate::expiry::idle_world;
use crate::network::Packet;
use crate::world::World;

const TICKET: u64 = u64::MAX;
const TIMEOUT: Duration = Duration::from_millis(100);

/// Makes one attempt at the leader.
fn attempt(world: &mut World, request: WriteRequest) -> Answer {
    world.answers = Some(Vec::new());
    world.servers[0].deliver(Packet::Write { ticket: TICKET, request, time: TIMEOUT }, world.now);
    let answer = |world: &World| {
        world.answers.iter().flatten().find(|it| it.0 == TICKET).map(|it| it.1.clone())
    };
    world.run_until("it is answered", |world| answer(world).is_some());
    answer(world).unwrap()
}

fn append(world: &mut World, writer: &mut Writer<()>, (key, byte): (&str, u8)) {
    writer.push(Write::new(key, Change::Append(vec![byte])), world.now + TIMEOUT, ());
    while let Step::Send(sent) = writer.poll(world.now) {
        let answer = attempt(world, sent.request.clone());
        writer.handle_answer(answer);
    }
    let ended = writer.take_ended();
    assert!(matches!(ended[..], [((), Ending::Saved(_))]), "{ended:?}");
}

#[test]
fn an_attempt_with_a_guessed_expiry_never_runs_after_later_writes() {
    for (idle_ms, is_made_again) in [(3_000, false), (12_000, true), (31_000, false)] {
        let (mut world, mut writer) = (idle_world(), Writer::new(1 << 40, 3));
        let key = "\0";
        world.clients.reading = false;
        append(&mut world, &mut writer, (key, b'a'));
        world.run_ms(idle_ms);

        writer.push(Write::new(key, Change::Append(vec![b'b'])), world.now + TIMEOUT, ());
        let Step::Send(sent) = writer.poll(world.now) else { panic!("it should send") };
        let held_up = sent.request.clone();
        assert_eq!(held_up.writes.len(), 1, "it is no probe");
        world.run_ms(TIMEOUT.as_millis() as u64);
        writer.handle_answer(Answer::Unknown);
        assert!(matches!(writer.poll(world.now), Step::Wait));
        assert_eq!(writer.take_ended(), [((), Ending::Timeout)]);

        if is_made_again {
            writer = Writer::new(1 << 40, 3).after(writer.sequence(), writer.doubt_ms());
        }
        append(&mut world, &mut writer, (key, b'c'));
        append(&mut world, &mut writer, (key, b'd'));

        // Another client moves the shard's time on, until the attempt has expired.
        let mut other = Writer::new(1 << 41, 3);
        while other.progress().time_ms <= held_up.expires_ms {
            world.run_ms(200);
            append(&mut world, &mut other, ("\x01", b'x'));
            let answer = attempt(&mut world, held_up.clone());
            assert!(matches!(answer, Answer::Refused(_)), "idle for {idle_ms} ms: {answer:?}");
        }
        let view = world.servers[0].readable_view(world.now).unwrap();
        assert!(view.get(key.as_bytes()).unwrap().value.ends_with(b"acd"));
    }
}
