//! The routes under `/v1/responses/{id}`, and the work on background responses that no client asks for.

use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::extract::Query;
use http::request::Parts;
use http::{HeaderMap, Method, Uri};
use http_body_util::Either;
use kvfleet_protocol::LeaseKind;
use serde::Deserialize;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::{Router, require_full_access};
use crate::api::Api;
use crate::error::ApiError;
use crate::http::completion::Response;
use crate::http::connection_state::ConnectionState;
use crate::http::record::RequestRecord;
use crate::requests::{Failure, LeaseTask};

const RECOVERY_INTERVAL: Duration = Duration::from_millis(500);
/// Each entry that has to wait, for example for its model, lengthens the interval, up to the maximum.
const RECOVERY_DELAY_PER_ENTRY: Duration = Duration::from_millis(10);
const MAX_RECOVERY_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Deserialize)]
struct ReadParameters {
    #[serde(default)]
    stream: bool,
    starting_after: Option<i64>,
}

fn parse_read_parameters(uri: &Uri) -> Result<ReadParameters, ApiError> {
    (Query::try_from_uri(uri).map(|Query(parameters)| parameters))
        .map_err(|error| ApiError::reject_value(error.body_text()))
}

impl Router {
    pub(super) async fn serve_stored_response(
        self: &Arc<Self>,
        id: &str,
        head: &Parts,
        connection: &Arc<ConnectionState>,
    ) -> Result<Response, ApiError> {
        let (tenant, access) = self.authenticate_tenant(&head.headers)?;
        if head.method == Method::DELETE {
            require_full_access(access, "delete a response")?;
        }
        let counted = self.status.active_requests.create_guard();
        let permit = self.acquire_request_permit(connection, &tenant)?;
        let is_resumption = head.method == Method::GET
            && parse_read_parameters(&head.uri).is_ok_and(|parameters| parameters.stream);
        let stored = self.completions.find_stored_response(&tenant, id)?;
        let (router, id, head) = (
            self.clone(),
            id.to_owned(),
            (head.method.clone(), head.uri.clone(), head.headers.clone()),
        );
        let disconnection = CancellationToken::new();
        let _disconnection_guard = disconnection.clone().drop_guard();
        // A deletion, a cancellation and an attachment have several steps, which a disconnect must not interrupt.
        let serving = tokio::spawn(async move {
            let _guards = (counted, permit);
            router
                .run_stored_operation(&tenant, &id, head, &disconnection)
                .await
        });
        tokio::select! {
            biased;
            result = serving => result.map_err(|_| Failure::StoreFailed)?,
            () = stored.wait_for_resumption_deadline(), if is_resumption => {
                Err(ApiError::report_unknown_outcome())
            }
        }
    }

    async fn run_stored_operation(
        &self,
        tenant: &str,
        id: &str,
        (method, uri, headers): (Method, Uri, HeaderMap),
        disconnection: &CancellationToken,
    ) -> Result<Response, ApiError> {
        let stored = self.completions.find_stored_response(tenant, id)?;
        let response = match method {
            Method::DELETE => stored.delete_response().await,
            Method::POST => stored.cancel_response().await,
            _ => {
                let ReadParameters {
                    stream,
                    starting_after,
                } = parse_read_parameters(&uri)?;
                if stream {
                    let first_number = starting_after
                        .and_then(|number| u64::try_from(number).ok())
                        .map_or(0, |number| number + 1);
                    return stored
                        .resume_stream(first_number, disconnection, || {
                            self.create_background_record(tenant, Some(&headers))
                        })
                        .await;
                }
                stored.read_response().await
            }
        };
        Ok(response?.map(Either::Left))
    }

    /// Runs until the driver or the router is dropped.
    pub async fn serve_lease_tasks(router: Weak<Self>, mut tasks: UnboundedReceiver<LeaseTask>) {
        tokio::spawn(Self::recover_orphans_periodically(router.clone()));
        while let Some(task) = tasks.recv().await
            && let Some(router) = router.upgrade()
        {
            tokio::spawn(async move { router.run_lease_task(task).await });
        }
    }

    /// Must follow the drain.
    pub async fn erase_orphaned_prompts(&self) {
        self.completions.erase_orphaned_prompts().await
    }

    async fn recover_orphans_periodically(router: Weak<Self>) {
        let mut remaining_count = 0;
        loop {
            let interval = RECOVERY_INTERVAL + RECOVERY_DELAY_PER_ENTRY * remaining_count as u32;
            sleep(interval.min(MAX_RECOVERY_INTERVAL)).await;
            let Some(router) = router
                .upgrade()
                .filter(|router| !router.status.is_draining())
            else {
                return;
            };
            let create_record = |tenant: &str| router.create_background_record(tenant, None);
            remaining_count = router.completions.recover_orphans(&create_record).await;
        }
    }

    async fn run_lease_task(&self, task: LeaseTask) {
        let (LeaseTask::Claim(_, terms, _)
        | LeaseTask::Adopt(_, terms)
        | LeaseTask::SaveCachedTokens(terms, _)) = &task;
        let LeaseKind::Background {
            tenant,
            response_id,
        } = &terms.kind
        else {
            return;
        };
        match (
            &task,
            self.completions.find_stored_response(tenant, response_id),
        ) {
            (&LeaseTask::Claim(id, _, claim), stored) => {
                let saving = async {
                    stored
                        .map_err(|_| Failure::StoreFailed)?
                        .save_claim(claim)
                        .await
                };
                self.completions.submitter.finish_claim(id, saving.await);
            }
            (&LeaseTask::Adopt(worker, _), Ok(stored)) if !self.status.is_draining() => {
                if let Err(error) = stored
                    .adopt_answer(worker, || self.create_background_record(tenant, None))
                    .await
                {
                    tracing::debug!(%worker, reason = error.code, "a background response was not adopted");
                }
            }
            // The store logs an error, after which only a restart has the count of the admission.
            (&LeaseTask::SaveCachedTokens(_, count), Ok(stored)) => {
                _ = stored.save_cached_tokens(count).await
            }
            _ => {}
        }
    }

    /// `headers` are those of the client that resumes the response, if any.
    fn create_background_record(
        &self,
        tenant: &str,
        headers: Option<&HeaderMap>,
    ) -> Result<RequestRecord, ApiError> {
        let permit = (self.request_quota.acquire_unit(tenant))
            .map_err(|error| ApiError::refuse_for_quota(error, "gateway.max_connections"))?;
        let guards = (self.status.active_requests.create_guard(), None);
        let request = (self.create_request_id(), Api::Responses);
        let mut record = RequestRecord::new(request, headers, self.sinks.clone(), guards);
        // It has no usage until it holds the answer.
        record.answer_id = None;
        record.tenant = Some(tenant.into());
        record.permit = Some(permit);
        Ok(record)
    }
}
