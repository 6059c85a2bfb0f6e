//! The whole example, as its own processes. A loaded machine may stop any of them for long, so the
//! pages are given long: the README's command is the one with the real deadline.

use std::process::Command;

use oncue_testing::{Need, require};

/// The show fails by itself if a page has a hole or a wrong answer, or a leaf does not drain.
/// Returns what it logged.
fn run(flags: &[&str]) -> String {
    let mut show = Command::new(env!("CARGO_BIN_EXE_lanternway"));
    let show = show.args(["--pages=2000", "--calls=30", "--deadline-ms=20000"]).args(flags);
    let output = show.output().unwrap();
    let [printed, logged] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    assert!(output.status.success() && printed.contains("all 2000"), "{printed}{logged}");
    for method in ["lanternway.Posts/Recent", "lanternway.Ranker/Best", "profiles/get"] {
        let is_traced = |line: &str| line.contains("  view > ") && line.contains(method);
        assert!(printed.lines().any(is_traced), "{printed}");
    }
    let searches = printed.lines().find(|line| line.starts_with("Searches")).unwrap();
    let steps = Vec::from_iter(searches.split([' ', '.']).flat_map(str::parse::<u64>));
    assert!(steps[0] < steps[1] / 2, "{searches}");
    logged
}

#[test]
fn lanternway_builds_whole_pages_and_logs_nothing_while_its_leaves_come_and_go() {
    assert_eq!(run(&[]), "");
}

/// On a busy disk etcd can be slow, and a warning of that is true.
#[test]
fn lanternway_does_the_same_with_its_names_in_etcd() {
    if require(Need::Etcd) {
        run(&["--etcd"]);
    }
}
