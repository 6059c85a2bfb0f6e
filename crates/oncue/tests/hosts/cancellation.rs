//! What becomes of a handler whose caller has gone.

use std::future::pending;
use std::sync::{Arc, Mutex};

use oncue::{Context, Failure, Outcome};
use oncue_testing::wait_until;

use super::*;

const READ: Method<String, ()> = Method::read("test", "read");
const WRITE: Method<String, ()> = Method::write("test", "write");
const SPIN: Method<(), ()> = Method::read("test", "spin");

/// What the handlers have done.
#[derive(Clone, Default)]
pub(crate) struct Events(Arc<Mutex<Vec<String>>>);

impl Events {
    fn add(&self, event: String) {
        self.0.lock().unwrap().push(event);
    }

    fn has(&self, event: &str) -> bool {
        self.0.lock().unwrap().iter().any(|it| it == event)
    }

    /// It must come well before the deadline, which would have the same effect.
    fn expect(&self, event: &str) {
        let since = oncue::now();
        wait_until(event, || self.has(event));
        assert!(oncue::now() - since < PATIENCE / 2, "{event} came only with the deadline");
    }

    pub(crate) fn service(&self) -> Service {
        let [for_reads, for_writes, events] = [(); 3].map(|()| self.clone());
        Service::new("test")
            .handle_async(READ, move |context, what| run(Run(for_reads.clone(), what), context))
            .handle_async(WRITE, move |context, what| run(Run(for_writes.clone(), what), context))
            .handle(SPIN, move |context, ()| {
                events.add(format!("spin starts, cancelled: {}", context.is_cancelled()));
                while !context.is_cancelled() {}
                events.add("spin ends".into());
                Ok(())
            })
    }
}

struct Run(Events, String);

impl Run {
    fn note(&self, what: &str) {
        if !self.1.is_empty() {
            self.0.add(format!("{} {what}", self.1));
        }
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        self.note("is dropped");
        assert!(self.1 != "panic", "as asked");
    }
}

async fn run(run: Run, context: Context) -> Result<(), Failure> {
    run.note("starts");
    match &*run.1 {
        "" => {}
        "steps" => {
            while !context.is_cancelled() {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            context.yield_now().await;
        }
        "yield" => {
            while oncue::now() <= context.deadline() {
                context.yield_now().await;
            }
            context.yield_now().await;
        }
        what => match what.parse() {
            Ok(address) => {
                let client = context.client();
                let _ = client.call(&client.shard(&[address]).unwrap(), READ, "leaf".into()).await;
            }
            Err(_) => pending().await,
        },
    }
    run.note("ends");
    Ok(())
}

fn start_and_drop(pair: &Pair, events: &Events, method: Method<String, ()>, what: &str) {
    let call = pair.client.call(&pair.shard, method, what.into());
    events.expect(&format!("{what} starts"));
    drop(call);
    events.expect(&format!("{what} is dropped"));
}

/// `pair`'s server runs the service of `events`, linked or attached.
pub(crate) async fn check(pair: &Pair, events: &Events) {
    let leaf = Pair::new(events.service());
    let outer = pair.client.call(&pair.shard, READ, leaf.server.address().to_string());
    events.expect("leaf starts");
    drop(outer);
    events.expect("leaf is dropped");
    assert!(!events.has(&format!("{} ends", leaf.server.address())));

    // After these, a read has no record until it turns out to wait.
    let outcomes = pair.client.fan_out(READ, (0..100).map(|_| (&pair.shard, "".into()))).await;
    assert_eq!(outcomes, vec![Outcome::Response(Ok(())); 100]);
    start_and_drop(pair, events, READ, "after a run");

    start_and_drop(pair, events, READ, "panic");
    start_and_drop(pair, events, WRITE, "steps");
    assert!(events.has("steps ends"), "a write was cut short");

    for what in ["wait", "yield"] {
        let hasty = pair.client.with_timeout(Duration::from_millis(500));
        assert!(hasty.call(&pair.shard, READ, what.into()).await.into_result().is_err());
        events.expect(&format!("{what} is dropped"));
        assert!(!events.has(&format!("{what} ends")));
    }

    let spinning = pair.client.call(&pair.shard, SPIN, ());
    events.expect("spin starts, cancelled: false");
    drop(spinning);
    events.expect("spin ends");
}

#[tokio::test]
async fn a_read_stops_with_its_nested_calls_when_its_caller_goes_and_a_write_is_only_told() {
    let events = Events::default();
    let pair = Pair::new(events.service());
    check(&pair, &events).await;
    assert!(pair.server.drain(PATIENCE));
}

#[tokio::test]
async fn a_brief_read_that_turns_out_to_wait_is_cancelled_too() {
    let events = Events::default();
    let pair = Pair::new(events.service());
    for _ in 0..10_000 {
        let before = pair.server.stats().brief_reads;
        let outcomes = pair.client.fan_out(READ, (0..10).map(|_| (&pair.shard, "".into()))).await;
        assert_eq!(outcomes, vec![Outcome::Response(Ok(())); 10]);
        if pair.server.stats().brief_reads == before + 10 {
            start_and_drop(&pair, &events, READ, "wait");
            return assert!(pair.server.drain(PATIENCE));
        }
    }
    panic!("no batch was run at once");
}
