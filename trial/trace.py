#!/usr/bin/env python3
"""trace.py on|off, from a worktree's root. Every added line ends in `// TR`."""
import os, re, subprocess, sys
S = "crates/cache/src/"
for f in subprocess.run("grep -rl '// TR$' crates lab --include=*.rs", shell=True, capture_output=True, text=True).stdout.split():
    t = open(f).read(); open(f, "w").write(re.sub(r"(?m)^.*// TR\n", "", t))
if os.path.exists(S + "tr.rs"): os.remove(S + "tr.rs")
if sys.argv[1] == "off": sys.exit()
open(S + "tr.rs", "w").write('''#![allow(missing_docs, unreachable_pub, dead_code)]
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
''')
def add(f, anchor, line, after=False):
    L = open(S + f).read().split("\n"); hits = [i for i, l in enumerate(L) if anchor in l]
    if not hits: return print("no anchor:", f, anchor)
    L.insert(hits[0] + after, line + " // TR"); open(S + f, "w").write("\n".join(L))
add("lib.rs", "mod unique;", "mod tr;")
add("client/write/mod.rs", "self.handle(0, Input::Write(", 'self.tr("c0", 0);')
add("client/write/mod.rs", "impl ShardWriter {", 'fn tr(&self, k: &\'static str, y: u64) { crate::tr::ev(k, self.routes.header(self.shard, Default::default(), 0, Default::default()).shard_id.get(), self.owner.as_ref().map_or(0, |it| it.client as u64), y); }', True)
add("client/write/sending.rs", "fn send_write(", 'self.tr("c1", payload.len() as u64);', True)
add("client/write/sending.rs", "fn finish(", 'self.tr("c2", matches!(&input, Input::Answer(Answer::Done(..), ..)) as u64);', True)
add("server/answers.rs", "answers.map(|(waiter, answer)| {", 'if let Some((_, v)) = waiter.visit { crate::tr::ev("an", 0, v.arrived_at.as_nanos() as u64, 0); }', True)
add("server/driver.rs", "let due_at_ns = nanoseconds(", "let t0 = crate::tr::ns();")
add("server/driver.rs", "let due_at_ns = nanoseconds(", 'crate::tr::ev("tu", self.machines.iter().position(|it| std::ptr::eq(&**it, machine)).unwrap_or(0) as u64, crate::tr::ns() - t0, 0);', True)
add("../../store/src/lib.rs", "/// The most replicas", "#[doc(hidden)] #[macro_export] macro_rules! knob { ($n:literal, $d:expr) => {{ static K: std::sync::LazyLock<Vec<u64>> = std::sync::LazyLock::new(|| std::env::var($n).map_or(vec![$d], |v| v.split(',').map(|it| it.parse().unwrap()).collect())); if K.len() == 1 { K[0] } else { K[(std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 / 100) as usize % K.len()] } }}; }")
add("server/engine.rs", "Ok(attempt) => {", 'crate::tr::ev("s1", header.shard_id.get(), attempt.0.client as u64, arrived_at.as_nanos() as u64);', True)
add("server/links.rs", "Heard::Frame { payload, arrived_at } => {", 'crate::tr::ev("fr", 0, payload.len() as u64, arrived_at.as_nanos() as u64);', True)
add("server/links.rs", "fn send_note(", 'crate::tr::ev("sn", 0, message.len() as u64, 0);', True)
add("server/links.rs", "fn call(", 'crate::tr::ev("sc", Arc::as_ptr(self.call_ends) as u64, message.len() as u64, token);', True)
add("server/links.rs", "fn finish(", 'crate::tr::ev("se", self as *const Self as u64, 0, token);', True)
add("server/outlets.rs", "fn save(&mut self", 'if let Some(e) = save.entries.last() { crate::tr::ev("sv", self.shared.slot(slot).id, e.index, save.entries.len() as u64); }', True)
W = "server/workers.rs"
add(W, "self.insist(write).map(", '{ static US: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var("FAKE").map_or(0, |v| v.parse().unwrap())); if *US > 0 { thread::sleep(Duration::from_micros(*US)) } }')
add(W, "let (has_batch, mut took)", 'let tr = |k| by_id.clone().for_each(|(id, s)| if let Some(e) = s.entries.last() { crate::tr::ev(k, id, e.index, 0) }); tr("l0"); let t0 = crate::tr::ns();', True)
add(W, "timed(&|| self.disk.save(", 'crate::tr::ev("yl", 0, t0, 0); tr("l1");', True)
add(W, "timed(&|| self.disk.secure_end())", 'let t0 = crate::tr::ns();')
add(W, "timed(&|| self.disk.secure_end())", 'crate::tr::ev("ys", 0, t0, 0);', True)
