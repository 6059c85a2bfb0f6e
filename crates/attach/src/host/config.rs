//! Who may attach to a host, and as what.

use std::num::NonZero;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use nix::unistd::{User, geteuid};
use oncue_host::Error;

/// Where services attach to a host, and which may.
#[derive(Clone, Debug)]
pub struct AttachConfig {
    /// The Unix socket to listen on. Anyone may connect to it; `services` says who gets further.
    pub socket: PathBuf,
    /// The names that can be taken.
    pub services: Vec<Attachable>,
    /// A process is detached once a worker has ignored its host for this long, or a handler has
    /// kept its worker for this long after its call's deadline.
    pub hang_limit: Duration,
}

impl AttachConfig {
    /// A hang limit of one second.
    pub fn new(socket: impl Into<PathBuf>, services: impl IntoIterator<Item = Attachable>) -> Self {
        let services = services.into_iter().collect();
        Self { socket: socket.into(), services, hang_limit: Duration::from_secs(1) }
    }
}

/// A name under which a process may attach.
///
/// As text it is `NAME[:user=USER]..[:cores=N][:slots=N]`, such as `rank:user=ranker:cores=2`.
#[derive(Clone, Debug, PartialEq)]
pub struct Attachable {
    /// The service's name.
    pub name: String,
    /// The users that may take it, by name or number. If there are none, only the host's own may.
    pub users: Vec<String>,
    /// The cores that it gets however busy its neighbours are. This is the host's to say, so what
    /// the service itself asks for is ignored.
    pub guaranteed_cores: f64,
    /// How many calls it can have in progress, if it passes them to other threads. This too is the
    /// host's to say.
    pub slots: Option<NonZero<u32>>,
}

impl Attachable {
    /// For the host's own user, with no guarantee.
    pub fn new(name: impl Into<String>) -> Self {
        Self { name: name.into(), users: Vec::new(), guaranteed_cores: 0.0, slots: None }
    }

    pub(super) fn user_ids(&self) -> Result<Vec<u32>, Error> {
        if self.users.is_empty() {
            return Ok(vec![geteuid().as_raw()]);
        }
        let user_id = |user: &String| {
            let by_name = || Some(User::from_name(user).ok()??.uid.as_raw());
            user.parse().ok().or_else(by_name).ok_or_else(|| {
                let name = &self.name;
                Error::Invalid(format!("{name}: there is no user {user}; add it, or give a number"))
            })
        };
        self.users.iter().map(user_id).collect()
    }
}

impl FromStr for Attachable {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let mistake =
            || Error::Invalid("write NAME, or such as rank:user=ranker:cores=2:slots=8".into());
        let mut parts = text.split(':');
        let mut service = Self::new(parts.next().filter(|it| !it.is_empty()).ok_or_else(mistake)?);
        for part in parts {
            match part.split_once('=') {
                Some(("user", user)) => service.users.push(user.into()),
                Some(("cores", cores)) => {
                    service.guaranteed_cores = cores.parse().map_err(|_| mistake())?;
                }
                Some(("slots", slots)) => {
                    service.slots = Some(slots.parse().map_err(|_| mistake())?)
                }
                _ => return Err(mistake()),
            }
        }
        Ok(service)
    }
}
