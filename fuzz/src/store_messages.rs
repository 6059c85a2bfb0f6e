//! What a broken peer can say to the store. A write that made a replica panic would do so on all of
//! them, and again at every start.

use std::time::Duration;

use oncue_store::link::{Link, receive};
use oncue_store::*;

const REQUESTS_MAX: usize = 8;

/// The input is tried as a frame of a link, as a batch of reads and as the answers to one, and as
/// requests to a shard of one replica, which is then read.
pub(crate) fn run(input: &[u8]) {
    let mut link = Link::new(0, 0);
    receive(
        input,
        Time::ZERO,
        |_| Some(&mut link),
        |_, bytes, _| _ = decode_record::<Envelope>(bytes),
    );
    assert!(batch::parse_request(input).map_or(0, |(.., keys)| keys.len()) <= batch::KEYS_MAX);
    (0..4).for_each(|count| _ = batch::read_answers(input, count, |_| ()));

    let Ok(requests) = decode::<Vec<WriteRequest>>(input) else { return };
    let settings = Settings {
        rank: 0,
        replicas: 1,
        member: Member::default(),
        roster: Roster::default(),
        initial: Table::new(0),
        limits: Limits { clients: 4, log_on_disk_bytes: 256, ..Limits::default() },
    };
    let mut now = Time::ZERO;
    let mut replica = Replica::new(Recovery::new(settings, None, None), 1, now);
    assert_eq!(replica.begin_epoch(oncue_store::NewEpoch::FIRST, now), Ok(()).into());
    while replica.view().is_none() {
        step(&mut replica, &mut now);
    }
    let writes = requests.iter().flat_map(|request| &request.writes).take(batch::KEYS_MAX);
    let keys = Vec::from_iter(writes.map(|it| it.key.clone()).filter(|it| check_key(it).is_ok()));
    for request in requests.into_iter().take(REQUESTS_MAX) {
        replica.handle_write(0, request, Time::MAX, now);
        let answers: usize = (0..3).map(|_| step(&mut replica, &mut now)).sum();
        assert_eq!(answers, 1);
    }
    let (view, keys) = (replica.view().unwrap(), Vec::from_iter(keys.iter().map(Vec::as_slice)));
    read_in_a_batch(&view, &keys, (input.len() % 32) as u32, now);
    decode(input).into_iter().for_each(|cursor| drop(view.scan(cursor, now)));
}

/// A batch gives each key's entry, or asks that it be read again.
fn read_in_a_batch(view: &View, keys: &[&[u8]], room: u32, now: Time) {
    let get = wire::Get::parse(&[0; size_of::<wire::GetRequest>()]).unwrap();
    let state = (view, &mut hot::Heat::new(), now);
    let response = batch::respond((&get, room, keys), state, || [0; 2], |parts| parts.concat());
    // The largest time to live stands for none.
    let entry = |key| {
        let entry = view.entry(key, Time::ZERO)?;
        Some(batch::EntryRef { ttl_s: entry.ttl_s.map(|it| it.min(u32::MAX - 1)), ..entry })
    };
    let mut entries = keys.iter().copied().map(entry);
    let check = |answer| match (answer, entries.next().unwrap()) {
        (batch::Answer::Whole(given), entry) => assert_eq!(given, entry),
        (answer, entry) => assert!(entry.is_some() || answer == batch::Answer::Hot(0)),
    };
    batch::read_answers(&response[size_of::<wire::GetResponse>()..], keys.len(), check).unwrap();
}

/// Returns how many requests were answered.
fn step(replica: &mut Replica, now: &mut Time) -> usize {
    *now += Duration::from_millis(50);
    replica.advance(*now);
    let mut answers = 0;
    while let Some(output) = replica.poll_output() {
        match output {
            Output::Save(save) => replica.handle_saved(save.number, *now),
            Output::SaveSnapshot(snapshot) => {
                let mut reader = SnapshotReader::new(0);
                let last = snapshot.into_chunks().map(|chunk| reader.push(&chunk).unwrap()).last();
                assert!(last.flatten().is_some(), "a snapshot cannot be read back");
                replica.handle_snapshot_saved(true, *now);
            }
            Output::Answer(..) => answers += 1,
            Output::Send(..) => {}
        }
    }
    answers
}
