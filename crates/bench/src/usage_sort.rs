//! An external merge sort that groups usage records by their answers, in memory that barely grows with their number.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};
use std::os::unix::fs::FileExt;

use anyhow::Context;
use itertools::Itertools;
use kvfleet_protocol::UsageRecord;

use crate::MergedUsage;

/// The records that are sorted in memory, at about 600 bytes each. Merging takes 8 KiB for each such run.
const RUN_LENGTH: usize = 1 << 15;

fn get_key(record: &UsageRecord) -> (&str, &str) {
    (&record.tenant, &record.answer_id)
}

#[derive(Default)]
pub struct UsageSorter {
    records: Vec<UsageRecord>,
    /// An unnamed file with the sorted runs, once there is one.
    file: Option<File>,
    run_offsets: Vec<u64>,
}

impl UsageSorter {
    pub fn add_record(&mut self, record: UsageRecord) -> anyhow::Result<()> {
        self.records.push(record);
        if self.records.len() == RUN_LENGTH {
            self.write_run().with_context(|| {
                let directory = std::env::temp_dir();
                format!(
                    "cannot write a temporary file in {}; TMPDIR selects another directory",
                    directory.display()
                )
            })?;
        }
        Ok(())
    }

    /// The order within an answer stays that of [`Self::add_record`].
    fn sort_records(&mut self) {
        self.records
            .sort_by(|left, right| get_key(left).cmp(&get_key(right)));
    }

    fn write_run(&mut self) -> anyhow::Result<()> {
        self.sort_records();
        let file = match &mut self.file {
            Some(file) => file,
            absent => absent.insert(tempfile::tempfile()?),
        };
        self.run_offsets.push(file.stream_position()?);
        let mut writer = BufWriter::new(file);
        for record in self.records.drain(..) {
            rmp_serde::encode::write(&mut writer, &record)?;
        }
        Ok(writer.flush()?)
    }

    /// Passes the records of [`MergedUsage`] to `handle_answer`, in the same order.
    pub fn visit_answers(
        mut self,
        mut handle_answer: impl FnMut(&UsageRecord) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.sort_records();
        let mut runs = Vec::<Box<dyn Iterator<Item = Result<UsageRecord, _>>>>::new();
        for (file, &offset) in self.file.iter().cartesian_product(&self.run_offsets) {
            let mut reader = BufReader::new(RunReader { file, offset });
            runs.push(Box::new(
                (0..RUN_LENGTH).map(move |_| rmp_serde::from_read(&mut reader)),
            ));
        }
        runs.push(Box::new(self.records.into_iter().map(Ok)));
        // An error has no key, and so comes first.
        let merged_runs = (runs.into_iter().enumerate())
            .map(|(index, run)| run.map(move |result| (result, index)))
            .kmerge_by(|left, right| {
                (left.0.as_ref().ok().map(get_key), left.1)
                    < (right.0.as_ref().ok().map(get_key), right.1)
            });
        let mut answer = MergedUsage::default();
        for (result, _) in merged_runs {
            let record = result.context("cannot read the temporary file")?;
            if (answer.iter_records().next()).is_some_and(|kept| get_key(kept) != get_key(&record))
            {
                std::mem::take(&mut answer)
                    .iter_records()
                    .try_for_each(&mut handle_answer)?;
            }
            answer.add_record(record);
        }
        answer.iter_records().try_for_each(handle_answer)
    }
}

/// All runs share one file descriptor.
struct RunReader<'a> {
    file: &'a File,
    offset: u64,
}

impl Read for RunReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.file.read_at(buffer, self.offset)?;
        self.offset += byte_count as u64;
        Ok(byte_count)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;

    #[test]
    fn the_answers_equal_those_of_a_merge_in_memory() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        for record_count in [0, 100, RUN_LENGTH, 2 * RUN_LENGTH + 100] {
            let (mut sorter, mut expected) = (UsageSorter::default(), MergedUsage::default());
            for index in 0..record_count {
                let record = UsageRecord {
                    request_id: index.to_string(),
                    tenant: random.random_range(0..2).to_string(),
                    answer_id: random.random_range(0..record_count / 8).to_string(),
                    choice_count: [None, Some(1), Some(2)][random.random_range(0..3)],
                    prompt_tokens: 100,
                    cached_tokens: random.random_range(0..100),
                    output_tokens: random.random_range(0..3),
                    ..UsageRecord::default()
                };
                expected.add_record(record.clone());
                sorter.add_record(record).unwrap();
            }
            let mut expected_records = expected.iter_records();
            let check_answer = |record: &UsageRecord| {
                assert_eq!(Some(record), expected_records.next());
                Ok(())
            };
            sorter.visit_answers(check_answer).unwrap();
            assert_eq!(expected_records.next(), None);
        }
    }
}
