//! A temporary trace: for each millisecond and name, a count, a sum and a maximum.
#![allow(unsafe_code, missing_docs, clippy::all, clippy::pedantic)]
use std::cell::Cell;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{LazyLock, Mutex};

const NAMES: usize = 96;
const ROWS: usize = 1 << 14;
type Row = [[AtomicU32; 3]; NAMES];
static NAMED: Mutex<Vec<String>> = Mutex::new(Vec::new());
static TABLES: Mutex<Vec<&'static [Row]>> = Mutex::new(Vec::new());
pub static FOLDER: LazyLock<Option<String>> = LazyLock::new(|| std::env::var("ONCUE_TRACE").ok());
thread_local! { static OWN: Cell<Option<&'static [Row]>> = const { Cell::new(None) }; }
unsafe extern "C" {
    fn clock_gettime(id: i32, t: *mut [i64; 2]) -> i32;
    fn getrusage(who: i32, t: *mut [i64; 18]) -> i32;
}
thread_local! { pub static SIM_NOW: Cell<u64> = const { Cell::new(0) }; }
pub fn now_ns() -> u64 {
    if SIM_NOW.get() > 0 { return SIM_NOW.get(); }
    let mut t = [0; 2];
    unsafe { clock_gettime(1, &mut t) };
    (t[0] * 1_000_000_000 + t[1]) as u64
}
/// Faults, and voluntary and other switches, of this thread.
pub fn usage() -> [i64; 3] {
    let mut t = [0; 18];
    unsafe { getrusage(1, &mut t) };
    [t[8] + t[9], t[16], t[17]]
}
pub fn id(name: &str) -> usize {
    let mut named = NAMED.lock().unwrap();
    named.iter().position(|it| it == name).unwrap_or_else(|| { named.push(name.into()); named.len() - 1 }).min(NAMES - 1)
}
pub fn add(id: usize, at_ns: u64, value: u32) {
    let table = OWN.get().unwrap_or_else(|| {
        let table: &'static [Row] = Vec::from_iter((0..ROWS).map(|_| std::array::from_fn(|_| Default::default()))).leak();
        TABLES.lock().unwrap().push(table);
        OWN.set(Some(table));
        table
    });
    let ms = (at_ns / 1_000_000) as usize;
    let [count, sum, max] = &table[ms % ROWS][id];
    // The upper bits of the count say which lap of the ring it is of.
    let lap = ((ms / ROWS) as u32 & 0xff) << 24;
    if count.load(Relaxed) & 0xff00_0000 != lap {
        count.store(lap, Relaxed); sum.store(0, Relaxed); max.store(0, Relaxed);
    }
    count.store(count.load(Relaxed) + 1, Relaxed);
    sum.store(sum.load(Relaxed).saturating_add(value), Relaxed);
    max.store(max.load(Relaxed).max(value), Relaxed);
}
pub fn has_table() -> bool { OWN.get().is_some() }
pub fn dump(role: &str, from_ns: u64, to_ns: u64) {
    use std::fmt::Write;
    let Some(folder) = &*FOLDER else { return };
    let (named, tables, mut text) = (NAMED.lock().unwrap().clone(), TABLES.lock().unwrap().clone(), String::new());
    let first = (from_ns / 1_000_000) as usize;
    for ms in first..(to_ns / 1_000_000) as usize {
        for (id, name) in named.iter().enumerate().take(NAMES) {
            let mut all = [0u64; 3];
            for table in &tables {
                let [count, sum, max] = table[ms % ROWS][id].each_ref().map(|it| u64::from(it.load(Relaxed)));
                if count >> 24 == (ms / ROWS) as u64 & 0xff {
                    all = [all[0] + (count & 0xff_ffff), all[1] + sum, all[2].max(max)];
                }
            }
            if all[0] > 0 { writeln!(text, "{} {name} {} {} {}", ms - first, all[0], all[1], all[2]).unwrap(); }
        }
    }
    std::fs::create_dir_all(folder).unwrap();
    std::fs::write(format!("{folder}/{role}.{}", std::process::id()), text).unwrap();
}
#[macro_export]
macro_rules! trace {
    ($name:literal) => { $crate::trace!($name, 0) };
    ($name:literal, $value:expr) => { $crate::trace!($name, $value, $crate::trace::now_ns()) };
    ($name:literal, $value:expr, $at:expr) => {
        if $crate::trace::FOLDER.is_some() && $crate::trace::has_table() {
            static ID: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| $crate::trace::id($name));
            $crate::trace::add(*ID, $at as u64, $value as u32);
        }
    };
}
/// A temporary switch.
#[macro_export]
macro_rules! switch {
    ($name:literal) => {{
        static IT: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var($name).map_or(0, |it| it.parse().unwrap()));
        *IT
    }};
}
