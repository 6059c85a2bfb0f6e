//! Which late attempts a server may still run, once it has forgotten others.

use std::sync::Arc;

use oncue_proto::{Downlink, Server, Settings, Time};

use crate::panics::{deliver, header};
use crate::rogue::{Announce, varint};
use crate::workers::FakeWorkers;

/// One session, whose floor never rises.
struct Lane {
    server: Server,
    datagrams: u64,
}

impl Lane {
    fn new() -> Self {
        let (settings, workers) = (Settings::default(), Arc::<FakeWorkers>::default());
        let link = Arc::new(Downlink::new(&settings, 1));
        Self { server: Server::new(settings, 0, workers, link, [0; 32]), datagrams: 0 }
    }

    fn send(&mut self, frame: &[u8]) {
        self.datagrams += 1;
        let header = header(1, self.datagrams, &1_u128.to_le_bytes(), 0);
        deliver(&mut self.server, Time::from_nanos(1_000_000_000), &header, frame);
    }

    /// Announces an empty request, and says whether that became a job.
    fn runs(&mut self, attempt: u64) -> bool {
        self.send(&Announce::empty(attempt, 15_000_000).bytes());
        self.server.poll_job().is_some()
    }

    fn cancel(&mut self, attempt: u64) {
        self.send(&[&[7], &varint(attempt)[..]].concat());
    }
}

/// Its caller has been told that it will never run, and a probe for it was still on its way.
#[test]
fn an_attempt_that_was_refused_a_record_does_not_run_once_there_is_room() {
    let mut lane = Lane::new();
    let refused = (0..).find(|&attempt| !lane.runs(attempt)).unwrap();
    assert_eq!(lane.server.open_requests() as u64, refused);
    (0..100).for_each(|attempt| lane.cancel(attempt));
    assert!(!lane.runs(refused));
    assert!(lane.runs(refused + 1));
}

#[test]
fn under_heavy_loss_a_late_attempt_runs_once_although_its_gap_is_forgotten() {
    let mut lane = Lane::new();
    for attempt in (1..400).step_by(2) {
        assert!(lane.runs(attempt));
        lane.cancel(attempt);
    }
    for late in [200, 398] {
        assert!(lane.runs(late));
        lane.cancel(late);
        assert!(!lane.runs(late));
    }
    assert!((1..400).step_by(2).all(|attempt| !lane.runs(attempt)));
}
