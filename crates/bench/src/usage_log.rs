//! Reads the usage records of gateways, and counts each answer once.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, ensure};
use kvfleet_protocol::UsageRecord;

/// Passes each record of a file, or of the `.jsonl` files of a directory, to `handle_record`. It skips an
/// unfinished last line, which a gateway is still writing or was killed in, and the lines that a power
/// loss has partly replaced by NUL bytes.
pub fn read_usage_records(
    path: &Path,
    handle_record: &mut dyn FnMut(UsageRecord) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let describe_error = || format!("cannot read {}", path.display());
    if path.is_dir() {
        for entry in path.read_dir().with_context(describe_error)? {
            let path = entry.with_context(describe_error)?.path();
            if path.extension().is_some_and(|name| name == "jsonl") {
                read_usage_records(&path, handle_record)?;
            }
        }
        return Ok(());
    }
    let mut reader = BufReader::new(File::open(path).with_context(describe_error)?);
    // A binary file has NUL bytes too, so all its lines would be skipped.
    let first_byte = reader.fill_buf().with_context(describe_error)?.first();
    ensure!(
        first_byte.is_none_or(|byte| b"{\0".contains(byte) || byte.is_ascii_whitespace()),
        "{} does not start with a usage record in UTF-8; decompress it if it is compressed",
        path.display()
    );
    let (mut line, mut line_number) = (Vec::new(), 0u64);
    while reader
        .read_until(b'\n', &mut line)
        .with_context(describe_error)?
        > 0
    {
        line_number += 1;
        match serde_json::from_slice(&line) {
            Err(error) if error.is_eof() && !line.ends_with(b"\n") => break,
            Err(_) if line.contains(&0) => {
                eprintln!(
                    "{}, line {line_number}: skipping the records that NUL bytes have replaced",
                    path.display()
                );
                let parts = line
                    .split(|&byte| byte == 0)
                    .filter(|part| !part.is_empty());
                parts
                    .flat_map(serde_json::from_slice)
                    .try_for_each(&mut *handle_record)?;
            }
            Err(_) if line.trim_ascii().is_empty() => {}
            result => handle_record(
                result.with_context(|| format!("{}, line {line_number}", path.display()))?,
            )?,
        }
        line.clear();
    }
    Ok(())
}

/// One record for each answer: a completed one, or else the one with the most output. It has the least
/// `cached_tokens` of the records with tokens, since a regenerated answer hits its own first prefill.
/// A forged event id can give an `answer_id` to a request with another tier or choice count, which is another answer.
#[derive(Default)]
pub struct MergedUsage(BTreeMap<(String, String), Vec<UsageRecord>>);

impl MergedUsage {
    pub fn add_record(&mut self, mut record: UsageRecord) {
        // The later of two completed records is the one whose end the client has seen.
        let get_rank = |record: &UsageRecord| {
            (
                record.is_completed(),
                record.output_tokens,
                record.prompt_tokens > 0,
                record.arrived_at_ms,
                record.reason != UsageRecord::UNSAVED_REASON,
            )
        };
        let key = (record.tenant.clone(), record.answer_id.clone());
        let answers = self.0.entry(key).or_insert_with(|| Vec::with_capacity(1));
        let Some(kept) = answers.iter_mut().find(|kept| {
            is_equal_or_unknown(&kept.tier, &record.tier)
                && is_equal_or_unknown(&kept.choice_count, &record.choice_count)
        }) else {
            return answers.push(record);
        };
        if get_rank(kept) < get_rank(&record) {
            std::mem::swap(kept, &mut record);
        }
        if record.prompt_tokens > 0 {
            kept.cached_tokens = kept.cached_tokens.min(record.cached_tokens);
        }
    }

    pub fn iter_records(&self) -> impl Iterator<Item = &UsageRecord> {
        self.0.values().flatten()
    }
}

fn is_equal_or_unknown<T: PartialEq>(left: &Option<T>, right: &Option<T>) -> bool {
    left.is_none() || right.is_none() || left == right
}
