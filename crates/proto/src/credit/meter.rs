//! What is measured of one queue: the calls that arrive, are served and are lost, and how full the
//! fullest resource was. What was served, over that fullness, is the *capacity*.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use crossbeam_utils::CachePadded;

use super::Downlink;
use crate::Time;
use crate::class::FLOORS;
use crate::support::Gauge;
use crate::tuning::{CUTOFF_LAG, LOAD_MEMORY, MEAN_RESPONSES, SAMPLE_EVERY};

/// What can happen to a call.
#[derive(Clone, Copy)]
pub(crate) enum Event {
    /// With this priority.
    Arrived(u8),
    /// It is the first of its page to arrive.
    Page,
    /// It has arrived under the cutoff, and was refused at little cost.
    Shed,
    Served,
    /// It could not be started in time.
    Lost,
}

type Counts = [AtomicU32; 4 + FLOORS.len()];

/// One look at a queue and what serves it.
pub(crate) struct Reading {
    /// How long a new call would wait behind all the others.
    pub(crate) wait: Duration,
    /// Whether that wait shows something other than the cores to be full.
    pub(crate) is_held_up: bool,
    /// As [`Workers::fullness`](crate::Workers::fullness).
    pub(crate) cores: Option<f32>,
}

/// What has happened since the last look. Times are in seconds, and rates in calls a second.
pub(crate) struct Sample {
    pub(super) gap: f32,
    pub(super) wait: f32,
    pub(super) cores: f32,
    /// For each class, the calls that have arrived of it and of those above it.
    pub(super) arrived: [f32; FLOORS.len()],
    pub(super) arriving: f32,
    pub(super) capacity: f32,
}

/// Lanes share it without a lock, and count in cache lines of their own.
#[derive(Default)]
pub(crate) struct Meter {
    counts: OnceLock<Box<[CachePadded<Counts>]>>,
    /// The sums of those at the last sample.
    counted: Counts,
    sampled_at_ns: AtomicU64,
    /// For how long the queue that it found is taken to stand.
    queued_for: Gauge,
    load: Gauge,
    arriving: Gauge,
    /// The seconds of work that have been lost.
    pub(super) loss: Gauge,
    /// The calls served of late, and the time that they would have taken with none of it idle.
    served: Gauge,
    busy: Gauge,
    calls_a_page: Gauge,
}

impl Meter {
    /// The share of recent time in which a new call would have had to wait.
    pub(crate) fn load(&self) -> f32 {
        self.load.get()
    }

    /// How many seconds it takes to serve what one page brings.
    pub(crate) fn page_time(&self) -> f32 {
        self.calls_a_page.get() / self.capacity()
    }

    /// For how long it has plainly been idle, since an idle host takes no samples.
    pub(super) fn idle_for(&self, now: Time) -> Duration {
        let sampled_at = Time::from_nanos(self.sampled_at_ns.load(Relaxed));
        now - (sampled_at + LOAD_MEMORY + self.queued_for.seconds())
    }

    fn capacity(&self) -> f32 {
        self.served.get().max(1.0) / self.busy.get().max(1e-6)
    }

    pub(crate) fn count(&self, (link, lane): (&Downlink, usize), event: Event, calls: u32) {
        let index = match event {
            Event::Page => 0,
            Event::Shed => 1,
            Event::Served => 2,
            Event::Lost => 3,
            Event::Arrived(priority) => 3 + FLOORS.iter().filter(|&&it| it <= priority).count(),
        };
        let new = || (0..link.lanes().max(1)).map(|_| CachePadded::default()).collect();
        let counts = self.counts.get_or_init(new);
        counts[lane % counts.len()][index].fetch_add(calls, Relaxed);
    }

    /// Starts to fetch what `lane` [counts](Self::count) in.
    pub(crate) fn prefetch_counts(&self, lane: usize) {
        if let Some(counts) = self.counts.get() {
            oncue_sync::prefetch_to_change(&*counts[lane % counts.len()]);
        }
    }

    /// Takes a reading, unless the last is too recent. One of a stall says nothing of the capacity,
    /// and gives no sample. `on_stall` is called if a queue has stood still since the last.
    pub(super) fn sample(
        &self,
        now: Time,
        link: &Downlink,
        read: impl FnOnce() -> Reading,
        on_stall: impl FnOnce(),
    ) -> Option<Sample> {
        let claim = |at| (now - Time::from_nanos(at) >= SAMPLE_EVERY).then_some(now.as_nanos());
        let last_ns = self.sampled_at_ns.fetch_update(Relaxed, Relaxed, claim).ok()?;
        let (Reading { wait, is_held_up, cores }, gap) = (read(), now - Time::from_nanos(last_ns));
        let [pages, shed, served, lost, by_class @ ..] = self.take_counts();

        let ran = if served > 0.0 { gap } else { gap.min(2 * SAMPLE_EVERY) }.as_secs_f32();
        let (gap, calls) = (gap.as_secs_f32(), by_class.iter().sum::<f32>());
        let (queued, taken) = (gap.min(self.queued_for.get()), (calls - shed).max(0.0));
        self.load.set((1.0 - (1.0 - self.load()) * decay(queued)) * decay(gap - queued));
        let stands_for = wait.clamp(2 * SAMPLE_EVERY, LOAD_MEMORY).as_secs_f32();
        self.queued_for.set(if wait > link.settings.queue_target() { stands_for } else { 0.0 });

        // A slow method leaves long gaps too, but not as long as many of its calls.
        let could_serve = (queued - 2.0 * SAMPLE_EVERY.as_secs_f32()) * self.capacity();
        if could_serve > served + MEAN_RESPONSES / 2.0 {
            on_stall();
        }

        let cores = cores?;
        let busy = (cores * gap).max(queued * f32::from(is_held_up));
        // A slow method's memory is a number of calls.
        let lags = |time: f32| time / CUTOFF_LAG.as_secs_f32();
        let kept = (-lags(gap - busy).max(lags(gap).min(taken / MEAN_RESPONSES))).exp();
        self.served.set(self.served.get() * kept + served);
        self.busy.set(self.busy.get() * kept + busy.min(ran));
        let capacity = self.capacity();
        // While the queue stands, a loss of 1% of the capacity just adds up to an overload.
        let lost_work = lost / capacity.max(MEAN_RESPONSES / LOAD_MEMORY.as_secs_f32());
        self.loss.set(self.loss.get() * decay(gap - queued) * (-queued).exp() + lost_work);
        if pages > 0.0 {
            self.calls_a_page.blend(calls / pages, 0.25);
        }
        Some(Sample {
            gap,
            wait: wait.as_secs_f32(),
            cores,
            arrived: std::array::from_fn(|class| by_class[class..].iter().sum::<f32>().min(taken)),
            arriving: self.arriving.blend(taken / gap, 1.0 - decay(6.0 * gap)),
            capacity,
        })
    }

    fn take_counts(&self) -> [f32; 4 + FLOORS.len()] {
        std::array::from_fn(|event| {
            let counts = self.counts.get().into_iter().flatten();
            let sum = counts.fold(0, |sum: u32, it| sum.wrapping_add(it[event].load(Relaxed)));
            // A lane that stalled in an earlier sample may have left an older sum.
            (sum.wrapping_sub(self.counted[event].swap(sum, Relaxed)) as i32).max(0) as f32
        })
    }
}

/// How much of a running mean is left after so many seconds.
fn decay(time: f32) -> f32 {
    (-time / LOAD_MEMORY.as_secs_f32()).exp()
}
