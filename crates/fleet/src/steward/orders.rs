//! An operator's changes to the servers, as a function of the map and a survey.

use oncue_cache::{ServerEntry, ServerState, ShardMap};

use super::outlook::{self, Verdict};
use super::succession;
use super::survey::Survey;
use crate::{Error, edits, invalid};

/// A command that changes which servers a cluster counts on.
#[derive(Clone, Debug)]
pub enum Order {
    /// See [`edits::add`].
    Add(Vec<ServerEntry>),
    /// See [`edits::drain`].
    Drain(Vec<String>),
    /// Replaces the server of this name, at once if it is silent, and otherwise once its heir is
    /// fit to take over.
    Replace(String, ServerEntry),
    /// See [`edits::remove`].
    Remove(String),
    /// Raises the format to this.
    Upgrade(u32),
}

impl Order {
    /// The servers that it takes away.
    pub fn leavers(&self) -> &[String] {
        match self {
            Self::Drain(names) => names,
            Self::Replace(name, _) | Self::Remove(name) => std::slice::from_ref(name),
            Self::Add(_) | Self::Upgrade(_) => &[],
        }
    }

    /// Changes the map, and returns what the operator must be told. It fails, and changes nothing,
    /// if that would stop a shard that serves, or overload a server. But a server that is silent
    /// can always be released, since that may be all that other shards wait for.
    pub fn carry_out(&self, map: &mut ShardMap, survey: &Survey) -> Result<Vec<String>, Error> {
        // Nothing could be judged.
        survey.check_allowed()?;
        let (mut after, mut warnings) = (map.clone(), Vec::new());
        self.edit(&mut after, survey)?;
        // Silence says nothing if no other server answers.
        let silent = self.leavers().iter().filter(|it| survey.misses(it));
        for name in
            silent.filter(|it| !survey.servers.is_empty() && edits::write_off(&mut after, it))
        {
            warnings.push(format!(
                "{name} does not answer, so its shards go on as if its disk were lost"
            ));
        }
        let Verdict { stops, exposes } = outlook::judge(map, &after, survey);
        let are_all_silent = self.leavers().iter().map(|it| survey.misses(it)).min() == Some(true);
        if let Some(stops) = stops.as_ref().filter(|_| !are_all_silent) {
            return Err(invalid(format!(
                "{stops}; start, mend or replace those first. Nothing was changed"
            )));
        }
        if !are_all_silent {
            after.check_load(Some(map))?;
        }
        warnings.extend(stops.into_iter().chain(exposes));
        warnings.extend(weakenings(map, &after));
        let runs = |it| {
            format!("{it} answers its peers, though not this command, so it is not written off")
        };
        warnings.extend(survey.cut_off.iter().map(runs));
        *map = after;
        Ok(warnings)
    }

    fn edit(&self, map: &mut ShardMap, survey: &Survey) -> Result<(), Error> {
        let can_wait = !has_old_steward(map, survey);
        let newcomers = match self {
            Self::Add(servers) => {
                servers.iter().try_for_each(|it| edits::add(map, it))?;
                servers
            }
            Self::Replace(old, new) => {
                let has_duties = map.unreleased().any(|it| it.name == *old) && !survey.misses(old);
                let has_work = |it| map.counts(it) || map.replica_counts()[it] > 0;
                let is_at_work =
                    map.server_index(&new.name).is_ok_and(has_work) && survey.hears(&new.name);
                match has_duties && !is_at_work && can_wait {
                    true => edits::name_heir(map, old, new)?,
                    false => edits::replace(map, old, new)?,
                }
                std::slice::from_ref(new)
            }
            Self::Drain(names) => return names.iter().try_for_each(|it| edits::drain(map, it)),
            Self::Remove(name) => return edits::remove(map, name),
            &Self::Upgrade(format) => {
                edits::upgrade(map, format);
                return Ok(());
            }
        };
        for server in newcomers.iter().filter(|_| !can_wait) {
            let index = map.server_index(&server.name)?;
            if map.servers[index].recorder_only {
                map.set_state(index, ServerState::Active);
            }
        }
        // Where each server has its own copy of the map, only a repeat of the command can do this.
        succession::advance(map, survey, &mut Vec::new());
        Ok(())
    }
}

/// One of release 0.2.0 forgets a waiting heir, and is stuck on a recorder that is `filling`.
fn has_old_steward(map: &ShardMap, survey: &Survey) -> bool {
    let mut stewards = map.stewards().into_iter().map(|it| &map.servers[it].name);
    stewards.any(|it| survey.hears(it) && !survey.recordings.contains_key(it))
}

/// What the cluster gives up. Its failure domains are judged as they will be once all have started.
fn weakenings(before: &ShardMap, after: &ShardMap) -> Vec<String> {
    let [settled_before, settled] = [before, after].map(succession::once_finished);
    let mut lines = Vec::from_iter(outlook::weaker_rule(before, after).map(String::from));
    let has_grown = after.servers.len() > before.servers.len();
    let is_news =
        |it: &String| has_grown || outlook::fatal_domains(&settled_before).as_ref() != Some(it);
    lines.extend(outlook::fatal_domains(&settled).filter(is_news));
    lines
}
