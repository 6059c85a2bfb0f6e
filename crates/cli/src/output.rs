//! Where commands put their results.

use std::io::{IsTerminal, Write};
use std::path::Path;

use anyhow::{Context, Result};

/// A pipe gets just these bytes. A terminal gets a line end too.
pub(crate) fn print_exactly(bytes: &[u8]) -> Result<()> {
    let mut output = std::io::stdout();
    output.write_all(bytes)?;
    if output.is_terminal() {
        writeln!(output)?;
    }
    Ok(output.flush()?)
}

/// Writes a file that the user has named.
pub(crate) fn save(path: &Path, text: String) -> Result<()> {
    oncue_files::create(path)
        .and_then(|mut file| file.write_all(text.as_bytes()))
        .with_context(|| format!("cannot write {}; name another", path.display()))
}
