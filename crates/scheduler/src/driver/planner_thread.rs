//! Executes the planner's tasks on a thread of their own.

use kvfleet_protocol::Clock;
use parking_lot::MutexGuard;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use crate::Scheduler;
use crate::planner::PlannerTask;

/// In a backlog, this many batches return together, because waking the decision thread costs half a decision.
const BATCHES_PER_WAKE_UP: usize = 3;

/// Batches return in order. The decision loop bounds their number, and the thread ends with it.
pub(super) struct PlannerThread {
    pub submissions: std::sync::mpsc::Sender<Vec<PlannerTask>>,
    pub completions: UnboundedReceiver<Vec<PlannerTask>>,
}

impl PlannerThread {
    pub fn spawn(scheduler: &Scheduler, clock: Clock) -> std::io::Result<Self> {
        let (planner, index) = (
            scheduler.get_planner().clone(),
            scheduler.get_index().clone(),
        );
        let (submissions, batches) = std::sync::mpsc::channel::<Vec<_>>();
        let (completion_sender, completions) = unbounded_channel();
        let execute_batches = move || {
            let mut executed = Vec::new();
            for first in &batches {
                for mut tasks in std::iter::once(first)
                    .chain(batches.try_iter())
                    .take(BATCHES_PER_WAKE_UP)
                {
                    let mut planner = planner.lock();
                    planner.execute_tasks(&mut tasks, &index, &|| clock.now());
                    MutexGuard::unlock_fair(planner);
                    executed.push(tasks);
                }
                executed
                    .drain(..)
                    .for_each(|tasks| _ = completion_sender.send(tasks));
            }
        };
        (std::thread::Builder::new().name("planner".to_owned())).spawn(execute_batches)?;
        Ok(Self {
            submissions,
            completions,
        })
    }
}
