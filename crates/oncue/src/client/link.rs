//! The way out: this process's own host, or the one that it is attached to.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use oncue_attach::Uplink;
use oncue_host::{Dialer, Wakeups};
use oncue_proto::{Call, Downlink, Origin, Settings};

use crate::Sink;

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

    /// Returns a ticket for [`cancel`](Self::cancel).
    pub(super) fn start(
        &self,
        call: Call,
        (sink, token): (Arc<dyn Sink>, u64),
        wakeups: &mut Wakeups,
    ) -> u64 {
        match self {
            Self::Own(dialer) => dialer.start(call, (sink, token), wakeups) as u64,
            Self::Attached(uplink) => uplink.start(call, sink, token),
        }
    }

    pub(super) fn wake(&self, wakeups: &mut Wakeups) {
        if let Self::Own(dialer) = self {
            dialer.wake(wakeups);
        }
    }

    pub(super) fn cancel(&self, ticket: u64, cancel_id: u64) {
        match self {
            Self::Own(dialer) => dialer.cancel(ticket as usize, cancel_id),
            Self::Attached(uplink) => uplink.cancel(ticket),
        }
    }
}
