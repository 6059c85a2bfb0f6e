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

pub use prefetch::{prefetch, prefetch_to_write};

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
    thread_local!(static OWN: RefCell<Option<Log>> = const { RefCell::new(None) });
    thread_local!(static COUNT: std::cell::Cell<u32> = const { std::cell::Cell::new(0) });
    pub fn sample(name: &'static str, time: std::time::Duration) {
        if COUNT.replace(COUNT.get().wrapping_mul(1664525).wrapping_add(1013904223)) >> 28 == 0 { note(name, time) }
    }
    pub fn note(name: &'static str, time: std::time::Duration) {
        OWN.with_borrow_mut(|own| {
            let log = own.get_or_insert_with(|| {
                let mut room = vec![("", 1); 100_000];
                std::hint::black_box(&mut room).clear();
                let log = Arc::new(Mutex::new(room));
                ALL.lock().unwrap().push(log.clone());
                log
            });
            log.lock().unwrap().push((name, time.as_micros() as u32));
        });
    }
    pub fn dump() {
        use std::io::Write;
        let mut by = std::collections::BTreeMap::<_, Vec<u32>>::new();
        for log in ALL.lock().unwrap().iter() {
            let log = log.lock().unwrap();
            for &(name, us) in &log[log.len() / 4..] { by.entry(name).or_default().push(us); }
        }
        let mut text = String::new();
        for (name, mut all) in by {
            all.sort_unstable();
            let at = |q: f64| all[(all.len() as f64 * q) as usize];
            text += &format!("{name} {}/{}/{}/{}; ", at(0.5), at(0.9), at(0.99), at(0.999));
        }
        let mut file = std::fs::OpenOptions::new().create(true).append(true).open("/tmp/pages-probe.txt").unwrap();
        file.write_all((text + "\n").as_bytes()).unwrap();
    }
}
