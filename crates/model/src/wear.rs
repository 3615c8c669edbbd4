//! How long flash lasts at a rate of writes.

/// The endurance of a mixed-use data-center SSD: it can be written in full this many times a day
/// for [`RATED_DRIVE_YEARS`].
pub const RATED_DRIVE_WRITES_PER_DAY: f64 = 3.0;
pub const RATED_DRIVE_YEARS: f64 = 5.0;

/// Returns the years in which such an SSD uses up its endurance, or `None` without writes.
pub fn project_drive_life_years(drive_writes_per_day: f64) -> Option<f64> {
    (drive_writes_per_day > 0.0)
        .then(|| RATED_DRIVE_YEARS * RATED_DRIVE_WRITES_PER_DAY / drive_writes_per_day)
}
