//! Where a core opens what it has read, and seals what it is about to send. No lock is held.

use std::net::SocketAddr;
use std::time::Duration;

use oncue_proto::{
    Address, Arrival, Direction, Mark, Rejection, Time, VERSION_OFFSET, Versions, is_version_query,
};

use super::Shared;
use crate::keyring::Keyring;
use crate::secret::KeysView;
use crate::stats::CoreFigures;
use crate::{Access, Principal, STORE_SERVICE, silence};

const WARN_EVERY: Duration = Duration::from_secs(60);

pub(super) struct Cipher {
    keys: KeysView,
    /// The address that the host is bound to, and then its aliases.
    names: Vec<SocketAddr>,
    services: Vec<&'static str>,
    room: Vec<u8>,
    warnings: Warnings,
}

impl Cipher {
    pub(super) fn new(shared: &Shared) -> Self {
        let names = [&[shared.dialer.address()], &*shared.config.aliases].concat();
        let warnings = Warnings { versions: shared.config.wire_versions, warn_at: [Time::ZERO; 2] };
        let services = shared.scheduler.loads().map(|it| it.name).collect();
        Self { keys: shared.config.secret.view(), names, services, room: Vec::new(), warnings }
    }

    pub(super) fn keys(&mut self) -> &Keyring {
        self.keys.load()
    }

    /// Who has sent a request to the service with this index.
    #[inline]
    pub(super) fn principal(&mut self, caller: Mark, service: usize) -> Option<&'static Principal> {
        self.keys.load().principal(caller, self.services[service])
    }

    /// Notes pass no handler, and carry the store's replication.
    pub(super) fn may_replicate(&mut self, sender: Mark) -> bool {
        self.keys()
            .principal(sender, STORE_SERVICE)
            .is_none_or(|it| it.access == Some(Access::Admin))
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
        let opened = self.keys.load().open(sealed, names, &mut self.room);
        match opened {
            Err(rejection) => self.warnings.note(arrival, rejection, figures),
            // Another version still goes to its machine, since a server answers it with its own.
            Ok((address, datagram)) => {
                let version = datagram[VERSION_OFFSET];
                if !self.warnings.versions.contains(version) && !is_version_query(datagram) {
                    if address.direction == Direction::ToCaller {
                        silence::note_wire_version(arrival.remote, version);
                    }
                    self.warnings.note(arrival, Rejection::Version(version), figures);
                }
            }
        }
        opened.ok()
    }
}

struct Warnings {
    versions: Versions,
    /// For each kind of rejection, so that a flood of one does not hide the other.
    warn_at: [Time; 2],
}

impl Warnings {
    #[cold]
    fn note(&mut self, arrival: Arrival, rejection: Rejection, figures: &CoreFigures) {
        let (figure, warn_at) = match rejection {
            Rejection::Version(_) => (&figures.wrong_version, &mut self.warn_at[0]),
            Rejection::SpareCopy => return,
            Rejection::Unauthentic => (&figures.unauthentic, &mut self.warn_at[1]),
        };
        figure.add(1);
        if arrival.at >= *warn_at {
            *warn_at = arrival.at + WARN_EVERY;
            warn(arrival.remote, rejection, self.versions);
        }
    }
}

fn warn(from: SocketAddr, rejection: Rejection, ours: Versions) {
    match rejection {
        Rejection::Version(theirs) => tracing::warn!(
            %from, theirs, ours = ?ours.oldest..=ours.newest,
            "dropping datagrams of another wire version; if that goes on, run the same release on \
             both hosts"
        ),
        Rejection::Unauthentic | Rejection::SpareCopy => tracing::warn!(
            %from,
            "dropping datagrams that fail authentication; if the sender is yours, give it the same \
             secret or list it in the policy, and if it calls through a NAT, give this host that \
             address as an alias"
        ),
    }
}
