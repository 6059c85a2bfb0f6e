//! How long pipelines take while shards are slow or dead. The clock is paused, so a busy machine
//! changes nothing.

use futures_util::future::FutureExt;
use futures_util::stream::FuturesUnordered;
use oncue_cache::Retry;
use tokio::io::{AsyncBufReadExt, BufReader, Lines, ReadHalf, WriteHalf, split};
use tokio::time::Instant;

use super::*;

const TIMEOUT: Duration = Duration::from_millis(40);
const OUTCOME_LIMIT: Duration = Duration::from_millis(50);
/// Beside this, the 200 ms for which a bulk load waits out a stall are short.
const LONG_TIMEOUT: Duration = Duration::from_secs(1);
const NEVER: Duration = Duration::from_secs(3600);

/// Each call takes a set time, or ends at its deadline.
#[derive(Clone, Copy)]
struct Slow {
    shards: usize,
    read_time: Duration,
    write_time: Duration,
}

async fn after<T>(time: Duration, deadline: Time, answer: T) -> Outcome<T> {
    let outcome = timeout(deadline - clock::now(), sleep(time)).await;
    outcome.map_or(Outcome::Timeout, |()| Outcome::Response(Ok(answer)))
}

impl Store for Slow {
    fn shards(&self) -> usize {
        self.shards
    }

    fn write_by(&self, deadline: Time, _: usize, _: Write) -> Call<Outcome<Reply>> {
        Box::pin(after(self.write_time, deadline, Reply::NotFound))
    }

    fn write_retrying(
        &self,
        deadline: Time,
        shard: usize,
        write: Write,
        retry: Retry,
    ) -> Call<Outcome<Reply>> {
        let is_patient = retry == Retry::Patiently;
        self.write_by(if is_patient { deadline + RETRY_TIME } else { deadline }, shard, write)
    }

    fn read_by(&self, deadline: Time, keys: Vec<Bytes>) -> Portions {
        let mut by_shard = vec![Vec::new(); self.shards];
        (0..).zip(keys).for_each(|(index, key)| by_shard[shard_of(&key, self.shards)].push(index));
        let portion = |indexes: Vec<usize>| {
            let outcome = after(self.read_time, deadline, vec![None; indexes.len()]);
            outcome.map(|outcome| Portion { indexes, outcome })
        };
        let portions = by_shard.into_iter().filter(|it| !it.is_empty()).map(portion);
        Box::pin(FuturesUnordered::from_iter(portions))
    }
}

struct Client(Lines<BufReader<ReadHalf<DuplexStream>>>, WriteHalf<DuplexStream>);

impl Client {
    fn of(timeout: Duration, store: Slow) -> Self {
        let shared = Arc::new(Shared::new(Limits { timeout, ..Limits::default() }, store));
        let (input, output) = split(serve_in_memory(&shared, store).0);
        Self(BufReader::new(input).lines(), output)
    }

    /// Sends `requests` at once. Returns their replies, of one line each, and how long all took.
    async fn time_replies(&mut self, requests: &str) -> (Vec<String>, Duration) {
        let (Self(lines, output), sent_at) = (self, Instant::now());
        // With this behind it, a last `get` that fails has a line too.
        let pipeline = format!("{requests}mn\r\n");
        let read = async {
            let mut replies = Vec::new();
            for _ in pipeline.lines() {
                replies.push(lines.next_line().await?.unwrap());
            }
            assert_eq!(replies.pop().unwrap(), "MN");
            Ok(replies)
        };
        let replies = tokio::try_join!(output.write_all(pipeline.as_bytes()), read).unwrap().1;
        (replies, sent_at.elapsed())
    }
}

#[tokio::test(start_paused = true)]
async fn a_whole_pipeline_fails_within_one_timeout_when_no_server_answers() {
    let mut client = Client::of(TIMEOUT, Slow { shards: 24, read_time: NEVER, write_time: NEVER });
    for requests in [
        "incr n 1\r\nget missing\r\n".repeat(500),
        "incr n 1\r\nget n\r\n".repeat(500),
        "incr n 1\r\n".repeat(1000),
        "get missing\r\n".repeat(1000),
        format!("get{}\r\n", " missing".repeat(3000)),
    ] {
        let (replies, took) = client.time_replies(&requests).await;
        assert!(took < OUTCOME_LIMIT, "{took:?} for {requests:.30}");
        assert!(replies.iter().all(|reply| reply.starts_with("SERVER_ERROR ")), "{replies:?}");
    }
}

/// Most of each pipeline is still unread when its first request fails.
#[tokio::test(start_paused = true)]
async fn a_pipeline_waits_once_however_many_of_its_shards_are_dead() {
    let each = |count, line: fn(usize) -> String| String::from_iter((0..count).map(line));
    let pairs = each(2000, |key| format!("incr key:{key:0200} 1\r\nmg key:{key:0200}\r\n"));
    let reads = each(3000, |key| format!("mg key:{key}\r\n"));
    // While one server is left, the shards have stopped though they do answer.
    for (read_time, pipelines) in [(MS, vec![&pairs]), (NEVER, vec![&reads, &pairs])] {
        let mut client =
            Client::of(LONG_TIMEOUT, Slow { shards: 30, read_time, write_time: NEVER });
        for requests in pipelines {
            let (_, took) = client.time_replies(requests).await;
            assert!(took < LONG_TIMEOUT * 7 / 4, "{took:?} for {requests:.30}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_short_pipeline_ends_within_one_timeout_when_servers_keep_stalling() {
    for stall in [TIMEOUT / 10, TIMEOUT / 3, TIMEOUT - MS] {
        let mut client =
            Client::of(TIMEOUT, Slow { shards: 24, read_time: stall, write_time: stall });
        for pair in ["incr n 1\r\nget missing\r\n", "incr n 1\r\nget n\r\n"].repeat(5) {
            let (_, took) = client.time_replies(&pair.repeat(16)).await;
            assert!(took < OUTCOME_LIMIT, "{took:?} with stalls of {stall:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_pipeline_takes_many_timeouts_and_none_of_it_fails() {
    let mut client = Client::of(LONG_TIMEOUT, Slow { shards: 24, read_time: MS, write_time: MS });
    let (replies, took) = client.time_replies(&"incr n 1\r\nget n\r\n".repeat(6000)).await;
    assert!(took > 10 * LONG_TIMEOUT && replies == ["NOT_FOUND", "END"].repeat(6000), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_noreply_write_to_a_dead_shard_holds_no_request_past_its_timeout() {
    let mut client = Client::of(TIMEOUT, Slow { shards: 3, read_time: NEVER, write_time: NEVER });
    for _ in 0..10 {
        client.1.write_all(b"incr n 1 noreply\r\n").await.unwrap();
        let sent_at = Instant::now();
        client.1.write_all(b"get n\r\nincr n 100\r\n").await.unwrap();
        assert_eq!(client.0.next_line().await.unwrap().unwrap(), "SERVER_ERROR busy");
        assert!(client.0.next_line().await.unwrap().unwrap().starts_with("SERVER_ERROR "));
        assert!(sent_at.elapsed() < OUTCOME_LIMIT);
    }
}
