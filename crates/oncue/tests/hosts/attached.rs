//! Attached services, here as threads of the test. `lab/faults` breaks real processes.
//!
//! A worker may be paused while it holds a lock of the allocator's, and its host shares those here.
//! Another test's fork takes all the others, and would stop the host. So each has its own process.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread::JoinHandle;
use std::time::Duration;

use oncue::{
    AttachConfig, Attachable, Attachment, Config, Cores, Error, ErrorKind, Failure, Host,
    MESSAGE_BYTES_MAX, Method, Outcome, Part, RawMethod, Refusal, Service, Serving,
};
use oncue_testing::{is_in_own_process, wait_until};
use tempfile::TempDir;

use crate::context::{describe, trace};
use crate::{ECHO, PATIENCE, Pair, config, echo, pattern};

const ASK: Method<(), String> = Method::read("test", "ask");
pub(crate) const FAR_ECHO: RawMethod = Method::raw_read("far", "echo");
const FAR_ASK: Method<(), String> = Method::read("far", "ask");

/// A host at which `test` may attach.
pub(crate) struct Site {
    pub(crate) pair: Pair,
    folder: TempDir,
}

impl Site {
    pub(crate) fn new(config: Config) -> Self {
        Self::with_hang_limit(config, PATIENCE)
    }

    fn with_hang_limit(config: Config, hang_limit: Duration) -> Self {
        let folder = TempDir::new().unwrap();
        let stranger = Attachable { users: vec!["54321".into()], ..Attachable::new("theirs") };
        let names = [Attachable::new("test"), Attachable::new("other"), stranger];
        let attachments = AttachConfig::new(folder.path().join("socket"), names);
        let attachments = AttachConfig { hang_limit, ..attachments };
        let far = Service::new("far")
            .handle(FAR_ECHO, |_, request| Ok(request))
            .handle(FAR_ASK, |context, ()| Ok(describe(context)));
        let binding = Host::bind(config.clone()).unwrap().service(far).attachments(attachments);
        Self { pair: Pair::calling(binding.start().unwrap(), config), folder }
    }

    fn attachment(&self) -> Attachment {
        Attachment::to(self.folder.path().join("socket"))
    }

    pub(crate) fn attach(&self, service: Service) -> (Attachment, JoinHandle<Result<(), Error>>) {
        let attachment = self.attachment();
        let serving = attachment.clone();
        let thread = std::thread::spawn(move || serving.serve(service));
        wait_until("it has attached", || attachment.is_attached());
        (attachment, thread)
    }

    async fn ask(&self) -> Outcome<String> {
        self.pair.client.call(&self.pair.shard, ASK, ()).await
    }
}

fn said(text: &str) -> Outcome<String> {
    Outcome::Response(Ok(text.into()))
}

#[tokio::test]
async fn every_size_and_every_error_comes_through() {
    const GROW: RawMethod = Method::raw_read("test", "grow");
    const PANIC: RawMethod = Method::raw_write("test", "panic");
    if !is_in_own_process() {
        return;
    }
    let site = Site::new(config());
    let Pair { client, shard, .. } = &site.pair;
    assert_eq!(site.ask().await, Outcome::Busy(Refusal::Declined));
    let service = echo()
        .handle(GROW, |_, _| Ok(pattern(4 * MESSAGE_BYTES_MAX)))
        .handle(PANIC, |_, _| panic!("on purpose"))
        .handle(ASK, |_, ()| Err(Failure::Busy));
    let (attachment, thread) = site.attach(service);
    for len in [0, 1, 5000, MESSAGE_BYTES_MAX] {
        assert_eq!(client.call(shard, ECHO, pattern(len)).await.into_result(), Ok(pattern(len)));
    }
    assert_eq!(site.ask().await, Outcome::Busy(Refusal::Declined));
    let as_write = client.call(shard, Method::raw_write("test", "echo"), pattern(9));
    assert_eq!(as_write.await.into_result(), Ok(pattern(9)));
    for (method, kind) in [
        (GROW, ErrorKind::TooLarge),
        (PANIC, ErrorKind::Panicked),
        (Method::raw_read("test", "panic"), ErrorKind::UnknownMethod),
        (Method::raw_read("test", "missing"), ErrorKind::UnknownMethod),
    ] {
        let outcome = client.call(shard, method, pattern(0)).await;
        assert!(matches!(&outcome, Outcome::Response(Err(it)) if it.kind == kind), "{outcome:?}");
    }
    attachment.stop();
    thread.join().unwrap().unwrap();
}

#[tokio::test]
async fn its_handlers_use_tokio() {
    if !is_in_own_process() {
        return;
    }
    let site = Site::new(config());
    let _serving = site.attach(Service::new("test").handle_async(ASK, crate::waiting::use_tokio));
    assert_eq!(site.ask().await, said("oncue-tokio"));
}

#[tokio::test]
async fn a_handler_that_wakes_long_after_its_deadline_does_not_have_it_detached() {
    const HANG_LIMIT: Duration = Duration::from_secs(5);
    // A read would be dropped at its deadline.
    const CHANGE: Method<(), String> = Method::write("test", "change");
    static HAS_BEGUN: AtomicBool = AtomicBool::new(false);
    static HAS_ENDED: AtomicBool = AtomicBool::new(false);
    if !is_in_own_process() {
        return;
    }
    let site = Site::with_hang_limit(config(), HANG_LIMIT);
    let (attachment, thread) = site.attach(echo().handle_async(CHANGE, |context, ()| async move {
        HAS_BEGUN.store(true, SeqCst);
        let left = context.deadline() - oncue::now();
        tokio::time::sleep(left + HANG_LIMIT + Duration::from_millis(100)).await;
        // For longer than a turn, and then until its next.
        let woke_at = oncue::now();
        while oncue::now() - woke_at < Duration::from_millis(20) {}
        context.yield_now().await;
        HAS_ENDED.store(true, SeqCst);
        Ok(String::new())
    }));
    let Pair { client, shard, .. } = &site.pair;
    while !HAS_BEGUN.load(SeqCst) {
        _ = client.with_timeout(Duration::from_millis(200)).call(shard, CHANGE, ()).await;
    }
    wait_until("it has ended", || {
        assert!(attachment.is_attached());
        HAS_ENDED.load(SeqCst)
    });
    attachment.stop();
    thread.join().unwrap().unwrap();
}

#[tokio::test]
async fn it_builds_a_page_whose_time_the_host_keeps() {
    const BUILD: Method<(), ()> = Method::write("test", "build");
    if !is_in_own_process() {
        return;
    }
    let (site, (service, _server)) = (Site::new(config()), crate::pages::building_service(BUILD));
    let (attachment, thread) = site.attach(service);
    assert_eq!(site.pair.client.call(&site.pair.shard, BUILD, ()).await.into_result(), Ok(()));
    attachment.stop();
    thread.join().unwrap().unwrap();
}

#[tokio::test]
async fn its_calls_leave_by_the_host_with_their_deadline_and_trace() {
    if !is_in_own_process() {
        return;
    }
    let site = Site::new(config());
    let address = site.pair.server.address();
    let (attachment, _) =
        site.attach(Service::new("test").handle_async(ASK, move |context, ()| async move {
            let client = context.client();
            let shard = client.shard(&[address]).unwrap();
            // More than a turn holds, by count and by bytes.
            let sizes = || (0..700).chain([MESSAGE_BYTES_MAX; 4]);
            let echoes = client.fan_out(FAR_ECHO, sizes().map(|len| (&shard, pattern(len)))).await;
            for (echo, len) in echoes.into_iter().zip(sizes()) {
                assert!(echo.into_result().unwrap() == pattern(len));
            }
            drop(client.call(&shard, FAR_ASK, ()));
            context.yield_now().await;
            Ok(client.call(&shard, FAR_ASK, ()).await.into_result()?)
        }));
    let traced = site
        .pair
        .client
        .with_trace(trace())
        .with_timeout(Duration::from_secs(54))
        .with_hedging(false);
    let seen = traced.call(&site.pair.shard, ASK, ()).await;
    assert_eq!(seen, said(&format!("50 {:?}", Some(trace()))));

    // A thread that is no worker can call too.
    let client = attachment.client().with_timeout(PATIENCE);
    let echoed = client.call(&client.shard(&[address]).unwrap(), FAR_ECHO, pattern(9)).await;
    assert_eq!(echoed.into_result(), Ok(pattern(9)));
    attachment.stop();
}

#[tokio::test]
async fn it_cannot_call_the_stores_replication_on_any_host() {
    const REPLICATE: RawMethod = Method::raw_write("store", "replicate");
    if !is_in_own_process() {
        return;
    }
    let runs = Arc::new(AtomicUsize::new(0));
    let count = Arc::clone(&runs);
    let store = Service::new("store").handle(REPLICATE, move |_, request| {
        count.fetch_add(1, SeqCst);
        Ok(request)
    });
    let server = Host::bind(config()).unwrap().service(store).start().unwrap();
    let (site, address) = (Site::new(config()), server.address());
    let replicate = move |client: oncue::Client| async move {
        let outcome = client.call(&client.shard(&[address]).unwrap(), REPLICATE, pattern(9)).await;
        format!("{outcome:?}")
    };
    let (attachment, _) = site
        .attach(Service::new("test").handle_async(ASK, move |context, ()| async move {
            Ok(replicate(context.client()).await)
        }));
    let in_a_turn = site.ask().await.into_result().unwrap();
    for outcome in [in_a_turn, replicate(attachment.client().with_timeout(PATIENCE)).await] {
        assert!(outcome.contains("may not call `store`"), "{outcome}");
    }
    assert_eq!(runs.load(SeqCst), 0);
    replicate(site.pair.server.client().with_timeout(PATIENCE)).await;
    assert_eq!(runs.load(SeqCst), 1);
    attachment.stop();
}

#[tokio::test]
async fn it_declines_a_shard_that_its_process_has_not_announced() {
    if !is_in_own_process() {
        return;
    }
    let site = Site::new(config());
    let (attachment, _) = site.attach(echo());
    let ask = async |number| {
        let shard = site.pair.shard.clone().asking_for(Part::new("lodger", 2, number));
        site.pair.client.call(&shard, ECHO, pattern(9)).await
    };
    assert_eq!(ask(0).await, Outcome::Busy(Refusal::Declined));
    let _serving = Serving::new(site.pair.server.address(), "lodger", 2, [0].into());
    assert_eq!(ask(0).await, Outcome::Response(Ok(pattern(9))));
    assert_eq!(ask(1).await, Outcome::Busy(Refusal::Declined));
    attachment.stop();
}

#[tokio::test]
async fn an_old_version_answers_what_it_has_and_then_returns() {
    if !is_in_own_process() {
        return;
    }
    let site = Site::new(config());
    let (open, gate) = tokio::sync::watch::channel(false);
    let has_begun = Arc::new(AtomicBool::new(false));
    let begun = Arc::clone(&has_begun);
    let (_, old) = site.attach(Service::new("test").handle_async(ASK, move |_, ()| {
        begun.store(true, SeqCst);
        let mut gate = gate.clone();
        async move { Ok(gate.wait_for(|&is_open| is_open).await.map(|_| "old".into()).unwrap()) }
    }));
    let waiting = site.pair.client.with_hedging(false).call(&site.pair.shard, ASK, ());
    wait_until("the old version has the call", || has_begun.load(SeqCst));
    let (new, _) = site.attach(Service::new("test").handle(ASK, |_, ()| Ok("new".into())));
    assert_eq!(site.ask().await, said("new"));
    assert!(!old.is_finished());
    open.send(true).unwrap();
    assert_eq!(waiting.await, said("old"));
    old.join().unwrap().unwrap();
    new.stop();
}

#[tokio::test]
async fn handlers_that_wait_for_ever_leave_room_for_a_new_version() {
    const WAIT: RawMethod = Method::raw_write("test", "wait");
    if !is_in_own_process() {
        return;
    }
    let site = Site::new(Config { cores: Cores::Floating(1), ..config() });
    let waiting = Arc::new(AtomicUsize::new(0));
    let count = Arc::clone(&waiting);
    let (old, _) = site.attach(Service::new("test").handle_async(WAIT, move |_, _| {
        count.fetch_add(1, SeqCst);
        std::future::pending()
    }));
    let (hasty, mut before) = (site.pair.client.with_timeout(Duration::from_millis(100)), 0);
    while before < 30_000 || waiting.load(SeqCst) > before {
        before = waiting.load(SeqCst);
        hasty.fan_out(WAIT, (0..4000).map(|_| (&site.pair.shard, pattern(0)))).await;
    }
    let (new, _) = site.attach(Service::new("test").handle(ASK, |_, ()| Ok("new".into())));
    assert_eq!(site.ask().await, said("new"));
    [old, new].iter().for_each(Attachment::stop);
}

/// The host has one core, so the neighbour can run only if that is taken back.
#[tokio::test]
async fn a_handler_that_spins_loses_its_core_and_can_still_finish() {
    if !is_in_own_process() {
        return;
    }
    let site = Site::new(Config { cores: Cores::Floating(1), ..config() });
    let [has_begun, may_end] = [(); 2].map(|()| Arc::new(AtomicBool::new(false)));
    let (begun, end) = (Arc::clone(&has_begun), Arc::clone(&may_end));
    let (attachment, _) = site.attach(Service::new("test").handle(ASK, move |_, ()| {
        begun.store(true, SeqCst);
        while !end.load(SeqCst) {}
        Ok("done".into())
    }));
    let Pair { client, shard, .. } = &site.pair;
    let (spinning, queued) = (client.call(shard, ASK, ()), client.call(shard, ASK, ()));
    wait_until("the handler spins", || has_begun.load(SeqCst));
    for len in 0..50 {
        assert_eq!(
            client.call(shard, FAR_ECHO, pattern(len)).await.into_result(),
            Ok(pattern(len))
        );
    }
    may_end.store(true, SeqCst);
    assert_eq!([spinning.await, queued.await], [said("done"), said("done")]);
    attachment.stop();
}

#[tokio::test]
async fn a_handler_that_is_past_its_deadline_gets_the_time_to_finish() {
    outlast_a_deadline(Duration::from_millis(800), Duration::from_secs(12)).await;
}

#[tokio::test]
#[ignore = "known bug: an-impatient-caller-detaches-a-service"]
async fn a_handler_that_needs_half_of_the_hang_limit_gets_the_time_to_finish() {
    outlast_a_deadline(Duration::from_secs(1), Duration::from_secs(2)).await;
}

async fn outlast_a_deadline(first_work: Duration, hang_limit: Duration) {
    if !is_in_own_process() {
        return;
    }
    let site = Site::with_hang_limit(Config { cores: Cores::Floating(1), ..config() }, hang_limit);
    let has_begun = Arc::new(AtomicBool::new(false));
    let begun = Arc::clone(&has_begun);
    let (attachment, _) = site.attach(Service::new("test").handle(ASK, move |_, ()| {
        let mut work = first_work * u32::from(!begun.swap(true, SeqCst));
        let mut last = oncue::now();
        while !work.is_zero() {
            // A longer gap is a pause.
            let before = std::mem::replace(&mut last, oncue::now());
            work = work.saturating_sub((last - before).min(Duration::from_micros(10)));
        }
        Ok("done".into())
    }));
    let impatient = site.pair.client.with_timeout(Duration::from_millis(100));
    while !has_begun.load(SeqCst) {
        assert_ne!(impatient.call(&site.pair.shard, ASK, ()).await, said("done"));
    }
    assert_eq!(site.ask().await, said("done"));
    attachment.stop();
}

#[test]
fn a_name_is_only_for_its_users() {
    if !is_in_own_process() {
        return;
    }
    let site = Site::new(config());
    let refusal = |name| site.attachment().serve(Service::new(name)).unwrap_err().to_string();
    assert!(refusal("theirs").contains("may not attach as theirs"));
    assert!(refusal("far").contains("does not expect"));
}

#[tokio::test]
async fn cancellation_reaches_an_attached_service() {
    if is_in_own_process() {
        let (site, events) = (Site::new(config()), crate::cancellation::Events::default());
        let (attachment, thread) = site.attach(events.service());
        crate::cancellation::check(&site.pair, &events).await;
        attachment.stop();
        thread.join().unwrap().unwrap();
    }
}

#[test]
fn a_method_that_is_added_twice_is_refused_as_in_a_linked_service() {
    let attachment = Attachment::to("no-host.sock");
    attachment.stop();
    let error = attachment.serve(echo().handle(ECHO, |_, _| Err(Failure::Busy))).unwrap_err();
    assert!(error.to_string().contains("test/echo is added twice"), "{error}");
}
