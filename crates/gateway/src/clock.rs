//! The wall clock, for the times that clients and stored responses have.

use std::time::{Duration, Instant, UNIX_EPOCH};

use jiff::tz::{Offset, TimeZone};

fn get_time_since_epoch() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Returns whole seconds.
pub(crate) fn get_unix_time() -> u64 {
    get_time_since_epoch().as_secs()
}

pub(crate) fn to_unix_milliseconds(time: Instant) -> u64 {
    let now = Instant::now();
    ((get_time_since_epoch() + (time - now)).saturating_sub(now - time)).as_millis() as u64
}

pub(crate) fn get_time_until(unix_milliseconds: u64) -> Duration {
    Duration::from_millis(unix_milliseconds).saturating_sub(get_time_since_epoch())
}

/// The time that a chat template reads. A resumed stream has that of its first request.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct LocalTime {
    pub unix_milliseconds: i64,
    pub utc_offset_seconds: i32,
}

impl LocalTime {
    pub fn get_current() -> Self {
        Self::from_unix_milliseconds(get_time_since_epoch().as_millis() as i64)
    }

    /// Uses the time zone of this machine.
    pub fn from_unix_milliseconds(unix_milliseconds: i64) -> Self {
        let timestamp = jiff::Timestamp::from_millisecond(unix_milliseconds).unwrap_or_default();
        Self {
            unix_milliseconds,
            utc_offset_seconds: TimeZone::system().to_offset(timestamp).seconds(),
        }
    }

    pub fn format_time(self, format: &str) -> Result<String, jiff::Error> {
        let zone = TimeZone::fixed(Offset::from_seconds(self.utc_offset_seconds)?);
        let time = jiff::Timestamp::from_millisecond(self.unix_milliseconds)?.to_zoned(zone);
        jiff::fmt::strtime::format(format, &time)
    }
}
