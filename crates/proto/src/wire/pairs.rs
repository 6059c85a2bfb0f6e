//! A key for each pair of workloads, and how a datagram names its own. See `journal/identity.md`.
//!
//! The top of each incarnation is a [`Mark`]. A caller's names its workload, and a server's names
//! the pair. Sessions are found by their incarnations, so no other pair's key reaches one.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::BitXor;

use rand::Rng;
use rustc_hash::FxHashMap;

use super::header::{SHORT_HEADER_BYTES, header_bytes, is_to_server, new_incarnation};
use super::{Address, Header, Incarnation, Keys, Rejection, Transmit};
use crate::MethodId;

/// An incarnation's random bytes, and the mark's that follow them.
const RANDOM_BYTES: usize = 9;
const MARK_BYTES: usize = 3;

/// Where the incarnations are in a long header, and the server's in a short one.
const CALLER_OFFSET: usize = 12;
const SERVER_OFFSET: usize = 28;
const SHORT_SERVER_OFFSET: usize = 8;

/// Stands for a workload, or a pair of them. Under a shared secret it is only random bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Mark(u32);

impl Mark {
    /// That of a workload's calls.
    pub fn of_caller(workload: &str) -> Self {
        Self::hash("caller", workload)
    }

    fn hash(role: &str, workload: &str) -> Self {
        let hash = MethodId::new(&format!("{workload} as {role}"), "").service;
        Self(hash >> 8)
    }

    pub(crate) fn of(incarnation: Incarnation) -> Self {
        Self((incarnation >> (8 * RANDOM_BYTES)) as u32)
    }

    /// The mark of the incarnation at `offset`, and whether that has no random bytes.
    fn read(datagram: &[u8], offset: usize) -> Option<(Self, bool)> {
        let (random, rest) = datagram.get(offset..)?.split_first_chunk()?;
        let &[low, middle, high] = rest.first_chunk()?;
        Some((Self(u32::from_le_bytes([low, middle, high, 0])), *random == [0; RANDOM_BYTES]))
    }

    /// A first contact has no server's incarnation, so it has the mark alone while it is sealed.
    fn write_in_first_contact(self, datagram: &mut [u8]) {
        let place = &mut datagram[SERVER_OFFSET + RANDOM_BYTES..][..MARK_BYTES];
        place.copy_from_slice(&self.0.to_le_bytes()[..MARK_BYTES]);
    }
}

impl BitXor for Mark {
    type Output = Self;

    fn bitxor(self, other: Self) -> Self {
        Self(self.0 ^ other.0)
    }
}

/// A workload's own, as a caller and as a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Marks {
    caller: Mark,
    server: Mark,
}

impl Marks {
    fn of(workload: &str) -> Self {
        Self { caller: Mark::of_caller(workload), server: Mark::hash("server", workload) }
    }
}

/// The workloads that may answer one caller's calls to some service, by the marks of their pairs.
/// Each session is for one such set, and no other workload is sent its datagrams or believed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Callees(BTreeSet<Mark>);

impl Callees {
    /// Those of the workload `caller`.
    pub fn of<'a>(caller: &str, workloads: impl IntoIterator<Item = &'a str>) -> Self {
        Self(
            workloads
                .into_iter()
                .map(|it| Mark::of_caller(caller) ^ Marks::of(it).server)
                .collect(),
        )
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a session whose server is `known`, or zero, may hear from the server `sender`.
    pub(crate) fn admit(&self, known: Incarnation, sender: Incarnation) -> bool {
        self.0.contains(&Mark::of(sender)) && (known == 0 || Mark::of(known) == Mark::of(sender))
    }
}

/// For a caller's new session.
pub(crate) fn caller_incarnation(own: Option<Marks>, random: &mut impl Rng) -> Incarnation {
    draw(own.map(|own| own.caller), random)
}

/// For a server's answer to `header`, which is then sealed with the key that opened that.
pub(crate) fn server_incarnation(
    own: Option<Marks>,
    header: &Header,
    random: &mut impl Rng,
) -> Incarnation {
    let pair = |own: Marks| match header.server {
        0 => Mark::of(header.caller) ^ own.server,
        named => Mark::of(named),
    };
    draw(own.map(pair), random)
}

fn draw(mark: Option<Mark>, random: &mut impl Rng) -> Incarnation {
    let whole = new_incarnation(random);
    let Some(Mark(mark)) = mark else { return whole };
    Incarnation::from(mark) << (8 * RANDOM_BYTES) | (whole >> (8 * MARK_BYTES)).max(1)
}

/// The keys that one workload shares with each that it calls, and each that calls it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PairKeys {
    own: Marks,
    /// Both by the pair's mark.
    servers: FxHashMap<Mark, Keys>,
    callers: FxHashMap<Mark, Keys>,
}

impl PairKeys {
    /// A workload that has none yet.
    pub fn new(workload: &str) -> Self {
        Self { own: Marks::of(workload), servers: <_>::default(), callers: <_>::default() }
    }

    /// For the [settings](crate::Settings::marks) of its machines.
    pub fn marks(&self) -> Marks {
        self.own
    }

    /// Adds a workload that it may call. Returns false if its mark is taken.
    #[must_use]
    pub fn add_server(&mut self, workload: &str, keys: Keys) -> bool {
        let pair = self.own.caller ^ Marks::of(workload).server;
        pair != Mark(0) && self.servers.insert(pair, keys).is_none()
    }

    /// The same for one that may call it.
    #[must_use]
    pub fn add_caller(&mut self, workload: &str, keys: Keys) -> bool {
        let pair = Mark::of_caller(workload) ^ self.own.server;
        pair != Mark(0) && self.callers.insert(pair, keys).is_none()
    }

    /// As [`Keys::seal`], and gives the result to `send`. A caller does not know whose an address
    /// is, so a first contact is sealed and sent once for each of its session's [`Callees`].
    pub fn seal(&self, transmit: &mut Transmit, salt: u64, mut send: impl FnMut(&Transmit)) {
        let (pair, is_first) = pair_of(transmit.bytes()).expect("a machine has packed a header");
        if is_first {
            let (clear, datagram_bytes) = (transmit.bytes().to_vec(), transmit.datagram_bytes);
            let callees = transmit.callees;
            let may_answer = |(pair, _): &(&Mark, _)| callees.is_none_or(|it| it.0.contains(pair));
            for (pair, keys) in self.servers.iter().filter(may_answer) {
                for (datagram, clear) in transmit.datagrams_mut().zip(clear.chunks(datagram_bytes))
                {
                    datagram.copy_from_slice(clear);
                    pair.write_in_first_contact(datagram);
                }
                keys.seal(transmit, salt);
                send(transmit);
            }
            return;
        }
        let peers = if is_to_server(transmit.bytes()) { &self.servers } else { &self.callers };
        // The peer may have been revoked since its session began.
        if let Some(keys) = peers.get(&pair) {
            keys.seal(transmit, salt);
            send(transmit);
        }
    }

    /// As [`Keys::open`].
    pub fn open<'a>(
        &self,
        sealed: &[u8],
        names: impl Iterator<Item = SocketAddr>,
        room: &'a mut Vec<u8>,
    ) -> Result<(Address, &'a [u8]), Rejection> {
        let (pair, is_first) = pair_of(sealed).ok_or(Rejection::Unauthentic)?;
        let names_caller = is_to_server(sealed) && header_bytes(sealed) != SHORT_HEADER_BYTES;
        if names_caller {
            // That incarnation finds the session, and names the caller to its handlers.
            let (caller, _) = Mark::read(sealed, CALLER_OFFSET).ok_or(Rejection::Unauthentic)?;
            let ours = caller ^ self.own.server;
            if ours != pair {
                let is_copy = is_first && self.callers.contains_key(&ours);
                return Err(if is_copy { Rejection::SpareCopy } else { Rejection::Unauthentic });
            }
        } else if is_first {
            // No server draws such an incarnation, and its session would be taken for a new one.
            return Err(Rejection::Unauthentic);
        }
        let peers = if is_to_server(sealed) { &self.callers } else { &self.servers };
        let (address, _) =
            peers.get(&pair).ok_or(Rejection::Unauthentic)?.open(sealed, names, room)?;
        if is_first {
            Mark(0).write_in_first_contact(room);
        }
        Ok((address, room))
    }
}

/// The mark of a datagram's pair, and whether it is a first contact.
fn pair_of(datagram: &[u8]) -> Option<(Mark, bool)> {
    let is_short = header_bytes(datagram) == SHORT_HEADER_BYTES;
    Mark::read(datagram, if is_short { SHORT_SERVER_OFFSET } else { SERVER_OFFSET })
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::wire::Packer;

    fn keys(byte: u8) -> Keys {
        Keys::new(&[[byte; 32]]).unwrap()
    }

    /// A store, and two workloads that call it.
    fn workloads() -> [PairKeys; 3] {
        let [mut store, mut web, mut leaf] = ["store", "web", "leaf"].map(PairKeys::new);
        assert!(store.add_caller("web", keys(1)) && web.add_server("store", keys(1)));
        assert!(store.add_caller("leaf", keys(2)) && leaf.add_server("store", keys(2)));
        assert!(leaf.add_caller("web", keys(3)) && web.add_server("leaf", keys(3)));
        [store, web, leaf]
    }

    fn packed(mut header: Header) -> (Transmit, SocketAddr) {
        let (mut transmit, address) = (Transmit::default(), ([10, 0, 0, 1], 7400).into());
        let mut packer = Packer::new(&mut transmit, &mut header, (address, None), 1472);
        packer.data(0, 0, b"bytes");
        packer.finish();
        (transmit, address)
    }

    /// What becomes of each copy that is sent.
    fn pass(from: &PairKeys, header: Header, to: &PairKeys) -> Vec<Result<Header, Rejection>> {
        let (mut transmit, address) = packed(header);
        let (mut results, room) = (Vec::new(), &mut Vec::new());
        from.seal(&mut transmit, 7, |sealed| {
            for len in 0..sealed.bytes().len() {
                assert!(to.open(&sealed.bytes()[..len], [address].into_iter(), room).is_err());
            }
            let opened = to.open(sealed.bytes(), [address].into_iter(), room);
            results.push(opened.map(|(_, it)| crate::wire::open(it, header.direction).unwrap().0));
        });
        results.sort_by_key(Result::is_err);
        results
    }

    /// A first contact, its answer, and the caller's next datagram in each form.
    fn session(caller: &PairKeys, server: &PairKeys) -> [Header; 4] {
        let random = &mut StdRng::seed_from_u64(1);
        let first = Header::first(caller_incarnation(Some(caller.own), random), 0, 0);
        let server = server_incarnation(Some(server.own), &first, random);
        let short = Header { is_short: true, caller: server, server, ..first };
        [first, first.answer(server, 1), Header { server, ..first }, short]
    }

    #[test]
    fn a_session_hears_only_its_services_callees_and_then_only_the_one_that_answered() {
        let [store, web, leaf] = workloads();
        let [store, leaf] = [store, leaf].map(|it| session(&web, &it)[1].server);
        let [one, both] =
            [&["store"][..], &["store", "leaf"]].map(|it| Callees::of("web", it.to_vec()));
        assert!(one.admit(0, store) && !one.admit(0, leaf) && both.admit(0, leaf));
        assert!(both.admit(store, store + 1) && !both.admit(store, leaf));
    }

    #[test]
    fn only_a_first_contact_is_copied_and_only_its_pair_opens_the_rest() {
        let [store, web, leaf] = workloads();
        let [first, answer, long, short] = session(&web, &store);
        assert_eq!(pass(&web, first, &store), [Ok(first), Err(Rejection::SpareCopy)]);
        for (from, header, to) in
            [(&store, answer, &web), (&web, long, &store), (&web, short, &store)]
        {
            assert_eq!(pass(from, header, to), [Ok(header)]);
            assert_eq!(pass(from, header, &leaf), [Err(Rejection::Unauthentic)]);
        }
    }

    #[test]
    fn an_answer_whose_incarnation_is_only_a_mark_is_rejected() {
        let [store, web, _] = workloads();
        let answer = session(&web, &store)[1];
        let header = Header { server: answer.server >> 72 << 72, ..answer };
        let (mut transmit, address) = packed(header);
        keys(1).seal(&mut transmit, 7);
        assert!(web.open(transmit.bytes(), [address].into_iter(), &mut Vec::new()).is_err());
    }

    #[test]
    fn a_workloads_key_opens_nothing_that_has_anothers_incarnation() {
        let [store, web, leaf] = workloads();
        let ([first, _, long, short], own) = (session(&web, &store), session(&leaf, &store)[2]);
        let mut renamed = PairKeys::new("web");
        assert!(renamed.add_server("store", keys(2)));
        let mixed = Header { caller: first.caller, ..own };
        for (from, header) in
            [(&leaf, first), (&leaf, mixed), (&renamed, first), (&renamed, long), (&renamed, short)]
        {
            assert!(matches!(pass(from, header, &store)[..], [Err(_)]), "{header:?}");
        }
    }
}
