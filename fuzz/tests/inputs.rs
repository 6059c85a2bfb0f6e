//! Every input that was kept runs again, as an ordinary test.

use std::fs;
use std::path::Path;

use oncue_fuzz::TARGETS;

#[test]
fn every_kept_input_passes() {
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
