//! The documents point only at things that exist, and their indexes leave nothing out.

#[path = "../src/tree.rs"]
mod tree;

use std::fs;
use std::path::{Path, PathBuf};

use tree::{files, root};

fn read(path: impl AsRef<Path>) -> String {
    fs::read_to_string(root().join(path)).unwrap()
}

/// The headings of a page, as a link names them after its `#`.
fn anchors(page: &str) -> Vec<String> {
    let titles = page.lines().filter_map(|line| line.strip_prefix('#'));
    let is_kept = |letter: &char| letter.is_alphanumeric() || " -_".contains(*letter);
    let anchor = |title: &str| String::from_iter(title.chars().filter(is_kept));
    titles.map(|title| anchor(title).trim().to_lowercase().replace(' ', "-")).collect()
}

fn resolves(page: &Path, link: &str) -> bool {
    let (path, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if path.is_empty() { page.into() } else { page.with_file_name(path) };
    target.exists() && (anchor.is_empty() || anchors(&read(target)).contains(&anchor.into()))
}

#[test]
fn every_link_resolves() {
    let mut broken = Vec::new();
    for page in files(root(), "md") {
        for (link, _) in read(&page).split("](").skip(1).filter_map(|rest| rest.split_once(')')) {
            if !link.contains("://") && !resolves(&page, link) {
                broken.push(format!("{}: {link}", page.display()));
            }
        }
    }
    assert!(broken.is_empty(), "mend these links: {broken:#?}");
}

/// A test's name is a sentence, which sets it apart from a setting's. A last `*` stands for any
/// end.
#[test]
fn every_test_that_a_promise_names_exists() {
    let paths = ["crates", "examples", "fuzz", "lab"]
        .map(|folder| files(&root().join(folder), "rs"))
        .concat();
    let code = String::from_iter(paths.into_iter().map(read));
    let promises = read("docs/promises.md") + &read("journal/promise-tests.md");
    let is_name = |text: &&str| text.matches('_').count() >= 2 && !text.contains(' ');
    let mut names = Vec::from_iter(promises.split('`').skip(1).step_by(2).filter(is_name));
    assert!(names.len() > 50, "the page's form has changed, so change this test");
    names.retain(|name| match name.strip_suffix('*') {
        Some(start) => !code.contains(&format!("fn {start}")),
        None => !code.contains(&format!("fn {name}(")) && !code.contains(&format!("pub {name}:")),
    });
    assert!(names.is_empty(), "the promises name tests that are gone: {names:#?}");
}

#[test]
fn every_crate_and_page_is_in_its_index() {
    let indexes =
        [("crates", "ARCHITECTURE.md"), ("docs", "README.md"), ("journal", "journal/README.md")];
    for (folder, index) in indexes {
        let text = read(index);
        let paths = fs::read_dir(root().join(folder)).unwrap().map(|entry| entry.unwrap().path());
        let is_due = |path: &PathBuf| path.is_dir() || path.extension() == Some("md".as_ref());
        for path in paths.filter(is_due).filter(|path| !path.ends_with(index)) {
            let name = path.file_name().unwrap().display();
            let is_listed =
                ['`', ')', '#'].iter().any(|end| text.contains(&format!("{name}{end}")));
            assert!(is_listed, "add {folder}/{name} to {index}");
        }
    }
}
