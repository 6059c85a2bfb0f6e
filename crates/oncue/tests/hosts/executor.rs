//! An application's tasks on a host's cores.

use std::future::pending;
use std::sync::{Arc, Barrier};
use std::time::Duration;

use oncue::{Host, Refusal};
use oncue_testing::wait_until;

use crate::{ECHO, Pair, config, echo, pattern};

#[tokio::test]
async fn a_task_makes_pages_on_a_core_and_can_use_the_timers_of_its_spawner() {
    let Pair { caller, client, shard, server: _server } = Pair::new(echo());
    let task = caller.executor().spawn(async move {
        tokio::time::sleep(Duration::from_millis(1)).await;
        let outcomes = client.fan_out(ECHO, (0..300).map(|it| (&shard, pattern(it)))).await;
        (std::thread::current().name().map(String::from), outcomes)
    });
    let (thread, outcomes) = task.unwrap().await.unwrap();
    assert!(thread.unwrap().starts_with("oncue-"));
    assert!(outcomes.into_iter().map(|it| it.into_result().unwrap()).eq((0..300).map(pattern)));
}

#[tokio::test]
async fn a_panic_reaches_whoever_waits_and_the_host_goes_on() {
    let pair = Pair::new(echo());
    let task = pair.caller.executor().spawn(async { assert_eq!(1, 2, "as the test wants") });
    assert!(tokio::spawn(task.unwrap()).await.unwrap_err().is_panic());
    assert_eq!(pair.caller.executor().spawn(async { 7 }).unwrap().await, Ok(7));
}

#[tokio::test]
async fn calls_go_on_while_a_task_keeps_a_core() {
    let (pair, steps) = (Pair::new(echo()), Arc::new(Barrier::new(2)));
    let theirs = Arc::clone(&steps);
    let task = pair.caller.executor().spawn(async move { [theirs.wait(), theirs.wait()].len() });
    steps.wait();
    let calls = pair.client.fan_out(ECHO, (0..1000).map(|_| (&pair.shard, pattern(8))));
    assert!(calls.await.into_iter().all(|it| it.into_result() == Ok(pattern(8))));
    steps.wait();
    assert_eq!(task.unwrap().await, Ok(2));
}

#[tokio::test]
async fn a_host_that_stops_ends_its_tasks() {
    let Pair { caller, client, server: _server, .. } = Pair::new(echo());
    let (executor, silent) = (caller.executor(), std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
    let shard = client.shard(&[silent.local_addr().unwrap()]).unwrap();
    let task = executor.spawn(async move { client.call(&shard, ECHO, pattern(8)).await });
    silent.recv(&mut [0; 1500]).unwrap();
    drop(caller);
    assert_eq!(task.unwrap().await, Err(Refusal::Stopped));
    assert_eq!(executor.spawn(async {}).err(), Some(Refusal::Stopped));
}

#[test]
fn tasks_are_bounded_and_one_that_is_dropped_makes_room() {
    let host = Host::bind(config()).unwrap().start().unwrap();
    let spawn = || host.executor().spawn(pending::<()>());
    let mut tasks = Vec::from_iter((0..1 << 16).map(|_| spawn().unwrap()));
    assert_eq!(spawn().err(), Some(Refusal::CallerOverloaded));
    drop(tasks.pop());
    wait_until("there is room", || spawn().is_ok());
}
