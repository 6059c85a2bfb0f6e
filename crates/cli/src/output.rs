//! Where commands put their results.

use std::io::{IsTerminal, Write};

use anyhow::{Context, Result};

/// If the line cannot be printed, the error has it, since it may tell of a change that was made.
pub(crate) fn print_line(line: std::fmt::Arguments) -> Result<()> {
    writeln!(std::io::stdout(), "{line}").with_context(|| format!("cannot print \"{line}\""))
}

/// A pipe gets just these bytes. A terminal gets a line end too.
pub(crate) fn print_exactly(bytes: &[u8]) -> Result<()> {
    let mut output = std::io::stdout();
    output.write_all(bytes)?;
    if output.is_terminal() {
        writeln!(output)?;
    }
    Ok(output.flush()?)
}

/// The lines of a table, with its columns aligned.
pub(crate) fn table<const COLUMNS: usize>(
    header: [&str; COLUMNS],
    rows: impl IntoIterator<Item = [String; COLUMNS]>,
) -> Vec<String> {
    let rows = Vec::from_iter([header.map(String::from)].into_iter().chain(rows));
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let widths: [_; COLUMNS] = std::array::from_fn(width);
    let pad = |(cell, width): (&String, usize)| format!("{cell:width$}  ");
    let line = |row: &[String; COLUMNS]| row.iter().zip(widths).map(pad).collect::<String>();
    rows.iter().map(|row| line(row).trim_end().into()).collect()
}
