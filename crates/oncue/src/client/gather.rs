//! Gathering a page's calls into [batches](crate::batch), and giving each its own outcome.
//!
//! Each call's replica is chosen first, as for any page. A batch then goes to that one server,
//! since no other need have all its shards. Whatever that server does not serve is sent again as a
//! single call, so hedges, retries and rerouting have no rules of their own for batches.

use std::sync::Arc;

use oncue_host::Unmade;
use oncue_proto::{Call, Ending, MethodId, Route, Status};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::link::Link;
use super::shard::Identity;
use crate::batch::SUFFIX;
use crate::batch::format::{self, Reply};
use crate::{Buffer, Outcome, Refusal, Sink, Time};

/// Fewer calls than this save little as a batch, and are hedged sooner if they go alone.
const GROUP_CALLS_MIN: usize = 4;

/// The most that a batch's requests take. One that takes over half of it goes alone.
const REQUEST_BYTES_MAX: usize = 64 << 10;

type Calls = Vec<(Call, u64)>;

fn route_of(call: &Call) -> &Arc<Route> {
    &call.replicas.routes()[call.first_replica]
}

fn has_other_replicas(call: &Call) -> bool {
    call.replicas.routes().len() > 1
}

/// Takes the calls that can share a batch out of `calls`, whose replicas have been chosen. Returns
/// the batches, and their sink, which passes each call's outcome to `round`.
pub(super) fn gather(
    (identity, now): (&Arc<Identity>, Time),
    (calls, unmade): (&mut Calls, &Unmade),
    methods: &[MethodId],
    round: &Arc<dyn Sink>,
) -> Option<(Calls, Arc<dyn Sink>)> {
    // An attached service's host chooses each call's replica anew, and knows nothing of stand-ins.
    let is_attached = matches!(identity.link, Link::Attached(_));
    let may_join = |(call, token): &(Call, u64)| {
        methods.contains(&call.method)
            && call.payload.len() <= REQUEST_BYTES_MAX / 2
            && !unmade.contains_key(token)
            && !(is_attached && has_other_replicas(call))
    };
    let (mut places, mut groups) = (FxHashMap::default(), Vec::<Calls>::new());
    let mut left = calls.len();
    for (call, token) in calls.extract_if(.., |it| may_join(it)) {
        let Call { method, deadline, priority, is_write, may_hedge, may_retry, .. } = call;
        let terms = (deadline, priority, [is_write, may_hedge, may_retry]);
        let place =
            places.entry((Arc::as_ptr(route_of(&call)), method, terms)).or_insert_with(|| {
                groups.push(Vec::with_capacity(left.min(usize::from(call.siblings) + 1)));
                groups.len() - 1
            });
        groups[*place].push((call, token));
        left -= 1;
    }
    let mut parts = Vec::new();
    for mut group in groups {
        match identity.wishes.get(now, &group[0].0) {
            wanted @ 2.. if group.len() >= GROUP_CALLS_MIN => split(group, wanted, &mut parts),
            _ => calls.append(&mut group),
        }
    }
    (!parts.is_empty()).then_some(())?;
    let batches = parts.iter().map(|it| batch_of(it)).zip(0..).collect();
    let members = parts.into_iter().map(Mutex::new).collect();
    let (identity, round) = (Arc::clone(identity), Arc::clone(round));
    Some((batches, Arc::new(Gathered { identity, round, members })))
}

/// Cuts a group into the fewest even parts that keep to the limits.
fn split(mut group: Calls, calls_max: usize, parts: &mut Vec<Calls>) {
    while !group.is_empty() {
        let (even, mut bytes) = (group.len().div_ceil(group.len().div_ceil(calls_max)), 0);
        let fits = |(call, _): &&(Call, u64)| {
            bytes += call.payload.len();
            bytes <= REQUEST_BYTES_MAX
        };
        let count = group.iter().take(even).take_while(fits).count();
        let rest = group.split_off(count);
        parts.push(std::mem::replace(&mut group, rest));
    }
}

fn batch_of(members: &[(Call, u64)]) -> Call {
    let (first, calls) = (&members[0].0, members.iter().map(|(call, _)| call));
    let has_stand_ins = calls.clone().any(has_other_replicas);
    Call {
        replicas: Arc::new(first.replicas.only(first.first_replica, has_stand_ins)),
        first_replica: 0,
        // The planner deals a server's calls to lanes from the last, which has the page's own.
        stripe: members[members.len() - 1].0.stripe,
        siblings: 0,
        method: first.method.with_suffix(SUFFIX),
        payload: format::encode_batch(calls),
        is_traced: false,
        ..*first
    }
}

/// The sink of a round's batches, whose tokens are their places here.
struct Gathered {
    identity: Arc<Identity>,
    round: Arc<dyn Sink>,
    /// Each batch's calls, until it ends.
    members: Box<[Mutex<Calls>]>,
}

impl Gathered {
    /// Each call's ending, or `None` for one that must be sent alone whatever its caller allows.
    fn endings(&self, now: Time, members: &Calls, batch: Ending) -> Vec<Option<Ending>> {
        let (first, count) = (&members[0].0, members.len());
        let for_all = |ending: &dyn Fn() -> _| Vec::from_iter((0..count).map(|_| ending()));
        let (status, body) = match batch {
            Ending::Timeout => return for_all(&|| Some(Ending::Timeout)),
            Ending::Busy(why) => return for_all(&|| Some(Ending::Busy(why))),
            Ending::Response(Status::UnknownMethod, _) => {
                self.identity.wishes.set(now, first, 1);
                return for_all(&|| None);
            }
            Ending::Response(Status::Ok, body) => match format::decode_response(&body, count) {
                Some((wanted, replies)) => {
                    self.identity.wishes.set(now, first, wanted);
                    return replies.into_iter().map(ending_of).collect();
                }
                None => (Status::Undecodable, b"the batch's response is malformed"[..].into()),
            },
            Ending::Response(status, text) => (status, text),
        };
        for_all(&|| Some(Ending::Response(status, body.clone())))
    }
}

fn ending_of(reply: Reply) -> Option<Ending> {
    match reply {
        Reply::Response(status, body) => Some(Ending::Response(status, body)),
        Reply::Declined => Some(Ending::Busy(Refusal::Declined)),
        Reply::Late => Some(Ending::Busy(Refusal::Deadline)),
        Reply::SendAlone => None,
    }
}

/// Whether a call that ended so would have been tried again, had it been alone. None of these has
/// changed anything, so a write is as safe as a read.
fn deserves_another_try(now: Time, call: &Call, ending: &Ending) -> bool {
    let may_move = call.may_retry && has_other_replicas(call);
    match ending {
        // Its batch was stranded, and it may have no other replica but has time to wait.
        Ending::Busy(Refusal::Unreachable) => call.may_retry || call.may_hedge && !call.is_write,
        Ending::Busy(Refusal::Declined) => call.may_retry,
        Ending::Busy(Refusal::Overloaded) | Ending::Response(Status::UnknownMethod, _) => may_move,
        Ending::Busy(Refusal::Deadline | Refusal::Full) => {
            may_move && now - call.started_at < call.deadline - now
        }
        _ => false,
    }
}

impl Sink for Gathered {
    fn finish(&self, batch: u64, outcome: Outcome<Buffer>) {
        let (members, now) =
            (std::mem::take(&mut *self.members[batch as usize].lock()), crate::now());
        let Call { method, started_at, deadline, .. } = members[0].0;
        // A call is not sent in the last eighth of its time, and would end as its caller's fault.
        let has_time = deadline - now > (deadline - started_at) / 7;
        let endings = self.endings(now, &members, outcome.into());
        let mut ended = Vec::with_capacity(members.len());
        for ((mut call, token), ending) in members.into_iter().zip(endings) {
            match ending {
                Some(ending) if !(has_time && deserves_another_try(now, &call, &ending)) => {
                    ended.push((token, ending));
                    continue;
                }
                Some(_) => {
                    call.first_replica = call.replicas.choose_again(now, &call, super::dice::roll())
                }
                None => {}
            }
            (call.stripe, call.siblings) = (0, 0);
            self.identity.link.start(call, (Arc::clone(&self.round), token), None);
        }
        if let Link::Own(dialer) = &self.identity.link {
            let endings = ended.iter().map(|(_, ending)| ending);
            dialer.count_batched(method, endings, (now - started_at, now < deadline));
        }
        if !ended.is_empty() {
            let outcomes = ended.into_iter().map(|(token, ending)| (token, ending.into()));
            self.round.finish_many(&mut outcomes.collect());
        }
    }
}
