//! Encrypts and authenticates datagrams, with AEGIS-256. `docs/security-reference.md` says why.
//!
//! The nonce is wide enough for the sender's whole incarnation, so one key serves every session.
//! Sealing and opening therefore touch no session, and a host does both outside its locks.

use std::fmt;
use std::net::{IpAddr, SocketAddr};

use aegis::aegis256::Aegis256;
use arrayvec::ArrayVec;

use super::field::Field;
use super::header::{
    LONG_HEADER_BYTES, SHORT_HEADER_BYTES, header_bytes, is_to_server, salt_places,
};
use super::{
    Address, DIRECTION_OFFSET, Direction, Header, TRAILER_BYTES, Transmit, Versions,
    is_version_query,
};
use crate::MTU_RANGE;

/// 256 random bits.
pub type Key = [u8; 32];

/// The most keys that a host holds: the old and the new, during a rotation.
pub const KEYS_MAX: usize = 2;

/// An IPv6 address and a port.
const NAME_BYTES: usize = 18;

/// A cluster's keys. The first seals, and any opens.
#[derive(Clone, PartialEq, Eq)]
pub struct Keys(ArrayVec<Key, KEYS_MAX>);

/// Why a datagram was not opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    /// It is not authentic either, but looks like this protocol in that other version.
    Version(u8),
    /// It was not sealed with one of these keys for this host, or has been changed since.
    Unauthentic,
    /// It looks like a known caller's first contact, in the copy for another workload.
    SpareCopy,
}

impl Keys {
    /// `None` unless there are one or two.
    pub fn new(keys: &[Key]) -> Option<Self> {
        keys.try_into().ok().filter(|_| !keys.is_empty()).map(Self)
    }

    /// The keys themselves, the one that seals first.
    pub fn expose(&self) -> &[Key] {
        &self.0
    }

    /// A short public name for each key. Its nonce has no direction, so no datagram shares it.
    pub fn fingerprints(&self) -> impl Iterator<Item = u32> {
        self.0.iter().map(|key| {
            let tag = Aegis256::<TRAILER_BYTES>::new(key, &[0; 32]).encrypt_in_place(&mut [], &[]);
            u32::from_be_bytes([tag[0], tag[1], tag[2], tag[3]])
        })
    }

    /// Encrypts what a machine has packed, in place. Do it once for each fill of `transmit`.
    ///
    /// `salt` should be random, and drawn after the packing. Two copies of one process share their
    /// incarnations and numbers, so only the salt keeps their nonces apart.
    pub fn seal(&self, transmit: &mut Transmit, salt: u64) {
        let remote = transmit.remote;
        for datagram in transmit.datagrams_mut() {
            write_salt(datagram, salt);
            let (head, body, tag) = split(datagram);
            let cipher = Aegis256::new(&self.0[0], &nonce(head));
            *tag =
                cipher.encrypt_in_place(body, &associated(head, remote)[..head.len() + NAME_BYTES]);
        }
    }

    /// Decrypts `sealed` into `room`, and returns it for a machine. `names` are the addresses by
    /// which callers may know this host. Nothing of a datagram that fails is given out.
    ///
    /// Every version is sealed alike, so the result may be of one that the host does not speak.
    pub fn open<'a>(
        &self,
        sealed: &[u8],
        names: impl Iterator<Item = SocketAddr>,
        room: &'a mut Vec<u8>,
    ) -> Result<(Address, &'a [u8]), Rejection> {
        let header = header_of(sealed).ok_or(Rejection::Unauthentic)?;
        let tries = if header.direction == Direction::ToServer { usize::MAX } else { 1 };
        for name in names.take(tries) {
            for key in &self.0 {
                // A failed try wipes its copy.
                room.clear();
                room.extend_from_slice(sealed);
                let (head, body, tag) = split(room);
                let cipher = Aegis256::new(key, &nonce(head));
                let associated = &associated(head, name)[..head.len() + NAME_BYTES];
                if cipher.decrypt_in_place(body, tag, associated).is_ok() {
                    write_salt(room, 0);
                    return Ok((header.address(), room));
                }
            }
        }
        Err(reject(header.version, sealed))
    }
}

impl fmt::Debug for Keys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = self.fingerprints().map(|fingerprint| format!("{fingerprint:08x}"));
        write!(formatter, "Keys({})", names.collect::<Vec<_>>().join(", "))
    }
}

fn header_of(sealed: &[u8]) -> Option<Header> {
    let sizes = header_bytes(sealed) + TRAILER_BYTES..=*MTU_RANGE.end();
    Header::read(&mut &*sealed).filter(|_| sizes.contains(&sealed.len()))
}

/// Few numbers are believed of a stranger, so that noise is seldom taken for a version.
fn reject(version: u8, sealed: &[u8]) -> Rejection {
    let is_other = (1..16).contains(&version) && !Versions::default().contains(version);
    match is_other && !is_version_query(sealed) {
        true => Rejection::Version(version),
        false => Rejection::Unauthentic,
    }
}

fn split(datagram: &mut [u8]) -> (&[u8], &mut [u8], &mut [u8; TRAILER_BYTES]) {
    let (head, rest) = datagram.split_at_mut(header_bytes(datagram));
    let (body, tag) = rest.split_last_chunk_mut().expect("a datagram has a trailer");
    (head, body, tag)
}

fn write_salt(datagram: &mut [u8], salt: u64) {
    let places = salt_places(header_bytes(datagram));
    for (place, half) in places.into_iter().zip([salt as u32, (salt >> 32) as u32]) {
        datagram[place].copy_from_slice(&half.to_le_bytes());
    }
}

/// An incarnation with the half of the salt that follows it, the number, the direction, the other
/// half, and the header's form.
///
/// A long header gives the sender's incarnation. Only the end that drew it sends under that, and it
/// counts what it sends. A short one gives the server's, which belongs to one session, and the
/// direction then says which of its two ends has counted.
fn nonce(head: &[u8]) -> [u8; 32] {
    let is_short = head.len() == SHORT_HEADER_BYTES;
    let (incarnation, number, other_half) = match is_short {
        true => (8..24, 4..8, 24..28),
        false if is_to_server(head) => (12..28, 4..12, 40..44),
        false => (28..44, 4..12, 24..28),
    };
    let mut nonce = [0; 32];
    nonce[..16].copy_from_slice(&head[incarnation]);
    nonce[16..16 + number.len()].copy_from_slice(&head[number]);
    nonce[24] = head[DIRECTION_OFFSET];
    nonce[25..29].copy_from_slice(&head[other_half]);
    nonce[29] = is_short.into();
    nonce
}

/// The header, and toward a server the address that was called, so that no other server can be
/// given a copy and answer it. An answer is tied to its caller by the incarnations.
fn associated(head: &[u8], to: SocketAddr) -> [u8; LONG_HEADER_BYTES + NAME_BYTES] {
    let mut data = [0; LONG_HEADER_BYTES + NAME_BYTES];
    data[..head.len()].copy_from_slice(head);
    if is_to_server(head) {
        let ip = match to.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        let out = &mut &mut data[head.len()..];
        ip.to_bits().write(out);
        to.port().write(out);
    }
    data
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{Packer, WIRE_VERSION};

    const OLD: Key = [1; 32];
    const NEW: Key = [2; 32];
    const BODY: &[u8] = b"a value that must not show on the wire";

    fn server(number: u8) -> SocketAddr {
        ([10, 0, 0, number], 7400).into()
    }

    /// Both forms, in both directions.
    fn headers() -> [Header; 4] {
        let first = Header::first(9, 0, 0);
        let short = |header| Header { is_short: true, server: 5, ..header };
        [first, first.answer(5, 1), short(first), short(first.answer(5, 1))]
    }

    fn nonce_of(header: Header, salt: u64) -> [u8; 32] {
        let (mut datagram, _) = sealed(&[NEW], header);
        write_salt(&mut datagram, salt);
        nonce(split(&mut datagram).0)
    }

    /// One datagram for server 1: in clear, and sealed.
    fn sealed(keys: &[Key], mut header: Header) -> (Vec<u8>, Vec<u8>) {
        let mut transmit = Transmit::default();
        let mut packer = Packer::new(&mut transmit, &mut header, (server(1), None), 1472);
        packer.data(0, 0, BODY);
        packer.finish();
        let clear = transmit.bytes().to_vec();
        Keys::new(keys).unwrap().seal(&mut transmit, 0x0123_4567_89ab_cdef);
        (clear, transmit.bytes().to_vec())
    }

    fn open(keys: &[Key], sealed: &[u8], names: &[SocketAddr]) -> Result<Vec<u8>, Rejection> {
        let (keys, room) = (Keys::new(keys).unwrap(), &mut Vec::new());
        let (_, clear) = keys.open(sealed, names.iter().copied(), room)?;
        Ok(clear[..clear.len() - TRAILER_BYTES].to_vec())
    }

    #[test]
    fn only_the_called_server_opens_it_and_only_with_the_key() {
        let (clear, sealed) = sealed(&[NEW, OLD], Header::first(9, 0, 0));
        let opened = Ok(clear[..clear.len() - TRAILER_BYTES].to_vec());
        assert!(!sealed.windows(8).any(|window| BODY.windows(8).any(|part| part == window)));
        assert_eq!(open(&[OLD, NEW], &sealed, &[server(2), server(1)]), opened);
        assert_eq!(open(&[NEW], &sealed, &["[::ffff:10.0.0.1]:7400".parse().unwrap()]), opened);

        let other_port = (server(1).ip(), 7401).into();
        assert_eq!(open(&[NEW], &sealed, &[server(2), other_port]), Err(Rejection::Unauthentic));
        assert_eq!(open(&[OLD], &sealed, &[server(1)]), Err(Rejection::Unauthentic));
    }

    #[test]
    fn any_changed_bit_or_length_is_rejected() {
        for header in headers() {
            let (_, sealed) = sealed(&[NEW], header);
            let is_opened = |datagram: &[u8]| open(&[NEW], datagram, &[server(1)]).is_ok();
            assert!(is_opened(&sealed) && !is_opened(&[&sealed[..], &[0]].concat()));
            for bit in 0..8 * sealed.len() {
                let mut changed = sealed.clone();
                changed[bit / 8] ^= 1 << (bit % 8);
                assert!(!is_opened(&changed) && !is_opened(&sealed[..bit / 8]));
            }
        }
    }

    #[test]
    fn the_sender_its_number_and_the_direction_each_change_the_nonce() {
        let first = Header::first(9, 0, 0);
        let short = Header { is_short: true, server: 9, ..first };
        let headers = [
            first,
            Header { number: 1, ..first },
            Header::first(8, 0, 0),
            first.answer(9, 1),
            first.answer(7, 1),
            short,
            Header { number: 1, ..short },
            Header { number: 1 << 32, ..short },
            Header { server: 7, ..short },
            Header { direction: Direction::ToCaller, ..short },
        ];
        let nonces = std::collections::BTreeSet::from(headers.map(|it| nonce_of(it, 0)));
        assert_eq!(nonces.len(), headers.len());
    }

    #[test]
    fn every_bit_of_the_salt_changes_the_nonce() {
        for header in headers() {
            assert!((0..64).all(|bit| nonce_of(header, 1 << bit) != nonce_of(header, 0)));
        }
    }

    #[test]
    fn another_version_is_told_from_noise() {
        let (_, mut sealed) = sealed(&[NEW], Header::first(9, 0, 0));
        sealed[0] = WIRE_VERSION + 1;
        assert_eq!(open(&[NEW], &sealed, &[server(1)]), Err(Rejection::Version(WIRE_VERSION + 1)));
        sealed[1] = 0;
        assert_eq!(open(&[NEW], &sealed, &[server(1)]), Err(Rejection::Unauthentic));
    }
}
