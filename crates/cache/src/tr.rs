#![allow(missing_docs, unreachable_pub, dead_code)]
use std::{cell::RefCell, io::Write};
use zerocopy::IntoBytes;
thread_local!(static F: RefCell<Option<std::io::BufWriter<std::fs::File>>> = RefCell::new(std::env::var("ONCUE_TR").ok().map(|dir| {
    let name = format!("{dir}/{}.{}.{}", std::process::id(), nix::unistd::gettid(), std::thread::current().name().unwrap_or("x"));
    std::io::BufWriter::with_capacity(8000, std::fs::File::create(name).unwrap())
})));
pub fn ns() -> u64 { oncue::now().as_nanos() }
pub fn ev(k: &'static str, s: u64, x: u64, y: u64) {
    let k = k.as_bytes();
    _ = F.try_with(|f| if let Some(f) = &mut *f.borrow_mut() { _ = f.write_all([ns(), k[0] as u64 | (k[1] as u64) << 8, s, x, y].as_bytes()); });
}
