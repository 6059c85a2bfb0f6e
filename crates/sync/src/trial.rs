//! Trial.
#![allow(unsafe_code, missing_docs, warnings)]
use std::cell::Cell;
use std::os::fd::AsRawFd;
use std::sync::LazyLock;
unsafe extern "C" { fn mmap(a: *mut u8, n: usize, p: i32, f: i32, fd: i32, o: i64) -> *mut u8; }
const SLOT: u64 = 50_000_000;
static VARS: LazyLock<Vec<u64>> = LazyLock::new(|| std::env::var("VARS").unwrap_or("0".into()).split(',').map(|it| it.parse().unwrap()).collect());
thread_local!(static ON: Cell<u64> = const { Cell::new(0) });
thread_local!(static END: Cell<u64> = const { Cell::new(0) });
thread_local!(static BASE: Cell<*mut u64> = const { Cell::new(std::ptr::null_mut()) });
thread_local!(static ROW: Cell<*mut u64> = const { Cell::new(std::ptr::null_mut()) });
const W: usize = 512;
const ROWS: usize = 2048;
pub fn begin(core: usize) {
    let Ok(dir) = std::env::var("AB") else { return };
    let file = std::fs::File::options().read(true).write(true).create(true).truncate(true).open(format!("{dir}/{}-{core}", std::process::id())).unwrap();
    file.set_len((8 * W * ROWS) as u64).unwrap();
    let p = unsafe { mmap(std::ptr::null_mut(), 8 * W * ROWS, 3, 1, file.as_raw_fd(), 0) };
    unsafe { std::ptr::write_bytes(p, 0, 8 * W * ROWS) };
    BASE.set(p.cast());
}
#[inline]
pub fn turn(now: u64) {
    if now >= END.get() {
        let slot = now / SLOT;
        END.set((slot + 1) * SLOT);
        ON.set(VARS[slot as usize % VARS.len()]);
        if !BASE.get().is_null() {
            ROW.set(unsafe { BASE.get().add(slot as usize % ROWS * W) });
            unsafe { *ROW.get() = slot };
        }
    }
}
#[inline]
pub fn on(bit: u64) -> bool { ON.get() & bit != 0 }
#[inline]
pub fn add(at: usize, n: u64) { if !ROW.get().is_null() { unsafe { *ROW.get().add(at) += n } } }
#[inline]
pub fn latency(ns: u64) { add(16 + (ns as usize / 16_000).min(W - 17), 1) }
