//! How a caller knows that a deferred request has not run, although its server has gone quiet.
//!
//! A server that tells a caller of a deferral also *bars* the request: it will take none of its
//! bytes until the caller lifts that bar. So no copy that is still on its way can run, and a caller
//! that has not lifted it may end the call as `Busy` without another word. A request can be
//! deferred again, and any frame can be late, so the bars are numbered.

use crate::wire::{Frame, Packer};

/// One end's view of a request's latest bar.
#[derive(Clone, Copy, Default)]
pub(crate) struct Bar {
    /// Zero until there has been one.
    round: u32,
    is_down: bool,
}

impl Bar {
    /// Whether the request has not run, and cannot until its caller says so.
    pub(crate) fn is_down(&self) -> bool {
        self.is_down
    }

    /// For a server that holds none of the request's bytes, and has granted none.
    pub(crate) fn lower(&mut self) {
        if !self.is_down {
            self.note_lowered(self.round.saturating_add(1));
        }
    }

    /// A server says this with each notice and grant, since any of them may be lost.
    pub(crate) fn pack(&self, packer: &mut Packer<'_>, attempt: u64) {
        if self.is_down {
            packer.frame(Frame::Barred { attempt, round: self.round });
        }
    }

    pub(crate) fn note_lifted(&mut self, round: u32) {
        self.is_down &= round != self.round;
    }

    /// Word of a bar that the caller has since lifted means nothing.
    pub(crate) fn note_lowered(&mut self, round: u32) {
        if round > self.round {
            *self = Self { round, is_down: true };
        }
    }

    /// For a caller that is about to send bytes. It says so again with each repair.
    pub(crate) fn lift(&mut self, packer: &mut Packer<'_>, attempt: u64) {
        self.is_down = false;
        if self.round > 0 {
            packer.frame(Frame::Unbar { attempt, round: self.round });
        }
    }
}
