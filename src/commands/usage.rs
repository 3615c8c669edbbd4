//! `kvfleet usage`.

use std::collections::BTreeMap;
use std::io::{BufWriter, Write};
use std::path::PathBuf;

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

pub fn run(args: Args) -> anyhow::Result<()> {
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
