//! A thread for each process: it checks who is asking, lets it in, and reads its line.
//!
//! It is also the last to hold that process's files and memory, so no other thread waits for them
//! to close. Until they have, the process counts toward its user's limit, even if it is dead.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::Arc;
use std::time::Duration;

use nix::sys::socket::{UnixCredentials, getsockopt, sockopt};
use oncue_proto::Time;

use super::lodging::{Claim, Lodging};
use super::tenancy::Tenancy;
use crate::line::{self, Letter};
use crate::messages::{ToHost, ToService, VERSION};
use crate::os;

/// For each name that a user may take: one version serving, one arriving, and some leaving.
const PROCESSES_A_NAME_MAX: usize = 8;
const METHODS_TEXT_BYTES_MAX: usize = 4096;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_AGAIN_AFTER: Duration = Duration::from_millis(100);
const LOOK_AGAIN_AFTER: RangeInclusive<Duration> = Duration::from_millis(1)..=ACCEPT_AGAIN_AFTER;

/// Runs until the listener is shut down.
pub(super) fn admit_all(listener: &UnixListener, lodgings: &Arc<[Arc<Lodging>]>) {
    // Each attendant holds a clone of its user's entry.
    let mut attendants: HashMap<u32, Arc<()>> = HashMap::new();
    for socket in listener.incoming() {
        let admitted = match socket {
            Err(error) if error.kind() == ErrorKind::InvalidInput => return,
            socket => socket.map(Arc::new).and_then(|socket| {
                let admitted = admit(&socket, lodgings, &mut attendants);
                // An attendant keeps its clone until this one has gone.
                Arc::into_inner(socket).into_iter().for_each(os::discard);
                admitted
            }),
        };
        if let Err(error) = admitted {
            let advice = "check the limits on files and threads";
            tracing::warn!(%error, "cannot let a service in; {advice}");
            std::thread::sleep(ACCEPT_AGAIN_AFTER);
        }
    }
}

/// A stranger gets no attendant, and one user cannot use up another's.
fn admit(
    socket: &Arc<UnixStream>,
    lodgings: &Arc<[Arc<Lodging>]>,
    attendants: &mut HashMap<u32, Arc<()>>,
) -> io::Result<()> {
    let peer = getsockopt(&**socket, sockopt::PeerCredentials)?;
    socket.set_read_timeout(Some(HANDSHAKE_TIMEOUT))?;
    socket.set_write_timeout(Some(HANDSHAKE_TIMEOUT))?;
    let names = lodgings.iter().filter(|lodging| lodging.users.contains(&peer.uid())).count();
    if names == 0 {
        refuse(socket, &format!("user {} may not attach; permit it on the host", peer.uid()));
        return Ok(());
    }
    let place = Arc::clone(attendants.entry(peer.uid()).or_default());
    if Arc::strong_count(&place) - 1 > names * PROCESSES_A_NAME_MAX {
        // It tries again, by when some may have left.
        return Ok(());
    }
    let (socket, lodgings) = (Arc::clone(socket), Arc::clone(lodgings));
    let attend = move || {
        let mut tenancy = None;
        if let Err(error) = attend(&socket, peer, &lodgings, &mut tenancy) {
            tracing::info!(pid = peer.pid(), %error, "a process did not finish attaching");
        }
        // Once the host has stopped, a lodging's loans go only with the lodging.
        drop(lodgings);
        if let Some(tenancy) = tenancy {
            tenancy.end();
            drop_last(tenancy, Tenancy::cancel_all);
        }
        drop_last(socket, |_| ());
        drop(place);
    };
    std::thread::Builder::new().name("oncue-attendant".into()).spawn(attend).map(drop)
}

/// Waits until no other thread holds it, and has `hasten` see to that.
fn drop_last<T>(mut shared: Arc<T>, hasten: impl Fn(&T)) {
    let mut wait = *LOOK_AGAIN_AFTER.start();
    while let Err(still_shared) = Arc::try_unwrap(shared) {
        shared = still_shared;
        hasten(&shared);
        std::thread::sleep(wait);
        wait = (2 * wait).min(*LOOK_AGAIN_AFTER.end());
    }
}

fn refuse(socket: &UnixStream, reason: &str) {
    let _ = Letter::new(&ToService::Refused { reason }, None).write_to(socket);
}

/// Leaves in `made` the tenancy that it makes, however that ends.
fn attend(
    socket: &Arc<UnixStream>,
    peer: UnixCredentials,
    lodgings: &[Arc<Lodging>],
    made: &mut Option<Arc<Tenancy>>,
) -> io::Result<()> {
    let mut buffer = Vec::new();
    let ToHost::Hello { version, name, methods } = line::read(socket, &mut buffer)? else {
        return Err(ErrorKind::InvalidData.into());
    };
    let lodging = match choose(lodgings, version, (name, methods), peer.uid()) {
        Ok(lodging) => lodging,
        Err(reason) => {
            tracing::warn!(pid = peer.pid(), "refused a service: {reason}");
            refuse(socket, &reason);
            return Ok(());
        }
    };
    let has_methods = !methods.is_empty();
    let methods = methods.chars().filter(|it| !it.is_control()).take(METHODS_TEXT_BYTES_MAX);
    let about = format!("{} [attached, process {}]", String::from_iter(methods), peer.pid());
    let (tenancy, welcome, files) = Tenancy::new(lodging, socket, peer.pid(), about)?;
    *made = Some(Arc::clone(&tenancy));
    Letter::new(&ToService::Welcome(welcome), None).write_to(socket)?;
    let (memories, recalls) = files.split_at(2);
    os::send_files(socket, memories)?;
    recalls.iter().try_for_each(|file| os::send_files(socket, &[file]))?;
    let memory = files.into_iter().next().expect("the memory goes first");
    let ToHost::Ready { started_at_ns } = line::read(socket, &mut buffer)? else {
        return Err(ErrorKind::InvalidData.into());
    };
    os::Memory::seal(&memory)?;
    drop(memory);
    socket.set_read_timeout(None)?;
    socket.set_write_timeout(None)?;

    lodging.house.warden.watch(&tenancy);
    let started_at = Time::from_nanos(started_at_ns).min(oncue_host::now());
    lodging.move_in(&tenancy, Claim { has_methods, started_at });
    tracing::info!(service = lodging.name, pid = peer.pid(), "attached");
    listen(socket, lodging, &tenancy, &mut buffer);
    // Its line may not be cut yet, and a process that is released exits. This one is to come back.
    lodging.move_out(&tenancy);
    Ok(())
}

fn choose<'a>(
    lodgings: &'a [Arc<Lodging>],
    version: u32,
    (name, methods): (&str, &str),
    user: u32,
) -> Result<&'a Lodging, String> {
    if version != VERSION {
        return Err(format!(
            "the service attaches by version {version} and the host by {VERSION}; \
             build both with the same oncue"
        ));
    }
    match lodgings.iter().find(|lodging| lodging.name == name) {
        Some(lodging) if !lodging.users.contains(&user) => {
            Err(format!("user {user} may not attach as {name}; permit it on the host"))
        }
        // A program that only makes calls has none, but this one would fail every call to it.
        Some(lodging) if methods.is_empty() && lodging.has_had_methods() => Err(format!(
            "it has no methods, and an earlier version of {name} had some; add its handlers before \
             it is run, or restart the host if it is to have none"
        )),
        Some(lodging) => Ok(lodging),
        None => Err(format!("the host does not expect {name:.64?}; permit that name on the host")),
    }
}

fn listen(socket: &UnixStream, lodging: &Lodging, tenancy: &Arc<Tenancy>, buffer: &mut Vec<u8>) {
    while !tenancy.is_over() {
        match line::read(socket, buffer) {
            Ok(ToHost::Leave) => {
                if lodging.move_out(tenancy) {
                    tenancy.release();
                }
            }
            Ok(message) => match tenancy.obey(message, None) {
                Ok(()) => {}
                Err(_) => tenancy.evict("it said something out of turn"),
            },
            Err(_) if tenancy.is_released() => tenancy.end(),
            Err(_) => tenancy.evict("it has ended, or closed its socket"),
        }
    }
}
