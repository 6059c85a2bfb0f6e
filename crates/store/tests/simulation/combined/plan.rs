//! What one seed tries.

use std::time::Duration;

use rand::prelude::*;

use super::strikes::Strike;
use crate::late_flushes::TIMEOUT;
use crate::moves::Event;
use crate::volatile::QUOTA_BYTES;

pub(super) const UPGRADE_SPREAD: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Cache {
    Durable,
    /// A durable one that its gateways keep flushing.
    Flushed,
    Volatile {
        quota_bytes: u64,
    },
}

#[derive(Debug)]
pub(super) struct Plan {
    pub(super) seed: u64,
    pub(super) cache: Cache,
    pub(super) replicas: usize,
    pub(super) has_stewards: bool,
    pub(super) has_slow_links: bool,
    /// Each with its weight.
    pub(super) strikes: Vec<(Strike, u32)>,
    pub(super) seconds: u64,
    pub(super) gap_ms_max: u64,
    pub(super) proof_odds: f64,
    /// The chance that a server crashes in a millisecond in which it flushes a new promise.
    pub(super) aim_odds: f64,
    pub(super) has_appends: bool,
    pub(super) has_sets: bool,
    pub(super) has_expiry: bool,
    pub(super) has_hot_key: bool,
    pub(super) gateways: u64,
    pub(super) gateway_timeout: Duration,
    /// When gateways begin to date their writes, as after an upgrade. Two more then share keys.
    pub(super) dates_from: Option<Duration>,
    /// When those two hear of format 14. Each server does within [`UPGRADE_SPREAD`] of that.
    pub(super) bases_from: Option<Duration>,
    /// The second of them is of a release that knows only dates.
    pub(super) has_old_gateway: bool,
    pub(super) read_copies: usize,
    /// The chance that the holder of one is struck in a millisecond.
    pub(super) copy_strike_odds: f64,
    /// Beside disks that are alike, most stamps wait.
    pub(super) flush_time: Option<Duration>,
    /// As in the world.
    pub(super) skipped_epochs: u32,
    /// As in the network.
    pub(super) distances: [Duration; 3],
}

impl Plan {
    pub(super) fn draw(seed: u64) -> Self {
        let random = &mut StdRng::seed_from_u64(!seed);
        let cache = match random.random_range(0..8) {
            0..=3 => Cache::Durable,
            4 | 5 => Cache::Flushed,
            6 => Cache::Volatile { quota_bytes: QUOTA_BYTES },
            _ => Cache::Volatile { quota_bytes: u64::MAX },
        };
        let replicas = *[3, 3, 3, 3, 3, 3, 3, 3, 2, 1].choose(random).unwrap();
        let is_volatile = matches!(cache, Cache::Volatile { .. });
        let strikes = draw_strikes(random, |strike| match strike {
            Strike::Common(Event::Move) => replicas == 3,
            // A lone replica has nobody to be repaired by.
            Strike::Common(Event::HarmDisk) | Strike::RestoreImage => replicas > 1,
            // A volatile shard must come back without an operator.
            Strike::Trust => !is_volatile,
            // It would bring a delayed flush forward.
            Strike::JumpClock => cache != Cache::Flushed,
            _ => true,
        });
        let is_jump = |it: &(_, _)| matches!(it.0, Strike::JumpClock | Strike::JumpWallClock);
        let keeps_time = !strikes.iter().any(is_jump);
        // A volatile shard takes seconds to begin again.
        let slowness = if is_volatile { 2 } else { 1 };
        let mut plan = Self {
            seed,
            cache,
            replicas,
            has_stewards: random.random(),
            has_slow_links: random.random_bool(0.2),
            strikes,
            seconds: 10 * slowness,
            gap_ms_max: [20, 60, 150, 400].choose(random).unwrap() * slowness,
            proof_odds: *[0.0, 0.7, 1.0].choose(random).unwrap(),
            aim_odds: *[0.0, 0.0, 0.02, 0.1].choose(random).unwrap(),
            // These two expect nothing else to take a key.
            has_appends: cache == Cache::Durable && random.random_bool(0.8),
            has_expiry: cache == Cache::Durable && keeps_time && random.random_bool(0.7),
            has_sets: is_volatile || random.random(),
            has_hot_key: random.random(),
            gateways: random.random_range(u64::from(cache == Cache::Flushed)..=2),
            gateway_timeout: *[TIMEOUT, Duration::from_secs(2)].choose(random).unwrap(),
            dates_from: [None, Some(0), Some(0), Some(3)]
                .choose(random)
                .unwrap()
                .map(Duration::from_secs),
            flush_time: random.random_bool(0.4).then_some(crate::stamps::STEADY_FLUSH),
            read_copies: random.random_range(0..4),
            copy_strike_odds: *[0.0, 0.002, 0.01].choose(random).unwrap(),
            distances: match random.random_bool(0.15) {
                true => {
                    [(); 3].map(|()| Duration::from_millis(*[0, 20, 50].choose(random).unwrap()))
                }
                false => Default::default(),
            },
            bases_from: [None, Some(0), Some(0), Some(5)]
                .choose(random)
                .unwrap()
                .map(Duration::from_secs),
            has_old_gateway: random.random_bool(0.3),
            skipped_epochs: *[0, 0, 1, 40].choose(random).unwrap(),
        };
        // Drawn last, so that `plain` can take them out again.
        if plan.flush_time.is_some() && replicas > 1 {
            plan.strikes.push((Strike::UndoFlushes, 1));
        }
        plan
    }

    /// Without read copies, steady disks, distances and format 14, which change a run's course.
    pub(super) fn plain(mut self) -> Self {
        (self.flush_time, self.read_copies, self.distances, self.bases_from) = Default::default();
        self.skipped_epochs = 0;
        self.strikes.retain(|it| it.0 != Strike::UndoFlushes);
        self
    }

    pub(super) fn has(&self, strike: Strike) -> bool {
        self.strikes.iter().any(|it| it.0 == strike)
    }
}

fn draw_strikes(random: &mut StdRng, is_fair: impl Fn(Strike) -> bool) -> Vec<(Strike, u32)> {
    let (mut strikes, odds) = (Vec::new(), *[0.2, 0.4, 0.8].choose(random).unwrap());
    for &strike in Strike::OPTIONAL {
        if is_fair(strike) && random.random_bool(odds) {
            strikes.push((strike, random.random_range(1..=3)));
        }
    }
    let weight = 1 + strikes.iter().map(|it| it.1).sum::<u32>() / 3;
    strikes.extend(Strike::REMEDIES.map(|it| (it, weight)));
    if is_fair(Strike::Common(Event::Move)) && random.random() {
        let steps = [(Event::Move, 2 * weight), (Event::TellOne, weight), (Event::CallOff, 1)];
        strikes.extend(steps.map(|(event, weight)| (Strike::Common(event), weight)));
    }
    strikes
}

impl Drop for Plan {
    fn drop(&mut self) {
        if std::thread::panicking() {
            println!("that was {self:?}");
        }
    }
}
