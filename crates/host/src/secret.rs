//! The cluster's secret or a workload's credential: its file, and how a change reaches the cores.

use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Weak};
use std::time::Duration;

use arc_swap::{ArcSwap, Cache};
use oncue_proto::{Key, Keys, Marks};

use crate::Error;
use crate::keyring::Keyring;
use crate::runtime::fresh_seed;

pub(crate) const ADVICE: &str = "copy the cluster's there, or make one with `oncue secret new`";

/// A credential with several thousand callers.
const FILE_BYTES_MAX: usize = 1 << 20;
const PREAMBLE: &str = "# An oncue cluster's secret. The first key seals, and any opens.\n";
/// Two keys do not show which is the new one, so the file says when that has come first.
const SWITCHED: &str = "# The first key is the new one.";

/// One core's view of a secret. Reading it costs one load while the keys stay the same.
pub(crate) type KeysView = Cache<Arc<ArcSwap<Keyring>>, Arc<Keyring>>;

/// What a host needs to talk to others: a secret that they all share, or the credential of its own
/// workload. A file may hold either. Clones follow the same keys.
#[derive(Clone, Debug)]
pub struct Secret {
    keys: Arc<ArcSwap<Keyring>>,
    /// Whether a rotation is between its last two steps.
    has_switched: Arc<AtomicBool>,
}

/// The steps that replace a secret without a failed call, in order. Every host must have taken one
/// before any takes the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rotation {
    /// Accept a new key as well.
    Add,
    /// Seal with the new key. Taking this step again changes nothing.
    Switch,
    /// Stop accepting the old key.
    Retire,
}

impl Secret {
    /// How often [`follow`](Self::follow) reads its file.
    pub const FOLLOW_EVERY: Duration = Duration::from_millis(250);

    /// A new secret, which nobody else has.
    pub fn generate() -> Self {
        Self::new(Keyring::Shared(Keys::new(&[fresh_seed()]).expect("one key is enough")), false)
    }

    /// A random secret that is the same throughout this process. It is every host's default.
    pub fn of_this_process() -> Self {
        static SECRET: LazyLock<Secret> = LazyLock::new(Secret::generate);
        SECRET.clone()
    }

    /// Reads a secret's file, which must be closed to others, and not of another user's choosing.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, Error> {
        read(path.as_ref()).map(|(keys, has_switched)| Self::new(keys, has_switched))
    }

    /// As [`load`](Self::load), and then keeps up with changes to the file, on a thread of its own.
    pub fn follow(path: impl Into<PathBuf>) -> Result<Self, Error> {
        let path = path.into();
        let secret = Self::load(&path)?;
        let (keys, has_switched) = (Arc::downgrade(&secret.keys), Arc::clone(&secret.has_switched));
        let thread = std::thread::Builder::new().name("oncue-secret".into());
        let started = thread.spawn(oncue_log::vital(move || keep_up(&path, &keys, &has_switched)));
        started.map(|_| secret).map_err(|error| Error::System("start a thread", error))
    }

    /// Writes the secret to a file that is closed to other users. Readers see all of it or none.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<(), Error> {
        let (path, keys) = (path.as_ref(), self.expose()?);
        let lines: String = keys.iter().map(|key| hex::encode(key) + "\n").collect();
        let step =
            if self.has_switched.load(Relaxed) { format!("{SWITCHED}\n") } else { "".into() };
        oncue_files::replace_private(path, |file| write!(file, "{PREAMBLE}{step}{lines}"))
            .map_err(|error| unusable(path, &format!("{error}; check its folder")))
    }

    /// Takes one step of a rotation, for every host that was given this secret or a clone.
    pub fn rotate(&self, step: Rotation) -> Result<(), Error> {
        let refuse = |advice: &str| Err(Error::Invalid(advice.into()));
        let has_switched = self.has_switched.load(Relaxed);
        let keys = match (step, &self.expose()?[..]) {
            (Rotation::Add, &[old]) => vec![old, fresh_seed()],
            (Rotation::Switch, &[new, old]) if has_switched => vec![new, old],
            (Rotation::Switch, &[old, new]) => vec![new, old],
            (Rotation::Retire, &[new, _]) if has_switched => vec![new],
            (Rotation::Retire, &[_, _]) => return refuse("the old key still seals; switch first"),
            (Rotation::Add, _) => {
                return refuse("the secret has two keys; switch, and then retire the old one");
            }
            _ => return refuse("the secret has one key; add another first"),
        };
        self.keys.store(Keyring::Shared(Keys::new(&keys).expect("there are one or two")).into());
        self.has_switched.store(step == Rotation::Switch, Relaxed);
        Ok(())
    }

    /// A public name for each key, the one that seals first. Hosts that agree show the same.
    /// A credential shows its authority's.
    pub fn fingerprints(&self) -> Vec<String> {
        self.keys.load().fingerprints()
    }

    /// The workload that it names, if it is a credential.
    pub fn workload(&self) -> Option<String> {
        self.keys.load().workload().map(String::from)
    }

    /// The keys themselves, for issuing credentials. It fails if this is one.
    #[doc(hidden)]
    pub fn expose(&self) -> Result<Vec<Key>, Error> {
        match &**self.keys.load() {
            Keyring::Shared(keys) => Ok(keys.expose().to_vec()),
            Keyring::Own(credential) => Err(Error::Invalid(format!(
                "this is the credential of {}; use the secret that it was issued from",
                credential.workload
            ))),
        }
    }

    /// Says what is wrong, if a file with this text could not be loaded.
    #[doc(hidden)]
    pub fn check(text: &str) -> Result<(), Error> {
        parse(text).map(drop).map_err(Error::Invalid)
    }

    pub(crate) fn marks(&self) -> Option<Marks> {
        self.keys.load().credential().map(|it| it.keys.marks())
    }

    pub(crate) fn find_callees(&self) -> Option<oncue_proto::FindCallees> {
        let keys = self.marks().map(|_| Arc::clone(&self.keys))?;
        Some(Arc::new(move |service| Some(keys.load().credential()?.callees(service))))
    }

    /// Gives who a caller of some service is, by the latest credential. `None` without one.
    pub(crate) fn find_principal(
        &self,
    ) -> Option<impl Fn(oncue_proto::Mark, &str) -> Option<&'static crate::Principal> + use<>> {
        let keys = self.marks().map(|_| Arc::clone(&self.keys))?;
        Some(move |caller, service: &str| keys.load().principal(caller, service))
    }

    pub(crate) fn is_of_this_process(&self) -> bool {
        Arc::ptr_eq(&self.keys, &Self::of_this_process().keys)
    }

    pub(crate) fn view(&self) -> KeysView {
        Cache::new(Arc::clone(&self.keys))
    }

    fn new(keys: Keyring, has_switched: bool) -> Self {
        let keys = Arc::new(ArcSwap::from_pointee(keys));
        Self { keys, has_switched: Arc::new(has_switched.into()) }
    }
}

/// A file that has become unusable leaves the keys as they were.
fn keep_up(path: &Path, keys: &Weak<ArcSwap<Keyring>>, has_switched: &AtomicBool) {
    let mut was_usable = true;
    while let Some(keys) = keys.upgrade() {
        // Every session has its workload's mark.
        let latest = read(path).and_then(|it| match it.0.workload() == keys.load().workload() {
            true => Ok(it),
            false => Err(unusable(path, "it is another workload's now; restart to use it")),
        });
        match &latest {
            Ok((latest, is_new_first)) if *latest != **keys.load() => {
                tracing::info!(keys = ?latest.fingerprints(), "the secret has changed");
                keys.store(latest.clone().into());
                has_switched.store(*is_new_first, Relaxed);
            }
            Err(error) if was_usable => tracing::warn!(%error, "keeping the last secret"),
            _ => {}
        }
        was_usable = latest.is_ok();
        std::thread::sleep(Secret::FOLLOW_EVERY);
    }
}

/// The keys, and whether a rotation has switched to the first.
fn read(path: &Path) -> Result<(Keyring, bool), Error> {
    let open =
        || oncue_files::read_text(oncue_files::open_secret(path)?.take(2 * FILE_BYTES_MAX as u64));
    let text = open().map_err(|error| match error.raw_os_error() {
        // A refusal has advice of its own.
        None if error.kind() == io::ErrorKind::PermissionDenied => {
            unusable(path, &error.to_string())
        }
        _ => unusable(path, &format!("{error}; {ADVICE}")),
    })?;
    let keys = parse(&text).map_err(|problem| unusable(path, &problem))?;
    Ok((keys, text.lines().any(|line| line.trim() == SWITCHED)))
}

fn parse(text: &str) -> Result<Keyring, String> {
    if text.len() > FILE_BYTES_MAX {
        return Err(format!("a secret or a credential has at most {FILE_BYTES_MAX} bytes"));
    }
    Keyring::parse(text)
}

fn unusable(path: &Path, problem: &str) -> Error {
    Error::Invalid(format!("cannot use the secret {}: {problem}", path.display()))
}
