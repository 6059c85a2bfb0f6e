//! One caller's pages of a [`Stream`](crate::streams::Stream), in place of a workload's.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use oncue_bench::payload::{ComputeRequest, Pattern};
use oncue_proto::{Call, Ending, PageClass, Status, plan_page};
use rand::Rng;
use slab::Slab;

use super::{Builder, Errand};
use crate::NEVER;
use crate::host::{Context, Token};
use crate::routes::{plain_call, written};
use crate::streams::Script;

const RESPONSE_BYTES: u32 = 100;

/// Its pages, by their numbers in the stream.
#[derive(Default)]
pub(crate) struct StreamCalls {
    /// Each with when it is due.
    unsent: VecDeque<(u64, usize)>,
    /// Each call's page, and its right answer.
    open: Slab<(usize, Pattern)>,
    /// How many right answers each still lacks, and how long after its start the last one came.
    sent: BTreeMap<usize, (usize, Duration)>,
}

impl StreamCalls {
    pub(super) fn new(script: &Script, caller: usize) -> Self {
        let own = script.pages.iter().zip(0..).filter(|(page, _)| page.caller == caller);
        Self { unsent: own.map(|(page, number)| (page.at_ns, number)).collect(), ..Self::default() }
    }

    pub(super) fn due_ns(&self) -> u64 {
        self.unsent.front().map_or(NEVER, |&(at_ns, _)| at_ns)
    }

    /// Those that have no hole, with their latencies.
    pub(crate) fn whole_pages(&self) -> impl Iterator<Item = (usize, Duration)> {
        let whole = self.sent.iter().filter(|(_, (lacking, _))| *lacking == 0);
        whole.map(|(&page, &(_, latency))| (page, latency))
    }
}

impl Builder {
    /// As a client with the default settings would.
    pub(super) fn start_stream_page(&mut self, script: &Script, context: &mut Context) {
        let Some((at_ns, page)) = self.stream.unsent.pop_front_if(|it| it.0 <= context.now_ns)
        else {
            return;
        };
        let servers = script.replicas.iter().copied();
        let replicas = self.client(0, context).routes.to(servers, context.random);
        let times = (context.now(), context.clock.read(at_ns) + script.stream.timeout);
        let priority = PageClass::Normal.priority(context.random.random());
        let call = |&work_ns: &u32| {
            let body =
                Pattern { seed: context.random.random(), bytes: script.stream.request_bytes };
            let request = ComputeRequest { work_ns, response_bytes: RESPONSE_BYTES, body };
            let mut answer = None;
            let payload = written(body.bytes, |bytes| answer = Some(request.write(bytes)));
            let key = self.stream.open.insert((page, answer.expect("it has just been set")));
            let call = plain_call(replicas.clone(), context.world.method(0, false), payload, times);
            let call = Call { priority, may_hedge: true, may_retry: true, ..call };
            (call, Token::Builder(Errand::Stream(key)))
        };
        let mut calls = Vec::from_iter(script.pages[page].works_ns.iter().map(call));
        self.stream.sent.insert(page, (calls.len(), Duration::ZERO));
        plan_page(context.now(), &mut calls, context.random);
        context.calls.extend(calls);
    }

    pub(super) fn hear_stream_call(&mut self, key: usize, ending: Ending, context: &Context) {
        let (page, answer) = self.stream.open.remove(key);
        let Ending::Response(status, body) = ending else { return };
        assert!(status == Status::Ok && answer.matches(&body), "a call got a wrong answer");
        let script = context.world.script.as_ref().expect("the call is of a stream");
        let latency = Duration::from_nanos(context.now_ns - script.pages[page].at_ns);
        self.stream.sent.entry(page).and_modify(|it| *it = (it.0 - 1, latency));
    }
}
