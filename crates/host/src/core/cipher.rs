//! Where a core opens what it has read, and seals what it is about to send. No lock is held.

use std::net::SocketAddr;
use std::time::Duration;

use oncue_proto::{Address, Arrival, Rejection, Time, Transmit, WIRE_VERSION};

use super::Shared;
use crate::os::fresh_salt;
use crate::secret::KeysView;
use crate::stats::CoreFigures;

const WARN_EVERY: Duration = Duration::from_secs(60);

pub(super) struct Cipher {
    keys: KeysView,
    /// The address that the host is bound to, and then its aliases.
    names: Vec<SocketAddr>,
    room: Vec<u8>,
    /// For each kind of rejection, so that a flood of one does not hide the other.
    warn_at: [Time; 2],
}

impl Cipher {
    pub(super) fn new(shared: &Shared) -> Self {
        let names = [&[shared.dialer.address()], &*shared.config.aliases].concat();
        let warn_at = [Time::ZERO; 2];
        Self { keys: shared.config.secret.view(), names, room: Vec::new(), warn_at }
    }

    pub(super) fn seal(&mut self, transmit: &mut Transmit) {
        let salt = fresh_salt(transmit.remote, transmit.bytes());
        self.keys.load().seal(transmit, salt);
    }

    /// Says who a datagram is for, and gives it in clear. One that fails is only counted.
    pub(super) fn open(
        &mut self,
        arrival: Arrival,
        sealed: &[u8],
        figures: &CoreFigures,
    ) -> Option<(Address, &[u8])> {
        let called = arrival.local.map(|ip| SocketAddr::new(ip, self.names[0].port()));
        let names = called.into_iter().chain(self.names.iter().copied());
        let rejection = match self.keys.load().open(sealed, names, &mut self.room) {
            Ok(opened) => return Some(opened),
            Err(rejection) => rejection,
        };
        let (figure, warn_at) = match rejection {
            Rejection::Version(_) => (&figures.wrong_version, &mut self.warn_at[0]),
            Rejection::Unauthentic => (&figures.unauthentic, &mut self.warn_at[1]),
        };
        figure.add(1);
        if arrival.at >= *warn_at {
            *warn_at = arrival.at + WARN_EVERY;
            warn(arrival.remote, rejection);
        }
        None
    }
}

fn warn(from: SocketAddr, rejection: Rejection) {
    match rejection {
        Rejection::Version(theirs) => tracing::warn!(
            %from, theirs, ours = WIRE_VERSION,
            "dropping datagrams of another wire version; run the same release on both hosts"
        ),
        Rejection::Unauthentic => tracing::warn!(
            %from,
            "dropping datagrams that fail authentication; if the sender is yours, give it the same \
             secret, and if it calls through a NAT, give this host that address as an alias"
        ),
    }
}
