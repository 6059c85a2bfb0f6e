//! A shard's writer, and the *bypasses* by which a few lone writes need not wait for its request.
//!
//! Each bypass is a client of its own to the shard, so nothing there orders its write. That is done
//! here. A write takes one only while no earlier write to its key can still run. Later writes to
//! that key, and flushes, wait until it has ended. If it timed out they wait for a *fence*: a later
//! request of the same bypass, which changes nothing, and after which the shard would drop it.

use super::{Ending, RETRY_TIME, Retry, Source, Timing, Trail, Writer};
use crate::request::CLIENT_NAMES_MAX;
use crate::{Change, Time, Write};

/// With more writes than this under way, it is cheaper for the next ones to gather and go together.
const WRITES_APART_MAX: usize = CLIENT_NAMES_MAX;

/// A larger value takes longer to send and to save than it would have waited.
const BYPASS_BYTES_MAX: usize = 16 << 10;

/// The writers of one client to one shard, by number. Only a [shared](Writer::shared) one has more
/// than the first. Each is driven as any [`Writer`] is, but for the two calls here.
#[derive(Debug)]
pub struct WriterSet<Tag> {
    main: Writer<Option<Tag>>,
    bypasses: Vec<Bypass<Tag>>,
}

#[derive(Debug)]
struct Bypass<Tag> {
    /// It has one write at most. A fence has no tag.
    writer: Writer<Option<Tag>>,
    /// That of its write, for as long as that may still run.
    key: Option<Vec<u8>>,
    needs_fence: bool,
    /// A write that waits in the main writer must follow its own.
    is_awaited: bool,
}

impl<Tag> WriterSet<Tag> {
    /// The bypasses are named by the next few numbers after `main`'s client.
    pub fn new(mut main: Writer<Option<Tag>>) -> Self {
        main.trail = main.is_shared.then(Trail::default);
        Self { main, bypasses: Vec::new() }
    }

    /// The writer of this number. The main one has 0.
    pub fn writer(&mut self, number: usize) -> &mut Writer<Option<Tag>> {
        number.checked_sub(1).map_or(&mut self.main, |index| &mut self.bypasses[index].writer)
    }

    /// As [`Writer::push_with`]. Returns the number of the writer that is to be polled.
    pub fn push(&mut self, write: Write, deadline: Time, retry: Retry, tag: Tag) -> usize {
        self.push_timed((write, None), deadline, retry, tag)
    }

    /// The same, for a write whose times to live, or whose delay, may count from a given moment.
    pub fn push_timed(
        &mut self,
        timed: (Write, Option<Timing>),
        deadline: Time,
        retry: Retry,
        tag: Tag,
    ) -> usize {
        self.push_dated(timed, (None, deadline), retry, tag)
    }

    /// The same. If it has a `source`, its attempts say how long it has waited.
    pub fn push_dated(
        &mut self,
        (write, timing): (Write, Option<Timing>),
        (source, deadline): (Option<Source>, Time),
        retry: Retry,
        tag: Tag,
    ) -> usize {
        for bypass in &mut self.bypasses {
            bypass.is_awaited |= bypass.key.as_ref().is_some_and(|key| write.affects(key));
            self.main.is_held |= bypass.is_awaited;
        }
        let may_pass = retry == Retry::Briefly && self.may_pass(&write);
        let number = may_pass.then(|| self.take_bypass(&write.key)).flatten().unwrap_or(0);
        self.writer(number).push_timed((write, timing), (source, deadline), retry, Some(tag));
        number
    }

    fn may_pass(&self, write: &Write) -> bool {
        let Some(ahead) = self.main.all_that_may_run().filter(|_| self.main.is_shared) else {
            return false;
        };
        let beside = self.bypasses.iter().filter(|bypass| bypass.key.is_some()).count();
        ahead.len() + beside < WRITES_APART_MAX
            && !self.main.is_busy
            && write.value_bytes() <= BYPASS_BYTES_MAX
            && !matches!(write.change, Change::FlushAll(_))
            && !ahead.iter().any(|earlier| earlier.affects(&write.key))
    }

    fn take_bypass(&mut self, key: &[u8]) -> Option<usize> {
        while self.bypasses.len() < WRITES_APART_MAX - 1 {
            let client = self.main.client.wrapping_add(self.bypasses.len() as u128 + 1);
            let writer = Writer::new(client, self.main.replicas).shared(true);
            self.bypasses.push(Bypass { writer, key: None, needs_fence: false, is_awaited: false });
        }
        let index = self.bypasses.iter().position(|bypass| bypass.key.is_none())?;
        self.bypasses[index].key = Some(key.into());
        self.bypasses[index].writer.learn(self.main.hints());
        Some(index + 1)
    }

    /// As [`Writer::take_ended`], after a poll of the writer of this `number`. Also names the
    /// writers that are to be polled now.
    pub fn take_ended(&mut self, number: usize, now: Time) -> (Vec<(Tag, Ending)>, Vec<usize>) {
        let (ended, mut stirred) = (self.writer(number).take_ended(), Vec::new());
        if let (Some(index), [(tag, ending)]) = (number.checked_sub(1), &ended[..]) {
            match (tag, ending) {
                (_, Ending::Saved(_)) | (Some(_), Ending::Busy) => self.bypasses[index].key = None,
                _ => self.bypasses[index].needs_fence = true,
            }
        }
        // A fence that nobody waits for is not tried all through an outage.
        let is_saving = ended.iter().any(|(_, ending)| matches!(ending, Ending::Saved(_)));
        for (Bypass { writer, key, needs_fence, is_awaited }, number) in
            self.bypasses.iter_mut().zip(1..)
        {
            *is_awaited &= key.is_some() && self.main.waiting.len() > 0;
            if let Some(key) = key.as_ref().filter(|_| *needs_fence && (*is_awaited || is_saving)) {
                writer.learn(self.main.hints());
                writer.push_with(Write::nothing(key), now + RETRY_TIME, Retry::Patiently, None);
                *needs_fence = false;
                stirred.push(number);
            }
        }
        if self.main.is_held && !self.bypasses.iter().any(|bypass| bypass.is_awaited) {
            self.main.is_held = false;
            stirred.push(0);
        }
        (ended.into_iter().filter_map(|(tag, ending)| Some((tag?, ending))).collect(), stirred)
    }
}
