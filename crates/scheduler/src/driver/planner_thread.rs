//! Executes the planner's tasks on a thread of their own.

use std::sync::Arc;

use kvfleet_protocol::Clock;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use crate::planner::{Planner, PlannerTask};

/// Batches return in order. The decision loop bounds their number, and the thread ends with it.
pub(super) struct PlannerThread {
    pub submissions: std::sync::mpsc::Sender<Vec<PlannerTask>>,
    pub completions: UnboundedReceiver<Vec<PlannerTask>>,
}

impl PlannerThread {
    pub fn spawn(planner: Arc<Mutex<Planner>>, clock: Clock) -> std::io::Result<Self> {
        let (submissions, batches) = std::sync::mpsc::channel::<Vec<_>>();
        let (completion_sender, completions) = unbounded_channel();
        let execute_batches = move || {
            for mut tasks in batches {
                let mut planner = planner.lock();
                planner.execute_tasks(&mut tasks, &|| clock.now());
                MutexGuard::unlock_fair(planner);
                _ = completion_sender.send(tasks);
            }
        };
        (std::thread::Builder::new().name("planner".to_owned())).spawn(execute_batches)?;
        Ok(Self {
            submissions,
            completions,
        })
    }
}
