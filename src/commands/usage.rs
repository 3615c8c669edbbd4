//! `kvfleet usage`.

use std::collections::{BTreeMap, HashSet};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::bail;
use kvfleet_bench::{UsageSorter, read_usage_records};
use serde_json::json;

#[derive(clap::Args)]
pub struct Args {
    /// Files or directories that gateway.usage_log has produced, of all gateways
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// Print one record for each answer, instead of the totals
    #[arg(long)]
    records: bool,
}

const ARCHIVE_EXTENSIONS: [&str; 16] = [
    "7z", "br", "bz2", "gz", "lz", "lz4", "lzma", "rar", "tar", "tbz2", "tgz", "txz", "tzst", "xz",
    "zip", "zst",
];

/// Returns a usage file under `directory` that none of `input_paths` covers: one in a subdirectory, one
/// with a further suffix, or an archive. It ignores hidden entries and unreadable directories, such as `lost+found`,
/// and symbolic links to an ancestor. `visited_paths` has the canonical paths of the searched directories.
fn find_omitted_file(
    directory: &Path,
    input_paths: &HashSet<PathBuf>,
    visited_paths: &mut HashSet<PathBuf>,
) -> Option<PathBuf> {
    directory.read_dir().ok()?.flatten().find_map(|entry| {
        let (path, name) = (entry.path(), entry.file_name());
        let name = name.to_string_lossy();
        if name.starts_with('.')
            || path
                .canonicalize()
                .is_ok_and(|path| input_paths.contains(&path))
        {
            return None;
        }
        if path.is_dir() {
            let target = path.canonicalize().ok()?;
            if directory.starts_with(&target) || !visited_paths.insert(target.clone()) {
                return None;
            }
            return find_omitted_file(&target, input_paths, visited_paths);
        }
        let is_archive = path.extension().is_some_and(|extension| {
            (ARCHIVE_EXTENSIONS.iter()).any(|known| extension.eq_ignore_ascii_case(known))
        });
        let is_omitted = match name.ends_with(".jsonl") {
            true => !input_paths.contains(directory),
            false => is_archive || name.contains(".jsonl"),
        };
        is_omitted.then_some(path)
    })
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let input_paths: HashSet<_> = args
        .paths
        .iter()
        .flat_map(|path| path.canonicalize())
        .collect();
    if let Some(path) = (input_paths.iter())
        .find_map(|path| find_omitted_file(path, &input_paths, &mut HashSet::new()))
    {
        bail!(
            "the result would omit {}, because only the .jsonl files directly in a PATH are read; \
             decompress it or add its directory, or list the files to read",
            path.display()
        );
    }
    let mut sorter = UsageSorter::default();
    for path in &args.paths {
        read_usage_records(path, &mut |record| sorter.add_record(record))?;
    }
    let mut output = BufWriter::new(std::io::stdout().lock());
    let mut totals = BTreeMap::<_, [u64; 4]>::new();
    sorter.visit_answers(|record| {
        if args.records {
            return Ok(writeln!(output, "{}", serde_json::to_string(record)?)?);
        }
        let sums = totals.entry((
            record.tenant.clone(),
            record.model.clone(),
            record.tier.clone(),
            record.outcome.clone(),
        ));
        let counts = [
            1,
            record.prompt_tokens,
            record.cached_tokens,
            record.output_tokens,
        ];
        (sums.or_default().iter_mut().zip(counts))
            .for_each(|(sum, count)| *sum += u64::from(count));
        Ok(())
    })?;
    for ((tenant, model, tier, outcome), [requests, prompt, cached, generated]) in totals {
        let row = json!({
            "tenant": tenant, "model": model, "tier": tier, "outcome": outcome, "requests": requests,
            "prompt_tokens": prompt, "cached_tokens": cached, "output_tokens": generated,
        });
        writeln!(output, "{row}")?;
    }
    Ok(output.flush()?)
}
