//! A page's calls, and the ways to wait for them.

use std::borrow::Cow;
use std::collections::HashSet;
use std::pin::pin;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use oncue::{
    Buffer, CallError, Client, Config, Cores, Drafter, ErrorKind, Host, MESSAGE_BYTES_MAX, Method,
    Outcome, RawMethod, Reviewer, Service, Shard, Step, Time,
};
use oncue_testing::wait_until;
use tokio::sync::Semaphore;

use crate::{ECHO, PATIENCE, Pair, config, echo, pattern};

const DOUBLE: Method<u64, u64> = Method::read("test", "double");
/// It answers once the test lets it.
const HELD: Method<u64, u64> = Method::read("test", "held");

fn pair() -> (Pair, Arc<Semaphore>) {
    let permits = Arc::new(Semaphore::new(0));
    let theirs = Arc::clone(&permits);
    let service = echo().handle(DOUBLE, |_, it| Ok(2 * it)).handle_async(HELD, move |_, it| {
        let permits = Arc::clone(&theirs);
        async move {
            permits.acquire().await.unwrap().forget();
            Ok(it)
        }
    });
    (Pair::new(service), permits)
}

#[tokio::test]
async fn calls_of_any_methods_get_their_own_outcomes_round_after_round() {
    let (Pair { client, shard, .. }, _) = &pair();
    let mut page = client.page();
    // More than a lane takes in one piece, and the large ones leave out of their order.
    let doubles: Vec<_> = (0..600).map(|number| page.call(shard, DOUBLE, number)).collect();
    let large = page.call(shard, ECHO, pattern(90_000));
    let too_large = page.call(shard, ECHO, pattern(MESSAGE_BYTES_MAX + 1));
    let before = oncue::now();
    page.all().await;

    let mut sum = 0;
    for (number, handle) in (0..).zip(doubles) {
        let timed = page.take(handle);
        assert!(timed.took > Duration::ZERO && before + timed.took <= timed.ended_at);
        assert_eq!(timed.outcome, Outcome::Response(Ok(2 * number)));
        sum += number;
    }
    let dependent = page.call(shard, DOUBLE, sum);
    page.all().await;
    assert_eq!(page.take(dependent).outcome.into_result(), Ok(599 * 600));
    assert_eq!(page.take(large).outcome.into_result(), Ok(pattern(90_000)));
    let outcome = page.take(too_large).outcome;
    assert!(matches!(outcome, Outcome::Response(Err(it)) if it.kind == ErrorKind::TooLarge));
}

async fn assert_makes_lazy_requests(client: &Client, shard: &Shard) {
    let mut page = client.with_trace(oncue::Trace::new(1, 2, 0)).page();
    let before = page.call(shard, DOUBLE, 1);
    let panics = page.call_lazily(shard, DOUBLE, || panic!("as the test wants"));
    let too_large = page.call_lazily(shard, ECHO, || pattern(MESSAGE_BYTES_MAX + 1));
    let sizes = [0, 90_000, 100, 9_000];
    let echoes = sizes.map(|size| page.call_lazily(shard, ECHO, move || pattern(size)));
    let doubles = Vec::from_iter((0..600).map(|it| page.call_lazily(shard, DOUBLE, move || it)));
    page.all().await;
    assert_eq!(page.take(before).outcome.into_result(), Ok(2));
    let outcome = page.take(panics).outcome;
    assert!(matches!(outcome, Outcome::Response(Err(it)) if it.kind == ErrorKind::Panicked));
    let outcome = page.take(too_large).outcome;
    assert!(matches!(outcome, Outcome::Response(Err(it)) if it.kind == ErrorKind::TooLarge));
    for (size, echo) in sizes.into_iter().zip(echoes) {
        assert_eq!(page.take(echo).outcome.into_result(), Ok(pattern(size)));
    }
    for (number, double) in (0..).zip(doubles) {
        assert_eq!(page.take(double).outcome.into_result(), Ok(2 * number));
    }
}

#[tokio::test]
async fn a_lazy_request_that_fails_costs_only_its_own_call() {
    let (pair, _) = pair();
    assert_makes_lazy_requests(&pair.client, &pair.shard).await;
}

/// A step is taken before the rest of its round is handed over.
#[tokio::test]
async fn the_few_large_requests_of_a_long_round_leave_before_the_rest() {
    let (Pair { client, shard, .. }, _) = &pair();
    let (mut page, made) = (client.page(), Arc::new(AtomicUsize::new(0)));
    let (theirs, large) = (Arc::clone(&made), page.call(shard, ECHO, pattern(9000)));
    let lazy = page.call_lazily(shard, ECHO, move || pattern(5000 + theirs.fetch_add(1, SeqCst)));
    let small = Vec::from_iter((0..200).map(|it| page.call(shard, DOUBLE, it)));
    let wait = move |_| wait_until("a core has made the request", || made.load(SeqCst) == 1);
    page.call_with(Box::new(wait), Ok);
    page.all().await;
    assert_eq!(page.take(large).outcome.into_result(), Ok(pattern(9000)));
    assert_eq!(page.take(lazy).outcome.into_result(), Ok(pattern(5000)));
    for (number, double) in (0..).zip(small) {
        assert_eq!(page.take(double).outcome.into_result(), Ok(2 * number));
    }
}

/// A drafter that notes how many steps it has `seen` taken before it.
struct Watcher {
    shard: Shard,
    steps: Arc<AtomicUsize>,
    seen: AtomicUsize,
}

impl Reviewer for Watcher {
    fn review(&self, _: &mut Outcome<Buffer>) -> Option<Step> {
        None
    }
}

impl Drafter for Watcher {
    fn method(&self) -> RawMethod {
        Method::raw_read("test", "double")
    }

    fn survey(&self, _: Vec<(usize, &[u8])>) {
        self.seen.store(self.steps.load(SeqCst), SeqCst);
    }

    fn shard(&self, _: usize) -> Result<Cow<'_, Shard>, CallError> {
        Ok(Cow::Borrowed(&self.shard))
    }

    fn complete(&self, _: (usize, &mut Buffer), _: &Client, _: Time) -> Option<Step> {
        None
    }
}

#[tokio::test]
async fn a_rounds_steps_start_before_its_drafts_are_completed() {
    let (Pair { client, shard, .. }, _) = &pair();
    let (mut page, steps) = (client.page(), Arc::new(AtomicUsize::new(0)));
    let drafter = Arc::new(Watcher { shard: shard.clone(), steps: steps.clone(), seen: 0.into() });
    page.call_drafted(&drafter, (0, Buffer::new()), Ok);
    page.call_with(Box::new(move |_| _ = steps.fetch_add(1, SeqCst)), Ok);
    page.all().await;
    assert_eq!(drafter.seen.load(SeqCst), 1);
}

#[tokio::test]
async fn a_lane_goes_on_while_a_request_is_being_made_and_its_page_can_be_given_up() {
    let (pair, _permits) = pair();
    let pair = Pair::calling(pair.server, Config { cores: Cores::Floating(2), ..config() });
    let (steps, ended) = (Arc::new(std::sync::Barrier::new(2)), Arc::new(Count::default()));
    let (theirs, mut page) =
        (Arc::clone(&steps), pair.client.with_timeout(oncue::TIMEOUT_MAX).page());
    page.call_lazily(&pair.shard, HELD, move || {
        theirs.wait();
        theirs.wait();
        1
    });
    page.call_reviewed(&pair.shard, (Method::raw_read("test", "held"), Buffer::new()), &ended, Ok);
    page.send();
    steps.wait();
    drop(page);
    // These reach both lanes, behind the word that the page is given up.
    let others = pair.client.fan_out(DOUBLE, (0..1000).map(|it| (&pair.shard, it)));
    assert!(others.await.into_iter().all(|it| it.into_result().is_ok()));
    steps.wait();
    wait_until("the page's calls have ended", || ended.0.load(SeqCst) == 1);
}

#[tokio::test]
async fn outcomes_are_given_as_they_come() {
    let (Pair { client, shard, .. }, permits) = &pair();
    let mut page = client.page();
    assert_eq!(page.next_ended().await, None);
    let (slow, quick) = (page.call(shard, HELD, 1), page.call(shard, DOUBLE, 1));
    assert_eq!(page.next_ended().await, Some(quick.number()));
    permits.add_permits(1);
    assert_eq!(page.next_ended().await, Some(slow.number()));
    assert_eq!(page.next_ended().await, None);
    assert!(page.take(quick).took < page.take(slow).took);
}

/// The quick call has ended, and the slow ones cannot until the test lets them.
async fn assert_stands_at_its_deadline(client: &Client, shard: &Shard, permits: &Semaphore) {
    let mut page = client.page();
    let (given_up, slow) = (page.call(shard, HELD, 1), page.call(shard, HELD, 2));
    let quick = page.call(shard, DOUBLE, 3);
    page.next_ended().await;
    let deadline = oncue::now() + Duration::from_millis(5);
    assert!(!page.until(deadline).await && oncue::now() >= deadline);
    assert_eq!(page.take(quick).outcome.into_result(), Ok(6));
    assert_eq!(page.take(given_up).outcome, Outcome::Timeout);
    permits.add_permits(2);
    assert!(page.until(oncue::now() + PATIENCE / 2).await);
    assert_eq!(page.take(slow).outcome.into_result(), Ok(2));
    assert_eq!(page.next_ended().await, None);
}

#[tokio::test]
async fn a_page_stands_at_its_deadline_and_can_be_awaited_again() {
    let (pair, permits) = pair();
    assert_stands_at_its_deadline(&pair.client, &pair.shard, &permits).await;
}

/// A service whose handler builds a page, and the server of that page's calls.
pub(crate) fn building_service(method: Method<(), ()>) -> (Service, Host) {
    let (Pair { server, .. }, permits) = pair();
    let address = server.address();
    let service = Service::new("test").handle_async(method, move |context, ()| {
        let permits = Arc::clone(&permits);
        async move {
            let client = context.client();
            let shard = client.shard(&[address]).unwrap();
            assert_stands_at_its_deadline(&client, &shard, &permits).await;
            assert_makes_lazy_requests(&client, &shard).await;
            Ok(())
        }
    });
    (service, server)
}

#[tokio::test]
async fn a_handler_builds_a_page() {
    const BUILD: Method<(), ()> = Method::write("test", "build");
    let (service, _server) = building_service(BUILD);
    let pair = Pair::new(service);
    assert_eq!(pair.client.call(&pair.shard, BUILD, ()).await.into_result(), Ok(()));
}

#[derive(Default)]
struct Count(AtomicUsize);

impl Wake for Count {
    fn wake(self: Arc<Self>) {
        self.0.fetch_add(1, SeqCst);
    }
}

impl Reviewer for Count {
    fn review(&self, _: &mut Outcome<Buffer>) -> Option<Step> {
        self.0.fetch_add(1, SeqCst);
        None
    }
}

#[test]
fn a_task_is_woken_once_and_only_when_the_last_call_has_ended() {
    let (Pair { client, shard, .. }, permits) = &pair();
    let (mut page, ended, wakes) =
        (client.page(), Arc::<Count>::default(), Arc::<Count>::default());
    page.call(shard, HELD, 0);
    (0..299).for_each(|_| _ = page.call_reviewed(shard, (ECHO, pattern(8)), &ended, Ok));
    let (mut all, waker) = (pin!(page.all()), Waker::from(Arc::clone(&wakes)));
    assert!(all.as_mut().poll(&mut Context::from_waker(&waker)).is_pending());
    wait_until("all but one have ended", || ended.0.load(SeqCst) == 299);
    assert_eq!(wakes.0.load(SeqCst), 0);
    permits.add_permits(1);
    wait_until("it is woken", || wakes.0.load(SeqCst) == 1);
    assert!(all.poll(&mut Context::from_waker(&waker)).is_ready());
}

#[test]
fn dropping_a_page_ends_its_calls_on_every_lane_and_no_others() {
    let host = Host::bind(Config { cores: Cores::Floating(3), ..config() }).unwrap();
    let (host, hour) = (host.start().unwrap(), Duration::from_secs(3600));
    let client = host.client().with_timeout(hour);
    let silent = [(); 3].map(|()| std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
    let shards = silent.each_ref().map(|it| client.shard(&[it.local_addr().unwrap()]).unwrap());
    let send = || {
        let (mut page, ended) = (client.page(), Arc::<Count>::default());
        for shard in shards.iter().cycle().take(30) {
            page.call_reviewed(shard, (ECHO, pattern(8)), &ended, Ok);
        }
        page.send();
        (page, ended)
    };
    let ((_kept, kept_ended), (dropped, dropped_ended)) = (send(), send());
    let dropped_at = oncue::now();
    drop(dropped);
    wait_until("its calls have ended", || dropped_ended.0.load(SeqCst) == 30);
    assert!(oncue::now() - dropped_at < client.timeout() / 2, "they only timed out");
    assert_eq!(kept_ended.0.load(SeqCst), 0);
    drop(host);
    assert_eq!(kept_ended.0.load(SeqCst), 30);
}

#[tokio::test]
async fn a_reviewer_can_carry_a_call_on_and_its_panic_costs_only_that_call() {
    struct BySize;
    impl Reviewer for BySize {
        fn review(&self, outcome: &mut Outcome<Buffer>) -> Option<Step> {
            match outcome.clone().into_result().unwrap().len() {
                0 => panic!("as this test wants"),
                1 => Some(Box::new(drop)),
                2 => Some(Box::new(|it| it.resolve(Outcome::Response(Ok(pattern(7)))))),
                _ => None,
            }
        }
    }
    let (Pair { client, shard, .. }, _) = &pair();
    let (mut page, reviewer) = (client.page(), Arc::new(BySize));
    let handles =
        [0, 1, 2, 3].map(|len| page.call_reviewed(shard, (ECHO, pattern(len)), &reviewer, Ok));
    page.all().await;
    let sizes = handles.map(|it| page.take(it).outcome.into_result().ok().map(|it| it.len()));
    assert_eq!(sizes, [None, None, Some(7), Some(3)]);
}

#[tokio::test]
async fn each_page_draws_one_rank_unless_it_is_given_one() {
    let ranks = Arc::new(Mutex::new(HashSet::new()));
    let theirs = Arc::clone(&ranks);
    let pair = Pair::new(Service::new("test").handle(DOUBLE, move |context, it| {
        theirs.lock().unwrap().insert(context.page_rank());
        Ok(it)
    }));
    let ranks_of = async |client: &Client, pages| {
        for _ in 0..pages {
            let mut page = client.page();
            for _round in 0..3 {
                page.call(&pair.shard, DOUBLE, 0);
                page.all().await;
            }
        }
        ranks.lock().unwrap().drain().count()
    };
    assert_eq!(ranks_of(&pair.client, 1).await, 1);
    assert!(ranks_of(&pair.client, 20).await > 5);
    assert_eq!(ranks_of(&pair.client.with_page(7), 20).await, 1);
}

#[tokio::test]
async fn a_pages_class_reaches_the_calls_that_its_handlers_make() {
    use oncue::PageClass::{Background, Critical, Normal};
    let classes = Arc::new(Mutex::new(Vec::new()));
    let (theirs, own) =
        (Arc::clone(&classes), Arc::new(std::sync::OnceLock::<oncue::Shard>::new()));
    let again = Arc::clone(&own);
    let pair = Pair::new(Service::new("test").handle_async(DOUBLE, move |context, depth| {
        theirs.lock().unwrap().push(context.page_class());
        let call = |depth| context.client().with_page(9).call(again.wait(), DOUBLE, depth);
        let nested = u64::checked_sub(depth, 1).map(call);
        async move { Ok(if let Some(call) = nested { call.await.into_result()? } else { 0 }) }
    }));
    own.set(pair.server.client().shard(&[pair.server.address()]).unwrap()).unwrap();
    let client = pair.client.with_hedging(false);
    for (client, class) in [
        (client.clone(), Normal),
        (client.with_class(Background), Background),
        (client.with_class(Critical).with_page(1), Critical),
        (client.with_page(1).with_class(Background), Background),
    ] {
        client.fan_out(DOUBLE, [(&pair.shard, 2)]).await.remove(0).into_result().unwrap();
        let seen = std::mem::take(&mut *classes.lock().unwrap());
        assert!(seen.len() >= 3 && seen.iter().all(|&it| it == class), "{seen:?}");
    }
}

#[test]
#[should_panic(expected = "did not make it")]
fn a_handle_is_of_no_use_with_another_page() {
    let (Pair { client, shard, .. }, _) = &pair();
    let (mut one, mut other) = (client.page(), client.page());
    one.call(shard, DOUBLE, 1);
    let _ = one.take(other.call(shard, ECHO, pattern(1)));
}

#[tokio::test]
#[ignore = "known bug, at times: until-does-not-wait-through-a-switch"]
async fn a_declined_call_waits_for_its_new_shard_until_the_pages_deadline() {
    let pair = Pair::new(echo());
    let _serving = oncue::Serving::new(pair.server.address(), "test", 2, [1].into());
    let [old, new] =
        [0, 1].map(|it| pair.shard.clone().asking_for(oncue::Part::new("test", 2, it)));
    let shard = old.rerouted_by(move |waited| match waited.as_millis() {
        0..400 => oncue::Reroute::Wait,
        _ => oncue::Reroute::To(new.clone()),
    });
    let deadline = oncue::now() + PATIENCE;
    for (how, client) in [
        ("its client", pair.caller.client().with_deadline(deadline)),
        ("only `until`", pair.caller.client()),
    ] {
        let mut page = client.page();
        let call = page.call(&shard, ECHO, pattern(9));
        page.until(deadline).await;
        assert_eq!(page.take(call).outcome.into_result(), Ok(pattern(9)), "{how} has the deadline");
    }
}
