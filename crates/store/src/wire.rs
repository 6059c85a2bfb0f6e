//! The layout of what clients and servers say, and a replica's response to a read.

use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::{Epoch, Holds, ItemRef, Malformed, Seen, View};

/// The most of a value or a request in one message. The largest are a little more, and take two.
pub const PART_BYTES_MAX: usize = (1 << 20) - 1024;

/// What a caller knows of a shard. A replica that knows less, or otherwise, refuses that caller and
/// goes on serving the others: a client may be wrong, so its word changes nothing. Zero in any
/// field is for not known.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    FromBytes,
    IntoBytes,
    KnownLayout,
    Immutable,
    Unaligned,
)]
#[repr(C)]
pub struct Known {
    /// The version of its roster.
    pub roster: U32,
    /// The number of its epoch. The largest stands for all that do not fit.
    pub epoch: U16,
    /// That epoch's nonce.
    pub nonce: U32,
    /// Its founding.
    pub founding: U32,
}

impl Known {
    /// What a caller knows whose map has this epoch, and a roster of this version.
    pub fn new(Epoch { number, nonce, founding }: Epoch, roster: u32) -> Self {
        let number = u16::try_from(number).unwrap_or(u16::MAX);
        let nonce = if number == u16::MAX { 0 } else { nonce };
        let (epoch, nonce, founding) = (number.into(), nonce.into(), founding.into());
        Self { roster: roster.into(), epoch, nonce, founding }
    }

    /// Whether it has all of the epoch that this position is in.
    pub fn names_epoch_of(&self, position: u64) -> bool {
        Epoch::of_position(position).number == u32::from(self.epoch.get())
            && self.nonce != 0
            && self.founding != 0
    }

    /// Whether the caller means a shard of another founding than this epoch's.
    #[inline]
    pub fn is_foreign_to(&self, epoch: Epoch) -> bool {
        epoch.number > 0 && ![0, epoch.founding].contains(&self.founding.get())
    }

    /// Whether a replica of this epoch, with a roster of this version, may answer the caller.
    #[inline]
    pub fn is_met_by(&self, epoch: Epoch, roster: u32) -> bool {
        let number = u32::from(self.epoch.get());
        let is_same = epoch.number == number && [0, epoch.nonce].contains(&self.nonce.get());
        (is_same || epoch.number > number)
            && roster >= self.roster.get()
            && !self.is_foreign_to(epoch)
    }
}

/// A [`Seen`], as it travels.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub struct Place {
    position: U64,
    fingerprint: U64,
}

impl Place {
    /// What it stands for.
    #[inline]
    pub fn get(self) -> Seen {
        Seen { position: self.position.get(), fingerprint: self.fingerprint.get() }
    }
}

impl From<Seen> for Place {
    #[inline]
    fn from(Seen { position, fingerprint }: Seen) -> Self {
        Self { position: position.into(), fingerprint: fingerprint.into() }
    }
}

/// The start of a read. The key follows.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub struct GetRequest {
    /// The shard, by the id that it keeps for life.
    pub shard_id: U64,
    /// What else the caller knows of it.
    pub known: Known,
    /// The replica must have this in its log.
    pub seen: Place,
    /// Comes back in the response, so that the caller need remember nothing.
    pub shard: U32,
    /// On the caller's clock. It comes back too, so that further calls get only the time that is
    /// left.
    pub deadline_ns: U64,
    /// Asks for what did not fit in [`FOUND_START`].
    pub wants_rest: u8,
    /// Unless it is zero, asks only for [`VOUCHED`]. So many more [`Place`]s follow, which the
    /// caller has seen besides `seen`, or it is [`EXACTLY`].
    pub only_checks: u8,
    /// Zero, or else the caller knows that the key is [hot](crate::hot), and has had this many
    /// reads of it since it last asked.
    pub stands_for: u8,
}

/// The most places that follow a [`GetRequest`]. A caller that sends so many may have more.
pub const OTHERS_MAX: usize = 64;

/// In [`GetRequest::only_checks`], asks for that only of a replica that remembers the very entry.
pub const EXACTLY: u8 = u8::MAX;

/// What follows it depends on `verdict`.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub struct GetResponse {
    /// How far the replica has come.
    pub seen: Place,
    /// The value's version.
    pub cas: U64,
    /// The flags that were stored with it.
    pub flags: U32,
    /// As in the request.
    pub shard: U32,
    /// [`FOUND`], or one of the others below.
    pub verdict: u8,
    /// For how long after it was asked for this answer may be given to other reads.
    pub keep_ms: u8,
}

impl GetResponse {
    /// What one that is [`VOUCHED`] says of its epoch.
    pub fn told_epoch(&self) -> Epoch {
        let cas = self.cas.get();
        Epoch { number: (cas >> 32) as u32, nonce: cas as u32, founding: self.flags.get() }
    }
}

/// There is no such key.
pub const MISSING: u8 = 0;
/// The whole value follows.
pub const FOUND: u8 = 1;
/// The first [`PART_BYTES_MAX`] of the value, after an [`Again`].
pub const FOUND_START: u8 = 2;
/// The rest of such a value, after an [`Again`].
pub const FOUND_REST: u8 = 3;
/// This replica is suspect, behind the caller, or gone. An [`Again`] follows, and then
/// where the shard is, if it has moved.
pub const ELSEWHERE: u8 = 4;
/// The replica has all that the request had seen, and `flags` is its founding. `cas` has the
/// number and the nonce of [`View::epoch_to_tell`], or is zero. An [`Again`] follows, and then the
/// request's further [`Place`]s.
pub const VOUCHED: u8 = 5;
/// The key is [hot](crate::hot), so its caller is to ask once for all its reads of it. An [`Again`]
/// follows.
pub const HOT: u8 = 6;

/// What a caller needs in order to ask again. The key follows.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub struct Again {
    /// What it asked.
    pub request: GetRequest,
    /// The rank of the replica that answers, or [`NO_RANK`].
    pub rank: u8,
    /// The rank of its leader, or [`NO_RANK`].
    pub leader: u8,
    /// The key's length.
    pub key_bytes: u8,
}

/// In place of a rank, for no replica.
pub const NO_RANK: u8 = u8::MAX;

/// The start of every request for the engine.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub struct Addressed {
    /// The shard, by the id that it keeps for life.
    pub shard_id: U64,
    /// What else the caller knows of it.
    pub known: Known,
    /// The replica must have both of these in its log.
    pub seen: [Place; 2],
    /// Random, and the same in a `stage` and its `write`. Zero if nothing is staged.
    pub staged: U64,
    /// How many places are in use at the caller's [gate](crate::gate).
    pub places: U16,
    /// The first of its writes must end this long before its call does.
    pub spare_us: U32,
}

impl Addressed {
    /// By when it should be saved or refused, if its call has this `deadline`.
    pub fn first_deadline(&self, deadline: crate::Time) -> crate::Time {
        deadline.saturating_sub(crate::Time::from_micros(self.spare_us.get().into()))
    }
}

/// A read, at the replica that is asked. Each response is given to `join` as parts, so that the
/// value is copied only once.
#[derive(Clone, Copy, Debug)]
pub struct Get<'a> {
    /// Its start.
    pub request: GetRequest,
    /// What else its caller has seen.
    pub others: &'a [Place],
    /// Its key, which is at most 255 bytes.
    pub key: &'a [u8],
}

impl<'a> Get<'a> {
    /// Reads a request.
    #[inline]
    pub fn parse(request: &'a [u8]) -> Result<Self, Malformed> {
        let (get, key) = Self::parse_start(request)?;
        if key.len() > u8::MAX.into() { Err(Malformed) } else { Ok(Self { key, ..get }) }
    }

    /// Reads what comes before the key, and returns the rest.
    #[inline]
    pub(crate) fn parse_start(request: &'a [u8]) -> Result<(Self, &'a [u8]), Malformed> {
        let (request, rest) = GetRequest::read_from_prefix(request).map_err(|_| Malformed)?;
        let count = if request.only_checks == EXACTLY { 0 } else { request.only_checks.into() };
        let (others, rest) =
            <[Place]>::ref_from_prefix_with_elems(rest, count).map_err(|_| Malformed)?;
        Ok((Self { request, others, key: &[] }, rest))
    }

    /// Starts to fetch what each of these reads will need of its view, for all of them together.
    pub fn prefetch_all(reads: impl Iterator<Item = (&'a Self, &'a View)> + Clone) {
        View::prefetch_all(reads.map(|(get, view)| (view, get.key, get.request.seen.get())));
    }

    /// Whether `view` is of the shard that the caller means, and has what the caller has seen.
    #[inline]
    pub fn is_held_by(&self, view: &View) -> Holds {
        let GetRequest { known, seen, only_checks, .. } = self.request;
        match known.is_met_by(view.epoch, view.roster_version) {
            true if only_checks == EXACTLY && !view.remembers(seen.get()) => Holds::Forgotten,
            true => {
                let mut all = self.others.iter().chain([&seen]).map(|it| view.holds(it.get()));
                all.find(|&holds| holds != Holds::Yes).unwrap_or(Holds::Yes)
            }
            false => Holds::NotYet,
        }
    }

    /// The span that `view` is in, if the caller has seen an entry of that which `view` lacks.
    pub fn doubted_span(&self, view: &View) -> Option<u32> {
        let mut all = self.others.iter().chain([&self.request.seen]).map(|it| it.get());
        let span = view.seen().span();
        all.any(|seen| seen.span() == span && view.holds(seen) == Holds::Never).then_some(span)
    }

    /// Whether `view` may answer it.
    #[inline]
    pub fn may_read(&self, view: &View) -> bool {
        self.is_held_by(view) == Holds::Yes
    }

    /// Whether the caller must ask again, since it only checks or has yet to learn the epoch.
    #[inline]
    pub fn needs_vouching(&self, view: &View) -> bool {
        self.request.only_checks != 0
            || self.request.known.founding == 0 && view.epoch.founding != 0
            || view.epoch_to_tell(self.request.known).is_some()
    }

    /// The response to such a request, of a replica that may answer it.
    pub fn vouch<T>(&self, view: &View, ranks: [u8; 2], join: impl FnOnce(&[&[u8]]) -> T) -> T {
        let told = view.epoch_to_tell(self.request.known).unwrap_or_default();
        let cas = (u64::from(told.number) << 32 | u64::from(told.nonce)).into();
        let header = GetResponse { cas, flags: view.epoch.founding.into(), ..self.header(VOUCHED) };
        self.with_again(header, ranks, self.others.as_bytes(), join)
    }

    /// The response of a replica that has this `item` at `seen`. `ranks` gives its own rank
    /// and its leader's.
    #[inline]
    pub fn respond<T>(
        &self,
        answer: (Seen, Option<ItemRef<'_>>),
        ranks: impl FnOnce() -> [u8; 2],
        join: impl FnOnce(&[&[u8]]) -> T,
    ) -> T {
        self.respond_to_keep(answer, 0, ranks, join)
    }

    #[inline]
    pub(crate) fn respond_to_keep<T>(
        &self,
        (seen, item): (Seen, Option<ItemRef<'_>>),
        keep_ms: u8,
        ranks: impl FnOnce() -> [u8; 2],
        join: impl FnOnce(&[&[u8]]) -> T,
    ) -> T {
        let mut header = GetResponse { seen: seen.into(), keep_ms, ..self.header(MISSING) };
        let Some(item) = item else { return join(&[header.as_bytes()]) };
        (header.cas, header.flags) = (item.cas.into(), item.flags.into());
        let (verdict, part) = match item.value.split_at_checked(PART_BYTES_MAX) {
            None => {
                return join(&[GetResponse { verdict: FOUND, ..header }.as_bytes(), item.value]);
            }
            Some((start, _)) if self.request.wants_rest == 0 => (FOUND_START, start),
            Some((_, rest)) => (FOUND_REST, rest),
        };
        self.with_again(GetResponse { verdict, ..header }, ranks(), part, join)
    }

    /// The response of a replica that cannot answer.
    pub fn send_elsewhere<T>(
        &self,
        whereabouts: &[u8],
        ranks: [u8; 2],
        join: impl FnOnce(&[&[u8]]) -> T,
    ) -> T {
        self.with_again(self.header(ELSEWHERE), ranks, whereabouts, join)
    }

    pub(crate) fn send_back<T>(
        &self,
        verdict: u8,
        ranks: [u8; 2],
        join: impl FnOnce(&[&[u8]]) -> T,
    ) -> T {
        self.with_again(self.header(verdict), ranks, &[], join)
    }

    fn header(&self, verdict: u8) -> GetResponse {
        GetResponse { shard: self.request.shard, verdict, ..GetResponse::new_zeroed() }
    }

    fn with_again<T>(
        &self,
        header: GetResponse,
        [rank, leader]: [u8; 2],
        part: &[u8],
        join: impl FnOnce(&[&[u8]]) -> T,
    ) -> T {
        let again = Again { request: self.request, rank, leader, key_bytes: self.key.len() as u8 };
        join(&[header.as_bytes(), again.as_bytes(), self.key, part])
    }
}
