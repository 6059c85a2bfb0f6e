//! Throw-away trace.
#![allow(missing_docs, unreachable_pub, dead_code)]
use std::io::Write;
use std::sync::LazyLock;
type Event = (u64, &'static str, u64, u64, u64, u8);
static Q: LazyLock<Option<crossbeam_queue::ArrayQueue<Event>>> = LazyLock::new(|| {
    let dir = std::env::var("ONCUE_TR").ok()?;
    std::thread::spawn(move || {
        let mut set = nix::sched::CpuSet::new();
        (0..3).for_each(|c| set.set(c).unwrap());
        let _ = nix::sched::sched_setaffinity(nix::unistd::Pid::from_raw(0), &set);
        let _ = rustix::process::nice(19);
        let mut f = std::io::BufWriter::new(std::fs::File::create(format!("{dir}/{}", std::process::id())).unwrap());
        loop {
            std::thread::sleep(std::time::Duration::from_millis(200));
            while let Some((t, k, s, x, y, th)) = Q.as_ref().unwrap().pop() {
                writeln!(f, "{t} {k} {s} {x} {y} {th}").unwrap();
            }
            f.flush().unwrap();
        }
    });
    Some(crossbeam_queue::ArrayQueue::new(1 << 17))
});
thread_local!(pub static AT: std::cell::Cell<u64> = const { std::cell::Cell::new(0) });
thread_local!(static TH: u8 = match std::thread::current().name() { Some("store-log") => 1, Some(n) if n.starts_with("store-engine") => 2, Some("store-links") => 2, Some(n) if n.starts_with("store-") => 3, _ => 0 });
pub fn ev(k: &'static str, s: u64, x: u64, y: u64) {
    static GAPS: LazyLock<bool> = LazyLock::new(|| std::env::var("ONCUE_GAPS").is_ok());
    if let Some(q) = &*Q && *GAPS == k.as_bytes()[0].is_ascii_uppercase() {
        let _ = q.push((oncue::now().as_nanos(), k, s, x, y, TH.with(|t| *t)));
    }
}
pub struct D(pub &'static str, pub u64);
pub fn d(k: &'static str) -> D { D(k, oncue::now().as_nanos()) }
impl Drop for D { fn drop(&mut self) { let t = oncue::now().as_nanos().saturating_sub(self.1); if t > 3_000_000 { ev(self.0, 0, t, 0) } } }
pub fn name(s: String) -> &'static str { Box::leak(s.chars().filter(|c| c.is_alphabetic()).take(14).collect::<String>().into_boxed_str()) }
#[macro_export]
macro_rules! knob { ($n:literal, $d:expr) => {{ static K: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var($n).map_or($d, |v| v.parse().unwrap())); *K }}; }
