//! The product stands without the lab, its server has layers, and no test is left out.

#[path = "../src/tree.rs"]
mod tree;

use std::collections::BTreeMap;
use std::process::Command;

use tree::{files, root};

#[test]
fn no_product_crate_needs_the_lab_but_through_its_feature() {
    let folders = std::fs::read_dir(root().join("crates")).unwrap();
    for manifest in folders.map(|entry| entry.unwrap().path().join("Cargo.toml")) {
        let is_command = manifest.ends_with("cli/Cargo.toml");
        let mut tree = Command::new(env!("CARGO"));
        tree.args(["tree", "--edges", "no-dev", "--manifest-path"]).arg(&manifest);
        tree.arg(if is_command { "--no-default-features" } else { "--all-features" });
        let output = tree.output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let (tree, lab) = (String::from_utf8(output.stdout).unwrap(), root().join("lab"));
        assert!(!tree.contains(lab.to_str().unwrap()), "{} needs lab/", manifest.display());
    }
}

#[test]
fn every_test_is_either_quick_or_slow() {
    let [path] = &*files(&root().join(".config"), "toml") else { panic!("name nextest's file") };
    let config: toml::Table = std::fs::read_to_string(path).unwrap().parse().unwrap();
    let filter = |name: &str| config["profile"][name]["default-filter"].as_str().unwrap();
    assert_eq!(filter("quick"), format!("not ({})", filter("slow")));
}

/// A seed under any other name would never run.
#[test]
fn every_seed_that_has_failed_names_a_test() {
    let paths = ["crates", "lab"].map(|folder| files(&root().join(folder), "rs")).concat();
    let code = String::from_iter(paths.iter().map(|path| std::fs::read_to_string(path).unwrap()));
    for (test, _) in oncue_testing::failed_seeds() {
        assert!(code.contains(&format!("fn {test}()")), "rename {test} in failed_seeds.txt");
    }
}

/// Then a newcomer can read them in some order. A folder counts as its `mod.rs`.
#[test]
fn the_modules_of_the_stores_server_and_client_import_each_other_in_no_circle() {
    for folder in ["server", "server/disk", "client"] {
        expect_no_circle(&format!("crates/cache/src/{folder}"));
    }
}

fn expect_no_circle(folder: &str) {
    let imports_of = |path: std::path::PathBuf| {
        let file = if path.is_dir() { path.join("mod.rs") } else { path.clone() };
        let text = std::fs::read_to_string(file).unwrap();
        let lines = text.lines().filter_map(|line| line.strip_prefix("use super::"));
        let words = lines.flat_map(|line| line.split("::").take(1).flat_map(|it| it.split(',')));
        let names = words.map(|word| word.trim_matches(['{', '}', ' ', ';']).to_owned());
        (path.file_stem().unwrap().display().to_string(), Vec::from_iter(names))
    };
    let paths = std::fs::read_dir(root().join(folder)).unwrap();
    let mut left = BTreeMap::from_iter(paths.map(|entry| imports_of(entry.unwrap().path())));
    left.remove("tests");
    for (module, imports) in &left {
        assert!(imports.iter().all(|it| left.contains_key(it)), "{module} imports from its parent");
    }
    let is_leaf =
        |left: &BTreeMap<_, _>, imports: &[_]| !imports.iter().any(|it| left.contains_key(it));
    while let Some(leaf) = left.iter().find(|it| is_leaf(&left, it.1)).map(|it| it.0.clone()) {
        left.remove(&leaf);
    }
    assert!(left.is_empty(), "there is a circle among {:?}", left.keys());
}
