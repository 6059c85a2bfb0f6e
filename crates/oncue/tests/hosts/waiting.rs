//! Handlers that wait: for tokio, for a real database, and for the calls that they make.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_lite::future::block_on;
use oncue::{Config, Context, Cores, Failure, Method, Outcome, Refusal, Service, Unanswered};
use oncue_rig::Launch;
use oncue_testing::{Need, require, wait_until};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::{ECHO, PATIENCE, Pair, config, echo, pattern};

const ASK: Method<(), String> = Method::read("test", "ask");
const CHANGE: Method<(), String> = Method::write("test", "change");

/// Uses a timer, sockets and `spawn`, and gives the name of the thread that ran the spawned task.
pub(crate) async fn use_tokio(_: Context, (): ()) -> Result<String, Failure> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    tokio::spawn(async move {
        let name = String::from(std::thread::current().name().unwrap());
        listener.accept().await.unwrap().0.write_all(name.as_bytes()).await.unwrap();
    });
    tokio::time::sleep(Duration::from_millis(2)).await;
    let mut name = String::new();
    stream.read_to_string(&mut name).await.unwrap();
    Ok(name)
}

#[test]
fn handlers_use_the_tokio_that_started_their_host_or_else_their_own() {
    let start = || Pair::new(Service::new("test").handle_async(ASK, use_tokio));
    let mut threaded = tokio::runtime::Builder::new_multi_thread();
    let threaded = threaded.worker_threads(1).thread_name("users").enable_all().build().unwrap();
    // Nothing drives this one while the call is made.
    let single = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    for (pair, thread) in [
        (start(), "oncue-tokio"),
        (threaded.block_on(async { start() }), "users"),
        (single.block_on(async { start() }), "oncue-tokio"),
    ] {
        assert_eq!(block_on(pair.client.call(&pair.shard, ASK, ())).into_result().unwrap(), thread);
    }
}

#[test]
fn handlers_that_wait_for_redis_hold_no_core() {
    const POP: Method<u32, u32> = Method::write("test", "pop");
    const WAITERS: u32 = 100;
    if !require(Need::Redis) {
        return;
    }
    let folder = tempfile::tempdir().unwrap();
    let socket = folder.path().join("socket").display().to_string();
    let flags = ["--port", "0", "--save", "", "--logfile", "/dev/null", "--unixsocket", &socket];
    let _server = Launch::new("redis-server").args(flags).spawn().unwrap();
    let redis = redis::Client::open(format!("unix://{socket}")).unwrap();
    wait_until("redis listens", || redis.get_connection().is_ok());
    let mut own = redis.get_connection().unwrap();

    // Each handler connects, which spawns the driver's task, and blocks on a list of its own.
    let service = echo().handle_async(POP, move |_, list| {
        let redis = redis.clone();
        async move {
            let patient = redis::AsyncConnectionConfig::new()
                .set_connection_timeout(Some(PATIENCE))
                .set_response_timeout(Some(PATIENCE));
            let connection = redis.get_multiplexed_async_connection_with_config(&patient).await;
            let mut pop = redis::cmd("BLPOP");
            let popped = pop.arg(list).arg(0).query_async(&mut connection.unwrap()).await;
            popped.map(|(_, value): (u32, u32)| value).map_err(|it| Failure::Error(it.to_string()))
        }
    });
    let pair = Pair::with(Config { cores: Cores::Floating(1), ..config() }, [service]);
    let pops = pair.client.fan_out(POP, (0..WAITERS).map(|list| (&pair.shard, list)));
    wait_until("every handler waits in redis", || {
        let clients: String = redis::cmd("INFO").arg("clients").query(&mut own).unwrap();
        clients.contains(&format!("blocked_clients:{WAITERS}\r"))
    });
    let echoed = block_on(pair.client.call(&pair.shard, ECHO, pattern(9)));
    assert_eq!(echoed.into_result(), Ok(pattern(9)));

    for list in 0..WAITERS {
        redis::cmd("LPUSH").arg(list).arg(!list).exec(&mut own).unwrap();
    }
    for (list, outcome) in (0..WAITERS).zip(block_on(pops)) {
        assert_eq!(outcome.into_result(), Ok(!list));
    }
}

#[tokio::test]
async fn a_handler_that_spares_some_time_answers_in_part() {
    let leaf = Pair::new(Service::new("test").handle_async(ASK, |_, ()| pending()));
    let address = leaf.server.address();
    let pair = Pair::new(Service::new("test").handle_async(ASK, move |context, ()| async move {
        let client = context.client_sparing(PATIENCE - Duration::from_millis(200));
        let outcome = client.call(&client.shard(&[address]).unwrap(), ASK, ()).await;
        assert!(context.deadline() - oncue::now() > PATIENCE / 2);
        Ok(outcome.into_result().unwrap_or("all but one leaf".into()))
    }));
    let answer = pair.client.call(&pair.shard, ASK, ()).await;
    assert_eq!(answer.into_result().unwrap(), "all but one leaf");
}

#[tokio::test]
async fn a_client_that_a_handler_adopts_keeps_its_timeout() {
    const TIMEOUT: Duration = Duration::from_millis(50);
    let other = Pair::new(echo());
    let client = other.client.with_timeout(TIMEOUT);
    let pair = Pair::new(
        Service::new("test")
            .handle(ASK, move |context, ()| Ok(format!("{:?}", context.adopt(&client).timeout()))),
    );
    let answer = pair.client.call(&pair.shard, ASK, ()).await;
    assert_eq!(answer.into_result().unwrap(), format!("{TIMEOUT:?}"));
}

/// Writes to a handler that calls a leaf which fails so, and treats that so. Returns the outcome,
/// and how often that handler ran.
async fn write_through(
    failure: Failure,
    treat: fn(Unanswered) -> Failure,
) -> (Outcome<String>, usize) {
    let leaf = Pair::new(Service::new("test").handle(CHANGE, move |_, ()| Err(failure.clone())));
    let (address, runs) = (leaf.server.address(), Arc::new(AtomicUsize::new(0)));
    let counted = Arc::clone(&runs);
    let pair = Pair::new(Service::new("test").handle_async(CHANGE, move |context, ()| {
        counted.fetch_add(1, SeqCst);
        let client = context.client().with_retries(false);
        let call = client.call(&client.shard(&[address]).unwrap(), CHANGE, ());
        async move { call.await.into_result().map_err(treat) }
    }));
    (pair.client.call(&pair.shard, CHANGE, ()).await, runs.load(SeqCst))
}

#[tokio::test]
async fn a_nested_busy_is_passed_on_only_where_nothing_has_changed() {
    let (outcome, runs) = write_through(Failure::Busy, Failure::unchanged).await;
    assert!(outcome == Outcome::Busy(Refusal::Declined) && runs > 1, "{outcome:?}");
    for (outcome, runs) in [
        write_through(Failure::Busy, Failure::from).await,
        write_through(Failure::Error("no".into()), Failure::unchanged).await,
    ] {
        assert!(matches!(outcome, Outcome::Response(Err(_))) && runs == 1, "{outcome:?}");
    }
}
