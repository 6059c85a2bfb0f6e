//! Throw-away trace.
#![allow(missing_docs, unreachable_pub, dead_code)]
use std::io::Write;
use std::sync::LazyLock;
use zerocopy::IntoBytes;
static Q: LazyLock<Option<crossbeam_queue::ArrayQueue<[u64; 5]>>> = LazyLock::new(|| {
    let dir = std::env::var("ONCUE_TR").ok()?;
    std::thread::Builder::new().name("trace".into()).spawn(move || {
        let mut set = nix::sched::CpuSet::new();
        [0, 1, 31].into_iter().for_each(|c| set.set(c).unwrap());
        let _ = nix::sched::sched_setaffinity(nix::unistd::Pid::from_raw(0), &set);
        let mut f = std::io::BufWriter::with_capacity(1 << 20, std::fs::File::create(format!("{dir}/{}", std::process::id())).unwrap());
        loop {
            std::thread::sleep(std::time::Duration::from_millis(50));
            while let Some(e) = Q.as_ref().unwrap().pop() {
                f.write_all(e.as_bytes()).unwrap();
            }
            f.flush().unwrap();
        }
    }).unwrap();
    Some(crossbeam_queue::ArrayQueue::new(1 << 16))
});
thread_local!(static TH: u64 = match std::thread::current().name() { Some("store-log") => 1, Some(n) if n.starts_with("store-engine") => 2, Some("store-links") => 2, Some(n) if n.starts_with("store-") => 3, _ => 0 });
pub fn ev(k: &'static str, s: u64, x: u64, y: u64) {
    if let Some(q) = &*Q {
        let k = k.as_bytes();
        let _ = q.push([oncue::now().as_nanos(), k[0] as u64 | (k[1] as u64) << 8 | TH.with(|t| *t) << 16, s, x, y]);
    }
}
