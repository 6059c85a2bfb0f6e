//! Whether shards have the recorders that they need, by what the servers say of themselves.
//!
//! Every change of a server's state is [judged](judge) here, whether a command or a steward makes
//! it, and the status applies the same test to the map as it is.

use std::collections::BTreeSet;

use itertools::Itertools;
use oncue_cache::{CacheEntry, REPLICAS_MAX, ServerEntry, ServerState, ShardMap};

use super::health::{all_shards, latest_roster, members};
use super::survey::Survey;

/// A line names no more causes than this.
const CAUSES_MAX: usize = 5;

/// What an edit of the map would do to the shards that serve. Each part is in an operator's words.
#[derive(Debug, Default)]
pub(super) struct Verdict {
    /// Some lack a replica, and would lose their warrants.
    pub(super) stops: Option<String>,
    /// Some would no longer outlive a replica, or not until a recorder has caught up.
    pub(super) exposes: Option<String>,
}

/// Which recorders count as having caught up on a shard.
#[derive(Clone, Copy, PartialEq)]
enum CaughtUp {
    Already,
    /// Also those that hear enough servers to do so within a round.
    Soon,
}

/// How a shard stands with its recorders.
struct Backing {
    /// The recorders that would give a warrant, less those that must.
    spare: isize,
    /// The names of the others, each with what ails it.
    ailing: Vec<(String, String)>,
}

impl Backing {
    fn causes(&self) -> Vec<String> {
        self.ailing.iter().map(|(name, trouble)| format!("the recorder {name} {trouble}")).collect()
    }
}

/// Says what would come of changing the map `before`, which `survey` is of, to `after`.
pub(super) fn judge(before: &ShardMap, after: &ShardMap, survey: &Survey) -> Verdict {
    let rule = |map: &ShardMap| {
        let recorders = Vec::from_iter(recorders(map).map(|it| it.name.clone()));
        map.has_recorder_quorum().then(|| (recorders, map.is_large()))
    };
    if !after.has_recorder_quorum() || rule(before) == rule(after) {
        return Verdict::default();
    }
    let [now, then] = [before, after].map(|map| backing(map, (before, survey)));
    let (mut stopped, mut exposed) = (Vec::new(), Vec::new());
    for shard @ (cache, number) in all_shards(before) {
        let members = members(before, survey, shard).into_iter().flatten();
        let troubles = members.filter_map(|it| survey.trouble(&it.name, (cache, number)));
        let troubles = Vec::from_iter(troubles);
        let (harmed, caught_up) = match troubles.len() {
            0 => (&mut exposed, CaughtUp::Already),
            // Its last warrant outlasts a recorder's catching up.
            1 => (&mut stopped, CaughtUp::Soon),
            _ => continue,
        };
        let is_worse = |it: &Backing| {
            it.spare < 0 && now(shard, caught_up).is_none_or(|now| it.spare < now.spare)
        };
        harmed.extend(
            then(shard, caught_up).filter(is_worse).map(|it| [troubles, it.causes()].concat()),
        );
    }
    Verdict {
        stops: describe("shards that would stop for want of a recorder", &stopped),
        exposes: describe("shards that would stop if they lost a replica", &exposed),
    }
}

/// A line for the operator, if the map `after` has a weaker rule for warrants.
pub(super) fn weaker_rule(before: &ShardMap, after: &ShardMap) -> Option<&'static str> {
    if before.has_recorder_quorum() && !after.has_recorder_quorum() {
        return Some(
            "three servers are left, so `shard trust` may not stop two replicas that are cut off, \
             and two old disks can go unnoticed; add a server, or a small `--recorder`",
        );
    }
    (before.is_large() && !after.is_large())
        .then_some("under 20 servers count, so a start after a power cut waits for every recorder")
}

/// Makes an edit and returns its result, unless it would stop a shard that serves.
pub(super) fn edit_unless_it_stops<T>(
    map: &mut ShardMap,
    survey: &Survey,
    edit: impl FnOnce(&mut ShardMap) -> T,
) -> Option<T> {
    let mut after = map.clone();
    let result = edit(&mut after);
    judge(map, &after, survey).stops.is_none().then(|| {
        *map = after;
        result
    })
}

/// Makes an edit that can wait, unless a shard would be the worse for it. The error says why not.
pub(super) fn edit_if_harmless(
    map: &mut ShardMap,
    survey: &Survey,
    edit: impl FnOnce(&mut ShardMap) -> Result<(), crate::Error>,
) -> Result<(), String> {
    let mut after = map.clone();
    edit(&mut after).map_err(|error| error.to_string())?;
    let Verdict { stops, exposes } = judge(map, &after, survey);
    let weakens = weaker_rule(map, &after).map(|_| {
        "that weakens the rule for warrants, which only a command may; run that again".into()
    });
    stops.or(exposes).or(weakens).map_or(Ok(()), Err)?;
    *map = after;
    Ok(())
}

/// A line for the operator, if some shards have too few sound recorders to outlive a replica.
pub fn shards_without_recorders(map: &ShardMap, survey: &Survey) -> Option<String> {
    let backing = backing(map, (map, survey));
    let all = all_shards(map).filter_map(|shard| backing(shard, CaughtUp::Soon));
    let exposed = Vec::from_iter(all.filter(|it| it.spare < 0));
    let names = exposed.iter().flat_map(|it| &it.ailing).map(|it| &it.0).unique().join(", ");
    let what = "shards that stop if they lack a replica, for want of a recorder";
    let line = describe(what, &Vec::from_iter(exposed.iter().map(Backing::causes)))?;
    Some(if names.is_empty() { line } else { format!("{line}; mend, start or drain {names}") })
}

/// A line for the operator, if some shards are in three failure domains, and yet the loss of one
/// would leave them too few recorders, even with every other server sound.
pub fn fatal_domains(map: &ShardMap) -> Option<String> {
    let (has_quorum, warrantors) = (map.has_recorder_quorum(), map.warrantors());
    let mut domains = BTreeSet::new();
    for (cache, shard) in all_shards(map).filter(|it| needs_recorders(has_quorum, *it)) {
        let (recorders, quorum) = warrantors(&map.roster(cache, shard));
        let members = cache.shards[shard].iter().map(|&it| &map.servers[it]);
        if members.clone().tuple_combinations().any(|(one, other)| one.shares_domain_with(other)) {
            continue;
        }
        let is_fatal = |lost: &&ServerEntry| {
            let left = recorders.iter().filter(|it| !it.shares_domain_with(lost)).count();
            left < quorum.min(recorders.len())
        };
        domains.extend(members.clone().filter(is_fatal).filter_map(|it| it.domain.as_deref()));
    }
    (!domains.is_empty()).then(|| {
        format!(
            "the loss of {} would stop shards, since it has one of their replicas and too many of \
             their recorders; add a server, or a small `--recorder`, in another failure domain",
            domains.iter().take(CAUSES_MAX).join(" or ")
        )
    })
}

fn needs_recorders(has_quorum: bool, (cache, shard): (&CacheEntry, usize)) -> bool {
    has_quorum && !cache.is_volatile() && cache.shards[shard].len() == REPLICAS_MAX
}

fn recorders(map: &ShardMap) -> impl Iterator<Item = &ServerEntry> {
    map.recorders().into_iter().map(|it| &map.servers[it]).filter(|it| it.state.takes_shards())
}

/// Gives how each shard of the map `surveyed` would stand under the rules and recorders of `map`,
/// or `None` if it would need no recorder.
fn backing<'a>(
    map: &'a ShardMap,
    (surveyed, survey): (&'a ShardMap, &'a Survey),
) -> impl Fn((&CacheEntry, usize), CaughtUp) -> Option<Backing> + 'a {
    let (has_quorum, warrantors) = (map.has_recorder_quorum(), map.warrantors());
    let active = Vec::from_iter(map.servers.iter().filter(|it| it.state.takes_shards()));
    let are_all_heard = active.iter().all(|it| survey.hears(&it.name));
    let gone = Vec::from_iter(map.counted().filter(|it| it.state == ServerState::Gone));
    let newcomers =
        Vec::from_iter(self::recorders(surveyed).filter(|it| it.state == ServerState::Filling));
    move |shard @ (cache, number), caught_up| {
        if !needs_recorders(has_quorum, shard) {
            return None;
        }
        let (recorders, quorum) = warrantors(&latest_roster(surveyed, survey, shard));
        let members = Vec::from_iter(members(surveyed, survey, shard).into_iter().flatten());
        let shard_id = surveyed.shard_id(cache, number);
        let is_sure = |it: &ServerEntry| match survey.recordings.get(&it.name) {
            Some(recording) => recording.is_sure_of(shard_id),
            // Release 0.2.0 does not say.
            None => survey.hears(&it.name) && surveyed.counted().any(|own| own.name == it.name),
        };
        let can_catch_up = || {
            // Beside a replica that may only be cut off, the other two could mislead it.
            let is_outvoted = || {
                let is_gone = |it: &ServerEntry| it.state == ServerState::Gone;
                let is_member = |it: &ServerEntry| members.iter().any(|own| own.name == it.name);
                map.servers.iter().any(|it| is_gone(it) && is_member(it))
                    && active.iter().filter(|it| !is_member(it)).nth(1).is_none()
            };
            members.iter().all(|it| survey.hears(&it.name))
                || recorders.iter().any(|it| is_sure(it))
                || are_all_heard && !is_outvoted()
        };
        let trouble = |recorder: &&ServerEntry| {
            let (name, recording) = (&recorder.name, survey.recordings.get(&recorder.name));
            // A newcomer must show that it records a server. For another, no bad news will do.
            let shown = recording.and_then(|it| it.records_only.as_ref());
            let shown = shown.filter(|_| newcomers.iter().any(|it| it.name == *name));
            let is_unheard = |it: &&&ServerEntry| {
                (recording.is_some_and(|own| own.unheard.contains(&it.id()))
                    || shown.is_some_and(|ids| !ids.contains(&it.id())))
                    && survey.trouble(&it.name, shard).is_none()
            };
            let may_yet = caught_up == CaughtUp::Soon || recording.is_none();
            let trouble = match (survey.capacities.get(name), members.iter().find(is_unheard)) {
                (None, _) => "does not answer".into(),
                (Some(capacity), _) if capacity.is_stopping => "is stopping".into(),
                _ if recording.is_some_and(|it| it.cannot_save) => "cannot save its records".into(),
                (_, Some(member)) => format!("does not reach {}", member.name),
                _ if is_sure(recorder) || may_yet && can_catch_up() => return None,
                _ => "has not caught up".into(),
            };
            Some((name.clone(), trouble))
        };
        let mut ailing = Vec::from_iter(recorders.iter().filter_map(trouble));
        let spare = (recorders.len() - ailing.len()).cast_signed() - quorum.cast_signed();
        let missed = gone.iter().filter(|_| recorders.is_empty());
        ailing.extend(missed.map(|it| (it.name.clone(), "is gone".into())));
        Some(Backing { spare, ailing })
    }
}

/// `None` if there are no such shards. Each comes with its causes.
fn describe(what: &str, shards: &[Vec<String>]) -> Option<String> {
    let causes = shards.iter().flatten().unique().take(CAUSES_MAX).join(", and ");
    let causes = if causes.is_empty() { "no server is outside them" } else { &causes };
    (!shards.is_empty()).then(|| format!("{what}: {} ({causes})", shards.len()))
}
