//! Runs the steps of a check, alone or side by side, and reports how each went.

use std::io::{Read, Seek};
use std::process::{Command, Stdio};
use std::time::Instant;

use anyhow::{Result, ensure};

/// A command, and what to do when it fails.
pub(crate) struct Step {
    name: &'static str,
    command: Command,
    advice: &'static str,
    /// Nothing else is worth running after it has failed.
    is_essential: bool,
}

impl Step {
    pub(crate) fn new(name: &'static str, command: Command, advice: &'static str) -> Self {
        Self { name, command, advice, is_essential: false }
    }

    pub(crate) fn essential(self) -> Self {
        Self { is_essential: true, ..self }
    }

    /// Beside other steps its output is held back until it ends, so that none is mixed.
    fn run(mut self, variables: &Variables, is_alone: bool) -> Ended {
        let Self { name, advice, is_essential, .. } = self;
        eprintln!("[{name}] {}", crate::describe(&self.command));
        self.command.envs(variables.iter().cloned()).stdin(Stdio::null());
        let started = Instant::now();
        let result = if is_alone {
            self.command.status().map(|status| (status.success(), String::new()))
        } else {
            capture(&mut self.command)
        };
        let (has_passed, output) = result.unwrap_or_else(|error| (false, format!("{error}\n")));
        let seconds = started.elapsed().as_secs();
        let ended = Ended { name, advice, is_essential, has_passed, seconds, output };
        eprintln!("{}[{name}] {} in {seconds} s", ended.output, ended.verdict());
        ended
    }
}

fn capture(command: &mut Command) -> std::io::Result<(bool, String)> {
    let (mut file, mut output) = (tempfile::tempfile()?, Vec::new());
    let status = command.stdout(file.try_clone()?).stderr(file.try_clone()?).status()?;
    file.rewind()?;
    file.read_to_end(&mut output)?;
    Ok((status.success(), String::from_utf8_lossy(&output).into()))
}

struct Ended {
    name: &'static str,
    advice: &'static str,
    is_essential: bool,
    has_passed: bool,
    seconds: u64,
    output: String,
}

impl Ended {
    fn verdict(&self) -> &str {
        if self.has_passed { "passed" } else { "FAILED" }
    }

    fn ends_the_check(&self) -> bool {
        self.is_essential && !self.has_passed
    }
}

/// What every step has in its environment.
pub(crate) type Variables = [(&'static str, String)];

/// Runs the `lanes` side by side, each step of one after the last, and then each step of `alone`
/// with the machine to itself. It goes on after a failure, so that one run shows them all.
pub(crate) fn run(lanes: Vec<Vec<Step>>, alone: Vec<Step>, variables: &Variables) -> Result<()> {
    let mut ended = side_by_side(lanes, variables);
    for step in alone {
        if ended.iter().any(Ended::ends_the_check) {
            break;
        }
        // The gigabytes that builds have written would hold up the flushes of the first tests.
        nix::unistd::sync();
        ended.push(step.run(variables, true));
    }

    let failed = Vec::from_iter(ended.iter().filter(|step| !step.has_passed));
    // Once more, since logs are often cut to their end.
    failed.iter().for_each(|step| eprint!("{}", step.output));
    ended.iter().for_each(|it| eprintln!("{:>5} s  {}  {}", it.seconds, it.verdict(), it.name));
    let advice = String::from_iter(failed.iter().map(|it| format!("\n{}: {}", it.name, it.advice)));
    ensure!(failed.is_empty(), "these steps failed:{advice}");
    Ok(())
}

fn side_by_side(lanes: Vec<Vec<Step>>, variables: &Variables) -> Vec<Ended> {
    // Twice a fair share, since lanes end at different times and no build always fills its cores.
    let jobs = (2 * crate::cores() / lanes.len().max(2)).max(1).to_string();
    let jobs = ("CARGO_BUILD_JOBS", std::env::var("CARGO_BUILD_JOBS").unwrap_or(jobs));
    let variables = [variables, &[jobs]].concat();
    let run_lane = |lane: Vec<Step>| {
        let mut ended = Vec::new();
        for step in lane {
            if ended.last().is_some_and(Ended::ends_the_check) {
                break;
            }
            ended.push(step.run(&variables, false));
        }
        ended
    };
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(lanes.into_iter().map(|lane| scope.spawn(|| run_lane(lane))));
        threads.into_iter().flat_map(|thread| thread.join().expect("no lane panics")).collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shell(name: &'static str, script: &str) -> Step {
        let mut command = Command::new("sh");
        command.args(["-c", &format!("cd \"$FOLDER\" && {script}")]);
        Step::new(name, command, "advice")
    }

    /// Returns the complaint, and what the steps wrote in the file `log`.
    fn try_out(lanes: Vec<Vec<Step>>, alone: Vec<Step>) -> (Option<String>, String) {
        let folder = tempfile::tempdir().unwrap();
        let result = run(lanes, alone, &[("FOLDER", folder.path().display().to_string())]);
        let log = std::fs::read_to_string(folder.path().join("log")).unwrap_or_default();
        (result.err().map(|error| error.to_string()), log)
    }

    #[test]
    fn lanes_run_side_by_side_and_end_before_a_step_that_runs_alone() {
        let waits = shell("waits", "timeout 120 sh -c 'until test -s log; do sleep 0.1; done'");
        let lanes = vec![vec![waits, shell("b", "echo b >>log")], vec![shell("a", "echo a >>log")]];
        assert_eq!(try_out(lanes, vec![shell("c", "echo c >>log")]), (None, "a\nb\nc\n".into()));
    }

    #[test]
    fn every_failure_fails_the_check_and_only_an_essential_one_ends_it() {
        let last = || shell("last", "echo last >>log");
        let absent = Step::new("absent", Command::new("/no/such/program"), "advice");
        let lanes = vec![vec![shell("one", "false"), last()], vec![absent]];
        let complaint = "these steps failed:\none: advice\nabsent: advice\ntwo: advice";
        let expected = (Some(complaint.into()), "last\nlast\n".into());
        assert_eq!(try_out(lanes, vec![shell("two", "false"), last()]), expected);

        let lanes = vec![vec![shell("build", "false").essential(), last()]];
        let expected = (Some("these steps failed:\nbuild: advice".into()), String::new());
        assert_eq!(try_out(lanes, vec![last()]), expected);
    }
}
