//! Running a service as its own process.

use std::path::PathBuf;
use std::sync::Arc;

use oncue_attach::Uplink;

use crate::service::Streams;
use crate::{Client, Error, Service};

/// This process's place on a host that runs elsewhere on the machine.
///
/// ```no_run
/// # let hello = oncue::Service::new("hello");
/// oncue::Attachment::to("/run/oncue/attach.sock").serve(hello)?;
/// # Ok::<(), oncue::Error>(())
/// ```
///
/// It installs a handler for `SIGURG`, with which the host takes a core back. That also calls any
/// handler that the program had installed before.
#[derive(Clone)]
pub struct Attachment {
    uplink: Arc<Uplink>,
    client: Client,
}

impl Attachment {
    /// For the host whose [`AttachConfig`](crate::AttachConfig) names `socket`.
    pub fn to(socket: impl Into<PathBuf>) -> Self {
        let uplink = Arc::new(Uplink::new(socket.into()));
        Self { client: Client::attached(&uplink), uplink }
    }

    /// A client whose calls leave by the host's link. They are `Busy` while there is no host.
    pub fn client(&self) -> Client {
        self.client.clone()
    }

    /// Runs `service`, in place of any process that has its name now. It waits for a host if there
    /// is none, and attaches again whenever the host restarts.
    ///
    /// It returns `Ok` once a newer process has taken over or [`stop`](Self::stop) was called, and
    /// every request that it was given is answered. It fails if the host refuses it, or if a
    /// handler hangs; the process should then exit.
    ///
    /// A write that loses its host runs to its end on tokio, and this waits for it before it
    /// returns. So it does for a write stream's handler. Before it fails, it waits for 10 s at
    /// most.
    pub fn serve(&self, service: Service) -> Result<(), Error> {
        let (host, names) = (self.uplink.host_addresses(), [service.name()]);
        crate::part::note_attached(self.uplink.socket(), service.name(), &host);
        let streams = service.streams();
        let hosted = service.into_hosted(&self.client, host, &names)?;
        if hosted.fallback.is_some() {
            let advice = "link it into its host, or declare each of its methods";
            return Err(Error::Invalid(format!("{} takes any write; {advice}", names[0])));
        }
        if hosted.slots.is_some() {
            let name = names[0];
            tracing::warn!(
                "an attached service has only its host's slots; give that `--attach {name}:slots=N`"
            );
        }
        self.uplink.serve(hosted, || {
            streams.iter().for_each(Streams::stop_all);
            streams.as_ref().map_or(0, Streams::writes)
        })
    }

    /// Whether the host is sending it new requests.
    pub fn is_attached(&self) -> bool {
        self.uplink.is_attached()
    }

    /// How many of this process's calls were `Busy` without reaching the host: there was none, or
    /// 32,768 calls were open, or 128 MiB were waiting for it. The host counts those that it
    /// refuses.
    ///
    /// ```
    /// use oncue::{Attachment, Method, Outcome};
    ///
    /// let attachment = Attachment::to("no-host.sock");
    /// let client = attachment.client();
    /// let shard = client.shard(&["127.0.0.1:7400".parse()?])?;
    /// let call = client.call(&shard, Method::<(), ()>::read("clock", "tick"), ());
    /// assert_eq!(futures_lite::future::block_on(call), Outcome::Busy(oncue::Refusal::Stopped));
    /// assert_eq!(attachment.calls_turned_away(), 1);
    /// # anyhow::Ok(())
    /// ```
    pub fn calls_turned_away(&self) -> u64 {
        self.uplink.calls_turned_away()
    }

    /// Makes [`serve`](Self::serve) finish its requests and return. Safe in a signal handler.
    pub fn stop(&self) {
        self.uplink.stop();
    }
}
