//! Accounts for the memory of a worker's leases by tenant, and selects what to free beyond the limits.

use std::collections::{BTreeMap, BTreeSet};

use kvfleet_protocol::{StreamKey, TenantId};
use rustc_hash::FxHashMap;

/// Leases may take this part of the size of the DRAM tier in addition to it, and at least `MIN_LIMIT_BYTES`.
const DRAM_DIVISOR: u64 = 32;
const MIN_LIMIT_BYTES: usize = 192 << 20;
/// The part of the limit that one tenant may take.
const TENANT_DIVISOR: usize = 2;

/// What one lease has been charged.
#[derive(Default)]
pub(super) struct LeaseCharge {
    byte_count: usize,
    /// Its key in [`TenantMemory::ended_streams`], if its attempt has ended.
    serial_number: Option<u64>,
}

impl LeaseCharge {
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }
}

#[derive(Default)]
struct TenantMemory {
    byte_count: usize,
    /// The oldest first.
    ended_streams: BTreeMap<u64, StreamKey>,
}

pub(super) enum Victim {
    EndedAnswer(StreamKey),
    /// The tenant has only running answers.
    RunningDeltas(TenantId),
}

pub(super) struct LeaseMemory {
    limit_bytes: usize,
    byte_count: usize,
    serial_number: u64,
    /// Those with a charge.
    tenants: FxHashMap<TenantId, TenantMemory>,
    tenants_by_size: BTreeSet<(usize, TenantId)>,
}

impl LeaseMemory {
    pub fn new(dram_bytes: u64) -> Self {
        Self {
            limit_bytes: MIN_LIMIT_BYTES.max((dram_bytes / DRAM_DIVISOR) as usize),
            byte_count: 0,
            serial_number: 0,
            tenants: FxHashMap::default(),
            tenants_by_size: BTreeSet::new(),
        }
    }

    /// Replaces `charge` by `byte_count`. `ended_stream` is present if the whole lease may be evicted.
    pub fn set_charge(
        &mut self,
        tenant: TenantId,
        charge: &mut LeaseCharge,
        byte_count: usize,
        ended_stream: Option<StreamKey>,
    ) {
        if (charge.byte_count, byte_count) == (0, 0) {
            return;
        }
        let memory = self.tenants.entry(tenant).or_default();
        self.tenants_by_size.remove(&(memory.byte_count, tenant));
        memory.byte_count = memory.byte_count - charge.byte_count + byte_count;
        self.byte_count = self.byte_count - charge.byte_count + byte_count;
        charge.byte_count = byte_count;
        if let Some(serial_number) = charge.serial_number.take() {
            memory.ended_streams.remove(&serial_number);
        }
        if let Some(stream) = ended_stream {
            self.serial_number += 1;
            charge.serial_number = Some(self.serial_number);
            memory.ended_streams.insert(self.serial_number, stream);
        }
        match memory.byte_count {
            0 => _ = self.tenants.remove(&tenant),
            byte_count => _ = self.tenants_by_size.insert((byte_count, tenant)),
        }
    }

    /// Returns `None` within the limits. The tenant with the most memory pays for any excess.
    pub fn select_victim(&self) -> Option<Victim> {
        let &(_, tenant) = self.tenants_by_size.last().filter(|(byte_count, _)| {
            *byte_count > self.limit_bytes / TENANT_DIVISOR || self.byte_count > self.limit_bytes
        })?;
        Some(match self.tenants[&tenant].ended_streams.values().next() {
            Some(&stream) => Victim::EndedAnswer(stream),
            None => Victim::RunningDeltas(tenant),
        })
    }
}
