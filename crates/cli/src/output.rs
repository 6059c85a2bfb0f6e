//! Where commands put their results.

use std::io::{IsTerminal, Write};

use anyhow::Result;

/// A pipe gets just these bytes. A terminal gets a line end too.
pub(crate) fn print_exactly(bytes: &[u8]) -> Result<()> {
    let mut output = std::io::stdout();
    output.write_all(bytes)?;
    if output.is_terminal() {
        writeln!(output)?;
    }
    Ok(output.flush()?)
}
