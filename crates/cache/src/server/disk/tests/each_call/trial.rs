//! Runs one piece of work once for each of its file calls and each fault.

use std::collections::HashSet;
use std::hash::BuildHasher;
use std::process::Stdio;

use nix::errno::Errno;
use rand::prelude::*;
use xxhash_rust::xxh3::Xxh3Builder;

use super::super::*;
use super::life::{Life, acknowledged, data_of, start};
use super::platter::{Cut, Image, Platter};
use super::tracer::{Call, Fault, Kind, begin, stay_on_this_cpu, trace};
use super::verdict::{Verdict, is_marked_bad, judge};

/// Tell the child where its machine is, and that it has been restarted.
const MACHINE: &str = "ONCUE_TRACED_MACHINE";
const RESTARTED: &str = "ONCUE_TRACED_RESTART";
const NO_LOSS: Cut = Cut { names: 1.0, sectors: 1.0 };
const CUTS: [Cut; 5] = [
    NO_LOSS,
    Cut { names: 0.0, sectors: 0.0 },
    Cut { names: 0.0, sectors: 1.0 },
    Cut { names: 1.0, sectors: 0.0 },
    Cut { names: 0.5, sectors: 0.5 },
];

pub(super) fn scratch() -> TempDir {
    tempfile::tempdir_in("/dev/shm").unwrap()
}

fn unpack(image: &Image, folder: &Path) {
    for (name, bytes) in image {
        match bytes {
            Some(bytes) => fs::write(folder.join(name), bytes).unwrap(),
            None => fs::create_dir_all(folder.join(name)).unwrap(),
        }
    }
}

pub(super) struct Trial {
    /// Is given the data folder and the memory folder.
    pub(super) prepare: fn(&Path, &Path),
    /// What is tested after a start. Without it, the start itself is.
    pub(super) work: Option<fn(&Life)>,
    pub(super) expected: Verdict,
}

impl Trial {
    pub(super) fn run(&self) {
        if let Some(machine) = std::env::var_os(MACHINE) {
            return self.live(Path::new(&machine));
        }
        stay_on_this_cpu();
        let (first, mut random) = (scratch(), StdRng::seed_from_u64(0));
        (self.prepare)(&first.path().join("data"), first.path());
        let first = Platter::of(first.path()).after(NO_LOSS, &mut random);
        let (judged, hasher, failures) = Default::default();
        let mut search = Search { trial: self, first, random, judged, hasher, failures };
        let calls = search.run(None);
        assert!(calls.iter().any(|call| call.kind == Kind::Flush), "nothing was traced");
        for (number, call) in calls.iter().enumerate() {
            let is_read = matches!(call.kind, Kind::Read | Kind::Look);
            let shortage = if is_read { Errno::ENOMEM } else { Errno::ENOSPC };
            let kill = (!is_read && call.kind != Kind::Open).then_some(Fault::Kill);
            for fault in [Errno::EIO, shortage].map(Fault::Error).into_iter().chain(kill) {
                search.run(Some((number, fault)));
            }
        }
        println!("{} calls, and {} images", calls.len(), search.judged.len());
        assert!(search.failures.is_empty(), "{}", search.failures.join("\n"));
    }

    fn allows(&self, verdict: &Verdict, may_be_bad: bool) -> bool {
        *verdict == self.expected || may_be_bad && *verdict == Verdict::SeenBad
    }

    /// The child's part.
    fn live(&self, machine: &Path) {
        let work = self.work.filter(|_| std::env::var_os(RESTARTED).is_none());
        if work.is_none() {
            begin();
        }
        let Ok(disk) = start(&machine.join("data"), machine) else { std::process::exit(1) };
        let life = Life { disk, memory: machine.into() };
        if self.expected == Verdict::Whole && !is_marked_bad(&life.disk) {
            if let Some(work) = work {
                // The third lands on flushed filler, with the stamp open.
                (0..3).for_each(|_| life.append());
                begin();
                work(&life);
            }
            life.append();
        }
    }
}

struct Search<'a> {
    trial: &'a Trial,
    first: Image,
    random: StdRng,
    judged: HashSet<u64>,
    hasher: Xxh3Builder,
    failures: Vec<String>,
}

impl Search<'_> {
    /// Returns the calls of the work. Without a fault, the power is cut at each of them. With one,
    /// it is cut when the process has ended, and again after a restart.
    fn run(&mut self, fault: Option<(usize, Fault)>) -> Vec<Call> {
        let machine = scratch();
        let (machine, folder) = (machine.path(), machine.path().join("data"));
        unpack(&self.first, machine);
        let (mut platter, mut calls) = (Platter::of(&folder), Vec::<Call>::new());
        let (mut has_begun, mut struck) = (false, None);
        for is_restart in [false, true] {
            let code = trace(&mut child(machine, is_restart), &folder, |call| {
                // Filler is written page by page, and three of those stand for the rest.
                let is_more =
                    call.kind == Kind::Write && calls.ends_with(&[0; 3].map(|_| call.clone()));
                let counts = !is_restart && !is_more;
                if !std::mem::replace(&mut has_begun, true) {
                    platter = Platter::of(&folder);
                }
                let now = fault.filter(|it| counts && it.0 == calls.len()).map(|it| it.1);
                calls.extend(counts.then(|| call.clone()));
                if counts && fault.is_none() {
                    let when = format!("before call {}, {call:?}", calls.len() - 1);
                    self.cut_power(&mut platter, acknowledged(machine), &when, false);
                }
                match (call.kind, now) {
                    (Kind::Flush, None) => platter.flush(&call.handle),
                    (Kind::Flush, Some(Fault::Error(Errno::EIO))) => {
                        platter.fail_flush(&call.handle)
                    }
                    _ => {}
                }
                now.inspect(|&fault| struck = Some((call.kind, fault, call.path.clone())))
            });
            let when = format!("after {fault:?} at {struck:?}, restarted {is_restart}");
            if (is_restart || fault.is_none()) && code != Some(0) {
                self.failures.push(format!("exit with {code:?} {when}"));
            }
            // That is how a bad sector shows.
            let may_be_bad = matches!(struck, Some((Kind::Read, Fault::Error(Errno::EIO), _)));
            self.cut_power(&mut platter, acknowledged(machine), &when, may_be_bad);
            // Only these leave something unflushed that the next start could come to rely on.
            if !matches!(struck, Some((Kind::Flush, ..) | (_, Fault::Kill, _))) {
                let verdict = judge(&folder, machine, acknowledged(machine));
                if !self.trial.allows(&verdict, may_be_bad) {
                    self.failures.push(format!("{verdict:?} {when}, with its proof"));
                }
                break;
            }
        }
        calls
    }

    fn cut_power(
        &mut self,
        platter: &mut Platter,
        acknowledged: u64,
        when: &str,
        may_be_bad: bool,
    ) {
        let judge = |image: &Image| {
            let machine = scratch();
            unpack(image, &machine.path().join("data"));
            judge(&machine.path().join("data"), machine.path(), acknowledged)
        };
        for cut in CUTS {
            let mut image = platter.after(cut, &mut self.random);
            if !self.judged.insert(self.hasher.hash_one((&image, acknowledged, may_be_bad))) {
                continue;
            }
            let verdict = judge(&image);
            if !self.trial.allows(&verdict, may_be_bad) {
                return self.failures.push(format!("{verdict:?} {when}, by {cut:?}"));
            }
            if acknowledged > 0 && !lose_end(&mut image, acknowledged) {
                return self
                    .failures
                    .push(format!("no file has the last write {when}, by {cut:?}"));
            }
            if acknowledged > 0 && verdict == Verdict::Whole && judge(&image) == Verdict::Short {
                return self.failures.push(format!("a lost end is missed {when}, by {cut:?}"));
            }
        }
    }
}

/// Cuts each file off within this entry. Returns whether any had it.
fn lose_end(image: &mut Image, index: u64) -> bool {
    let word = &data_of(index)[..16];
    let cut = |bytes: &mut Vec<u8>| memchr::memmem::find(bytes, word).map(|at| bytes.truncate(at));
    image.values_mut().flatten().filter_map(cut).count() > 0
}

/// This very test. A shell holds it back until it is traced, so that none of its threads is missed.
fn child(machine: &Path, is_restart: bool) -> Command {
    let mut command = Command::new("sh");
    command.args(["-c", r#"read _; exec "$@""#, "sh"]).arg(std::env::current_exe().unwrap());
    command.args(["--exact", std::thread::current().name().unwrap()]).env(MACHINE, machine);
    command.envs(is_restart.then_some((RESTARTED, "1"))).env("RUST_BACKTRACE", "0");
    command.stdout(Stdio::null()).stderr(Stdio::null());
    command
}
