//! Generated clients' calls as part of a page.

use std::collections::HashSet;
use std::future::pending;
use std::time::Duration;

use futures_lite::FutureExt;
use futures_util::future::join_all;
use oncue::Context;
use oncue_tonic::{fan_out, page};
use oncue_tonic_fixture::Note;
use tonic::{Code, Request, Response};

use crate::{Answer, caller, connect, echo, note, serve, within};

async fn with_rank(request: Request<Note>) -> Answer {
    let rank = request.extensions().get::<Context>().unwrap().page_rank();
    Ok(Response::new(note([request.get_ref().text[0], rank])))
}

async fn hang_on_request(request: Request<Note>) -> Answer {
    if *request.get_ref() == note("hang") { pending().await } else { echo(request).await }
}

#[tokio::test]
async fn all_rounds_through_all_channels_have_one_rank() {
    let (servers, caller) = ([serve(with_rank), serve(with_rank)], caller());
    let clients = servers.each_ref().map(|server| connect(&caller, server));
    let two_rounds = |number: u8| {
        let mut notes = clients[usize::from(number % 2)].clone();
        async move {
            let first = notes.get(note([number])).await.unwrap().into_inner().text;
            let second = notes.put(note([!first[0]])).await.unwrap().into_inner().text;
            assert_eq!(second[0], !number);
            [first[1], second[1]]
        }
    };
    let count = |ranks: Vec<[u8; 2]>| HashSet::<u8>::from_iter(ranks.concat()).len();
    assert_eq!(count(page(join_all((0..200).map(two_rounds))).await), 1);
    assert_eq!(count(fan_out((0..200).map(two_rounds)).await), 1);
    assert!(count(join_all((0..200).map(two_rounds)).await) > 1);
}

#[tokio::test]
async fn each_call_of_a_page_ends_in_its_own_time() {
    let (server, caller) = (serve(hang_on_request), caller());
    let [mut hasty, mut patient, mut quick] = [(); 3].map(|()| connect(&caller, &server));
    let others = async {
        let hasty = hasty.put(within(Duration::from_millis(30), note("hang")));
        let (hasty, quick) = tokio::join!(hasty, quick.put(note("a")));
        assert!([Code::DeadlineExceeded, Code::Unavailable].contains(&hasty.unwrap_err().code()));
        quick.unwrap().into_inner()
    };
    let never = async { panic!("{:?}", patient.put(within(crate::PATIENCE, note("hang"))).await) };
    assert_eq!(page(others.or(never)).await, note("a"));
}

#[tokio::test]
async fn a_call_from_another_host_goes_alone() {
    let (server, callers) = (serve(echo), [caller(), caller()]);
    let [mut first, mut second] = callers.each_ref().map(|caller| connect(caller, &server));
    let (first, second) =
        page(async { tokio::join!(first.get(note("a")), second.get(note("b"))) }).await;
    assert_eq!([first.unwrap().into_inner(), second.unwrap().into_inner()], [note("a"), note("b")]);
}
