//! The product stands without the lab, and the two halves of the tests leave none out.

#[path = "../src/tree.rs"]
mod tree;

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
