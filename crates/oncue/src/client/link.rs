//! The way out: this process's own host, or the one that it is attached to.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use arc_swap::ArcSwap;
use oncue_attach::Uplink;
use oncue_host::{Dialer, Ticket, Unmade, finish_at_once, make_request};
use oncue_proto::{Call, Downlink, Ending, MethodId, Origin, Settings};

use crate::{Sink, Time};

#[derive(Clone)]
pub(super) enum Link {
    Own(Arc<Dialer>),
    Attached(Arc<Uplink>),
}

impl Link {
    /// An attached client's shards only carry addresses: its host knows the rest.
    pub(super) fn origin(&self, source: Option<IpAddr>) -> Origin {
        match self {
            Self::Own(dialer) => dialer.origin(source),
            Self::Attached(_) => {
                let settings = Settings::default();
                Origin::new(&settings, None, Arc::new(Downlink::new(&settings, 0)))
            }
        }
    }

    pub(super) fn address(&self) -> Option<SocketAddr> {
        if let Self::Own(dialer) = self { Some(dialer.address()) } else { None }
    }

    /// Those of an attached client's host, which may be unknown or change after a shard is made.
    pub(super) fn host_addresses(&self) -> Option<Arc<ArcSwap<Vec<SocketAddr>>>> {
        if let Self::Attached(uplink) = self { Some(uplink.host_addresses()) } else { None }
    }

    pub(super) fn route_mtu(&self, remote: SocketAddr) -> Option<usize> {
        if let Self::Own(dialer) = self { dialer.route_mtu(remote) } else { None }
    }

    /// How many cores end its calls.
    pub(super) fn cores(&self) -> usize {
        if let Self::Own(dialer) = self { dialer.lanes() } else { 0 }
    }

    /// The ticket is of use only if there is a `cancel_id`.
    pub(super) fn start(
        &self,
        call: Call,
        (sink, token): (Arc<dyn Sink>, u64),
        cancel_id: Option<u64>,
    ) -> Ticket {
        match self {
            Self::Own(dialer) => {
                let lane = dialer.start(call, (sink, token), cancel_id);
                Ticket { lane, cancel_id: cancel_id.unwrap_or_default() }
            }
            Self::Attached(uplink) => {
                Ticket { lane: 0, cancel_id: uplink.start(call, sink, token) }
            }
        }
    }

    /// An attached service knows of no cutoffs, so its host refuses its calls one by one.
    pub(super) fn note_shed(&self, calls: usize) {
        if let Self::Own(dialer) = self {
            dialer.note_shed(calls);
        }
    }

    pub(super) fn count_unsent(&self, methods: impl IntoIterator<Item = MethodId>, ending: Ending) {
        if let Self::Own(dialer) = self {
            dialer.count_unsent(methods, &ending);
        }
    }

    /// An attached service's calls reach its host one by one, which chooses their replicas anew.
    pub(super) fn start_page(
        &self,
        (calls, unmade): (&mut Vec<(Call, u64)>, &mut Unmade),
        sink: &Arc<dyn Sink>,
        tickets: &mut Vec<Ticket>,
    ) {
        if let Self::Own(dialer) = self {
            return dialer.start_page((calls, unmade), sink, tickets);
        }
        for (mut call, token) in calls.drain(..) {
            #[expect(clippy::result_large_err, reason = "an ending is passed on as it is")]
            match unmade.remove(&token).map_or(Ok(()), |make| make_request(&mut call, make)) {
                Ok(()) => tickets.push(self.start(call, (Arc::clone(sink), token), None)),
                Err(ending) => finish_at_once(Arc::clone(sink), vec![(token, ending.into())]),
            }
        }
    }

    /// `None` if there is no host, or it has no room.
    pub(super) fn start_timer(&self, at: Time, sink: Arc<dyn Sink>, token: u64) -> Option<Ticket> {
        match self {
            Self::Own(dialer) => {
                let ticket = Ticket::fresh();
                dialer.start_timer(at, (sink, token), ticket).then_some(ticket)
            }
            Self::Attached(uplink) => {
                uplink.start_timer(at, sink, token).map(|cancel_id| Ticket { lane: 0, cancel_id })
            }
        }
    }

    pub(super) fn cancel(&self, ticket: Ticket) {
        match self {
            Self::Own(dialer) => dialer.cancel(ticket),
            Self::Attached(uplink) => uplink.cancel(ticket.cancel_id),
        }
    }
}
