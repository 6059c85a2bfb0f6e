//! A core's io_uring: one multishot receive on its own lane's socket, and sends in batches.
#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU16, Ordering::Release};
use std::{io, mem};

use io_uring::types::{BufRingEntry, Fixed, RecvMsgOut};
use io_uring::{IoUring, cqueue, opcode};
use libc::{iovec, msghdr};
use oncue_proto::{Arrival, Transmit};
use socket2::SockAddr;

use super::datagrams::{Control, Controls, address, read_controls};
use super::{Batch, Received};

/// Few, so that they stay in the cache, and a core that stalls holds little.
const BUFFERS: usize = 32;
/// The most that the kernel merges, after its address and control messages. The size is odd in
/// cache lines, so that the buffers' starts do not all share one set.
const BUFFER_BYTES: usize = Batch::SLOT_BYTES + 320;
const NAME_BYTES: u32 = 32;
const SENDS_MAX: usize = 32;
const RECEIVE: u64 = u64::MAX;

#[repr(C, align(4096))]
struct Offers([BufRingEntry; BUFFERS]);

/// All that the kernel may read until a send has ended.
struct Outgoing {
    transmit: Transmit,
    remote: SockAddr,
    controls: Controls,
    vector: iovec,
    header: msghdr,
}

/// What the kernel points into is never freed, since a ring's end does not wait for its work.
pub(crate) struct Uring {
    ring: IoUring,
    home: u32,
    is_armed: bool,
    layout: &'static msghdr,
    /// Its bytes are the buffers, so nothing is copied twice.
    batch: &'static mut Batch,
    offers: &'static mut Offers,
    offered: u16,
    /// Buffers that the kernel has filled, and those that the last read handed out.
    filled: VecDeque<(u16, usize)>,
    lent: Vec<u16>,
    outgoing: &'static mut [Outgoing],
    free: Vec<usize>,
    failed_sends: u64,
}

impl Uring {
    /// With `is_polled`, one kernel thread makes the system calls of all the process's rings.
    pub(crate) fn new(sockets: &[RawFd], home: usize, is_polled: bool) -> io::Result<Self> {
        static POLLER: OnceLock<io::Result<IoUring>> = OnceLock::new();
        let mut builder = IoUring::builder();
        if is_polled {
            let poller = POLLER.get_or_init(|| IoUring::builder().setup_sqpoll(100).build(1));
            let poller = poller.as_ref().map_err(|error| io::Error::from(error.kind()))?;
            builder.setup_sqpoll(100).setup_attach_wq(poller.as_raw_fd());
        } else {
            // Datagrams stay in the socket until this core asks, so another can still take over.
            builder.setup_single_issuer().setup_defer_taskrun().setup_taskrun_flag();
        }
        let ring = builder.setup_submit_all().build(2 * SENDS_MAX as u32)?;
        ring.submitter().register_files(sockets)?;
        // SAFETY: C structures of integers and pointers, for which zero is a value.
        let (offers, mut layout): (Offers, msghdr) = unsafe { mem::zeroed() };
        (layout.msg_namelen, layout.msg_controllen) = (NAME_BYTES, size_of::<Control>() as _);
        let offers = Box::leak(Box::new(offers));
        let start = offers.0.as_ptr() as u64;
        // SAFETY: the entries are aligned to a page, and are never freed.
        unsafe { ring.submitter().register_buf_ring_with_flags(start, BUFFERS as u16, 0, 0)? };
        let batch = Batch { bytes: vec![0; BUFFERS * BUFFER_BYTES].into(), ..Batch::new() };
        Ok(Self {
            ring,
            home: home as u32,
            is_armed: false,
            layout: Box::leak(Box::new(layout)),
            batch: Box::leak(Box::new(batch)),
            offers,
            offered: 0,
            filled: VecDeque::with_capacity(BUFFERS),
            lent: (0..BUFFERS as u16).collect(),
            outgoing: (0..SENDS_MAX).map(|_| Outgoing::new()).collect::<Vec<_>>().leak(),
            free: (0..SENDS_MAX).collect(),
            failed_sends: 0,
        })
    }

    /// Reads what is waiting for the home lane. An empty socket costs no system call.
    pub(crate) fn receive(&mut self) -> Option<&Batch> {
        self.offer_lent();
        if self.filled.is_empty() {
            if !mem::replace(&mut self.is_armed, true) {
                let entry = opcode::RecvMsgMulti::new(Fixed(self.home), self.layout, 0).build();
                // SAFETY: the layout and the buffers are never freed.
                unsafe { self.ring.submission().push(&entry.user_data(RECEIVE)) }.expect("room");
            }
            let queue = self.ring.submission();
            let must_enter = queue.taskrun() || !queue.is_empty();
            drop(queue);
            if must_enter {
                let _ = self.ring.submit();
            }
            self.reap();
        }
        self.filled.front()?;
        let (now, wall) = super::now_and_wall();
        self.batch.read_at = now;
        self.batch.received.clear();
        while !self.batch.received.is_full()
            && let Some((buffer, bytes)) = self.filled.pop_front()
        {
            self.lent.push(buffer);
            let start = usize::from(buffer) * BUFFER_BYTES;
            let filled = &self.batch.bytes[start..start + bytes];
            let message = RecvMsgOut::parse(filled, self.layout).expect("the kernel wrote one");
            // SAFETY: the layout keeps room for the larger kind of address.
            let name = unsafe { message.name_data().as_ptr().cast::<libc::sockaddr_in6>().read() };
            let (controls, datagram_bytes) = (message.control_data(), message.payload_data().len());
            let mut header = *self.layout;
            header.msg_control = controls.as_ptr().cast_mut().cast();
            header.msg_controllen = controls.len() as _;
            let arrival = Arrival { remote: address(&name), local: None, at: now };
            let range = start + bytes - datagram_bytes..start + bytes;
            let mut received = Received { arrival, drops: None, range, datagram_bytes };
            // SAFETY: the kernel has filled these control messages.
            unsafe { read_controls(&header, &mut received, now, wall) };
            self.batch.received.push(received);
        }
        Some(self.batch)
    }

    /// Takes the datagrams for the next [`Uring::flush`], unless too many sends are under way.
    pub(crate) fn queue(&mut self, lane: usize, transmit: &mut Transmit) -> bool {
        let Some(index) = self.free.pop() else { return false };
        let it = &mut self.outgoing[index];
        mem::swap(&mut it.transmit, transmit);
        let bytes = it.transmit.bytes();
        (it.remote, it.controls) = (it.transmit.remote.into(), Controls::of(&it.transmit, bytes));
        it.vector = iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() };
        it.header = it.controls.header(&it.remote, &mut it.vector);
        let entry = opcode::SendMsg::new(Fixed(lane as u32), &it.header);
        let entry = entry.flags(libc::MSG_DONTWAIT as u32).build().user_data(index as u64);
        // SAFETY: the slot is never freed, and is left alone until the send has ended.
        unsafe { self.ring.submission().push(&entry) }.expect("there is room for every slot");
        true
    }

    /// Starts the queued sends. Returns whether there were any.
    pub(crate) fn flush(&mut self) -> bool {
        let has_sends = !self.ring.submission().is_empty();
        if has_sends {
            let _ = self.ring.submit();
            self.reap();
        }
        has_sends
    }

    pub(crate) fn take_failed_sends(&mut self) -> u64 {
        mem::take(&mut self.failed_sends)
    }

    fn reap(&mut self) {
        for ending in self.ring.completion() {
            if ending.user_data() != RECEIVE {
                self.failed_sends += u64::from(ending.result() < 0);
                self.free.push(ending.user_data() as usize);
                continue;
            }
            self.is_armed &= cqueue::more(ending.flags());
            match (cqueue::buffer_select(ending.flags()), usize::try_from(ending.result())) {
                (Some(buffer), Ok(bytes)) => self.filled.push_back((buffer, bytes)),
                (buffer, _) => self.lent.extend(buffer),
            }
        }
    }

    fn offer_lent(&mut self) {
        if self.lent.is_empty() {
            return;
        }
        for buffer in self.lent.drain(..) {
            let entry = &mut self.offers.0[usize::from(self.offered) % BUFFERS];
            entry.set_addr(self.batch.bytes[usize::from(buffer) * BUFFER_BYTES..].as_ptr() as u64);
            entry.set_len(BUFFER_BYTES as u32);
            entry.set_bid(buffer);
            self.offered = self.offered.wrapping_add(1);
        }
        // SAFETY: the tail is a field of the first entry, which the kernel only reads.
        let tail = unsafe {
            AtomicU16::from_ptr(BufRingEntry::tail(self.offers.0.as_mut_ptr()).cast_mut())
        };
        tail.store(self.offered, Release);
    }
}

impl Outgoing {
    fn new() -> Self {
        let transmit = Transmit::default();
        // SAFETY: C structures of integers and pointers, for which zero is a value.
        let (vector, header) = unsafe { mem::zeroed() };
        let (remote, controls) = (transmit.remote.into(), Controls::of(&transmit, &[]));
        Self { transmit, remote, controls, vector, header }
    }
}
