//! Lets the admin port run code on the decision thread.

use axum::http::StatusCode;
use kvfleet_protocol::Timestamp;
use tokio::sync::{mpsc, oneshot};

use crate::Scheduler;

pub(super) type ErrorResponse = (StatusCode, String);

/// An admin request, which runs between decisions.
pub(super) type Inspection = Box<dyn FnOnce(&mut Scheduler, Timestamp) + Send>;

#[derive(Clone)]
pub(super) struct Inspector {
    pub scheduler_name: String,
    pub inspections: mpsc::Sender<Inspection>,
}

impl Inspector {
    /// Runs `access` between two decisions, so it must be short.
    pub async fn access_scheduler<T: Send + 'static>(
        &self,
        access: impl FnOnce(&mut Scheduler, Timestamp) -> T + Send + 'static,
    ) -> Result<T, ErrorResponse> {
        let (sender, receiver) = oneshot::channel();
        let inspection: Inspection =
            Box::new(|scheduler, now| drop(sender.send(access(scheduler, now))));
        // A failed send drops `sender`, which fails the receive.
        let _ = self.inspections.send(inspection).await;
        let message = "the scheduler is stopping\n";
        (receiver.await).map_err(|_| (StatusCode::SERVICE_UNAVAILABLE, message.to_owned()))
    }
}
