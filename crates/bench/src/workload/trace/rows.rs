//! The rows of a trace file, from JSON lines or CSV.

use std::io::Read;
use std::path::Path;

use anyhow::{Context, anyhow, bail, ensure};
use jiff::tz::Offset;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::jsonl::{open_text_file, read_jsonl};

/// The names of the time, input and output columns of CSV, in lower case and without separators.
/// The first of each is Mooncake's, followed by Azure's and BurstGPT's.
const COLUMN_NAMES: [&[&str]; 3] = [
    &["timestamp"],
    &["inputlength", "contexttokens", "requesttokens"],
    &["outputlength", "generatedtokens", "responsetokens"],
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum TimeUnit {
    #[value(name = "s")]
    Seconds,
    #[value(name = "ms")]
    Milliseconds,
    #[value(name = "us")]
    Microseconds,
    #[value(name = "ns")]
    Nanoseconds,
}

impl TimeUnit {
    pub(super) fn get_count_per_second(self) -> f64 {
        1000_f64.powi(self as i32)
    }
}

pub(super) struct TraceRow {
    pub line_number: u64,
    pub timestamp: f64,
    /// Present if the form of the row determines the unit of `timestamp`.
    pub time_unit: Option<TimeUnit>,
    pub input_length: u32,
    pub output_length: u32,
    /// Empty if the row does not say what its prompt shares.
    pub hash_ids: Vec<u64>,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a number or a string")]
enum Scalar {
    Unsigned(u64),
    Signed(i64),
    Float(f64),
    Text(String),
}

impl Scalar {
    fn parse_number(&self) -> Result<f64, &str> {
        match self {
            Self::Unsigned(value) => Ok(*value as f64),
            Self::Signed(value) => Ok(*value as f64),
            Self::Float(value) => Ok(*value),
            Self::Text(text) => text.trim().parse().map_err(|_| text.trim()),
        }
    }

    fn parse_length(&self, name: &str) -> anyhow::Result<u32> {
        let number = (self.parse_number())
            .map_err(|text| anyhow!("{name} is {text:?}, but must be a number of tokens"))?;
        // Text such as 1.200 may have a thousands separator, so only 1200.0 has a fraction.
        let has_separator = matches!(self, Self::Text(text) if text.trim().ends_with(".000"));
        ensure!(
            f64::from(number as u32) == number && !has_separator,
            "{name} is {number:?}, but must be a whole number of tokens, without a separator"
        );
        Ok(number as u32)
    }

    /// A date without an offset is in UTC.
    fn parse_timestamp(&self) -> anyhow::Result<(f64, Option<TimeUnit>)> {
        let text = match self.parse_number() {
            Ok(number) if (0.0..1e19).contains(&number) => return Ok((number, None)),
            Ok(number) => bail!("timestamp is {number}, but must be from 0 to 10^19"),
            Err(text) => text,
        };
        let time = (text.parse::<jiff::Timestamp>())
            .or_else(|_| Offset::UTC.to_timestamp(text.parse()?))
            .map_err(|_| {
                anyhow!("timestamp is {text:?}, but must be a number such as 12.5 or a time such as 2024-05-10 18:15:46.68")
            })?;
        Ok((time.as_microsecond() as f64, Some(TimeUnit::Microseconds)))
    }

    /// The ids `5`, `5.0` and `"5"` have the same hash.
    fn compute_hash(&self) -> u64 {
        match self {
            Self::Unsigned(value) => *value,
            Self::Signed(value) => *value as u64,
            Self::Float(value) if *value as i64 as f64 == *value => *value as i64 as u64,
            Self::Float(value) => value.to_bits(),
            Self::Text(text) => {
                (text.parse()).unwrap_or_else(|_| kvfleet_model::compute_digest(text.as_bytes()))
            }
        }
    }
}

#[derive(Deserialize)]
struct JsonRow {
    timestamp: Scalar,
    input_length: Scalar,
    output_length: Scalar,
    hash_ids: Option<Vec<Scalar>>,
    /// Marks a row of a Bailian trace, whose times are in seconds.
    parent_chat_id: Option<IgnoredAny>,
}

impl TraceRow {
    /// `fields` holds the name and the value of the time, the input and the output.
    fn parse(
        line_number: u64,
        fields: [(&str, Scalar); 3],
        unit: Option<TimeUnit>,
    ) -> anyhow::Result<Self> {
        let [(_, timestamp), input, output] = fields;
        let (timestamp, date_unit) = timestamp.parse_timestamp()?;
        Ok(Self {
            line_number,
            timestamp,
            time_unit: date_unit.or(unit),
            input_length: input.1.parse_length(input.0)?,
            output_length: output.1.parse_length(output.0)?,
            hash_ids: Vec::new(),
        })
    }
}

/// Returns the rows in the file's order. Every error names the file and the line.
pub(super) fn read_rows(path: &Path) -> anyhow::Result<Vec<TraceRow>> {
    let mut start = Vec::new();
    (open_text_file(path)?.take(1 << 16).read_to_end(&mut start))
        .with_context(|| format!("cannot read {}", path.display()))?;
    match start.trim_ascii_start() {
        [] | [b'{', ..] => read_json_rows(path),
        [b'[', ..] => bail!(
            "{} is a JSON array, but a trace has one JSON object on each line",
            path.display()
        ),
        text => {
            let header = text.split(|&byte| byte == b'\n').next().unwrap_or_default();
            let delimiter = header.iter().find(|byte| b",;\t".contains(byte));
            read_csv_rows(path, delimiter.copied().unwrap_or(b','))
        }
    }
}

fn read_json_rows(path: &Path) -> anyhow::Result<Vec<TraceRow>> {
    let mut rows = Vec::new();
    read_jsonl(path, |row: JsonRow, line_number| {
        let fields = [
            ("timestamp", row.timestamp),
            ("input_length", row.input_length),
            ("output_length", row.output_length),
        ];
        let unit = row.parent_chat_id.map(|_| TimeUnit::Seconds);
        rows.push(TraceRow {
            hash_ids: row
                .hash_ids
                .iter()
                .flatten()
                .map(Scalar::compute_hash)
                .collect(),
            ..TraceRow::parse(line_number, fields, unit)?
        });
        Ok(())
    })?;
    Ok(rows)
}

fn read_csv_rows(path: &Path, delimiter: u8) -> anyhow::Result<Vec<TraceRow>> {
    let reader = csv::ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .from_reader(open_text_file(path)?);
    let (mut rows, mut layout) = (Vec::new(), None);
    for record in reader.into_byte_records() {
        let record = record.with_context(|| format!("cannot read {}", path.display()))?;
        let line_number = record.position().map_or(0, csv::Position::line);
        let cells: Vec<_> = record
            .iter()
            .map(|cell| String::from_utf8_lossy(cell).into_owned())
            .collect();
        if cells.iter().all(|cell| cell.trim().is_empty()) {
            continue;
        }
        let result = match &layout {
            None => CsvLayout::from_header(cells).map(|found| layout = Some(found)),
            Some(layout) => layout
                .parse_row(line_number, &cells)
                .map(|row| rows.push(row)),
        };
        result.with_context(|| format!("{}, line {line_number}", path.display()))?;
    }
    Ok(rows)
}

struct CsvLayout {
    header: Vec<String>,
    /// Of the time, the input and the output.
    column_indices: [usize; 3],
    time_unit: Option<TimeUnit>,
}

impl CsvLayout {
    fn from_header(header: Vec<String>) -> anyhow::Result<Self> {
        let names: Vec<_> = (header.iter())
            .map(|name| {
                name.to_lowercase()
                    .replace(|letter: char| !letter.is_alphanumeric(), "")
            })
            .collect();
        let indices =
            COLUMN_NAMES.map(|known| names.iter().position(|name| known.contains(&&**name)));
        let [Some(time_index), Some(input_index), Some(output_index)] = indices else {
            bail!(
                "expected a JSON object, or a CSV header with the columns timestamp, input_length (or ContextTokens, or Request tokens) and output_length (or GeneratedTokens, or Response tokens)"
            );
        };
        ensure!(
            !names.iter().any(|name| name == "hashids"),
            "the column hash_ids needs a trace of JSON lines"
        );
        Ok(Self {
            column_indices: [time_index, input_index, output_index],
            // BurstGPT counts seconds.
            time_unit: (names[input_index] == "requesttokens").then_some(TimeUnit::Seconds),
            header,
        })
    }

    fn parse_row(&self, line_number: u64, cells: &[String]) -> anyhow::Result<TraceRow> {
        let extra_cells = cells.get(self.header.len()..).unwrap_or_default();
        ensure!(
            self.column_indices.iter().all(|&index| index < cells.len())
                && extra_cells.iter().all(|cell| cell.trim().is_empty()),
            "the row has {} cells, but the header has {}",
            cells.len(),
            self.header.len()
        );
        let fields = (self.column_indices).map(|index| {
            (
                self.header[index].trim(),
                Scalar::Text(cells[index].clone()),
            )
        });
        TraceRow::parse(line_number, fields, self.time_unit)
    }
}
