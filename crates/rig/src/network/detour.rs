//! A slow way round the switch, for the few packets that are to come late or twice.
//!
//! Not every kernel has `netem`. Here the filter sends those packets to a TAP device, and a
//! thread hands them back to the bridge a little later.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use nix::poll::{PollFd, PollFlags, ppoll};

use super::tool::{BRIDGE, IP};
use crate::error::{Attempt, Result};
use crate::sys;

pub(super) const DEVICE: &str = "detour";

/// Several round trips, so that later packets really do pass.
const DELAY: Duration = Duration::from_micros(200);

const FRAMES_MAX: usize = 16_384;
const FRAME_BYTES_MAX: usize = 65_536;

/// The thread runs until this is dropped.
#[derive(Debug)]
pub(super) struct Detour {
    _lifeline: UnixStream,
}

impl Detour {
    /// Must be called inside the switch's namespace.
    pub(super) fn start(mtu: usize) -> Result<Detour> {
        let tap = sys::open_tap(DEVICE).to("make a TAP device, which reordering needs")?;
        IP.batch(&format!(
            "link set {DEVICE} mtu {mtu} txqueuelen {FRAMES_MAX} master switch up\n"
        ))?;
        BRIDGE.batch(&format!("link set dev {DEVICE} learning off flood off\n"))?;
        let (_lifeline, lifeline) = UnixStream::pair().to("make a socket pair")?;
        let thread = std::thread::Builder::new().name(DEVICE.into());
        thread.spawn(move || delay_frames(&tap, &lifeline)).to("start a thread")?;
        Ok(Detour { _lifeline })
    }
}

fn delay_frames(mut tap: &File, lifeline: &UnixStream) {
    let mut held = VecDeque::<(Instant, Vec<u8>)>::new();
    let mut frame = vec![0; FRAME_BYTES_MAX];
    loop {
        let timeout = held.front().map(|(due, _)| due.saturating_duration_since(Instant::now()));
        let mut waits =
            [tap.as_fd(), lifeline.as_fd()].map(|fd| PollFd::new(fd, PollFlags::POLLIN));
        if ppoll(&mut waits, timeout.map(Into::into), None).is_ok() && waits[1].any() == Some(true)
        {
            return;
        }
        while held.len() < FRAMES_MAX
            && let Ok(length) = tap.read(&mut frame)
        {
            held.push_back((Instant::now() + DELAY, frame[..length].to_vec()));
        }
        while let Some((_, frame)) = held.pop_front_if(|(due, _)| *due <= Instant::now()) {
            let _ = tap.write(&frame);
        }
    }
}
