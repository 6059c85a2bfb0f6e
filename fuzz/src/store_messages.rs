//! What a broken peer can say to the store. A write that made a replica panic would do so on all of
//! them, and again at every start.

use std::time::Duration;

use oncue_store::link::{Link, receive};
use oncue_store::*;

const REQUESTS_MAX: usize = 8;

/// The input is tried as a frame of a link, as a batch of reads and as the answers to one, and as
/// requests to a shard of one replica.
pub(crate) fn run(input: &[u8]) {
    let mut link = Link::new(0, 0);
    receive(input, Time::ZERO, |_| Some(&mut link), |_, bytes, _| _ = decode::<Envelope>(bytes));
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
    for request in requests.into_iter().take(REQUESTS_MAX) {
        replica.handle_write(0, request, Time::MAX, now);
        let answers: usize = (0..3).map(|_| step(&mut replica, &mut now)).sum();
        assert_eq!(answers, 1);
    }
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
