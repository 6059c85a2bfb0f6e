//! What a stream's other side sends, to a caller and to a callee.
//!
//! The logic of streams is private to `oncue`, and has no I/O. So its files are compiled here too.

// Nothing here opens a stream or runs a handler.
#![allow(dead_code, unreachable_pub)]

#[path = "../../crates/oncue/src/stream/callee.rs"]
mod callee;
#[path = "../../crates/oncue/src/stream/caller.rs"]
mod caller;
#[path = "../../crates/oncue/src/stream/flow.rs"]
mod flow;
#[path = "../../crates/oncue/src/stream/wire.rs"]
mod wire;

use std::collections::VecDeque;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use oncue::{Loss, StreamError, Time};
use prost::Message;

use self::callee::Callee;
use self::caller::{Caller, Miss};
use self::flow::{BUDGET, Chunk, Flow, ROOM_MAX};
use self::wire::{End, Open, Opened, Parcel, Token};

const PATIENCE: Duration = Duration::from_secs(5);

/// Each step is a byte for what the programs do, a length, and a parcel. No side may panic, take
/// more than it gave credit for, make calls without end, or outlast a peer that has gone silent.
pub(crate) fn run(mut input: &[u8]) {
    let _ = (Open::decode(input), Opened::decode(input));
    let (mut now, mut open) = (Time::ZERO, VecDeque::new());
    let mut callee = Callee::new(now, Time::NEVER, Flow::new(&BUDGET));
    let mut caller = Caller::new(Time::NEVER, Flow::new(&BUDGET));
    caller.on_opened(now, Token::default(), now + PATIENCE);
    while let [choice, length, rest @ ..] = input {
        let bytes;
        (bytes, input) = rest.split_at(rest.len().min((*length).into()));
        // A segment's bytes are at the end, so this makes it long.
        let padding = vec![0; [0, 0, 9000, 100_000][usize::from(choice >> 6)]];
        let parcel = Parcel::decode([bytes, &padding].concat().into());
        now = now + Duration::from_millis(if choice & 32 == 0 { 1 } else { 700 });
        [&mut caller.flow, &mut callee.flow].into_iter().for_each(|it| act(it, *choice));

        while let Some(errand) =
            caller.poll_errand(now, |_, _| (choice & 16 == 0).then_some(PATIENCE))
        {
            open.push_back((errand.token, errand.purpose));
            assert!(open.len() < 64 || errand.parcel.pull.is_none(), "it pulls without end");
            assert!(open.len() < 10_000, "it makes calls without end");
            assert_stable(errand.parcel);
        }
        if let Some(call) = open.pop_front() {
            caller.on_end(now, call, parcel.clone().ok_or(Miss::Passing));
        }
        if let Some(parcel) = parcel {
            assert_stable(parcel.clone());
            let question = callee.take(now, parcel);
            assert!(question.until < now + PATIENCE);
            assert_stable(callee.answer(question.until, question).expect("its time has come"));
        }
    }
    caller.on_time(now + PATIENCE);
    callee.on_time(now + PATIENCE);
    assert!(
        callee.flow.stopped().is_some() && (caller.flow.stopped().is_some() || !caller.has_host())
    );
}

fn act(flow: &mut Flow, choice: u8) {
    let context = Context::from_waker(Waker::noop());
    if choice & 1 != 0 && flow.poll_room(&context) == Poll::Ready(Ok(())) {
        let bytes = vec![0; if choice & 2 == 0 { 10 } else { 70_000 }];
        flow.write(|outbox| outbox.move_in(bytes)).unwrap();
    } else if choice & 3 == 2 {
        flow.close(End::default());
    }
    let (mut read, bytes_max) = (0, if choice & 8 == 0 { usize::MAX } else { 5000 });
    while choice & 4 != 0
        && let Poll::Ready(Ok(Chunk::Data(data))) = flow.poll_read(&context, bytes_max)
    {
        assert!((1..=bytes_max).contains(&data.len()));
        read += data.len();
    }
    assert!(read <= ROOM_MAX && flow.inbox.free_bytes() <= ROOM_MAX);
    assert!(flow.outbox.held_bytes() <= 3 * ROOM_MAX);
}

fn assert_stable(parcel: Parcel) {
    let bytes = parcel.encode();
    assert!(Parcel::decode(bytes.clone()).expect("it was just made").encode() == bytes);
}
