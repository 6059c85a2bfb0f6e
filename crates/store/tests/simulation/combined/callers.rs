//! Every kind of client, side by side.

use std::collections::BTreeSet;

use oncue_store::{Change, Ending, RETRY_TIME, Retry, Seen, Time};
use rand::prelude::*;

use super::hot::HotSession;
use super::plan::{Cache, Plan, UPGRADE_SPREAD};
use super::strikes::Strike;
use crate::expiry::Watch;
use crate::gateway::Gateway;
use crate::late_writes::failures::{self, LogTimes, Memory};
use crate::volatile::Trial;
use crate::world::World;
use crate::{late_flushes, late_writes, versions};

pub(super) struct Callers {
    gateways: Vec<Gateway>,
    /// These write to the same keys as each other.
    rivals: Vec<Gateway>,
    erased: BTreeSet<Vec<u8>>,
    watch: Watch,
    log_times: LogTimes,
    hot: HotSession,
    are_writing: bool,
}

impl Callers {
    pub(super) fn new(plan: &Plan) -> Self {
        let gateway = |number| {
            let mut gateway = Gateway::to_shard_of(plan.replicas, number, plan.gateway_timeout);
            gateway.seen = Some(Seen::default());
            gateway.is_remote = true;
            gateway.dating_from(plan.dates_from.unwrap_or(Time::MAX))
        };
        let rival = |number| match plan.bases_from.filter(|_| number == 4 || !plan.has_old_gateway)
        {
            Some(from) => gateway(number).proxying(from),
            None => gateway(number),
        };
        Self {
            // Number 0 would have the tickets of the trial's clients.
            gateways: (2..2 + plan.gateways).map(gateway).collect(),
            rivals: (4..6).filter(|_| plan.dates_from.is_some()).map(rival).collect(),
            hot: HotSession::new(gateway(1), plan.cache != Cache::Durable),
            erased: BTreeSet::new(),
            watch: Watch::default(),
            log_times: LogTimes::default(),
            are_writing: true,
        }
    }

    pub(super) fn run_1_ms(&mut self, trial: &mut Trial, plan: &Plan) {
        trial.world.run_ms(1);
        let answers = trial.world.answers.replace(Vec::new()).unwrap_or_default();
        if plan.has_sets {
            trial.step(&answers);
        }
        let world = &mut trial.world;
        if let Some(from) = plan.bases_from {
            let (now, step) = (world.now + UPGRADE_SPREAD, UPGRADE_SPREAD * 2 / 3);
            late_writes::rivals::upgrade(world, |index| {
                from + step * (index as u32 % 3 + 1) <= now
            });
        }
        if world.now.as_millis().is_multiple_of(10) {
            self.write(world, plan);
            self.watch.check(world);
            self.log_times.sample(world);
        }
        let gateways = self.gateways.iter_mut().chain(&mut self.rivals);
        gateways.for_each(|gateway| gateway.step(world, &answers));
        if plan.has_hot_key {
            self.hot.step(world, &answers);
        }
        if world.now.as_millis().is_multiple_of(100) {
            late_flushes::check(world, &self.gateways, &mut self.erased);
            late_writes::check_agreement(world, &self.rivals);
            self.check_rivals(world, plan);
        }
    }

    fn check_rivals(&self, world: &World, plan: &Plan) {
        late_writes::check_values(world, &self.rivals);
        if let Some(from) = plan.bases_from {
            let is_flushed = plan.cache == Cache::Flushed;
            late_writes::rivals::check(world, &self.rivals, from + UPGRADE_SPREAD, is_flushed);
        }
    }

    fn write(&mut self, world: &mut World, plan: &Plan) {
        if !self.are_writing {
            return;
        }
        let flush_odds = if plan.cache == Cache::Flushed { 0.02 } else { 0.0 };
        late_flushes::cut_links(world, &mut self.gateways);
        late_flushes::write(world, &mut self.gateways, flush_odds);
        late_flushes::cut_links(world, &mut self.rivals);
        late_writes::write(world, &mut self.rivals);
        if plan.has_expiry && world.random.random_bool(0.05) {
            let leads = |&index: &usize| world.status(index).is_some_and(|it| it.leads);
            if let Some(leader) = (0..world.servers.len()).find(leads) {
                self.watch.add(world, leader, format!("k{:?}", world.now));
            }
        }
    }

    fn all_gateways(&self) -> impl Iterator<Item = &Gateway> {
        self.gateways.iter().chain(&self.rivals)
    }

    fn await_endings(&mut self, trial: &mut Trial, plan: &Plan) {
        let give_up_at = trial.world.now + RETRY_TIME;
        while self.all_gateways().flat_map(|it| &it.sent).any(|sent| sent.end.is_none()) {
            assert!(trial.world.now < give_up_at, "a write never ends");
            (0..100).for_each(|_| self.run_1_ms(trial, plan));
        }
    }

    /// A power cut that no clock measures, while a flush is pending, and then writes on both sides
    /// of its moment. The strikes alone seldom bring all that about.
    fn blur_a_flush(&mut self, trial: &mut Trial, plan: &Plan) {
        self.gateways[0].push(late_flushes::flush(2_000), Retry::Patiently, false, trial.world.now);
        self.await_endings(trial, plan);
        let world = &mut trial.world;
        let running =
            Vec::from_iter((0..world.servers.len()).filter(|&it| world.status(it).is_some()));
        for &index in &running {
            world.crash(index);
            (world.servers[index].tells_clocks, world.servers[index].has_proof) = (false, false);
        }
        running.iter().for_each(|&index| world.start(index));
        for _ in 0..30 {
            late_flushes::write(&mut trial.world, &mut self.gateways, 0.0);
            (0..100).for_each(|_| self.run_1_ms(trial, plan));
        }
        self.await_endings(trial, plan);
    }

    /// Returns the writes saved late and dropped, the flushes, the values that expired and the
    /// shared reads.
    pub(super) fn finish(&mut self, trial: &mut Trial, plan: &Plan) -> [u64; 5] {
        self.are_writing = false;
        self.await_endings(trial, plan);
        if plan.cache == Cache::Flushed {
            self.blur_a_flush(trial, plan);
        }
        late_flushes::check(&trial.world, &self.gateways, &mut self.erased);
        self.check_rivals(&trial.world, plan);
        if !matches!(plan.cache, Cache::Volatile { .. }) {
            versions::check(&trial.world, &self.gateways);
        }
        // A write that is in doubt cannot be tried again once its shard has forgotten its client.
        let may_forget =
            plan.has(Strike::JumpClock) || matches!(plan.cache, Cache::Volatile { .. });
        // A write that a full shard refuses ends with the flush that would erase it.
        let fillers = [Strike::FillDisk, Strike::FillMemory, Strike::SetQuota];
        let may_be_full = fillers.iter().any(|&it| plan.has(it));
        let may_erase = plan.cache == Cache::Flushed && may_be_full;
        let is_excused = |_: &Change, ending| match ending {
            Ending::Timeout => may_forget,
            Ending::Superseded => may_erase || plan.dates_from.is_some(),
            _ => may_erase,
        };
        let [late, flushes, _] = late_flushes::check_endings(&self.gateways, is_excused);
        // A write that depends on its key is refused while a flush has left that in doubt.
        let may_doubt = |change: &Change, ending| {
            let depends = matches!(change, Change::Add(_) | Change::Replace(_));
            depends && ending == Ending::Busy && plan.cache == Cache::Flushed
        };
        late_flushes::check_endings(&self.rivals, |change, ending| {
            // At a full shard, a delete that lay unread fails another connection's refused write.
            let may_fail = ending == Ending::Overtaken || ending == Ending::Busy && may_be_full;
            is_excused(change, ending)
                || may_doubt(change, ending)
                || may_fail && plan.bases_from.is_some()
        });
        let from = plan.bases_from.unwrap_or_default() + 2 * UPGRADE_SPREAD;
        let memory = Memory { from, is_small: false, times: &self.log_times };
        failures::check(&self.rivals, &self.gateways, &memory);
        let dropped = late_writes::check_dropped(&Vec::from_iter(self.all_gateways()), may_be_full);
        [late, dropped, flushes, self.watch.gone, self.hot.shared_reads]
    }
}
