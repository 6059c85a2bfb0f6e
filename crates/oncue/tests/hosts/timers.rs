//! Timers that a host's cores keep for a client.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use oncue::{Buffer, Host, Outcome, Sink, Time};

use crate::{PATIENCE, config};

struct Log(mpsc::Sender<(u64, Time)>);

impl Sink for Log {
    fn finish(&self, token: u64, _: Outcome<Buffer>) {
        self.0.send((token, oncue::now())).unwrap();
    }
}

#[test]
fn a_timer_ends_once_at_its_time_or_when_its_host_stops() {
    let host = Host::bind(config()).unwrap().start().unwrap();
    let (client, (sender, ended)) = (host.client(), mpsc::channel());
    let (log, soon) = (Arc::new(Log(sender)), oncue::now() + Duration::from_millis(30));
    assert!(client.start_timer(soon + 10 * PATIENCE, log.clone(), 1));
    assert!(client.start_timer(soon, log.clone(), 2));
    assert!(matches!(ended.recv_timeout(PATIENCE), Ok((2, at)) if at >= soon));
    assert!(ended.try_recv().is_err());

    drop(host);
    assert!(matches!(ended.recv_timeout(PATIENCE), Ok((1, _))));
    assert!(!client.start_timer(soon, log, 3));
    assert!(ended.recv().is_err());
}
