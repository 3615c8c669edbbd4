//! The order in which blocks are evicted and demoted, and the tenants' shares of the cache.

use std::collections::BTreeSet;
use std::time::Duration;

use kvfleet_config::BlockOrder;
use kvfleet_protocol::{TenantId, Timestamp};
use rustc_hash::FxHashMap;
use slab::Slab;

use crate::StoreOptions;
use crate::extent::{DramState, Extent, Span, SsdState, count_blocks};
use crate::ssd_space::compute_slot_bytes;
use crate::table::{ExtentId, ExtentRange, ExtentTable};

#[derive(Clone, Copy)]
pub(crate) enum Queue {
    /// Unpinned surplus copies, by expiry. The other queues are by last use, plus any learned
    /// retention time where an eviction from the last tier loses the blocks.
    Surplus,
    /// The same for flex copies, which are not in `Surplus`.
    Flex,
    /// Unpinned home copies in DRAM with an SSD copy.
    CleanHome,
    /// Unpinned home copies in DRAM that may get one.
    DirtyHome,
    /// Unpinned home copies that may not.
    MemoryOnlyHome,
    /// Home copies that can be written to SSD.
    Demotion,
    /// The same by their learned rank, and then the most recently used first.
    Admission,
    /// Unpinned SSD copies.
    Ssd,
    /// Those of them that are neither model blocks nor in DRAM.
    SsdOnlyValue,
    /// Home copies with a lifetime, by its end.
    Lifetime,
    /// Those of them that can be written to SSD.
    LifetimeDemotion,
}

const QUEUES: [Queue; 11] = [
    Queue::Surplus,
    Queue::Flex,
    Queue::CleanHome,
    Queue::DirtyHome,
    Queue::MemoryOnlyHome,
    Queue::Demotion,
    Queue::Admission,
    Queue::Ssd,
    Queue::SsdOnlyValue,
    Queue::Lifetime,
    Queue::LifetimeDemotion,
];

const NOT_QUEUED: Timestamp = Timestamp::MAX;

impl Queue {
    #[inline]
    fn get_time<P>(self, span: &Span, extent: &Extent<P>, options: &StoreOptions) -> Timestamp {
        let is_unpinned = span.pin_count == 0;
        let is_home = span.dram == DramState::Home;
        let is_member = match self {
            Self::Surplus | Self::Flex
                if is_unpinned
                    && span.dram == DramState::Surplus
                    && span.is_flex == matches!(self, Self::Flex) =>
            {
                return span.get_expiry();
            }
            Self::Surplus | Self::Flex => false,
            Self::CleanHome => is_unpinned && is_home && span.is_on_ssd(),
            Self::DirtyHome => is_unpinned && span.is_dirty(),
            Self::MemoryOnlyHome => is_unpinned && span.is_memory_only_home(),
            Self::Admission if options.ssd_admission == BlockOrder::Lru => false,
            Self::Lifetime | Self::LifetimeDemotion if !span.has_lifetime() => false,
            Self::Lifetime => return span.lifetime_end,
            Self::Demotion | Self::Admission | Self::LifetimeDemotion => {
                span.is_dirty()
                    && span.ssd == SsdState::Absent
                    && !extent.is_covered
                    && options.get_charged_slot_bytes(compute_slot_bytes(
                        span.block_bytes,
                        options.block_bytes,
                    )) * options.drive_count as u64
                        <= options.ssd_bytes
            }
            Self::Ssd => is_unpinned && span.is_on_ssd(),
            Self::SsdOnlyValue => {
                is_unpinned
                    && span.is_on_ssd()
                    && !span.is_in_dram()
                    && options.is_pool_value(extent.owner, span.block_bytes.into())
            }
        };
        match self {
            _ if !is_member => NOT_QUEUED,
            Self::Admission => {
                Timestamp(u64::from(span.reuse.admission_rank) << 56 | !span.last_use.0 >> 8)
            }
            Self::Ssd => span.get_eviction_time(options.eviction),
            Self::DirtyHome | Self::MemoryOnlyHome
                if options.ssd_bytes == 0 || span.has_lifetime() =>
            {
                span.get_eviction_time(options.eviction)
            }
            _ => span.last_use,
        }
    }
}

/// An extent's entries in the queues.
pub(crate) struct QueuePositions {
    times: [Timestamp; QUEUES.len()],
    /// Among equal times, the extent further down its chain goes first.
    rank: u32,
    /// Set while the extent counts towards a tenant.
    tenant_index: Option<u32>,
    lifetime_bytes: u64,
    held_bytes: u64,
    charged_bytes: u64,
    bookkeeping_bytes: u64,
}

impl Default for QueuePositions {
    fn default() -> Self {
        Self {
            times: [NOT_QUEUED; QUEUES.len()],
            rank: 0,
            tenant_index: None,
            lifetime_bytes: 0,
            held_bytes: 0,
            charged_bytes: 0,
            bookkeeping_bytes: 0,
        }
    }
}

/// Invariant: an extent's entry is no later than its earliest span. A use or a pin only makes
/// spans later, so it leaves the entry, which is corrected when it reaches the front.
#[derive(Default)]
struct TenantQueues {
    /// `None` stands for all blocks of unknown owners.
    tenant: Option<TenantId>,
    /// Home and SSD copies, each block counted once.
    held_bytes: u64,
    /// Those of them with a lifetime.
    lifetime_bytes: u64,
    /// `held_bytes` plus the bookkeeping of those copies.
    charged_bytes: u64,
    /// [`crate::bookkeeping::Bookkeeping::ssd_only_bytes`].
    bookkeeping_bytes: u64,
    extent_count: u32,
    entries: [BTreeSet<(Timestamp, u32, ExtentId)>; QUEUES.len()],
}

impl TenantQueues {
    fn set_held_bytes(&mut self, positions: &mut QueuePositions, bytes: u64) {
        let old_bytes = std::mem::replace(&mut positions.held_bytes, bytes);
        self.held_bytes = self.held_bytes + bytes - old_bytes;
    }

    fn set_lifetime_bytes(&mut self, positions: &mut QueuePositions, bytes: u64) {
        let old_bytes = std::mem::replace(&mut positions.lifetime_bytes, bytes);
        self.lifetime_bytes = self.lifetime_bytes + bytes - old_bytes;
    }

    fn set_bookkeeping_bytes(&mut self, positions: &mut QueuePositions, bytes: u64) {
        let old_bytes = std::mem::replace(&mut positions.bookkeeping_bytes, bytes);
        self.bookkeeping_bytes = self.bookkeeping_bytes + bytes - old_bytes;
    }
}

/// The time and rank of an entry, the index of its tenant, and its extent.
type Front = (Timestamp, u32, u32, ExtentId);

/// The span at the front of a queue.
pub(crate) struct Candidate {
    pub extent_range: ExtentRange,
    /// The span's time in its queue.
    pub time: Timestamp,
    /// What is added to `time` where an eviction would lose the blocks.
    pub protection: Duration,
    pub span: Span,
}

impl Candidate {
    pub fn take_tail(mut self, block_count: u64) -> ExtentRange {
        let blocks = &mut self.extent_range.blocks;
        blocks.start = blocks.end - block_count.min(count_blocks(blocks).into()) as u32;
        self.extent_range
    }
}

/// A tenant is within its share while it holds less than the owner of an average byte does. That
/// is at least an equal share, is not lowered by tenants with little data, and never includes the
/// largest tenant, so a lone tenant has plain LRU.
pub(crate) struct Queues {
    /// Added to the protection of a share under learned eviction, so that no learned time outweighs it.
    pub max_retention_time: Duration,
    options: StoreOptions,
    tenants: Slab<TenantQueues>,
    index_by_tenant: FxHashMap<Option<TenantId>, u32>,
    /// Each tenant's first entry in each queue.
    fronts: [BTreeSet<Front>; QUEUES.len()],
    charged_bytes: u64,
    /// The sum of the squares of the tenants' `charged_bytes`.
    squared_charged_bytes: u128,
}

impl Queues {
    pub fn new(options: StoreOptions) -> Self {
        Self {
            options,
            max_retention_time: Duration::ZERO,
            tenants: Slab::new(),
            index_by_tenant: FxHashMap::default(),
            fronts: Default::default(),
            charged_bytes: 0,
            squared_charged_bytes: 0,
        }
    }

    pub fn list_held_bytes(&self) -> impl Iterator<Item = (Option<TenantId>, u64)> {
        (self.tenants.iter()).map(|(_, queues)| (queues.tenant, queues.held_bytes))
    }

    pub fn list_lifetime_bytes(&self) -> impl Iterator<Item = (TenantId, u64)> {
        (self.tenants.iter())
            .filter(|(_, queues)| queues.lifetime_bytes > 0)
            .filter_map(|(_, queues)| Some((queues.tenant?, queues.lifetime_bytes)))
    }

    /// Restores the invariant after a change to the extent's spans.
    pub fn enqueue_extent<P>(&mut self, id: ExtentId, extent: &mut Extent<P>) {
        let (mut held_bytes, mut lifetime_bytes) = (0, 0);
        for (blocks, span) in extent.iter_spans().filter(|(_, span)| span.is_home()) {
            held_bytes += span.count_bytes(&blocks);
            lifetime_bytes += span.count_bytes(&blocks) * u64::from(span.has_lifetime());
        }
        let positions = &mut extent.queue_positions;
        let tenant_index = *positions.tenant_index.get_or_insert_with(|| {
            positions.rank = !extent.start;
            self.add_extent(extent.owner.map(|owner| owner.scope.tenant))
        });
        // Surplus copies do not count toward a share, so neither does their bookkeeping.
        let charged_bytes = match held_bytes {
            0 => 0,
            _ => held_bytes + extent.bookkeeping.total_bytes,
        };
        self.set_charged_bytes(tenant_index, positions, charged_bytes);
        let queues = &mut self.tenants[tenant_index as usize];
        queues.set_held_bytes(positions, held_bytes);
        queues.set_lifetime_bytes(positions, lifetime_bytes);
        queues.set_bookkeeping_bytes(positions, extent.bookkeeping.ssd_only_bytes);
        for queue in QUEUES {
            let get_time = |span| queue.get_time(span, extent, &self.options);
            let time = extent.spans.iter().map(get_time).min();
            let positions = &mut extent.queue_positions;
            if let Some(time) = time.filter(|&time| time < positions.times[queue as usize]) {
                self.move_entry(tenant_index, queue, id, positions, time);
            }
        }
    }

    pub fn remove_extent(&mut self, id: ExtentId, positions: &mut QueuePositions) {
        let Some(tenant_index) = positions.tenant_index.take() else {
            return;
        };
        self.set_charged_bytes(tenant_index, positions, 0);
        for queue in QUEUES {
            self.move_entry(tenant_index, queue, id, positions, NOT_QUEUED);
        }
        let queues = &mut self.tenants[tenant_index as usize];
        queues.set_held_bytes(positions, 0);
        queues.set_lifetime_bytes(positions, 0);
        queues.set_bookkeeping_bytes(positions, 0);
        queues.extent_count -= 1;
        if queues.extent_count == 0 {
            let queues = self.tenants.remove(tenant_index as usize);
            self.index_by_tenant.remove(&queues.tenant);
        }
    }

    /// Among an extent's equally old spans, evictions take the last and demotions the first.
    pub fn peek<P>(&mut self, table: &mut ExtentTable<P>, queue: Queue) -> Option<Candidate> {
        loop {
            let ((queued_time, _, tenant_index, id), protection) = self.select_front(queue)?;
            let extent = table.get_mut(id);
            let (time, blocks, &span) = extent
                .iter_spans()
                .map(|(blocks, span)| {
                    let time = queue.get_time(span, extent, &self.options);
                    (time, blocks, span)
                })
                .min_by_key(|(time, blocks, _)| match queue {
                    Queue::Demotion | Queue::Admission | Queue::LifetimeDemotion => {
                        (*time, blocks.start)
                    }
                    _ => (*time, !blocks.start),
                })?;
            if time == queued_time {
                return Some(Candidate {
                    extent_range: ExtentRange { id, blocks },
                    time,
                    protection,
                    span,
                });
            }
            self.move_entry(tenant_index, queue, id, &mut extent.queue_positions, time);
        }
    }

    /// Returns the front that goes first, and its tenant's protection.
    fn select_front(&self, queue: Queue) -> Option<(Front, Duration)> {
        let mut fronts = self.fronts[queue as usize].iter();
        let earliest = *fronts.next()?;
        let protection_rule = self.create_protection_rule(queue);
        let get_protection = |front: &Front| protection_rule(&self.tenants[front.2 as usize]);
        let protection = get_protection(&earliest);
        let loses_blocks = matches!(queue, Queue::DirtyHome | Queue::Ssd | Queue::SsdOnlyValue);
        if !loses_blocks || protection.is_zero() {
            return Some((earliest, protection));
        }
        // All protected tenants have the same protection, so only an unprotected one can go earlier.
        let mut protected = earliest;
        protected.0 = earliest.0 + protection;
        let unprotected = fronts
            .take_while(|front| **front < protected)
            .find(|front| get_protection(front).is_zero());
        Some(unprotected.map_or((earliest, protection), |front| (*front, Duration::ZERO)))
    }

    fn move_entry(
        &mut self,
        tenant_index: u32,
        queue: Queue,
        id: ExtentId,
        positions: &mut QueuePositions,
        time: Timestamp,
    ) {
        let old_time = std::mem::replace(&mut positions.times[queue as usize], time);
        if old_time == time {
            return;
        }
        let entries = &mut self.tenants[tenant_index as usize].entries[queue as usize];
        let to_front = |&(time, rank, id): &_| (time, rank, tenant_index, id);
        let old_front = entries.first().map(to_front);
        if old_time != NOT_QUEUED {
            entries.remove(&(old_time, positions.rank, id));
        }
        if time != NOT_QUEUED {
            entries.insert((time, positions.rank, id));
        }
        let new_front = entries.first().map(to_front);
        if new_front != old_front {
            let fronts = &mut self.fronts[queue as usize];
            if let Some(front) = old_front {
                fronts.remove(&front);
            }
            fronts.extend(new_front);
        }
    }

    /// Shares are of the resource that an eviction from `queue` frees.
    fn create_protection_rule(&self, queue: Queue) -> impl Fn(&TenantQueues) -> Duration + use<> {
        let get_bytes = move |queues: &TenantQueues| match queue {
            Queue::SsdOnlyValue => u128::from(queues.bookkeeping_bytes),
            _ => u128::from(queues.charged_bytes),
        };
        let (total_bytes, squared_bytes) = match queue {
            Queue::SsdOnlyValue => (self.tenants.iter().map(|(_, queues)| get_bytes(queues)))
                .fold((0, 0), |(sum, squares), bytes| {
                    (sum + bytes, squares + bytes.pow(2))
                }),
            _ => (u128::from(self.charged_bytes), self.squared_charged_bytes),
        };
        let mut protection = self.options.share_protection;
        if self.options.eviction == BlockOrder::Learned && !protection.is_zero() {
            protection = protection.saturating_add(self.max_retention_time);
        }
        move |queues| match get_bytes(queues) * total_bytes < squared_bytes {
            true => protection,
            false => Duration::ZERO,
        }
    }

    fn add_extent(&mut self, tenant: Option<TenantId>) -> u32 {
        let tenant_index = *self.index_by_tenant.entry(tenant).or_insert_with(|| {
            let queues = TenantQueues {
                tenant,
                ..TenantQueues::default()
            };
            self.tenants.insert(queues) as u32
        });
        self.tenants[tenant_index as usize].extent_count += 1;
        tenant_index
    }

    fn set_charged_bytes(&mut self, tenant_index: u32, positions: &mut QueuePositions, bytes: u64) {
        let old_bytes = std::mem::replace(&mut positions.charged_bytes, bytes);
        let tenant_bytes = &mut self.tenants[tenant_index as usize].charged_bytes;
        self.squared_charged_bytes -= u128::from(*tenant_bytes).pow(2);
        *tenant_bytes = *tenant_bytes + bytes - old_bytes;
        self.squared_charged_bytes += u128::from(*tenant_bytes).pow(2);
        self.charged_bytes = self.charged_bytes + bytes - old_bytes;
    }
}
