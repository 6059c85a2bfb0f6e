//! A server's compute services, each as a process of its own.

use std::path::PathBuf;
use std::process::ChildStdin;

use anyhow::{Context, Result, ensure};
use oncue::{AttachConfig, Attachable, Attachment, Time};
use oncue_rig::{Launch, Process};
use parking_lot::Mutex;

use super::compute::{Worker, compute_service};
use super::{NodeSpec, ServerSpec, Start, receive, send};
use crate::clock::RunClock;
use crate::plan::Plan;

/// The processes. They end with the server that started them.
#[derive(Default)]
pub(super) struct Attached(Mutex<Vec<(Process, ChildStdin)>>);

impl Attached {
    /// Starts this same command again, for the service numbered `service`.
    pub(super) fn spawn(&self, spec: &NodeSpec, server: &ServerSpec, service: usize) -> Result<()> {
        let launch = Launch::new(std::env::current_exe()?).args(std::env::args_os().skip(1));
        let mut process = launch.piped().spawn()?;
        let mut orders = process.take_stdin().expect("it is piped");
        let server = Some(ServerSpec { only_service: Some(service), ..*server });
        send(&mut orders, &NodeSpec { server, ..spec.clone() })?;
        self.0.lock().push((process, orders));
        Ok(())
    }

    /// Waits until each has said that it is attached.
    pub(super) fn wait(&self) -> Result<()> {
        for (process, _) in self.0.lock().iter_mut() {
            let mut output = process.take_stdout().expect("it is piped");
            let bytes = std::io::Read::read(&mut output, &mut [0])?;
            ensure!(bytes > 0, "a service could not attach; any reason is above");
        }
        Ok(())
    }

    pub(super) fn start_at(&self, start: Start) -> Result<()> {
        let mut processes = self.0.lock();
        let started = processes.iter_mut().try_for_each(|(_, orders)| send(orders, &start));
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
    let watched = attachment.clone();
    std::thread::spawn(move || {
        while !watched.is_attached() {
            std::thread::sleep(std::time::Duration::from_millis(5));
        }
        println!();
        receive().map(|Start { epoch_ns }| clock.start_at(Time::from_nanos(epoch_ns)))
    });
    Ok(attachment.serve(compute_service(&plan.workload.services[service].name, worker))?)
}
