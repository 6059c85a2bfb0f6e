use futures_lite::future::{block_on, poll_once};
use oncue::{Config, Host, Service};
use oncue_store::wire::Addressed;
use oncue_store::{Progress, WriteRequest, decode, encode};

use super::*;
use crate::wire::Methods;
use crate::{Cache, Change, Edit, ServerEntry, ShardMap};

/// Leaves a writer at its gate, for a write whose time is over by `now`. Its only other write
/// is a patient one, which a full shard has refused and which rests until long after.
fn wait_at_the_gate_in_vain(writer: &mut Writer<Option<Caller>>, now: oncue_store::Time) {
    let patient = Write::set("patient", "v");
    writer.push_with(patient, now + RETRY_TIME, Retry::Patiently, None);
    assert!(matches!(writer.poll(now + RETRY_TIME / 2), Step::Send(_)));
    writer.handle_answer(Answer::Refused(Refusal::NoRoom));
    writer.push(Write::set("prompt", "v"), now, None);
    assert!(matches!(writer.poll_through(now / 2, |_, _, _| None), Step::Wait));
}

#[test]
fn a_write_whose_response_is_replaced_by_an_error_runs_once() {
    let (methods, ran) = (Methods::of("test"), Arc::new(Mutex::new(Vec::new())));
    let sequences = Arc::clone(&ran);
    let service = Service::new(methods.service).handle(methods.write, move |_, payload| {
        let request: WriteRequest = decode(&payload[size_of::<Addressed>()..]).unwrap();
        let mut answer = Answer::Refused(Refusal::Expired { time_ms: 1 });
        if !request.writes.is_empty() {
            sequences.lock().push(request.sequence);
            answer = Answer::Done(vec![Reply::Deleted], Progress::default());
        }
        let mut response = encode(&answer);
        Notice::default().add_to(&mut response);
        if sequences.lock().len() == 1 {
            response.resize(oncue::MESSAGE_BYTES_MAX + 1, 0);
        }
        Ok(response[..].into())
    });
    let config =
        Config { core_wait_max: RETRY_TIME / 3, ..Config::new(([127, 0, 0, 1], 0).into()) };
    let server = Host::bind(config.clone()).unwrap().service(service).start().unwrap();
    let caller = Host::bind(config).unwrap().start().unwrap();
    let map = ShardMap::spread(vec![ServerEntry::new("s0", server.address())], &["test"], 1);
    let session = Cache::new(&map, "test").unwrap().session(caller.client()).shared_sibling();
    let outcome = block_on(session.write_retrying(0, Write::delete("k"), Retry::Patiently));
    ran.lock().dedup();
    assert_eq!((outcome, ran.lock().len()), (Outcome::Response(Ok(Reply::Deleted)), 1));
}

#[test]
fn a_claim_that_will_not_be_released_has_its_outcome_by_its_deadline() {
    // Keeps the probe from being answered until both writes wait.
    static GATHERING: Mutex<()> = Mutex::new(());
    let methods = Methods::of("test");
    let service = Service::new(methods.service).handle(methods.write, move |_, payload| {
        let request: WriteRequest = decode(&payload[size_of::<Addressed>()..]).unwrap();
        drop(GATHERING.lock());
        let mut response = encode(&match request.writes.len() {
            2 => Answer::Done(vec![Reply::Stored { cas: 1 }; 2], Progress::default()),
            _ => Answer::Refused(Refusal::Expired { time_ms: 1 }),
        });
        Notice::default().add_to(&mut response);
        Ok(response[..].into())
    });
    let config =
        Config { core_wait_max: RETRY_TIME / 3, ..Config::new(([127, 0, 0, 1], 0).into()) };
    let server = Host::bind(config.clone()).unwrap().service(service).start().unwrap();
    let caller = Host::bind(config).unwrap().start().unwrap();
    let map = ShardMap::spread(vec![ServerEntry::new("s0", server.address())], &["test"], 1);
    let deadline = oncue::now() + Duration::from_secs(3);
    let cache = Cache::new(&map, "test").unwrap();
    let session = cache.session(caller.client()).with_deadline(deadline);

    // The thread that has both replies is held up as it hands over the first.
    let (go_on, hold) = std::sync::mpsc::channel::<()>();
    let both = GATHERING.lock();
    session.start_write(0, Write::set("other", "v"), move |_| _ = hold.recv());
    let lease = Write::new("k", Change::edit(None, Edit::Lease(None)));
    let claim = session.write_retrying(0, lease, Retry::OrRelease);
    drop(both);
    std::thread::sleep(deadline - oncue::now() + PAUSE);
    let outcome = block_on(poll_once(claim));
    drop(go_on);
    assert_eq!(outcome, Some(Outcome::Response(Ok(Reply::Stored { cas: 1 }))));
}

#[test]
fn a_writer_that_pauses_gives_back_the_place_that_it_was_just_given() {
    let host = Host::bind(Config::new(([127, 0, 0, 1], 0).into())).unwrap().start().unwrap();
    let map = ShardMap::spread(vec![ServerEntry::new("s0", host.address())], &["test"], 1);
    let routes = Routes::new(Cache::new(&map, "test").unwrap(), host.client());
    let (writer, gate) = (ShardWriters::shared(1).of(&routes, 0).into_owned(), routes.gate(0, 0));
    wait_at_the_gate_in_vain(writer.writers.lock().writer(0), crate::now());

    let (deadline, (timeout, size_time)) = (oncue_store::Time::MAX, Default::default());
    let want = Want { shard: 0, deadline, timeout, crowd: 0, size_time };
    let enter = || gate.enter(|| Box::new(|_, gate| gate.leave(0, None)), want, false);
    let last_place = std::iter::from_fn(enter).last().unwrap();
    writer.take_verdict(0, last_place, &gate);
    assert!(matches!(enter(), Some(Verdict::Go { .. })), "the place was kept");
}
