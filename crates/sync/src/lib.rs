//! The atomics and locks of the structures that cores share.
//!
//! In every ordinary build these are the usual ones, under their own names. `cargo xtask
//! interleavings` builds with `--cfg shuttle`, which makes each use of one a point at which a
//! test's scheduler may switch threads. So the code that is explored is the code that ships.

// Off by default, since such a build runs only under a test's scheduler. It finds races that real
// threads rarely meet, which has no figure. Turn it on only through that command. No journal entry
// covers it.
#[cfg(shuttle)]
pub mod explore;
mod prefetch;

pub use prefetch::{prefetch, prefetch_lines, prefetch_to_change, prefetch_to_write};

#[cfg(not(shuttle))]
pub use {
    parking_lot::{Mutex, MutexGuard},
    std::{sync::atomic, thread, thread_local},
};

#[cfg(shuttle)]
pub use {
    explore::Mutex,
    shuttle::sync::{MutexGuard, atomic},
    shuttle::{thread, thread_local},
};

/// Trial: a switch.
#[macro_export]
macro_rules! knob { ($name:literal) => {{ static IT: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var($name).map_or(0, |it| it.parse().unwrap())); *IT }} }

/// Trial: a trace.
#[macro_export]
macro_rules! trace { ($($word:expr),*) => { if $crate::trace::is_on() { $crate::trace::log(&[$($word as u64),*]) } } }

/// Trial: a trace.
#[allow(missing_docs)]
pub mod trace {
    use parking_lot::Mutex;
    static ALL: Mutex<Vec<&'static Mutex<Vec<u64>>>> = Mutex::new(Vec::new());
    std::thread_local!(static OWN: &'static Mutex<Vec<u64>> = {
        let mut room = vec![1; 3 << 20];
        std::hint::black_box(&mut room).clear();
        let own = &*Box::leak(Box::new(crate::trace::Padded(Mutex::new(room))));
        ALL.lock().push(&own.0);
        &own.0
    });
    #[repr(align(128))]
    struct Padded(Mutex<Vec<u64>>);
    #[inline]
    pub fn is_on() -> bool { crate::knob!("TRACE") > 0 }
    pub fn log(words: &[u64]) {
        OWN.with(|own| {
            let mut own = own.lock();
            if own.len() + 32 < own.capacity() {
                own.push(words.len() as u64);
                own.extend_from_slice(words);
                crate::prefetch_to_write(own.as_ptr_range().end.wrapping_add(24).cast());
            }
        });
    }
    pub fn dump(from: u64) {
        if !is_on() { return; }
        std::fs::create_dir_all("/dev/shm/path-trace").unwrap();
        for (at, own) in ALL.lock().iter().enumerate() {
            let own = std::mem::take(&mut *own.lock());
            let bytes: Vec<u8> = [from].iter().chain(&own).flat_map(|it| it.to_le_bytes()).collect();
            std::fs::write(format!("/dev/shm/path-trace/{}-{at}", std::process::id()), bytes).unwrap();
        }
    }
    pub fn name(it: std::net::SocketAddr) -> u64 {
        match it.ip() { std::net::IpAddr::V4(ip) => ip.to_bits().into(), _ => 0 }
    }
    pub fn tag(bytes: &[u8]) -> u64 { bytes.last_chunk().map_or(0, |it| u64::from_le_bytes(*it)) }
}
