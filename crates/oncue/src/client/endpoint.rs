//! The client as tower's middleware wants it.

use std::pin::Pin;
use std::task::{Context, Poll};

use tower_service::Service;

use super::{Client, Pending, Shard};
use crate::{Method, Unanswered};

/// One method of one shard, from [`Client::endpoint`].
pub struct Endpoint<Request, Response> {
    pub(super) client: Client,
    pub(super) shard: Shard,
    pub(super) method: Method<Request, Response>,
}

impl<Request, Response> Clone for Endpoint<Request, Response> {
    fn clone(&self) -> Self {
        self.client.endpoint(&self.shard, self.method)
    }
}

/// A [`Pending`] call whose outcome is a `Result`.
#[must_use = "dropping a call gives it up"]
pub struct Answering<Response>(Pending<Response>);

impl<Response> Future for Answering<Response> {
    type Output = Result<Response, Unanswered>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.0).poll(context).map(crate::Outcome::into_result)
    }
}

/// It is always ready. Overload is [`Unanswered::Busy`] at once, and never a wait.
impl<Request, Response> Service<Request> for Endpoint<Request, Response> {
    type Response = Response;
    type Error = Unanswered;
    type Future = Answering<Response>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Unanswered>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Request) -> Self::Future {
        Answering(Client::call(&self.client, &self.shard, self.method, request))
    }
}
