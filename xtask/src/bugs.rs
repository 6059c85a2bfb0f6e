//! The tests that show open bugs, and so are expected to fail.
//!
//! Each has `#[ignore = "known bug: NAME"]`, where `journal/bugs/NAME.md` is the bug's page. If it
//! shows its bug only in some runs, or only on quiet CPUs, it has `known bug, at times: NAME`.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use oncue_testing::SKIP_LOG_VARIABLE;

use crate::tree::{files, root};

/// One test of an open bug.
#[derive(Debug, PartialEq)]
struct Known {
    bug: String,
    test: String,
    /// It fails in every run, on any machine.
    is_certain: bool,
}

fn marked_in(source: &str) -> Vec<Known> {
    let known = |rest: &str| {
        let (mark, rest) = rest.split_once("\"]")?;
        let (kind, bug) = mark.split_once(": ")?;
        let (test, _) = rest.split_once("fn ")?.1.split_once('(')?;
        Some(Known { bug: bug.into(), test: test.into(), is_certain: kind != ", at times" })
    };
    let marks = source.split("#[ignore = \"known bug").skip(1);
    marks.map(|rest| known(rest).expect("a mark names its bug, and stands before a test")).collect()
}

fn all() -> Vec<Known> {
    let paths =
        ["crates", "examples", "fuzz", "lab"].map(|it| files(&root().join(it), "rs")).concat();
    let read = |path| std::fs::read_to_string(path).expect("the source is readable");
    let mut all = Vec::from_iter(paths.into_iter().flat_map(|path| marked_in(&read(path))));
    all.sort_by(|one, other| (&one.bug, &one.test).cmp(&(&other.bug, &other.test)));
    all
}

#[derive(Debug, PartialEq)]
enum Verdict {
    Shown,
    Skipped,
    Passed,
}

/// Runs the tests, so many at a time, and returns nextest's report.
fn try_out(tests: &[&str], threads: usize, skip_log: &Path) -> Result<String> {
    if tests.is_empty() {
        return Ok(String::new());
    }
    let mut run = crate::tools::nextest("default")?;
    run.args(["--run-ignored=only", "--status-level=pass", "--color=never"]);
    run.arg(format!("--test-threads={threads}"));
    let output = run.args(tests).env(SKIP_LOG_VARIABLE, skip_log).output();
    Ok(String::from_utf8_lossy(&output.context("cannot run nextest")?.stderr).into())
}

fn verdict(test: &str, report: &str, skipped: &str) -> Result<Verdict> {
    let lines = report.lines().filter(|line| line.rsplit([' ', ':']).next() == Some(test));
    let mut verdicts = lines.filter_map(|line| match line.split_whitespace().next()? {
        "PASS" | "LEAK" if skipped.contains(test) => Some(Verdict::Skipped),
        "PASS" | "LEAK" => Some(Verdict::Passed),
        "FAIL" | "SIGABRT" => Some(Verdict::Shown),
        _ => None,
    });
    verdicts.next().with_context(|| format!("{report}\n{test} did not run to its end"))
}

/// Lists the open bugs, and fails if a test that is certain to show one no longer does. The others
/// are run only if asked for, and decide nothing.
pub(crate) fn run(runs_all: bool) -> Result<()> {
    let (all, skip_log) = (all(), tempfile::NamedTempFile::new()?);
    let names = |is_certain| {
        Vec::from_iter(all.iter().filter(|it| it.is_certain == is_certain).map(|it| &*it.test))
    };
    // Half of the cores stay idle, so that a test fails for its bug and not for its neighbours.
    let together = try_out(&names(true), crate::cores().div_ceil(2), skip_log.path())?;
    // A neighbour could also hide a bug, so only a test that passes alone shows that one is mended.
    let mut alone = names(true);
    alone.retain(|test| verdict(test, &together, "").is_ok_and(|it| it == Verdict::Passed));
    alone.extend(names(false).into_iter().filter(|_| runs_all));
    let report = try_out(&alone, 1, skip_log.path())? + &together;
    let skipped = std::fs::read_to_string(skip_log)?;
    let mut mended = Vec::new();
    for Known { bug, test, is_certain } in all {
        let is_due = is_certain || runs_all;
        let verdict = is_due.then(|| verdict(&test, &report, &skipped)).transpose()?;
        let said = match verdict {
            None => "is left to `cargo xtask bugs --all`",
            Some(Verdict::Shown) => "fails, as expected",
            Some(Verdict::Skipped) => "cannot run here",
            Some(Verdict::Passed) => "passes",
        };
        eprintln!("known bug {bug}: {test} {said}");
        mended.extend((is_certain && verdict == Some(Verdict::Passed)).then_some(test));
    }
    let advice = "take away their marks, and their bugs from docs/known-issues.md";
    ensure!(mended.is_empty(), "{} now pass; {advice}", mended.join(" and "));
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn read(page: &str) -> String {
        std::fs::read_to_string(root().join(page)).unwrap()
    }

    fn bugs_linked_from(text: &str) -> Vec<&str> {
        let links = text.split("journal/bugs/").skip(1);
        links.filter_map(|rest| Some(rest.split_once(".md)")?.0)).collect()
    }

    #[test]
    fn both_marks_are_found_with_their_tests() {
        let source = r#"
            #[ignore = "takes minutes"] fn slow() {}
            #[ignore = "known bug: leak"] #[tokio::test] async fn nothing_leaks() {}
            #[ignore = "known bug, at times: race"] fn nothing_races() {}"#;
        let known = |bug: &str, test: &str, is_certain| Known {
            bug: bug.into(),
            test: test.into(),
            is_certain,
        };
        let expected =
            [known("leak", "nothing_leaks", true), known("race", "nothing_races", false)];
        assert_eq!(marked_in(source), expected);
    }

    #[test]
    fn the_known_issues_are_the_bugs_that_have_marked_tests() {
        let issues = read("docs/known-issues.md");
        let (listed, all) = (bugs_linked_from(&issues), all());
        for Known { bug, test, .. } in &all {
            assert!(listed.contains(&&**bug), "link {bug} from docs/known-issues.md");
            assert!(issues.contains(&format!("`{test}`")), "name {test} in the known issues");
        }
        for bug in listed {
            assert!(all.iter().any(|known| known.bug == bug), "{bug} has no marked test");
        }
    }

    /// The text under a heading, up to the next of its level.
    fn section<'a>(page: &'a str, heading: &str) -> &'a str {
        let (_, rest) = page.split_once(&format!("\n## {heading}\n")).expect(heading);
        rest.split("\n## ").next().unwrap()
    }

    #[test]
    fn the_readme_names_each_open_loss_or_wrong_answer_and_folds_the_other_bugs() {
        let (readme, issues) = (read("README.md"), read("docs/known-issues.md"));
        let distinct = |text| BTreeSet::from_iter(bugs_linked_from(text));
        let wrong = distinct(section(&issues, "Can lose a write, run it twice or answer wrongly"));
        let (shown, folded) = readme.split_once("<details>").expect("the README has a folded list");
        assert_eq!(distinct(shown), wrong, "the README must link these bugs, and no other");
        let others = &distinct(&issues) - &wrong;
        assert_eq!(distinct(folded), others, "the README's folded list must link these bugs");
        let count = format!("<summary>{} other known issues", others.len());
        assert!(folded.contains(&count), "the README must say {count}");
    }
}
