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

pub use prefetch::{prefetch, prefetch_lines, prefetch_to_write};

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

/// Trial: histograms of a page's stages.
#[allow(missing_docs)]
pub mod probe {
    use std::cell::RefCell;
    use std::sync::{Arc, Mutex};
    type Log = Arc<Mutex<Vec<(&'static str, u32)>>>;
    static ALL: Mutex<Vec<Log>> = Mutex::new(Vec::new());
    pub static ON: std::sync::atomic::AtomicBool = std::sync::atomic::AtomicBool::new(false);
    thread_local!(static OWN: RefCell<Option<Log>> = const { RefCell::new(None) });
    thread_local!(static COUNT: std::cell::Cell<u32> = const { std::cell::Cell::new(0) });
    pub fn draw() -> bool { COUNT.replace(COUNT.get().wrapping_mul(1664525).wrapping_add(1013904223)) >> 27 == 0 }
    pub fn note(name: &'static str, time: std::time::Duration) {
        OWN.with_borrow_mut(|own| {
            let log = own.get_or_insert_with(|| {
                let mut room = vec![("", 1); 100_000];
                std::hint::black_box(&mut room).clear();
                let log = Arc::new(Mutex::new(room));
                ALL.lock().unwrap().push(log.clone());
                log
            });
            if ON.load(std::sync::atomic::Ordering::Relaxed) { log.lock().unwrap().push((name, time.as_nanos().min(4_000_000) as u32)); }
        });
    }
    pub fn dump() {
        use std::io::Write;
        let mut by = std::collections::BTreeMap::<_, Vec<u32>>::new();
        for log in ALL.lock().unwrap().iter() {
            for &(name, ns) in log.lock().unwrap().iter() { by.entry(name).or_default().push(ns); }
        }
        let pages = by.get("a").map_or(1, Vec::len) as f64;
        let mut text = String::new();
        for (name, mut all) in by {
            all.sort_unstable();
            let at = |q: f64| all[(all.len() as f64 * q) as usize] / 1000;
            let mean = all.iter().map(|&it| f64::from(it)).sum::<f64>() / all.len() as f64 / 1e3;
            text += &match name.as_bytes()[0] {
                b'!' => format!("{name} {mean:.0} "),
                b'#' => format!("{name} {:.0}x{mean:.1}/{} ", all.len() as f64 * 32.0 / pages, at(0.99)),
                b'L' | b'S' | b'a' => format!("{name} {}/{} ", at(0.5), at(0.99)),
                _ => format!("{name} {} ", at(0.5)),
            };
        }
        let mut file = std::fs::OpenOptions::new().create(true).append(true).open(std::env::var("PROBE").unwrap_or("/dev/null".into())).unwrap();
        file.write_all((text + "\n").as_bytes()).unwrap();
    }
}

/// Trial: a switch.
#[macro_export]
macro_rules! knob { ($name:literal) => {{ static IT: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var($name).map_or(0, |it| it.parse().unwrap())); *IT }} }
