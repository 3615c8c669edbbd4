//! The threads that serve connections. Each has its own runtime: without work stealing a batch of
//! tokens wakes no extra thread, and the tasks of one HTTP/2 connection never contend for a lock.
//! See `journal/gateway-cpu-and-memory.md`.

use std::io;

use tokio::runtime::{Builder, Handle};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::http::backlog::set_thread_idle;

/// The polls between two checks of sockets and timers on a busy thread. One poll can parse a whole
/// prompt, so with the default of 61 a connection would wait for milliseconds.
const EVENT_INTERVAL: u32 = 16;

/// The threads exit when this is dropped.
pub(crate) struct HttpThreads {
    pub handles: Vec<Handle>,
    _stop_guard: DropGuard,
}

impl HttpThreads {
    pub fn start(thread_count: usize) -> io::Result<Self> {
        let stop = CancellationToken::new();
        let mut threads = Self {
            handles: Vec::new(),
            _stop_guard: stop.clone().drop_guard(),
        };
        for _ in 0..thread_count {
            // Tasks that the driver woke hold a refusal or a token, and run before new uploads.
            let runtime = Builder::new_current_thread()
                .global_queue_interval(1)
                .event_interval(EVENT_INTERVAL)
                .on_thread_park(|| set_thread_idle(true))
                .on_thread_unpark(|| set_thread_idle(false))
                .enable_all()
                .build()?;
            threads.handles.push(runtime.handle().clone());
            let stopped = stop.clone().cancelled_owned();
            std::thread::Builder::new()
                .name("http".into())
                .spawn(move || runtime.block_on(stopped))?;
        }
        Ok(threads)
    }
}
