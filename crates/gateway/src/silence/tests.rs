use futures_lite::stream;
use oncue::Refusal;
use oncue_cache::{Portion, Reply};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, DuplexStream, duplex};
use tokio::time::{sleep, timeout};

use super::*;
use crate::{Limits, Portions, clock, serve_one};

/// A store of which no shard answers.
#[derive(Clone)]
struct Dead {
    /// Writes do not get past the gates to its servers.
    has_full_gates: bool,
}

async fn time_out<T>(deadline: Time) -> Outcome<T> {
    sleep(deadline - clock::now()).await;
    Outcome::Timeout
}

impl Store for Dead {
    fn shards(&self) -> usize {
        30
    }

    fn write_by(&self, deadline: Time, _: usize, _: Write) -> Call<Outcome<Reply>> {
        match self.has_full_gates {
            true => Box::pin(async { Outcome::Busy(Refusal::Overloaded) }),
            false => Box::pin(time_out(deadline)),
        }
    }

    fn read_by(&self, deadline: Time, keys: Vec<Bytes>) -> Portions {
        Box::pin(stream::once_future(async move {
            Portion { indexes: (0..keys.len()).collect(), outcome: time_out(deadline).await }
        }))
    }
}

fn connect(store: Dead, timeout: Duration) -> BufReader<DuplexStream> {
    let (client, stream) = duplex(1 << 20);
    tokio::spawn(serve_one(stream, store, Limits { timeout, ..Limits::default() }));
    BufReader::new(client)
}

async fn last_reply(client: &mut BufReader<DuplexStream>, replies: usize) -> String {
    let (mut lines, mut last) = (client.lines(), None);
    for _ in 0..replies {
        last = lines.next_line().await.unwrap();
    }
    last.unwrap()
}

/// A timeout for each 128 bytes of this would be minutes.
#[tokio::test(start_paused = true)]
async fn dead_shards_are_found_though_their_gates_turn_the_probes_away() {
    let mut client = connect(Dead { has_full_gates: true }, Duration::from_secs(1));
    let reads = String::from_iter((0..3000).map(|key| format!("mg key:{key}\r\n")));
    client.write_all(reads.as_bytes()).await.unwrap();
    let replies = timeout(Duration::from_secs(20), last_reply(&mut client, 3000));
    replies.await.expect("it waits again and again");
}

#[tokio::test(start_paused = true)]
async fn a_request_that_came_while_reading_was_held_up_does_not_wait_again() {
    let timeout = Duration::from_secs(12);
    let mut client = connect(Dead { has_full_gates: false }, timeout);
    // Over a short pipeline, and all read at once, so the socket is seen to be empty.
    let writes = String::from_iter((0..40).map(|key| format!("md key:{key}\r\n")));
    client.write_all(writes.as_bytes()).await.unwrap();
    // By its first step the connection has read them, and their time runs.
    tokio::task::yield_now().await;
    sleep(timeout / 2 + Duration::from_millis(100)).await;
    client.write_all(b"md late\r\n").await.unwrap();
    assert_eq!(last_reply(&mut client, 41).await, "SERVER_ERROR busy");
}
