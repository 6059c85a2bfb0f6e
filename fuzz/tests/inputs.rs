//! Every input that was kept runs again, as an ordinary test.

use std::fs;
use std::path::Path;

use oncue_fuzz::TARGETS;

/// One target starts `tar` on its first run. Until that child runs, it shares the locks of every
/// thread's open logs, so no other target may have begun.
fn unpack_first() {
    let (_, target) = TARGETS.iter().find(|(name, _)| *name == "folder").unwrap();
    target(&[]);
}

#[test]
fn every_kept_input_passes() {
    unpack_first();
    let inputs = Path::new(env!("CARGO_MANIFEST_DIR")).join("inputs");
    assert_eq!(fs::read_dir(&inputs).unwrap().count(), TARGETS.len(), "one folder a target");
    std::thread::scope(|scope| {
        for (name, target) in TARGETS {
            let files = fs::read_dir(inputs.join(name)).expect("a target has kept inputs");
            scope.spawn(move || {
                for path in files.map(|file| file.unwrap().path()) {
                    let input = fs::read(&path).unwrap();
                    let passed = std::panic::catch_unwind(|| target(&input)).is_ok();
                    assert!(passed, "{} failed; see above", path.display());
                }
            });
        }
    });
}

#[test]
fn every_corpus_passes() {
    unpack_first();
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus");
    std::thread::scope(|scope| {
        for (name, target) in TARGETS {
            let corpus = fs::read_to_string(folder.join(format!("{name}.hex")))
                .unwrap_or_else(|_| panic!("run `cargo xtask fuzz {name}`, and then with --keep"));
            scope.spawn(move || {
                for (number, line) in (1..).zip(corpus.lines()) {
                    let input = hex::decode(line).unwrap();
                    let passed = std::panic::catch_unwind(|| target(&input)).is_ok();
                    assert!(passed, "line {number} of {name}.hex failed; see above");
                }
            });
        }
    });
}
