//! The host's side.
//!
//! The names here are those of a boarding house.
//!
//! | name | is | lasts as long as |
//! |---|---|---|
//! | [`Door`] | the Unix socket at which processes attach | the host |
//! | `House` | what all attached services share | the host |
//! | `Warden` | the thread that ends turns which run too long | the host |
//! | `Lodging` | one service's name, which is all that the cores see | the host |
//! | `Tenancy` | one process's stay under that name | that process's socket |
//! | attendant | the thread that lets that process in, reads its socket, and clears up | the same |
//! | `Desk` | the host's private notes on one of that process's seats | the same |
//! | `Visit` | one request's stay with that process | that request |
//! | `Loan` | a core's turn that has not ended in time | that turn |

mod attendant;
mod calls;
mod config;
mod loan;
mod lodging;
mod tenancy;
mod visit;
mod warden;

use std::fs::{self, Permissions};
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::os::unix::net::{self, UnixListener, UnixStream};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use nix::sys::socket::{Shutdown, shutdown};
use oncue_host::{Cores, Dialer, Error, Hosted, Slots};
use oncue_proto::Replicas;
use oncue_sched::ServiceSpec;

pub use self::config::{AttachConfig, Attachable};
use self::lodging::Lodging;
use self::warden::Warden;

/// Makes a shard of the host's own client, for a service's calls to go out by.
pub type Resolve = Box<dyn Fn(&[SocketAddr]) -> Result<Arc<Replicas>, Error> + Send + Sync>;

/// What all of a host's attached services have in common.
struct House {
    addresses: Vec<SocketAddr>,
    cpus: Vec<Option<usize>>,
    hang_limit: Duration,
    dialer: Arc<Dialer>,
    resolve: Resolve,
    warden: Arc<Warden>,
}

/// The socket at which services attach. Dropping it detaches them all.
pub struct Door {
    listener: UnixListener,
    house: Arc<House>,
    lodgings: Arc<[Arc<Lodging>]>,
}

impl Door {
    /// Listens for the services of `config`, which will run on `cores` and call through `dialer`.
    /// The host is called at `addresses`.
    pub fn open(
        config: &AttachConfig,
        addresses: Vec<SocketAddr>,
        cores: &Cores,
        dialer: Arc<Dialer>,
        resolve: Resolve,
    ) -> Result<Self, Error> {
        if config.hang_limit < Duration::from_millis(10) {
            return Err(Error::Invalid("the hang limit is too short; use 10 ms or more".into()));
        }
        let cpus = (0..cores.count()).map(|core| cores.cpu(core)).collect();
        let warden = Warden::new(cores.count());
        let house = Arc::new(House {
            addresses,
            cpus,
            hang_limit: config.hang_limit,
            dialer,
            resolve,
            warden,
        });
        let lodgings = config.services.iter().map(|service| Lodging::new(service, &house));
        let lodgings = lodgings.collect::<Result<_, _>>()?;
        let listener = listen(&config.socket).map_err(|error| {
            let path = config.socket.display();
            Error::Invalid(format!(
                "cannot listen on {path}: {error}; use a short path in a folder that this user \
                 can write, and that no other host uses"
            ))
        })?;
        let door = Self { listener, house, lodgings };
        door.start_threads().map_err(|error| Error::System("start a thread", error))?;
        Ok(door)
    }

    fn start_threads(&self) -> io::Result<()> {
        self.house.warden.start()?;
        let (listener, lodgings) = (self.listener.try_clone()?, Arc::clone(&self.lodgings));
        let builder = std::thread::Builder::new().name("oncue-door".into());
        let admit = oncue_log::vital(move || attendant::admit_all(&listener, &lodgings));
        builder.spawn(admit).map(drop)
    }

    /// The names that no process serves at present.
    pub fn unattached(&self) -> impl Iterator<Item = &'static str> {
        self.lodgings.iter().filter(|lodging| !lodging.is_taken()).map(|lodging| lodging.name)
    }

    /// A service for each name, to give to the host.
    pub fn services(&self) -> impl Iterator<Item = Hosted> {
        self.lodgings.iter().map(|lodging| {
            let Lodging { name, guaranteed_cores, .. } = **lodging;
            let spec = ServiceSpec { name, guaranteed_cores, methods: Vec::new() };
            Hosted {
                prefetch: None,
                spec,
                handlers: Vec::new(),
                needs: Vec::new(),
                guest: Some(Arc::clone(lodging) as _),
                fallback: None,
                slots: lodging.slots.map(|count| Slots::new(count.get())),
            }
        })
    }
}

impl Drop for Door {
    fn drop(&mut self) {
        let _ = shutdown(self.listener.as_raw_fd(), Shutdown::Both);
        self.house.warden.stop();
    }
}

fn listen(path: &Path) -> io::Result<UnixListener> {
    // Whoever owns its folder could have the modes below set on any file.
    oncue_files::check_way(path)?;
    // A host leaves its socket behind. One that still answers belongs to a host that is running.
    let is_socket = fs::symlink_metadata(path).is_ok_and(|it| it.file_type().is_socket());
    let is_dead = |error: io::Error| error.kind() == io::ErrorKind::ConnectionRefused;
    if is_socket && UnixStream::connect(path).is_err_and(is_dead) {
        fs::remove_file(path)?;
    }
    // It gets its name only once it is ready: a service that is denied does not try again.
    let draft = path.with_file_name(format!(".{:05x}", rand::random::<u32>() >> 12));
    net::SocketAddr::from_pathname(path)?;
    let listener = UnixListener::bind(&draft)?;
    crate::os::refuse_files(&listener);
    let named = fs::set_permissions(&draft, Permissions::from_mode(0o666))
        .and_then(|()| fs::hard_link(&draft, path));
    fs::remove_file(&draft).and(named).map(|()| listener)
}
