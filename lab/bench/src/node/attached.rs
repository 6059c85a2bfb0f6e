//! A server's compute services, each as a process of its own.

use std::io::{BufRead, BufReader, stdout};
use std::path::PathBuf;
use std::process::{ChildStdin, ChildStdout};

use anyhow::{Context, Result};
use oncue::{AttachConfig, Attachable, Attachment, Time};
use oncue_rig::{Launch, Process};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::compute::{Worker, planned_service};
use super::{NodeSpec, ServerSpec, Start, receive, send, waits};
use crate::clock::RunClock;
use crate::measure::Latencies;
use crate::plan::Plan;

/// The processes. They end with the server that started them.
#[derive(Default)]
pub(super) struct Attached(Mutex<Vec<Child>>);

struct Child {
    _process: Process,
    orders: ChildStdin,
    replies: BufReader<ChildStdout>,
}

/// What a process is told after its [`NodeSpec`].
#[derive(Serialize, Deserialize)]
enum Order {
    Start(Start),
    /// It replies with its handler's waits.
    Report,
}

impl Attached {
    /// Starts this same command again, for the service numbered `service`.
    pub(super) fn spawn(&self, spec: &NodeSpec, server: &ServerSpec, service: usize) -> Result<()> {
        let launch = Launch::new(std::env::current_exe()?).args(std::env::args_os().skip(1));
        let mut process = launch.piped().spawn()?;
        let mut orders = process.take_stdin().expect("it is piped");
        let server = Some(ServerSpec { only_service: Some(service), ..*server });
        send(&mut orders, &NodeSpec { server, ..spec.clone() })?;
        let replies = BufReader::new(process.take_stdout().expect("it is piped"));
        self.0.lock().push(Child { _process: process, orders, replies });
        Ok(())
    }

    /// Waits until each is attached, which is when it begins to reply.
    pub(super) fn wait(&self) -> Result<()> {
        self.handler_waits().map(drop).context("a service could not attach")
    }

    /// Those of the measured time so far, in all the processes.
    pub(super) fn handler_waits(&self) -> Result<Latencies> {
        let ask = |child: &mut Child| -> Result<Latencies> {
            send(&mut child.orders, &Order::Report)?;
            let mut line = String::new();
            child.replies.read_line(&mut line)?;
            Ok(serde_json::from_str(&line)?)
        };
        let waits: Result<_> = self.0.lock().iter_mut().map(ask).sum();
        waits.context("a service's process has ended; any reason is above")
    }

    pub(super) fn start_at(&self, start: Start) -> Result<()> {
        let mut processes = self.0.lock();
        let started = processes
            .iter_mut()
            .try_for_each(|child| send(&mut child.orders, &Order::Start(start)));
        started.context("start an attached service")
    }
}

pub(super) fn config(spec: &NodeSpec, services: Vec<Attachable>) -> AttachConfig {
    AttachConfig::new(socket(spec), services)
}

fn socket(spec: &NodeSpec) -> PathBuf {
    spec.folder.with_extension("sock")
}

/// What such a process does.
pub(super) fn serve(spec: &NodeSpec, server: &ServerSpec, service: usize) -> Result<()> {
    let (plan, clock) = (Plan::new(spec.workload.clone(), spec.size), RunClock::default());
    let worker = Worker::new(&plan, &clock, service, server.index);
    let attachment = Attachment::to(socket(spec));
    let (watched, spare_cores) = (attachment.clone(), spec.spare_cores.clone());
    std::thread::spawn(move || -> Result<()> {
        oncue_rig::keep_thread_to(&spare_cores)?;
        while !watched.is_attached() {
            std::thread::sleep(std::time::Duration::from_millis(5));
        }
        loop {
            match receive()? {
                Order::Start(Start { epoch_ns }) => clock.start_at(Time::from_nanos(epoch_ns)),
                Order::Report => send(&mut stdout(), &waits::recorded())?,
            }
        }
    });
    Ok(attachment.serve(planned_service(&plan, &plan.workload.services[service], worker))?)
}
