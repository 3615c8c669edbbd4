//! Bookings of one direction of a link, or of an SSD's reads.

const SLOTS_PER_SECOND: f64 = 10.0;
const SLOT_COUNT: usize = 22;
/// The load is the busy time in the slots from this many before the present one...
const PAST_SLOTS: u32 = 8;
/// ...to this many after it. Most of the future is not booked yet, so the sum is about one second.
const FUTURE_SLOTS: u32 = 3;
const UNITS_PER_SECOND: f64 = 50_000.0;
/// A backlog that exceeds the reported one by less than this is left to drain.
const UNEXPLAINED_BACKLOG_SECONDS: f64 = 0.5;

/// A resource that moves blocks at a fixed rate. It fills one cache line.
#[derive(Clone, Debug, Default)]
#[repr(align(64))]
pub struct Channel {
    pub seconds_per_block: f64,
    busy_until: f64,
    /// The busy time in each slot from `first_slot` on.
    slots: [u16; SLOT_COUNT],
    /// Slot numbers wrap.
    first_slot: u32,
}

fn convert_to_slot(time: f64) -> u32 {
    (time * SLOTS_PER_SECOND) as i64 as u32
}

impl Channel {
    pub fn new(bytes_per_second: f64, block_bytes: u64) -> Self {
        Self {
            seconds_per_block: block_bytes as f64 / bytes_per_second,
            ..Self::default()
        }
    }

    /// Returns when the queued transfers will have ended.
    pub fn get_free_time(&self, now: f64) -> f64 {
        self.busy_until.max(now)
    }

    /// Returns the booked share of about one second around `now`.
    pub fn get_load(&self, now: f64) -> f64 {
        let slots = self.slots[self.count_expired_slots(now)..].iter();
        let busy_units: u32 = slots
            .take((PAST_SLOTS + FUTURE_SLOTS + 1) as usize)
            .map(|&units| u32::from(units))
            .sum();
        f64::from(busy_units) * (1.0 / UNITS_PER_SECOND)
    }

    /// Books `block_count` blocks between `now` and `end`. Of those, `queued_block_count` exist
    /// already and join the queue; the rest follow as they are computed.
    pub fn book_transfer(&mut self, now: f64, end: f64, block_count: u32, queued_block_count: u32) {
        self.busy_until =
            self.get_free_time(now) + f64::from(queued_block_count) * self.seconds_per_block;

        let expired_count = self.count_expired_slots(now);
        if expired_count > 0 {
            self.slots.copy_within(expired_count.., 0);
            self.slots[SLOT_COUNT - expired_count..].fill(0);
            self.first_slot = convert_to_slot(now).wrapping_sub(PAST_SLOTS);
        }

        let slot_count =
            convert_to_slot(end.max(now)).wrapping_sub(convert_to_slot(now)) as usize + 1;
        let units = (f64::from(block_count) * self.seconds_per_block * UNITS_PER_SECOND
            / slot_count as f64
            + 0.5) as u16;
        for slot in self.slots[PAST_SLOTS as usize..]
            .iter_mut()
            .take(slot_count)
        {
            *slot = slot.saturating_add(units);
        }
    }

    /// Raises the backlog to the reported one. Lowers it if the report and the bookings since
    /// cannot explain it, as when booked attempts were cancelled or used other sources.
    pub fn reconcile_backlog(&mut self, now: f64, report_time: f64, backlog_blocks: f64) {
        let reported_end = report_time + backlog_blocks * self.seconds_per_block;
        if self.busy_until > reported_end.max(now) + UNEXPLAINED_BACKLOG_SECONDS {
            let age_slots = ((now - report_time) * SLOTS_PER_SECOND) as u32 as usize + 1;
            let first_recent =
                self.count_expired_slots(now) + (PAST_SLOTS as usize).saturating_sub(age_slots);
            let recent_units: u32 = self
                .slots
                .iter()
                .skip(first_recent)
                .map(|&units| u32::from(units))
                .sum();
            let explained_end = reported_end.max(now) + f64::from(recent_units) / UNITS_PER_SECOND;
            self.busy_until = self.busy_until.min(explained_end);
        }
        self.busy_until = self.busy_until.max(reported_end);
    }

    fn count_expired_slots(&self, now: f64) -> usize {
        let first_slot = convert_to_slot(now).wrapping_sub(PAST_SLOTS);
        (first_slot.wrapping_sub(self.first_slot) as usize).min(SLOT_COUNT)
    }
}
