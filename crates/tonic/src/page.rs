//! Gathering the calls of generated clients into an [`oncue::Page`].

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Poll};

use futures_util::future::join_all;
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
pub async fn page<Calls: Future>(calls: Calls) -> Calls::Output {
    gather(calls, Wake::ForEach).await
}

/// Runs all of `calls` as one [`page`], and gives their outputs in order.
///
/// It costs less than a `page` of their `join_all`, since the task is woken only when all the open
/// calls have ended. So where one of them makes a second call, that waits for all the first ones.
///
/// ```
/// # use oncue_tonic_fixture::{Note, notes_client::NotesClient};
/// # async fn build(notes: NotesClient<oncue_tonic::Channel>) {
/// let calls = (0..300u32).map(|key| {
///     let mut notes = notes.clone();
///     async move { notes.get(oncue_tonic::keyed(key.to_be_bytes(), Note::default())).await }
/// });
/// let answers = oncue_tonic::fan_out(calls).await;
/// # }
/// ```
pub async fn fan_out<Call: Future>(calls: impl IntoIterator<Item = Call>) -> Vec<Call::Output> {
    gather(join_all(calls), Wake::ForAll).await
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Wake {
    ForEach,
    ForAll,
}

async fn gather<Calls: Future>(calls: Calls, wake: Wake) -> Calls::Output {
    let mut calls = pin!(calls);
    let turns = poll_fn(|context| {
        GATHERING.with(|it| it.borrow_mut().send_and_deliver(context, wake));
        let output = calls.as_mut().poll(context);
        GATHERING.with(|it| it.borrow_mut().send_and_deliver(context, wake));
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

    fn send_and_deliver(&mut self, context: &mut Context<'_>, wake: Wake) {
        let Some(page) = &mut self.page else { return };
        loop {
            let next = pin!(page.next_ended()).poll(context);
            match next {
                Poll::Ready(Some(number)) => {
                    let (handle, sender) = self.open[number].take().expect("a call is named once");
                    // Its caller may have stopped waiting.
                    let _ = sender.send(page.take(handle).outcome);
                }
                // A page wakes its task for what it was last asked.
                Poll::Pending
                    if wake == Wake::ForAll && pin!(page.all()).poll(context).is_ready() => {}
                Poll::Pending | Poll::Ready(None) => return,
            }
        }
    }
}

/// A call that is on its way. Dropping it gives it up, unless it is part of a page.
pub(crate) enum Started {
    Alone(Pending<Buffer>),
    InPage(oneshot::Receiver<Outcome<Buffer>>),
}

impl Started {
    /// Adds a call to this task's page, or starts it alone if there is none.
    pub(crate) fn new(
        client: &Client,
        (shard, method): (&Shard, RawMethod),
        request: Buffer,
    ) -> Self {
        let added = match GATHERING.try_with(|_| ()) {
            Ok(()) => GATHERING.with(|it| it.borrow_mut().add(client, (shard, method), request)),
            Err(_) => Err(request),
        };
        added.unwrap_or_else(|request| Self::Alone(client.call(shard, method, request)))
    }

    pub(crate) async fn response(self) -> Result<Buffer, Status> {
        let outcome = match self {
            Self::Alone(pending) => pending.await,
            Self::InPage(receiver) => receiver.await.map_err(|_| {
                Status::cancelled("the call's page ended before it did; await it in its page")
            })?,
        };
        outcome.into_result().map_err(status::of_unanswered)
    }
}
