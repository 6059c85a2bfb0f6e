//! Lints the Python outside the tests, and checks its types.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use oncue_testing::{Need, PYTHON, PYTHON_PATH, require};

use crate::run_checked;
use crate::tree::{files, root};

/// Fault tests and measurements that were written without annotations. Add nothing to these.
const UNANNOTATED: [&str; 7] = [
    "interop/src/bin/interop/client.py",
    "lab/faults/blackbox",
    "lab/fleet/machines.py",
    "lab/fleet/meeting.py",
    "lab/fleet/scale.py",
    "lab/peers/beside_memcached/run.py",
    "lab/peers/hit_ratio.py",
];

fn is_checked(path: &Path) -> bool {
    let is_generated = |name: &str| name.ends_with("_pb2.py") || name.ends_with("_pb2_grpc.py");
    !path.iter().any(|part| part == "tests")
        && !path.to_str().is_some_and(is_generated)
        && !UNANNOTATED.iter().any(|old| path.starts_with(old))
}

pub(crate) fn run() -> Result<()> {
    if !require(Need::PythonLints) {
        return Ok(());
    }
    let within = |path: PathBuf| Some(path.strip_prefix(root()).ok()?.to_path_buf());
    let paths = files(root(), "py").into_iter().filter_map(within);
    let paths = Vec::from_iter(paths.filter(|path| is_checked(path)));
    eprintln!("checking {paths:?}");
    for path in paths {
        let mut lint = Command::new(Path::new(PYTHON_PATH).join("bin/ruff"));
        lint.args(["check", "--quiet", "--no-cache", "--isolated", "--select=E4,E7,E9,F,B"]);
        run_checked(lint.arg(&path).current_dir(root()), "mend the warnings above")?;

        // One at a time, since scripts in different folders may have the same name.
        let mut types = Command::new(PYTHON);
        types.args(["-m", "mypy", "--cache-dir=target/mypy", "--ignore-missing-imports"]);
        types.args(["--disallow-untyped-defs", "--follow-imports=silent"]).arg(&path);
        types.env("PYTHONPATH", PYTHON_PATH).current_dir(root());
        run_checked(&mut types, "mend the types above")?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_python_is_checked_wherever_it_is_but_among_tests() {
        for path in ["deploy/check.py", "examples/python/server.py", "lab/fleet/new.py"] {
            assert!(is_checked(path.as_ref()), "{path}");
        }
        for path in ["crates/cli/tests/a.py", "lab/faults/blackbox/run.py", "examples/a_pb2.py"] {
            assert!(!is_checked(path.as_ref()), "{path}");
        }
    }
}
