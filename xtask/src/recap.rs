//! Says again at the end why tests failed, since a log of the whole run is often cut to its tail.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

use anyhow::{Context, Result};

const TESTS_MAX: usize = 20;
const LINES_MAX: usize = 8;
const CHARACTERS_MAX: usize = 400;

/// The name and first words of each test that failed.
#[derive(Default)]
struct Recap {
    tests: Vec<Vec<String>>,
    is_reading: bool,
}

impl Recap {
    fn hear(&mut self, line: &str) {
        if line.starts_with("---- ") && line.ends_with(" ----") {
            self.is_reading = self.tests.len() < TESTS_MAX;
            self.tests.extend(self.is_reading.then(|| vec![line.to_string()]));
        } else if line == "failures:" || line == "stack backtrace:" {
            self.is_reading = false;
        } else if let Some(lines) = self.tests.last_mut().filter(|_| self.is_reading) {
            // What a test printed before its first panic says less than the panic.
            if is_panic(line) && !lines.iter().any(|it| is_panic(it)) {
                lines.truncate(1);
            }
            if !line.is_empty() && lines.len() <= LINES_MAX {
                lines.push(line.chars().take(CHARACTERS_MAX).collect());
            }
        }
    }
}

fn is_panic(line: &str) -> bool {
    line.starts_with("thread '") && line.contains(" panicked at ")
}

/// Runs a command with its output passed on, and returns whether it succeeded.
pub(crate) fn run(command: &mut Command) -> Result<bool> {
    let mut child = command.stdout(Stdio::piped()).spawn().context("cannot run cargo")?;
    let mut recap = Recap::default();
    for line in BufReader::new(child.stdout.take().context("it has no output")?).split(b'\n') {
        let line = line?;
        let line = String::from_utf8_lossy(&line);
        writeln!(std::io::stdout(), "{line}")?;
        recap.hear(&line);
    }
    let succeeded = child.wait()?.success();
    if !succeeded {
        recap.tests.iter().flatten().for_each(|line| eprintln!("{line}"));
    }
    Ok(succeeded)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_is_recalled_by_its_name_and_its_panic() {
        let chatter = "a line of a log\n".repeat(LINES_MAX * 2);
        let output = format!(
            "test a ... FAILED\n\nfailures:\n\n---- a stdout ----\n{chatter}\n\
             thread 'a' (7) panicked at a.rs:1:1:\nno\nstack backtrace:\n   0: here\n\n\
             ---- b stdout ----\nError: gone\n\nfailures:\n    a\n    b\n"
        );
        let mut recap = Recap::default();
        output.lines().for_each(|line| recap.hear(line));
        let a = vec!["---- a stdout ----", "thread 'a' (7) panicked at a.rs:1:1:", "no"];
        assert_eq!(recap.tests, [a, vec!["---- b stdout ----", "Error: gone"]]);
    }
}
