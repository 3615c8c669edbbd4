//! Makes this gateway the holder of a background response: from a worker's lease, or from the stored prompt.

use std::sync::Arc;
use std::time::{Duration, Instant};

use kvfleet_model::{EngineKind, build_prompt};
use kvfleet_protocol::{AttachCondition, Namespace, OutputLimits, StreamFence};
use tokio::time::timeout;

use super::RequestHead;
use super::background::BackgroundTask;
use super::choices::{ChoiceSubmitter, Choices};
use super::pending::{PendingResponse, SavedPrompt};
use super::relay::EventSender;
use super::stored::UnsavedResponse;
use super::stored_operations::StoredResponse;
use crate::answer::AnswerTemplate;
use crate::api::Api;
use crate::driver::SubmitMode;
use crate::error::ApiError;
use crate::http::record::{AnswerId, RequestRecord};
use crate::http::resumption::refuse_other_deployment;
use crate::models::ServedModel;
use crate::preparation::PreparedRequest;
use crate::requests::{Claim, Failure, Replacement, Resumption};
use crate::storage::{Ownership, STORE_TIMEOUT};

impl StoredResponse<'_> {
    /// Takes the answer from whichever gateway has it. Only then does it take `reader`.
    pub(super) async fn attach_answer(
        &self,
        pending: PendingResponse,
        condition: AttachCondition,
        reader: &mut Option<EventSender>,
        mut record: RequestRecord,
    ) -> Result<(), ApiError> {
        let model = self.find_model(&pending)?;
        // The lease has the prompt, the limits and the deadline.
        let prompt = build_prompt(Namespace::default(), &[], model.config.model.block_tokens);
        let prepared = PreparedRequest {
            options: pending.options.restore_options().into(),
            limits: OutputLimits::default(),
            prompt: prompt.into(),
            prompt_token_ids: None,
        };
        let mut charge = self.handler.body_memory.create_charge(&self.tenant);
        (self.handler.body_memory)
            .grow_charge(&mut charge, prepared.options.echoed_fields.len())?;
        let ownership = self.acquire_ownership().await?;
        let head = self.create_head(STORE_TIMEOUT, None);
        let lease = Some(self.id.create_lease_terms(&self.tenant));
        let request = (self.create_submitter(&head, &record)).attach_choice(
            0,
            &model,
            &prepared,
            lease,
            condition,
            pending.get_remaining_time(),
        );
        request.wait_for_admission().await?;
        let failure_time = request.read_progress(|progress| progress.failure_time);
        let answer = (model, prepared, request.into());
        let mut task = self.create_task(&pending, answer, ownership, &mut record);
        // Unlike the record's deadline, the lease's does not depend on this gateway's wall clock.
        if let Some(time) = failure_time {
            task.unsaved.deadline = self.handler.submitter.clock.to_instant(time);
        }
        task.spawn(reader.take(), record);
        Ok(())
    }

    /// Generates the answer again from its start, and supersedes the holder of `fencing_token`.
    pub(super) async fn restart_answer(
        &self,
        mut pending: PendingResponse,
        fencing_token: u32,
        create_record: impl Fn() -> Result<RequestRecord, ApiError>,
    ) -> Result<(), ApiError> {
        let (store, tenant, id) = (self.store, &self.tenant, self.id);
        let mut prompt =
            (store.load_prompt(tenant.clone(), id).await?).ok_or(Failure::StreamLost)?;
        let mut saved = SavedPrompt::parse(&prompt)?;
        // After an error, the response waits for its own version.
        let other_version = self.prepare_other_version(&pending, &saved).await;
        let has_moved = matches!(other_version, Ok(Some(_)));
        if let Ok(Some((model, prepared))) = other_version {
            pending.set_version(&model, &prepared.options, &prepared.prompt);
            (saved.deployment, saved.prompt, saved.limits) =
                (model.deployment, prepared.prompt, prepared.limits);
            saved.preparation_digest = Some(model.compute_preparation_digest());
            prompt = saved.serialize_record();
        }
        let model = self.find_model(&pending)?;
        if saved.deployment != model.deployment {
            return Err(refuse_other_deployment());
        }
        let prepared = PreparedRequest {
            options: pending.options.restore_options().into(),
            limits: saved.limits,
            prompt: saved.prompt,
            prompt_token_ids: None,
        };
        let mut record = create_record()?;
        let ownership = self.acquire_ownership().await?;
        let duration = pending.get_remaining_time();
        let head = self.create_head(duration, Some(Resumption::Restarted(saved.epoch_token)));
        let (submitter, mut choices) = (self.create_submitter(&head, &record), Choices::default());
        submitter.check_request_memory(&model, &prepared, &mut choices)?;
        // It gets its lease and its fencing token after the claim.
        let mode = SubmitMode::Replacement(Replacement {
            fencing_token: 0,
            max_cached_tokens: (store.load_cached_tokens(tenant.clone(), id).await?)
                .or(saved.cached_tokens),
        });
        (choices.requests).push(submitter.open_choice(0, &model, &prepared, None, mode));
        let claiming = store.save_claim(tenant.clone(), id, Claim::Restart { fencing_token });
        let fencing_token =
            (timeout(STORE_TIMEOUT, claiming).await).unwrap_or(Err(Failure::StoreFailed))?;
        // Only the simulated engine is certain to repeat its tokens, and only those of one version.
        if has_moved || model.config.model.engine != EngineKind::Simulated {
            (store.save_generation(tenant.clone(), id, fencing_token)).await?;
            let restarted = pending.serialize_restarted_record();
            (store.replace_pending(tenant.clone(), id, restarted, prompt)).await?;
        }
        let (request, terms) = (&choices.requests[0], id.create_lease_terms(tenant));
        self.handler.submitter.broadcast_fence(StreamFence {
            stream: terms.stream,
            fencing_token,
            duration,
        });
        request.set_lease(terms);
        request.read_progress(|progress| progress.claimed_token = fencing_token);
        (self.handler.submitter).finish_claim(request.id, Ok(fencing_token));
        submitter.start_choice(&mut choices.requests[0], None, &model, &prepared);
        tracing::info!(request_id = %record.id, "restarting a background response from its prompt");
        self.create_task(&pending, (model, prepared, choices), ownership, &mut record)
            .spawn(None, record);
        Ok(())
    }

    fn find_model(&self, pending: &PendingResponse) -> Result<Arc<ServedModel>, ApiError> {
        let versions = (self.handler.get_catalog()).resolve_name(Some(&pending.model));
        (versions.into_iter().flatten())
            .find(|model| model.deployment == pending.deployment)
            .ok_or_else(refuse_other_deployment)
    }

    async fn acquire_ownership(&self) -> Result<Ownership, ApiError> {
        let ownership = self.store.create_ownership(&self.tenant, self.id, false);
        let deadline = Instant::now() + STORE_TIMEOUT;
        self.store.save_ownership(&ownership, deadline).await?;
        Ok(ownership)
    }

    fn create_head(&self, timeout: Duration, resumption: Option<Resumption>) -> RequestHead {
        RequestHead {
            api: Api::Responses,
            tenant: self.tenant.clone(),
            timeout: Some(timeout),
            resumption,
            ..RequestHead::default()
        }
    }

    fn create_submitter<'a>(
        &'a self,
        head: &'a RequestHead,
        record: &'a RequestRecord,
    ) -> ChoiceSubmitter<'a> {
        ChoiceSubmitter {
            handler: self.handler,
            head,
            id: record.id,
            meter: &record.meter,
            request_nonce: rand::random(),
            stream_secret: 0,
            arrived_at: Instant::now(),
            cutoff_extension: Duration::ZERO,
        }
    }

    fn create_task(
        &self,
        pending: &PendingResponse,
        (model, prepared, choices): (Arc<ServedModel>, PreparedRequest, Choices),
        ownership: Ownership,
        record: &mut RequestRecord,
    ) -> BackgroundTask {
        let head = pending.get_answer_head(self.id);
        record.record_response_id(self.id);
        record.record_resumption();
        record.prompt_tokens = head.prompt_tokens;
        record.choice_count = Some(prepared.options.choice_count);
        record.options_charge =
            (self.handler.body_memory).charge_options(&self.tenant, &prepared.options);
        record.answer_id = Some(AnswerId {
            first_request: head.id,
            request_digest: None,
        });
        let unsaved = Box::new(UnsavedResponse {
            id: self.id,
            store: self.store.clone(),
            tenant: self.tenant.clone(),
            options: prepared.options.clone(),
            prompt: None,
            offloaded_input: None,
            created_at: head.created_at,
            deadline: Instant::now() + pending.get_remaining_time(),
        });
        BackgroundTask {
            template: AnswerTemplate {
                head,
                model,
                options: prepared.options,
                deltas: choices.requests[0].deltas.clone(),
                generation: 0,
            },
            choices,
            charge: self.handler.charge_echoed_fields(&unsaved),
            handler: self.handler.clone(),
            unsaved,
            ownership,
            retained: None,
        }
    }
}
