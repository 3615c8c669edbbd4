//! Bookings of one direction of a link, or of an SSD's reads.

const SLOT_SECONDS: f64 = 0.1;
const SLOT_COUNT: i64 = 32;
/// The load at a time is the mean over the slots from this many before it...
const PAST_SLOTS: i64 = 8;
/// ...to this many after it. Most of the future is not booked yet, so it gets less weight.
const FUTURE_SLOTS: i64 = 3;

/// A resource that moves blocks at a fixed rate.
#[derive(Clone, Debug, Default)]
pub struct Channel {
    pub seconds_per_block: f64,
    seconds_per_byte: f64,
    busy_until: f64,
    /// A ring of the busy seconds in each slot of `first_slot..first_slot + SLOT_COUNT`.
    slots: [f32; SLOT_COUNT as usize],
    first_slot: i64,
}

fn convert_to_slot(time: f64) -> i64 {
    (time * (1.0 / SLOT_SECONDS)) as i64
}

fn convert_to_position(slot: i64) -> usize {
    (slot & (SLOT_COUNT - 1)) as usize
}

impl Channel {
    pub fn new(bytes_per_second: f64, block_bytes: u64) -> Self {
        Self {
            seconds_per_block: block_bytes as f64 / bytes_per_second,
            seconds_per_byte: 1.0 / bytes_per_second,
            ..Self::default()
        }
    }

    /// Returns when the queued transfers will have ended.
    pub fn get_free_time(&self, now: f64) -> f64 {
        self.busy_until.max(now)
    }

    /// Returns the booked share of about one second around `time`.
    pub fn get_load(&self, time: f64) -> f64 {
        let slot = convert_to_slot(time);
        let start = (slot - PAST_SLOTS).max(self.first_slot);
        let end = (slot + FUTURE_SLOTS + 1).min(self.first_slot + SLOT_COUNT);
        let busy_seconds: f32 = (start..end)
            .map(|slot| self.slots[convert_to_position(slot)])
            .sum();
        f64::from(busy_seconds)
    }

    /// Books `block_count` blocks between `now` and `end`. Of those, `queued_block_count` exist
    /// already and join the queue; the rest follow as they are computed.
    pub fn book_transfer(&mut self, now: f64, end: f64, block_count: u32, queued_block_count: u32) {
        self.busy_until =
            self.get_free_time(now) + f64::from(queued_block_count) * self.seconds_per_block;

        let start_slot = convert_to_slot(now);
        let first_slot = start_slot - PAST_SLOTS;
        for slot in self.first_slot..first_slot.min(self.first_slot + SLOT_COUNT) {
            self.slots[convert_to_position(slot)] = 0.0;
        }
        self.first_slot = self.first_slot.max(first_slot);

        let slot_count = (convert_to_slot(end) - start_slot).max(0) + 1;
        let share = f64::from(block_count) * self.seconds_per_block / slot_count as f64;
        for slot in start_slot..(start_slot + slot_count).min(self.first_slot + SLOT_COUNT) {
            self.slots[convert_to_position(slot)] += share as f32;
        }
    }

    /// Accounts for queued bytes that no booking of this scheduler explains.
    pub fn reconcile_backlog(&mut self, report_time: f64, backlog_bytes: u64) {
        if backlog_bytes > 0 {
            let reported_end = report_time + backlog_bytes as f64 * self.seconds_per_byte;
            self.busy_until = self.busy_until.max(reported_end);
        }
    }
}
