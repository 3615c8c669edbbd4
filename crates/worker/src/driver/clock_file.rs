//! The clock by which a data directory's blocks age.
//!
//! It is monotonic while the worker runs, and the system's clock supplies only the time between two
//! runs. A file holds a reading of both, so a correction of the system's clock ages no block.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use kvfleet_protocol::{Clock, Timestamp};
use tokio_util::sync::CancellationToken;

use super::role_file::{read_file, replace_file};

const FILE_NAME: &str = "clock";
/// The time between comparisons of the two clocks, and the least step that is saved at once.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Without a step, a reading is saved this many times in one `pool.max_idle_age`.
const SAVES_PER_IDLE_AGE: u32 = 16;

/// Saved as two decimal numbers of nanoseconds.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    own_time: Timestamp,
    unix_time: Timestamp,
}

fn get_unix_time() -> Timestamp {
    Timestamp::ZERO + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub(super) fn load_reading(data_directory: &Path) -> Option<Reading> {
    let text = read_file(data_directory, FILE_NAME)?;
    let (own_time, unix_time) = text.trim().split_once(' ')?;
    Some(Reading {
        own_time: Timestamp(own_time.parse().ok()?),
        unix_time: Timestamp(unix_time.parse().ok()?),
    })
}

/// Continues the latest of the directories' clocks, so that no block expires late. Without a saved
/// reading, it starts at the Unix time.
pub(super) fn start_clock(readings: impl Iterator<Item = Reading>) -> Clock {
    let times = readings.map(|saved| saved.own_time + (get_unix_time() - saved.unix_time));
    Clock::start_at(times.max().unwrap_or_else(get_unix_time))
}

/// Saves readings until `stopped` is cancelled, and checks the clocks once more then.
pub(super) async fn save_readings(
    data_directory: PathBuf,
    clock: Clock,
    max_idle_age: Duration,
    stopped: CancellationToken,
) {
    let (mut saved_offset, mut next_save_at) = (0, Timestamp::ZERO);
    loop {
        let is_last = stopped.is_cancelled();
        let (own_time, unix_time) = (clock.now(), get_unix_time());
        let offset = i128::from(unix_time.0) - i128::from(own_time.0);
        if own_time >= next_save_at || offset.abs_diff(saved_offset) > CHECK_INTERVAL.as_nanos() {
            (saved_offset, next_save_at) = (offset, own_time + max_idle_age / SAVES_PER_IDLE_AGE);
            let (directory, text) = (
                data_directory.clone(),
                format!("{} {}", own_time.0, unix_time.0),
            );
            let save =
                tokio::task::spawn_blocking(move || replace_file(&directory, FILE_NAME, &text));
            if let Ok(Err(error)) = save.await {
                tracing::warn!(%error, "cannot save the clock, so a restart may expire blocks early");
            }
        }
        if is_last {
            return;
        }
        stopped
            .run_until_cancelled(tokio::time::sleep(CHECK_INTERVAL))
            .await;
    }
}
