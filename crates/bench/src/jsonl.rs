//! Files with one JSON value on each line.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, anyhow};
use encoding_rs_io::DecodeReaderBytes;
use serde::de::DeserializeOwned;

/// Passes each row of `path` to `handle_row`, skipping blank lines. Every error names the file
/// and the line.
pub(crate) fn read_jsonl<Row: DeserializeOwned>(
    path: &Path,
    mut handle_row: impl FnMut(Row) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let mut handle_line = |line: std::io::Result<String>| match line?.trim_end() {
        "" => Ok(()),
        text => handle_row(serde_json::from_str(text).map_err(|error| {
            // The parser sees one line, so its own line number is always 1.
            anyhow!(error.to_string().replace("at line 1 column", "at column"))
        })?),
    };
    for (line, line_number) in BufReader::new(DecodeReaderBytes::new(file))
        .lines()
        .zip(1u64..)
    {
        handle_line(line).with_context(|| format!("{}, line {line_number}", path.display()))?;
    }
    Ok(())
}
