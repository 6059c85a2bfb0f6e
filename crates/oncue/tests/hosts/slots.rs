//! Services that pass their work to other threads, and say how many calls those can work on.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use oncue::{AttachConfig, Attachment, Config, Host, Method, Outcome, Service, Slots};
use oncue_testing::wait_until;
use tokio::sync::Semaphore;

use crate::Pair;

const WORK: Method<u64, u64> = Method::write("model", "work");
const LOOK: Method<u64, u64> = Method::read("model", "look");

/// Work that ends only when the test lets it.
struct Workers {
    begun: AtomicU32,
    may_end: Semaphore,
}

fn model() -> (Service, Arc<Workers>) {
    let workers = Arc::new(Workers { begun: 0.into(), may_end: Semaphore::new(0) });
    let own = Arc::clone(&workers);
    let handler = move |_, number| {
        let own = Arc::clone(&own);
        async move {
            own.begun.fetch_add(1, SeqCst);
            own.may_end.acquire().await.unwrap().forget();
            Ok(number)
        }
    };
    (Service::new("model").handle_async(WORK, handler.clone()).handle_async(LOOK, handler), workers)
}

/// A long wait for a core would let calls wait in the host until their deadlines.
fn config() -> Config {
    Config { core_wait_max: Duration::from_millis(50), ..crate::config() }
}

/// The service has two slots.
async fn overload(Pair { client, shard, .. }: &Pair, workers: &Workers) {
    let first = [0, 1].map(|number| tokio::spawn(client.call(shard, WORK, number)));
    wait_until("both slots are taken", || workers.begun.load(SeqCst) == 2);
    let hasty = client.with_timeout(Duration::from_secs(2));
    let refused = hasty.fan_out(WORK, (0..20).map(|number| (shard, number))).await;
    assert!(refused.iter().all(|it| matches!(it, Outcome::Busy(_))), "{refused:?}");
    assert_eq!(workers.begun.load(SeqCst), 2);

    workers.may_end.add_permits(2);
    for call in first {
        call.await.unwrap().into_result().unwrap();
    }
    workers.may_end.add_permits(100);
    let page = client.fan_out(LOOK, (0..50).map(|number| (shard, number))).await;
    assert_eq!(
        Vec::from_iter(page.into_iter().map(|it| it.into_result().unwrap())),
        Vec::from_iter(0..50)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_beyond_a_linked_services_slots_are_busy_and_have_not_run() {
    let (service, workers) = model();
    overload(&Pair::with(config(), [service.slots(2)]), &workers).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_beyond_an_attached_services_slots_are_busy_and_have_not_run() {
    let (folder, (service, workers)) = (tempfile::tempdir().unwrap(), model());
    let socket = folder.path().join("socket");
    let attachments = AttachConfig {
        hang_limit: crate::PATIENCE,
        ..AttachConfig::new(&socket, ["model:slots=2".parse().unwrap()])
    };
    let server = Host::bind(config()).unwrap().attachments(attachments).start().unwrap();
    let attachment = Attachment::to(socket);
    let own = attachment.clone();
    let serving = std::thread::spawn(move || own.serve(service));
    wait_until("it is attached", || attachment.is_attached());
    let pair = Pair::calling(server, config());
    overload(&pair, &workers).await;
    attachment.stop();
    serving.join().unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_call_starts_when_a_slot_is_added_or_a_dropped_read_gives_its_own_back() {
    let ((service, workers), slots) = (model(), Slots::new(0));
    let pair = Pair::with(config(), [service.slots(slots.clone())]);
    let read = tokio::spawn(pair.client.call(&pair.shard, LOOK, 0));
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert_eq!(workers.begun.load(SeqCst), 0);
    slots.set(1);
    wait_until("the read begins", || workers.begun.load(SeqCst) == 1);
    let write = tokio::spawn(pair.client.call(&pair.shard, WORK, 1));
    read.abort();
    wait_until("the write begins", || workers.begun.load(SeqCst) == 2);
    workers.may_end.add_permits(1);
    assert_eq!(write.await.unwrap().into_result().unwrap(), 1);
}
