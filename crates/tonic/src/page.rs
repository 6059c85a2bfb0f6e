//! Gathering the calls of generated clients into an [`oncue::Page`].

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Poll};

use oncue::{Buffer, Client, Handle, Outcome, Page, Pending, RawMethod, Shard, TIMEOUT_MAX};
use tokio::sync::oneshot;
use tonic::Status;

use crate::status;

tokio::task_local! {
    static GATHERING: RefCell<Gathering>;
}

/// Runs `calls`, and makes one [page](oncue::Page) of all that it calls through any
/// [`Channel`](crate::Channel).
///
/// The calls that it starts before it next waits leave together, for few servers, and all have one
/// rank. Each keeps its own timeout, and its caller sees it end as soon as it does. Those that are
/// open when `calls` ends are given up. A task that it spawns is not part of the page.
///
/// ```
/// # use oncue_tonic_fixture::{Note, notes_client::NotesClient};
/// # async fn build(notes: NotesClient<oncue_tonic::Channel>) {
/// let calls = (0..300u32).map(|key| {
///     let mut notes = notes.clone();
///     async move { notes.get(oncue_tonic::keyed(key.to_be_bytes(), Note::default())).await }
/// });
/// let answers = oncue_tonic::page(futures_util::future::join_all(calls)).await;
/// # }
/// ```
pub async fn page<Calls: Future>(calls: Calls) -> Calls::Output {
    let mut calls = pin!(calls);
    let turns = poll_fn(|context| {
        GATHERING.with(|it| it.borrow_mut().send_and_deliver(context));
        let output = calls.as_mut().poll(context);
        GATHERING.with(|it| it.borrow_mut().send_and_deliver(context));
        output
    });
    GATHERING.scope(RefCell::default(), turns).await
}

type Sender = oneshot::Sender<Outcome<Buffer>>;

#[derive(Default)]
struct Gathering {
    /// Made at the first call, from that call's client.
    page: Option<Page>,
    /// By the call's number, until it has ended.
    open: Vec<Option<(Handle<Buffer>, Sender)>>,
}

impl Gathering {
    /// Gives the request back if `client` is of another host than the page.
    fn add(
        &mut self,
        client: &Client,
        target: (&Shard, RawMethod),
        request: Buffer,
    ) -> Result<Started, Buffer> {
        let page = self.page.get_or_insert_with(|| client.with_timeout(TIMEOUT_MAX).page());
        let handle = page.call_as(client, target, request)?;
        let (sender, receiver) = oneshot::channel();
        self.open.push(Some((handle, sender)));
        Ok(Started::InPage(receiver))
    }

    fn send_and_deliver(&mut self, context: &mut Context<'_>) {
        let Some(page) = &mut self.page else { return };
        while let Poll::Ready(Some(number)) = { pin!(page.next_ended()).poll(context) } {
            let (handle, sender) = self.open[number].take().expect("a page names a call once");
            // Its caller may have stopped waiting.
            let _ = sender.send(page.take(handle).outcome);
        }
    }
}

enum Started {
    Alone(Pending<Buffer>),
    InPage(oneshot::Receiver<Outcome<Buffer>>),
}

/// Adds a call to this task's page, or starts it alone if there is none.
pub(crate) fn start(
    client: &Client,
    (shard, method): (&Shard, RawMethod),
    request: Buffer,
) -> impl Future<Output = Result<Buffer, Status>> + use<> {
    let added = match GATHERING.try_with(|_| ()) {
        Ok(()) => GATHERING.with(|it| it.borrow_mut().add(client, (shard, method), request)),
        Err(_) => Err(request),
    };
    let started = added.unwrap_or_else(|it| Started::Alone(client.call(shard, method, it)));
    async move {
        let outcome = match started {
            Started::Alone(pending) => pending.await,
            Started::InPage(receiver) => receiver.await.map_err(|_| {
                Status::cancelled("the call's page ended before it did; await it in its page")
            })?,
        };
        outcome.into_result().map_err(status::of_unanswered)
    }
}
