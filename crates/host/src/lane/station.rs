//! A protocol machine that any core may drive, and that none waits for.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use crossbeam_utils::CachePadded;
use oncue_proto::{Arrival, Buffer, Counters, Machine, Time, Transmit};
use oncue_sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use oncue_sync::{Mutex, MutexGuard};

use crate::stripes::{Stripes, lock_briefly};

/// A few microseconds: about as long as a holder that is running takes to pack a large send.
const LOCK_SPINS: usize = 256;

/// A holder that has outlasted this many of those waits in a row is taken to have stalled.
const WAITS_TO_STUCK: usize = 3;

const MAIL_MAX: usize = 1 << 15;

/// Bounds how long the lock is held. It counts mail by its [weight](Half::weight).
const MAIL_A_STEP: usize = 256;

/// A machine with its inputs and outputs other than datagrams.
pub(crate) trait Half: Machine {
    type Input;
    type Output;

    /// Gives the machine an input.
    fn apply(&mut self, now: Time, input: Self::Input);

    /// How many calls' worth of work the input is.
    fn weight(_: &Self::Input) -> usize {
        1
    }

    /// Whether mail has to be [prepared](Self::prepare) before it is applied.
    fn sets_aside(&mut self, _: &Self::Input) -> bool {
        false
    }

    /// Does the part of an input's work that may not be done under the lock.
    fn prepare(_: &mut Self::Input) {}

    fn poll_output(&mut self) -> Option<Self::Output>;

    /// When it needs a step, having just been given a datagram.
    fn step_due_at(&self) -> Time {
        Time::ZERO
    }

    /// Whether it has work for a core that no step gives out.
    fn has_reads_to_run(&self) -> bool {
        false
    }
}

/// The machine, behind a lock, and mail for what comes while that is taken.
pub(crate) struct Station<M: Half> {
    machine: Mutex<M>,
    /// These two are for whoever next holds the lock.
    mail: Stripes<M::Input>,
    datagrams: Stripes<(Arrival, Buffer)>,
    mail_weight: CachePadded<AtomicUsize>,
    due: CachePadded<Due>,
}

/// Lets a core see that there is nothing to do without taking the lock.
struct Due {
    /// Written under the lock.
    at_ns: AtomicU64,
    /// Set by anyone who has left work, and cleared by whoever then takes the lock.
    is_kicked: AtomicBool,
    /// Written under the lock.
    has_reads: AtomicBool,
    /// How often a core has given up waiting for the lock since it was last taken.
    vain_waits: AtomicUsize,
}

impl<M: Half> Station<M> {
    pub(crate) fn new(machine: M) -> Self {
        let [is_kicked, has_reads] = [false; 2].map(AtomicBool::new);
        let due = Due {
            at_ns: AtomicU64::new(u64::MAX),
            is_kicked,
            has_reads,
            vain_waits: AtomicUsize::new(0),
        };
        Self {
            machine: Mutex::new(machine),
            mail: Stripes::new(4, MAIL_MAX),
            datagrams: Stripes::new(4, MAIL_MAX),
            mail_weight: CachePadded::default(),
            due: due.into(),
        }
    }

    pub(crate) fn due_at(&self) -> Time {
        let is_kicked = self.due.is_kicked.load(SeqCst);
        if is_kicked { Time::ZERO } else { Time::from_nanos(self.due.at_ns.load(Relaxed)) }
    }

    /// [`Half::has_reads_to_run`], without the lock.
    pub(crate) fn has_reads_to_run(&self) -> bool {
        self.due.has_reads.load(Relaxed)
    }

    pub(super) fn show_reads(&self, machine: &M) {
        self.due.has_reads.store(machine.has_reads_to_run(), Relaxed);
    }

    /// Makes the station due at once.
    pub(crate) fn kick(&self) {
        self.due.is_kicked.store(true, SeqCst);
    }

    /// Makes the station due no later than `at`. The lock must be held.
    pub(crate) fn due_by(&self, at: Time) {
        self.due.at_ns.store(at.as_nanos().min(self.due.at_ns.load(Relaxed)), Relaxed);
    }

    pub(crate) fn lock_briefly(&self) -> Option<MutexGuard<'_, M>> {
        let waits = self.due.vain_waits.load(Relaxed);
        let spins = if waits < WAITS_TO_STUCK { LOCK_SPINS } else { 1 };
        let machine = lock_briefly(&self.machine, spins);
        let now_waits = if machine.is_some() { 0 } else { WAITS_TO_STUCK.min(waits + 1) };
        if now_waits != waits {
            self.due.vain_waits.store(now_waits, Relaxed);
        }
        machine
    }

    /// Says whether a stalled core has the lock. It waits for as long as it takes to tell.
    pub(crate) fn is_stuck(&self) -> bool {
        (0..WAITS_TO_STUCK).all(|_| self.lock_briefly().is_none())
    }

    /// Whether the last cores that wanted the lock found it so.
    pub(crate) fn was_stuck(&self) -> bool {
        self.due.vain_waits.load(Relaxed) >= WAITS_TO_STUCK
    }

    /// The [weight](Half::weight) of the mail that is waiting.
    pub(crate) fn mail_weight(&self) -> usize {
        self.mail_weight.load(Relaxed)
    }

    /// Starts to fetch what a [post](Self::post) will change, but for the line that its core polls.
    pub(crate) fn prefetch_mail(&self, stripe: usize) {
        oncue_sync::prefetch_to_change(&*self.mail_weight);
        self.mail.prefetch(stripe);
    }

    /// Leaves an input, to be taken after the next [`kick`](Self::kick) at the latest.
    pub(crate) fn post(&self, stripe: usize, input: M::Input) -> Result<(), M::Input> {
        let weight = M::weight(&input);
        self.mail_weight.fetch_add(weight, Relaxed);
        self.mail
            .push(stripe, input)
            .inspect_err(|_| _ = self.mail_weight.fetch_sub(weight, Relaxed))
    }

    /// Leaves an input that may not be lost. If there is no room, then for once we wait.
    pub(crate) fn insist(&self, stripe: usize, mut input: M::Input) {
        while let Err(back) = self.post(stripe, input) {
            if let Some(mut machine) = self.lock_briefly() {
                machine.apply(crate::now(), back);
                break;
            }
            oncue_sync::give_way();
            input = back;
        }
        self.kick();
    }

    /// Hands over a datagram, in order, or leaves a copy. If there is no room it is lost like any
    /// other. Returns whether the machine has had it.
    pub(crate) fn deliver(&self, now: Time, arrival: Arrival, datagram: &[u8]) -> bool {
        if let Some(mut machine) = self.lock_briefly() {
            // A machine drops the rest of a message if that overtakes its start.
            self.take_datagrams(now, &mut machine);
            machine.handle_datagram(now, arrival, datagram);
            let due_at = if self.datagrams.is_empty() { machine.step_due_at() } else { Time::ZERO };
            self.due_by(due_at);
            self.show_reads(&machine);
            true
        } else {
            let _ = self.datagrams.push(0, (arrival, datagram.into()));
            self.kick();
            false
        }
    }

    /// Does what is due, up to one transmit. Says whether it filled that, unless the lock is busy.
    #[cfg(test)]
    pub(crate) fn step(
        &self,
        now: Time,
        outputs: &mut Vec<M::Output>,
        transmit: &mut Transmit,
    ) -> Option<bool> {
        self.step_with(now, &mut Vec::new(), outputs, transmit)
    }

    /// The same, after giving the machine `inputs`. They stay there if the lock is busy. Mail that
    /// is [set aside](Half::sets_aside) is left there too.
    pub(crate) fn step_with(
        &self,
        now: Time,
        inputs: &mut Vec<M::Input>,
        outputs: &mut Vec<M::Output>,
        transmit: &mut Transmit,
    ) -> Option<bool> {
        let mut machine = self.lock_briefly()?;
        inputs.drain(..).for_each(|input| machine.apply(now, input));
        if self.due.is_kicked.load(Relaxed) {
            self.due.is_kicked.swap(false, SeqCst);
        }
        self.take_datagrams(now, &mut machine);
        inputs.extend(self.take_mail(now, &mut machine));
        machine.handle_timers(now);
        outputs.extend(std::iter::from_fn(|| machine.poll_output()));
        let has_transmit = machine.poll_transmit(now, transmit);
        let has_mail = !(self.mail.is_empty() && self.datagrams.is_empty());
        let due_at = if has_mail { Time::ZERO } else { machine.due_at() };
        self.due.at_ns.store(due_at.as_nanos(), Relaxed);
        self.show_reads(&machine);
        Some(has_transmit)
    }

    /// It stops at any that is set aside, and returns that.
    fn take_mail(&self, now: Time, machine: &mut M) -> Option<M::Input> {
        let (mut weight, mut aside) = (0, None);
        while weight < MAIL_A_STEP
            && let Some(input) = self.mail.pop_in_turn()
        {
            weight += M::weight(&input);
            if machine.sets_aside(&input) {
                aside = Some(input);
                break;
            }
            machine.apply(now, input);
        }
        if weight > 0 {
            self.mail_weight.fetch_sub(weight, Relaxed);
        }
        aside
    }

    fn take_datagrams(&self, now: Time, machine: &mut M) {
        let waiting = std::iter::from_fn(|| self.datagrams.pop(0)).take(MAIL_A_STEP);
        waiting.for_each(|(arrival, datagram)| machine.handle_datagram(now, arrival, &datagram));
    }

    pub(crate) fn mail_turned_away(&self) -> u64 {
        self.mail.turned_away()
    }

    /// This waits for the lock, so it is not for a core to call.
    pub(crate) fn visit<T>(&self, visit: impl FnOnce(&mut M) -> T) -> T {
        visit(&mut self.machine.lock())
    }

    /// As [`visit`](Self::visit).
    pub(crate) fn counters(&self) -> Counters {
        Counters { mail_dropped: self.datagrams.turned_away(), ..self.machine.lock().counters() }
    }

    /// Drops all mail, and the machine in favour of `empty`. For when the cores have stopped.
    pub(crate) fn clear(&self, empty: M) {
        *self.machine.lock() = empty;
        self.drop_mail();
    }

    pub(crate) fn drop_mail(&self) {
        self.mail.clear();
    }
}
