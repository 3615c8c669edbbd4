//! Files with one JSON value on each line.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Context, anyhow};
use encoding_rs_io::DecodeReaderBytes;
use serde::de::DeserializeOwned;

pub(crate) fn open_text_file(path: &Path) -> anyhow::Result<impl Read + use<>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    Ok(DecodeReaderBytes::new(file))
}

/// Passes each row of `path` and its line number to `handle_row`, skipping blank lines.
/// Every error names the file and the line.
pub(crate) fn read_jsonl<Row: DeserializeOwned>(
    path: &Path,
    mut handle_row: impl FnMut(Row, u64) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    read_lines(path, |text, line_number| {
        handle_row(parse_row(text)?, line_number)
    })
}

pub(crate) fn parse_row<Row: DeserializeOwned>(text: &str) -> anyhow::Result<Row> {
    serde_json::from_str(text).map_err(|error| {
        if text.contains('\r') {
            return anyhow!("lines end with CR alone, but must end with LF or CRLF");
        }
        // The parser sees one line, so its own line number is always 1.
        anyhow!(error.to_string().replace("at line 1 column", "at column"))
    })
}

/// Like [`read_jsonl`], for a file whose rows have different types.
pub(crate) fn read_lines(
    path: &Path,
    mut handle_text: impl FnMut(&str, u64) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut handle_line = |line: std::io::Result<String>, line_number| match line?.trim_end() {
        "" => Ok(()),
        text => handle_text(text, line_number),
    };
    for (line, line_number) in BufReader::new(open_text_file(path)?).lines().zip(1u64..) {
        handle_line(line, line_number)
            .with_context(|| format!("{}, line {line_number}", path.display()))?;
    }
    Ok(())
}
