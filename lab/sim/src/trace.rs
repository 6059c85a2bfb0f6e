//! Trial: the stages of calls.
#![allow(missing_docs)]
use std::io::Write;
use std::sync::{LazyLock, Mutex};
pub static ON: LazyLock<Option<String>> = LazyLock::new(|| std::env::var("TRACE").ok());
static EVENTS: Mutex<Vec<(u64, &'static str, u64, u64, u64)>> = Mutex::new(Vec::new());
pub fn id(payload: &[u8], is_write: bool) -> u64 {
    if ON.is_none() { return 0 }
    let hash = xxhash_rust::xxh3::xxh3_64(&payload[..payload.len().min(96)]);
    if is_write || hash % 256 == 0 { hash } else { 0 }
}
pub fn note(id: u64, stage: &'static str, ns: u64, a: u64, b: u64) {
    if id != 0 && ON.is_some() { EVENTS.lock().unwrap().push((id, stage, ns, a, b)); }
}
pub fn dump() {
    let Some(path) = &*ON else { return };
    let mut file = std::io::BufWriter::new(std::fs::File::create(path).unwrap());
    for (id, stage, ns, a, b) in EVENTS.lock().unwrap().drain(..) { writeln!(file, "{id} {stage} {ns} {a} {b}").unwrap(); }
}
