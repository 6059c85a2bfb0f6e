//! A client that has the secret and follows no rule, against a shard of one replica.

use std::time::Duration;

use oncue_store::*;

struct Shard {
    replica: Replica,
    now: Time,
}

impl Shard {
    fn start(limits: Limits) -> Self {
        let (roster, initial) = (Roster::default(), Table::new(0));
        let member = roster.members[0];
        let settings = Settings { rank: 0, replicas: 1, member, roster, initial, limits };
        let mut replica = Replica::new(Recovery::new(settings, None, None), 1, Time::ZERO);
        assert_eq!(replica.begin_epoch(oncue_store::NewEpoch::FIRST, Time::ZERO), Ok(()).into());
        let mut shard = Self { replica, now: Time::ZERO };
        shard.run_for_ms(2000);
        shard
    }

    /// Returns the last answer.
    fn run_for_ms(&mut self, millis: u32) -> Option<Answer> {
        let mut last = None;
        for _ in 0..millis {
            self.now += Duration::from_millis(1);
            self.replica.advance(self.now);
            while let Some(output) = self.replica.poll_output() {
                match output {
                    Output::Save(save) => self.replica.handle_saved(save.number, self.now),
                    Output::SaveSnapshot(_) => self.replica.handle_snapshot_saved(true, self.now),
                    Output::Answer(_, answer) => last = Some(answer),
                    Output::Send(..) => {}
                }
            }
        }
        last
    }

    fn takes(&mut self, client: u128, life_ms: u64, writes: Vec<Write>) -> bool {
        let expires_ms = self.replica.progress().time_ms.saturating_add(life_ms);
        let request = WriteRequest { client, sequence: 1, expires_ms, writes };
        self.replica.handle_write(0, request, Time::MAX, self.now);
        matches!(self.run_for_ms(10).expect("it is answered"), Answer::Done(..))
    }
}

#[test]
fn endless_clients_that_never_expire_leave_room_for_others() {
    let mut shard = Shard::start(Limits { clients: 16, ..Limits::default() });
    let write = || vec![Write::set("key", "value")];
    assert_eq!((0..100).filter(|&client| shard.takes(client, u64::MAX, write())).count(), 8);
    assert!(shard.takes(100, 3000, write()));
}

#[test]
fn neither_brief_clients_nor_endless_ones_keep_a_gateway_out() {
    for (life_ms, count) in [(3000, 15), (u64::MAX, 100)] {
        let mut shard = Shard::start(Limits { clients: 16, ..Limits::default() });
        let write = || vec![Write::set("key", "value")];
        (0..count).for_each(|client| _ = shard.takes(client, life_ms, write()));
        assert!(shard.takes(100, 63_000, write()), "{life_ms}");
    }
}

#[test]
fn writes_that_no_replica_could_apply_never_reach_the_log() {
    let mut shard = Shard::start(Limits::default());
    let position = shard.replica.progress().position;
    for writes in [
        vec![Write::set("", "value")],
        vec![Write::set([b'k'; KEY_BYTES_MAX + 1], "value")],
        vec![Write::set("key", vec![0; VALUE_BYTES_MAX + 1])],
        vec![Write::delete("key"); 100_000],
        vec![Write::set("key", vec![0; VALUE_BYTES_MAX]); 3],
    ] {
        assert!(!shard.takes(1, 3000, writes));
    }
    assert_eq!(shard.replica.progress().position, position);
    assert!(shard.takes(1, 3000, vec![Write::new("key", Change::FlushAll(Duration::MAX))]));
}

#[test]
fn at_the_memory_limit_a_delete_is_parted_from_the_sets_beside_it() {
    let mut shard = Shard::start(Limits::default());
    shard.replica.set_room(Room { disk: true, memory: false });
    let (set, delete) = (Write::set("new", "value"), Write::delete("old"));
    let (mut writer, mut endings) = (Writer::new(1, 1), Vec::new());
    for (tag, write) in [&set, &set, &delete, &set, &delete].into_iter().enumerate() {
        writer.push(write.clone(), shard.now + Duration::from_secs(1), tag);
    }
    loop {
        match writer.poll(shard.now) {
            Step::Send(attempt) => {
                shard.replica.handle_write(0, attempt.request.clone(), Time::MAX, shard.now);
                writer.handle_answer(shard.run_for_ms(10).unwrap());
            }
            Step::Pause => writer.resume(),
            Step::Wait => break,
        }
        endings.extend(writer.take_ended().into_iter().map(|(_, ending)| ending == Ending::Busy));
    }
    assert_eq!(endings, [true, true, false, true, false]);
}

#[test]
fn at_the_memory_limit_a_write_is_judged_by_what_it_would_add() {
    let mut shard = Shard::start(Limits::default());
    assert!(shard.takes(0, 3000, vec![Write::set("n", "50"), Write::set("text", "abc")]));
    shard.replica.set_room(Room { disk: true, memory: false });
    let value = |bytes| Value { bytes: vec![b'v'; bytes], ..Value::default() };
    let initial = Some((0, None));
    let count =
        |step| Change::edit(None, Edit::Count { step, is_down: false, touch: None, initial });
    let cases = [
        ("n", Change::Increment(1), true),
        ("n", Change::Decrement(1), true),
        ("n", Change::Increment(50), false),
        ("n", count(49), true),
        ("n", count(1), false),
        ("absent", count(1), false),
        ("absent", Change::Increment(1), true),
        ("absent", Change::Replace(value(9)), true),
        ("absent", Change::Append(b"v".into()), true),
        ("absent", Change::Add(value(0)), false),
        ("absent", Change::edit(None, Edit::Lease(None)), false),
        ("text", Change::Add(value(9)), true),
        ("text", Change::Cas(value(9), 1), true),
        ("text", Change::Append(b"v".into()), false),
        ("text", Change::edit(Some(1), Edit::Refill(value(9))), false),
        ("text", Change::edit(Some(1), Edit::Refill(value(2))), true),
    ];
    for ((key, change, is_taken), client) in cases.into_iter().zip(1..) {
        let write = Write::new(key, change);
        assert_eq!(shard.takes(client, 3000, vec![write.clone()]), is_taken, "{write:?}");
    }
    let add = Write::new("text", Change::Add(value(9)));
    assert!(!shard.takes(100, 3000, vec![Write::delete("text"), add]));
}

#[test]
fn a_release_ends_its_own_claim_under_any_version_and_no_other() {
    let edit = |cas, edit| Write::new("n", Change::edit(cas, edit));
    let claim = edit(None, Edit::Visit { touch: None, claim: Claim::Always });
    let count = Write::new("n", Change::Increment(1));
    for (between, stays) in [
        (vec![count.clone(), count.clone()], false),
        (vec![edit(Some(1), Edit::Refill(Value::default()))], false),
        (vec![count.clone(), Write::set("n", "1"), claim.clone(), count], true),
        (vec![Write::delete("n"), edit(None, Edit::Lease(None))], true),
    ] {
        for applied_for_ms in [0, 10] {
            let mut shard = Shard::start(Limits::default());
            assert!(shard.takes(1, 3000, vec![Write::set("n", "50"), claim.clone()]));
            let cas = shard.replica.view().unwrap().get(b"n").unwrap().cas;
            let writes = between.clone();
            let request = WriteRequest { client: 2, sequence: 1, expires_ms: u64::MAX, writes };
            shard.replica.handle_write(0, request, Time::MAX, shard.now);
            shard.run_for_ms(applied_for_ms);
            assert!(shard.takes(3, 3000, vec![edit(Some(cas), Edit::Release)]));
            let marks = shard.replica.view().unwrap().entry(b"n").unwrap().marks;
            assert_eq!(marks.is_claimed, stays, "{between:?}, {applied_for_ms}");
        }
    }
}

#[test]
fn a_restore_passes_the_memory_limit_only_by_its_allowance() {
    let mut shard = Shard::start(Limits::default());
    let value = Value { bytes: vec![1; 1 << 20], ..Value::default() };
    let mut takes = |key: u8, change: fn(Value) -> Change, is_overdrawn| {
        shard.replica.set_headroom(Headroom { is_overdrawn, ..Headroom::default() });
        shard.replica.set_room(Room { disk: true, memory: false });
        shard.takes(key.into(), 3000, vec![Write::new([key], change(value.clone()))])
    };
    assert!(!takes(0, Change::Set, false) && !takes(1, Change::Restore, true));
    let taken = (2..30).filter(|&key| takes(key, Change::Restore, false)).count();
    assert_eq!(taken as u64, RESTORE_EXCESS_BYTES >> 20);
}
