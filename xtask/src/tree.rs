//! The repository's own files.

use std::fs;
use std::path::{Path, PathBuf};

pub(crate) fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("xtask is in the workspace")
}

/// Those under `folder` that have this extension, apart from what builds and tools have made.
pub(crate) fn files(folder: &Path, extension: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().map(Result::unwrap);
    let is_ours = |name: &str| name != "target" && !name.starts_with('.');
    let entries = entries.filter(|entry| entry.file_name().to_str().is_some_and(is_ours));
    entries
        .map(|entry| entry.path())
        .flat_map(|path| if path.is_dir() { files(&path, extension) } else { vec![path] })
        .filter(|path| path.extension().is_some_and(|it| it == extension))
        .collect()
}
