//! Writes that are still under way at their old host when a service's shard count changes.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use oncue::{
    Client, Host, Loss, Method, Part, Service, Serving, Shard, StreamError, StreamMethod,
    Unanswered,
};
use oncue_names::Names;
use oncue_testing::wait_until;
use pollster::block_on;

use crate::{caller, config};

const READ: Method<(), ()> = Method::read("leaf", "read");
const WRITE: Method<(), ()> = Method::write("leaf", "write");
const BATCHED: Method<(), ()> = Method::write("leaf", "batched").batched();
const WATCH: StreamMethod<u32, u32> = StreamMethod::read("leaf", "watch");
const CHAT: StreamMethod<u32, u32> = StreamMethod::write("leaf", "chat");

/// Holds calls back once they have begun.
#[derive(Default)]
struct Gate {
    begun: AtomicUsize,
    is_open: AtomicBool,
}

/// A host of the only shard.
fn old_host() -> (Host, Serving, Arc<Gate>) {
    let gate = Arc::<Gate>::default();
    let own = Arc::clone(&gate);
    let pass = move |context: oncue::Context, calls: Vec<()>| {
        let gate = Arc::clone(&own);
        async move {
            gate.begun.fetch_add(calls.len(), SeqCst);
            while !gate.is_open.load(SeqCst) {
                context.yield_now().await;
            }
            Vec::from_iter(calls.into_iter().map(Ok))
        }
    };
    let mut leaf = Service::new("leaf").handle_batch_async(BATCHED, 64, pass.clone());
    for (method, stream) in [(READ, WATCH), (WRITE, CHAT)] {
        let pass = pass.clone();
        leaf = leaf.handle_async(method, move |context, ()| {
            let passing = pass(context, vec![()]);
            async move { passing.await.remove(0) }
        });
        leaf = leaf.handle_stream(stream, async |_, mut requests, mut responses| {
            while let Some(message) = requests.recv().await? {
                responses.send(message).await?;
            }
            Ok(())
        });
    }
    let host = Host::bind(config("127.0.0.1:0")).unwrap().service(leaf).start().unwrap();
    let serving = Serving::new(host.address(), "leaf", 1, [0].into());
    (host, serving, gate)
}

/// Reads outlast the `change`, and no write of any kind is acknowledged after it.
fn check_writes_fail((client, shard): (&Client, &Shard), gate: &Gate, change: impl FnOnce()) {
    let [mut watch, mut chat] = [WATCH, CHAT].map(|method| client.open(shard, method));
    let echo = |(sender, receiver): &mut (oncue::Sender<u32>, oncue::Receiver<u32>)| {
        block_on(sender.send(7)).and_then(|()| block_on(receiver.recv()))
    };
    assert_eq!([echo(&mut watch), echo(&mut chat)], [Ok(Some(7)), Ok(Some(7))]);
    let [read, write] = [READ, WRITE].map(|method| client.call(shard, method, ()));
    let mut page = client.page();
    let handles = [WRITE, BATCHED, BATCHED].map(|method| page.call(shard, method, ()));
    page.send();
    wait_until("all have begun", || gate.begun.load(SeqCst) == 5);

    change();
    gate.is_open.store(true, SeqCst);
    assert_eq!(block_on(read).into_result(), Ok(()));
    block_on(page.all());
    for outcome in handles.map(|it| page.take(it).outcome).into_iter().chain([block_on(write)]) {
        let Err(Unanswered::Error(error)) = outcome.into_result() else { panic!("no error") };
        assert!(error.message.contains("no longer has its shard"), "{error}");
    }
    assert_eq!(echo(&mut watch), Ok(Some(7)));
    // Of two calls that find it ended, the second may be answered first.
    assert!(matches!(echo(&mut chat), Err(StreamError::Lost(Loss::Moved | Loss::Forgotten))));
}

#[test]
fn a_host_that_has_heard_of_a_new_count_acknowledges_no_write_that_it_had_admitted() {
    let ((host, serving, gate), (_caller, client)) = (old_host(), caller());
    let shard = client.shard(&[host.address()]).unwrap().asking_for(Part::new("leaf", 1, 0));
    check_writes_fail((&client, &shard), &gate, || serving.require_changes(1));
}

#[test]
fn a_caller_that_has_heard_of_a_new_count_believes_no_old_host_that_has_not() {
    let ((host, _serving, gate), (_caller, client)) = (old_host(), caller());
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("names.toml");
    crate::file::list(&path, &[&[&host]]);
    let hosts = Names::open(&path).unwrap().find("leaf", &client).unwrap();
    check_writes_fail((&client, &hosts.for_key("key").unwrap()), &gate, || {
        crate::file::list(&path, &[&[&host], &[&host]]);
        wait_until("it has heard", || hosts.shard_count() == 2);
    });
}
