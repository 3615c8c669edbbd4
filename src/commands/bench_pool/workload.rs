//! What one client puts and gets. A value is random bytes between two copies of a unique tag.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use kvfleet_client::{PoolClient, PoolClientOptions};
use kvfleet_transport::{Buffer, BufferPool};
use serde::{Deserialize, Serialize};

const TAG_BYTES: usize = 8;
pub const MIN_VALUE_BYTES: usize = 2 * TAG_BYTES;
/// The warm-up writes this many working sets, which exceeds the workers' DRAM.
const WARM_UP_ROUNDS: usize = 6;

/// Unique for each value of a run. It is also the value's key.
type Tag = [u8; TAG_BYTES];
const SHARED_KEY: Tag = [0xff; TAG_BYTES];

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Phase {
    /// Opens the connections and fills the worker's DRAM, so that every timed put evicts.
    WarmUp,
    Put,
    /// Stores the working set.
    Fill,
    Get,
    /// Reads the working set and compares every byte.
    Compare,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Workload {
    pub schedulers: Vec<String>,
    pub certificate_directory: Option<PathBuf>,
    pub zero_copy: bool,
    pub client_index: u16,
    pub value_size: usize,
    pub batch_size: usize,
    /// The keys without values that start every chain.
    pub shared_key_count: usize,
    /// The batches in this client's part of the working set.
    pub resident_batch_count: usize,
    pub phase_duration: Duration,
}

impl Workload {
    pub fn get_resident_bytes(&self) -> usize {
        self.resident_batch_count * self.batch_size * self.value_size
    }

    pub fn get_client_options(&self) -> PoolClientOptions {
        PoolClientOptions {
            certificate_directory: self.certificate_directory.clone(),
            zero_copy: self.zero_copy,
            // A saturated machine must not turn into misses, which fail the run.
            timeout: Duration::from_secs(10),
            ..PoolClientOptions::new(&self.schedulers)
        }
    }
}

pub struct WorkloadClient<'a> {
    workload: &'a Workload,
    client: PoolClient,
    sources: Vec<Buffer>,
    destinations: Vec<Buffer>,
    next_batch_index: usize,
}

impl<'a> WorkloadClient<'a> {
    pub fn connect(workload: &'a Workload) -> Result<Self> {
        let buffers = BufferPool::default();
        let allocate_random = |_| {
            let mut buffer = buffers.allocate(workload.value_size);
            kvfleet_model::fill_block(rand::random(), buffer.as_mut());
            buffer
        };
        Ok(Self {
            workload,
            client: PoolClient::connect(workload.get_client_options())?,
            sources: (0..workload.batch_size).map(allocate_random).collect(),
            destinations: (0..workload.batch_size).map(allocate_random).collect(),
            next_batch_index: 0,
        })
    }

    /// Returns the number of batches transferred.
    pub fn run_phase(&mut self, phase: Phase) -> Result<usize> {
        let deadline = Instant::now() + self.workload.phase_duration;
        let resident_count = self.workload.resident_batch_count;
        let mut batch_count = 0;
        loop {
            let resident_index =
                self.next_batch_index.saturating_sub(resident_count) + batch_count % resident_count;
            match phase {
                Phase::WarmUp | Phase::Put | Phase::Fill => self.put_batch()?,
                Phase::Get => self.get_batch(resident_index)?,
                Phase::Compare => self.compare_batch(resident_index)?,
            }
            batch_count += 1;
            let is_finished = match phase {
                Phase::WarmUp => batch_count == WARM_UP_ROUNDS * resident_count,
                Phase::Fill | Phase::Compare => batch_count == resident_count,
                Phase::Put | Phase::Get => Instant::now() >= deadline,
            };
            if is_finished {
                return Ok(batch_count);
            }
        }
    }

    fn build_tags(&self, batch_index: usize) -> Vec<Tag> {
        let Workload {
            client_index,
            batch_size,
            ..
        } = *self.workload;
        let build_tag = |offset| {
            (u64::from(client_index) << 48 | (batch_index * batch_size + offset) as u64)
                .to_le_bytes()
        };
        (0..batch_size).map(build_tag).collect()
    }

    fn build_chain(&self, tags: &[Tag]) -> Vec<Tag> {
        [&vec![SHARED_KEY; self.workload.shared_key_count], tags].concat()
    }

    fn write_source_tags(&mut self, tags: &[Tag]) {
        for (source, tag) in self.sources.iter_mut().zip(tags) {
            source.as_mut()[..TAG_BYTES].copy_from_slice(tag);
            source.as_mut()[self.workload.value_size - TAG_BYTES..].copy_from_slice(tag);
        }
    }

    fn put_batch(&mut self) -> Result<()> {
        let tags = self.build_tags(self.next_batch_index);
        self.next_batch_index += 1;
        self.write_source_tags(&tags);
        let (keys, first_index) = (self.build_chain(&tags), self.workload.shared_key_count);
        Ok(self.client.put(&keys, first_index, &self.sources)?)
    }

    /// The client verifies each value's checksum; this checks its length and tags as well.
    fn get_batch(&mut self, batch_index: usize) -> Result<()> {
        let tags = self.build_tags(batch_index);
        let (keys, first_index) = (self.build_chain(&tags), self.workload.shared_key_count);
        let lengths = self
            .client
            .get(&keys, first_index, &mut self.destinations)?;
        for (index, (length, tag)) in lengths.into_iter().zip(&tags).enumerate() {
            let value = self.destinations[index].as_ref();
            ensure!(
                length == Some(value.len()),
                "value {index} of batch {batch_index} has the length {length:?}"
            );
            ensure!(
                value.starts_with(tag) && value.ends_with(tag),
                "value {index} of batch {batch_index} has a wrong tag"
            );
        }
        Ok(())
    }

    fn compare_batch(&mut self, batch_index: usize) -> Result<()> {
        self.destinations
            .iter_mut()
            .for_each(|buffer| buffer.as_mut().fill(0));
        self.get_batch(batch_index)?;
        self.write_source_tags(&self.build_tags(batch_index));
        for (index, (source, destination)) in
            self.sources.iter().zip(&self.destinations).enumerate()
        {
            ensure!(
                source.as_ref() == destination.as_ref(),
                "value {index} of batch {batch_index} has wrong bytes"
            );
        }
        Ok(())
    }
}
