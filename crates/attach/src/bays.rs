//! Shared memory in which large requests are put together, so that none is copied once it is whole.
//!
//! The host writes a request into a *bay* as its datagrams come, and the worker maps that for the
//! handler. Only the host can change the file. A bay is used again after its request's first turn,
//! so by then the worker has made its own copy of a request that the handler keeps.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use oncue_proto::{Buffer, MESSAGE_BYTES_MAX};

use crate::os::{self, Part, View};

/// A request of up to this size goes through the seat, which takes about a tenth of a millisecond.
const COPIED_BYTES_MAX: usize = 256 << 10;

const BAY_BYTES: usize = (MESSAGE_BYTES_MAX + 4096).next_multiple_of(1 << 16);

/// Linux lets a process have 65,530 mappings, and each request that a service keeps is one.
const KEPT_MAX: usize = 16_384;

/// The host's end. Pages are taken only when touched, and the lowest free bay is used.
pub(crate) struct Bays(Arc<os::Parts>);

impl Bays {
    /// Also gives the file for the service.
    pub(crate) fn create() -> io::Result<(Self, OwnedFd)> {
        let (parts, file) = os::Parts::create("oncue-bays", BAY_BYTES)?;
        Ok((Self(parts), file))
    }

    /// An empty buffer for a request of this size, if that is large and a bay is free.
    pub(crate) fn take(&self, bytes: usize) -> Option<Buffer> {
        let fits = (COPIED_BYTES_MAX + 1..=BAY_BYTES).contains(&bytes);
        fits.then(|| Part::take(&self.0))?.map(|part| Buffer::in_memory(part, 0))
    }

    /// Where a request lies in the file, if it does.
    pub(crate) fn offset_of(&self, request: &[u8]) -> Option<usize> {
        self.0.offset_of(request)
    }
}

/// The service's end.
pub(crate) struct BayReader {
    file: File,
    /// Each view that is mapped has a clone.
    views: Arc<()>,
}

/// Must be dropped before the turn ends.
pub(crate) struct Hold(Option<Arc<View>>);

impl BayReader {
    pub(crate) fn new(file: OwnedFd) -> Self {
        Self { file: file.into(), views: Arc::default() }
    }

    /// The request at `offset`, which its handler may change and keep.
    pub(crate) fn open(&self, offset: usize, bytes: usize) -> io::Result<(Buffer, Hold)> {
        if Arc::strong_count(&self.views) > KEPT_MAX {
            let mut copy = vec![0; bytes];
            self.file.read_exact_at(&mut copy, offset as u64)?;
            return Ok((copy.into(), Hold(None)));
        }
        let (content, view) = View::map(&self.file, offset, bytes, Arc::clone(&self.views))?;
        Ok((Buffer::in_memory(content, bytes), Hold(Some(view))))
    }
}

impl Hold {
    /// A request that has become its own `response` is gone by the end of the turn.
    pub(crate) fn end_with(mut self, response: &[u8]) {
        self.0.take_if(|view| view.starts_at(response.as_ptr()));
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.0.iter().filter(|view| Arc::strong_count(view) > 1).for_each(|view| view.detach());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BYTES: usize = 1_000_001;

    fn filled(bays: &Bays, value: u8) -> Buffer {
        let mut request = bays.take(BYTES).unwrap();
        request.resize(BYTES, value);
        request
    }

    #[test]
    fn a_request_that_is_kept_does_not_change_when_its_bay_is_used_again() {
        let (bays, file) = Bays::create().unwrap();
        let (reader, first) = (BayReader::new(file), filled(&bays, 1));
        let offset = bays.offset_of(&first).unwrap();
        let (mapped, _) = reader.open(offset, BYTES).unwrap();
        let _others = vec![Arc::clone(&reader.views); KEPT_MAX];
        let (copied, _) = reader.open(offset, BYTES).unwrap();
        drop(first);
        assert_eq!(bays.offset_of(&filled(&bays, 2)), Some(offset));
        assert_eq!([mapped, copied], [(); 2].map(|()| Buffer::from(vec![1; BYTES])));
    }

    #[test]
    fn what_a_handler_does_to_its_request_does_not_reach_the_host() {
        let (bays, file) = Bays::create().unwrap();
        let (reader, original) = (BayReader::new(file), filled(&bays, 1));
        let (mut request, _hold) = reader.open(0, BYTES).unwrap();
        request.fill(3);
        request.extend_from_slice(&[3; 9]);
        assert!(reader.file.write_at(&[3], 0).is_err());
        assert_eq!([original, request], [vec![1; BYTES], vec![3; BYTES + 9]].map(Buffer::from));
    }

    #[test]
    fn no_bay_is_given_twice_and_small_requests_get_none() {
        let (bays, _) = Bays::create().unwrap();
        assert!(bays.take(COPIED_BYTES_MAX).is_none() && bays.offset_of(&[0]).is_none());
        let taken = Vec::from_iter(std::iter::from_fn(|| bays.take(BYTES)));
        let offsets = taken.iter().map(|it| bays.offset_of(it).unwrap());
        assert!(offsets.eq((0..64).map(|bay| bay * BAY_BYTES)));
    }
}
