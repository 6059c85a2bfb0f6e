//! What a host seals and opens with.

use std::net::SocketAddr;

use oncue_proto::{Address, KEYS_MAX, Keys, Mark, Rejection, Transmit};

use crate::credential::{Credential, parse_keys};
use crate::{Principal, os};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Keyring {
    /// The cluster's, with which any host may do anything.
    Shared(Keys),
    Own(Credential),
}

impl Keyring {
    pub(crate) fn parse(text: &str) -> Result<Self, String> {
        let lines = text.lines().map(str::trim);
        let lines = Vec::from_iter(lines.filter(|it| !it.is_empty() && !it.starts_with('#')));
        if lines.first().is_some_and(|line| line.starts_with(Credential::FIRST_WORD)) {
            return Credential::parse(&lines).map(Self::Own);
        }
        parse_keys(&lines).map(Self::Shared).ok_or_else(|| {
            let advice = crate::secret::ADVICE;
            format!("it is not 1 to {KEYS_MAX} lines of 64 hexadecimal digits; {advice}")
        })
    }

    pub(crate) fn credential(&self) -> Option<&Credential> {
        if let Self::Own(credential) = self { Some(credential) } else { None }
    }

    pub(crate) fn workload(&self) -> Option<&str> {
        self.credential().map(|it| &*it.workload)
    }

    pub(crate) fn fingerprints(&self) -> Vec<String> {
        match self {
            Self::Shared(keys) => keys.fingerprints().map(|it| format!("{it:08x}")).collect(),
            Self::Own(credential) => credential.fingerprints.clone(),
        }
    }

    /// Who has sent a request to `service`. Under a shared secret nobody knows.
    #[inline]
    pub(crate) fn principal(&self, caller: Mark, service: &str) -> Option<&'static Principal> {
        self.credential().map(|it| it.principal(caller, service))
    }

    /// Seals `transmit`, and has `send` send it. With a credential there may be several copies, or
    /// none. Returns the first error.
    #[inline]
    pub(crate) fn send<Error>(
        &self,
        transmit: &mut Transmit,
        mut send: impl FnMut(&Transmit) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let salt = os::fresh_salt(transmit.remote, transmit.bytes());
        match self {
            Self::Shared(keys) => {
                keys.seal(transmit, salt);
                send(transmit)
            }
            Self::Own(credential) => {
                let mut error = None;
                credential.keys.seal(transmit, salt, |it| error = error.take().or(send(it).err()));
                error.map_or(Ok(()), Err)
            }
        }
    }

    /// As [`Keys::open`].
    #[inline]
    pub(crate) fn open<'a>(
        &self,
        sealed: &[u8],
        names: impl Iterator<Item = SocketAddr>,
        room: &'a mut Vec<u8>,
    ) -> Result<(Address, &'a [u8]), Rejection> {
        match self {
            Self::Shared(keys) => keys.open(sealed, names, room),
            Self::Own(credential) => credential.keys.open(sealed, names, room),
        }
    }
}
