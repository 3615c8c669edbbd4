//! Moves a waiting flex request to another version of its model, when its own has stopped. Versions may
//! differ in their tokenizers, templates and limits, so the request is prepared again from its body.
//! See `journal/flex-tier.md`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use kvfleet_protocol::{DeploymentId, RequestId};
use tokio::time::sleep;

use super::choices::{ChoiceSubmitter, Choices};
use super::steps::{PreparationState, unwrap_job_result};
use super::upload::Upload;
use super::versions::{PerVersion, select_valid_versions};
use super::{Answer, CompletionHandler, MemoryCharge, RequestHead};
use crate::error::{ApiError, ErrorKind};
use crate::http::meter::RequestMeter;
use crate::http::record::RequestRecord;
use crate::models::{ServedModel, Versions};
use crate::parsing::ScannedBody;
use crate::preparation::PreparedRequest;
use crate::requests::{Failure, Resumption};

/// The wait after the gateway had no CPU time or memory to prepare the request.
const PREPARATION_RETRY_DELAY: Duration = Duration::from_millis(250);

/// What a flex request keeps until its client has received a token.
pub(super) struct RetainedRequest {
    handler: Arc<CompletionHandler>,
    head: RequestHead,
    body: ScannedBody,
    id: RequestId,
    request_nonce: u64,
    stream_secret: u64,
    arrived_at: Instant,
    cutoff_extension: Duration,
}

impl RetainedRequest {
    pub fn new(
        handler: Arc<CompletionHandler>,
        submitter: &ChoiceSubmitter,
        body: ScannedBody,
    ) -> Box<Self> {
        Box::new(Self {
            handler,
            head: submitter.head.clone(),
            body,
            id: submitter.id,
            request_nonce: submitter.request_nonce,
            stream_secret: submitter.stream_secret,
            arrived_at: submitter.arrived_at,
            cutoff_extension: submitter.cutoff_extension,
        })
    }

    pub fn create_submitter<'a>(&'a self, meter: &'a RequestMeter) -> ChoiceSubmitter<'a> {
        ChoiceSubmitter {
            handler: &self.handler,
            head: &self.head,
            id: self.id,
            meter,
            request_nonce: self.request_nonce,
            stream_secret: self.stream_secret,
            arrived_at: self.arrived_at,
            cutoff_extension: self.cutoff_extension,
        }
    }

    /// Like [`Self::resubmit_choices`], for a request whose client has received nothing.
    pub async fn replace_answer(
        mut self: Box<Self>,
        error: ApiError,
        record: &mut RequestRecord,
        choices: &mut Choices,
    ) -> Result<Answer, ApiError> {
        let meter = record.meter.clone();
        let version = self.resubmit_choices(error, &meter, choices).await?;
        let submitter = self.create_submitter(&meter);
        let answer = submitter
            .start_answer(version, None, record, choices)
            .await?;
        Ok(Answer {
            retained: Some(self),
            ..answer
        })
    }

    /// Replaces `choices`, which have failed with `error`, by those of another version, with the same
    /// deadline and position in the queue. Fails with `error` unless their version has stopped and another one
    /// is ready. [`ChoiceSubmitter::start_choices`] must follow.
    pub async fn resubmit_choices(
        &mut self,
        error: ApiError,
        meter: &RequestMeter,
        choices: &mut Choices,
    ) -> Result<(Arc<ServedModel>, PreparedRequest, MemoryCharge), ApiError> {
        let versions = (choices.model.as_deref())
            .filter(|_| error.is_failure(Failure::RetriesExhausted))
            .and_then(|model| self.list_replacements(model))
            .ok_or_else(|| error.clone())?;
        let (admitted_after, epoch_token) = choices.requests[0]
            .read_progress(|progress| (progress.admitted_after, progress.epoch_token));
        // A deletion since the request's arrival covers its blocks in the new version too.
        self.head.resumption = Some(Resumption::Resubmitted(epoch_token));
        let prepared = loop {
            match (self
                .handler
                .prepare_versions(&self.head, self.body.clone(), versions.clone()))
            .await
            {
                Ok(prepared) => break prepared,
                Err(refusal)
                    if matches!(refusal.kind, ErrorKind::Refused(_))
                        && self.arrived_at.elapsed() + PREPARATION_RETRY_DELAY
                            < choices.timeout =>
                {
                    sleep(PREPARATION_RETRY_DELAY).await
                }
                Err(_) => return Err(error),
            }
        };
        choices.requests.clear();
        let submitter = self.create_submitter(meter);
        let (model, prepared) = submitter.submit_versions(prepared, choices).await?;
        choices.wait_for_admission().await?;
        for request in &choices.requests {
            request.read_progress(|progress| progress.admitted_after = admitted_after);
        }
        let charge = (self.handler.body_memory).create_flex_charge(&self.head.tenant);
        Ok((model, prepared, charge))
    }

    /// Returns `None` if `failed_model` is ready, or no other version can serve the request.
    fn list_replacements(&self, failed_model: &ServedModel) -> Option<Versions> {
        let (name, vocabulary) = (
            &failed_model.config.model.name,
            failed_model.vocabulary_digest,
        );
        let mut versions = self
            .handler
            .list_ready_versions(&self.body, name, vocabulary);
        versions.retain(|model| self.body.has_all_token_ids() || model.scans_like(failed_model));
        (!versions.is_empty() && !self.handler.is_version_ready(failed_model.deployment))
            .then_some(versions)
    }
}

impl CompletionHandler {
    pub(super) fn is_version_ready(&self, deployment: DeploymentId) -> bool {
        (self.submitter.status.deployments.lock().iter())
            .any(|state| state.is_ready && state.deployment.get_id() == deployment)
    }

    /// Returns the ready versions of the model of `body`, or else of `default_name`. Its token ids, if it has
    /// any, need the vocabulary with `vocabulary_digest`.
    pub(super) fn list_ready_versions(
        &self,
        body: &ScannedBody,
        default_name: &str,
        vocabulary_digest: u64,
    ) -> Versions {
        let name = body.get_model_name().unwrap_or_else(|| default_name.into());
        let mut versions = (self.get_catalog().resolve_name(Some(&name))).unwrap_or_default();
        versions.retain(|model| {
            self.is_version_ready(model.deployment)
                && (model.vocabulary_digest == vocabulary_digest || !body.may_have_token_ids())
        });
        versions
    }

    pub(super) async fn prepare_versions(
        self: &Arc<Self>,
        head: &RequestHead,
        body: ScannedBody,
        versions: Versions,
    ) -> Result<PerVersion<PreparedRequest>, ApiError> {
        let (memory, now) = (&self.body_memory, Instant::now());
        let mut charge = memory.create_charge(&head.tenant);
        memory.grow_charge(&mut charge, body.get_total_bytes())?;
        let upload = Upload {
            body,
            versions,
            charge,
            arrived_at: now,
            read_at: now,
        };
        select_valid_versions(match self.start_preparation(head, upload)? {
            PreparationState::Finished(prepared, _) => prepared,
            PreparationState::Queued(job) => unwrap_job_result(job.result.await)?.0,
        })
    }
}
