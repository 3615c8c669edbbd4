//! Runs the steps of a request's preparation: short ones on the HTTP thread, the rest on the CPU pool.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kvfleet_protocol::TenantId;
use tokio::sync::{oneshot, watch};

use super::stored_operations::StoredResponse;
use super::upload::Upload;
use super::versions::{PerVersion, PreparedVersions, VersionStages};
use super::{CompletionHandler, MemoryCharge, RequestHead};
use crate::api::{Api, Operation};
use crate::cpu_pool::Job;
use crate::error::ApiError;
use crate::http::thread_share::{has_inline_budget, record_inline_step};
use crate::models::ServedModel;
use crate::parsing::reject_previous_response;
use crate::preparation::{Estimate, PreparedRequest, Preparer, Stage};
use crate::storage::{ResponseId, ResponseStore};

/// A request that waited this long for its HTTP thread shows that the gateway is busy.
const BUSY_WAIT: Duration = Duration::from_millis(2);
/// A tenant beyond its share of an HTTP thread still has steps of this size run there.
const ALWAYS_INLINE_BYTES: usize = 4 << 10;
/// Six digits and a comma, in `prompt_token_ids`.
const JSON_BYTES_PER_ID: usize = 7;
/// The same for text whose every byte is a token, with an id of three digits. Prose takes 1.2.
const JSON_BYTES_PER_TEXT_BYTE: usize = 4;
/// A prompt of this many tokens can be counted even if it exceeds the context limit.
const MAX_COUNTED_TOKENS: u32 = 1 << 21;

/// A prepared request, and the charge for the memory that it holds.
type Preparation = Result<(PreparedVersions, MemoryCharge), ApiError>;

pub(super) enum PreparationState {
    Finished(PreparedVersions, MemoryCharge),
    Queued(JobHandle),
}

pub(super) struct JobHandle {
    pub result: oneshot::Receiver<Preparation>,
    pub estimates: watch::Receiver<Option<PerVersion<Estimate>>>,
    /// Its first estimate then takes more steps.
    pub has_several_versions: bool,
}

impl CompletionHandler {
    pub(super) fn start_preparation(
        self: &Arc<Self>,
        head: &RequestHead,
        upload: Upload,
    ) -> Result<PreparationState, ApiError> {
        let (tenant, mut charge) = (TenantId::from_name(&head.tenant), upload.charge);
        if upload.versions.len() > 1 {
            let byte_count = charge.get_amount() * upload.versions.len();
            self.body_memory.grow_charge(&mut charge, byte_count)?;
        }
        let mut stages = VersionStages::new(upload.versions, upload.body);
        let is_busy = upload.arrived_at.elapsed() > BUSY_WAIT || self.cpu_pool.has_waiting_jobs();
        while stages.get_next_stage().is_short(is_busy) {
            let started_at = Instant::now();
            if stages.get_remaining_bytes() > ALWAYS_INLINE_BYTES
                && !has_inline_budget(started_at, tenant)
                && self.body_memory.has_several_tenants()
            {
                break;
            }
            let progress = stages
                .advance(|model, stage| self.run_charged_step(head, model, stage, &mut charge));
            record_inline_step(started_at, tenant, started_at.elapsed());
            match progress {
                ControlFlow::Break(prepared) => {
                    return Ok(PreparationState::Finished(prepared, charge));
                }
                ControlFlow::Continue(next_stages) => stages = next_stages,
            }
        }
        self.check_backlog(tenant)?;
        let (result_sender, result) = oneshot::channel();
        let (estimate_sender, estimates) = watch::channel(stages.get_estimates());
        let has_several_versions = stages.has_several_versions();
        let job = PreparationJob {
            handler: self.clone(),
            head: head.clone(),
            stages,
            charge,
            estimate_sender,
            result_sender,
        };
        if let Some(job) = Box::new(job).start_loading() {
            self.cpu_pool.submit(tenant, job);
        }
        Ok(PreparationState::Queued(JobHandle {
            result,
            estimates,
            has_several_versions,
        }))
    }

    pub(super) fn check_backlog(&self, tenant: TenantId) -> Result<(), ApiError> {
        self.cpu_pool
            .check_backlog(tenant)
            .map_err(|backlog| match backlog.is_over_share {
                true => ApiError::refuse_over_share("the gateway's CPU time"),
                false => ApiError::refuse_for_cpu(),
            })
    }

    /// Runs one step, and charges the memory that it adds. Only the parsing step can refuse for
    /// memory, because the request may be admitted on an estimate after it.
    fn run_charged_step(
        &self,
        head: &RequestHead,
        model: &ServedModel,
        stage: Stage,
        charge: &mut MemoryCharge,
    ) -> Result<ControlFlow<PreparedRequest, Stage>, ApiError> {
        let preparer = self.create_preparer(head, model);
        let progress = preparer.run_step(stage)?;
        match &progress {
            ControlFlow::Continue(Stage::Render(request)) => {
                let mut byte_count = request.get_total_bytes() - request.body.get_total_bytes();
                if request.options.returns_token_ids {
                    byte_count += (request.get_total_bytes() * JSON_BYTES_PER_TEXT_BYTE)
                        .min(preparer.context_limit as usize * JSON_BYTES_PER_ID);
                }
                // It keeps its input and instructions until its answer ends.
                if head.api == Api::Responses {
                    self.body_memory.check_reserve()?;
                }
                if byte_count > 0 {
                    self.body_memory
                        .grow_charge(charge, charge.get_amount() + byte_count)?;
                }
            }
            ControlFlow::Continue(Stage::Tokenize(_, text)) => {
                charge.resize(charge.get_amount().max(text.get_total_bytes()));
            }
            _ => {}
        }
        Ok(progress)
    }

    fn create_preparer<'a>(&self, head: &'a RequestHead, model: &'a ServedModel) -> Preparer<'a> {
        Preparer {
            api: head.api,
            operation: head.operation,
            tenant: &head.tenant,
            config: &model.config,
            is_adapter: model.parent.is_some(),
            context_limit: match head.operation {
                Operation::Generate => self.get_context_limit(model),
                _ => model.config.model.context_limit.max(MAX_COUNTED_TOKENS + 1),
            },
            tokenizer: &model.tokenizer,
            deletion_batch_count: head.deletion_batch_count,
            resumption: head.resumption.filter(|_| head.reattachment.is_none()),
            template_time: head.template_time,
        }
    }
}

/// The rest of a request's preparation, on the CPU pool. Dropping the result's receiver ends it.
struct PreparationJob {
    handler: Arc<CompletionHandler>,
    head: RequestHead,
    stages: VersionStages,
    charge: MemoryCharge,
    estimate_sender: watch::Sender<Option<PerVersion<Estimate>>>,
    result_sender: oneshot::Sender<Preparation>,
}

impl PreparationJob {
    /// Returns the job unless it needs a stored history. It then returns to the pool once it has that.
    fn start_loading(self: Box<Self>) -> Option<Box<dyn Job>> {
        let Some(id) = self.stages.get_next_stage().get_unloaded_response() else {
            return Some(self);
        };
        let store = self
            .handler
            .store
            .clone()
            .expect("parsing has checked for a store");
        store.runtime.spawn(self.load_history(store.clone(), id));
        None
    }

    async fn load_history(mut self: Box<Self>, store: Arc<ResponseStore>, id: ResponseId) {
        let response = StoredResponse {
            handler: &self.handler,
            store: &store,
            tenant: self.head.tenant.clone(),
            id,
        };
        let loading = async {
            match store.load_history(response.tenant.clone(), id).await? {
                None if response.recheck_miss().await? => {
                    store.load_history(response.tenant.clone(), id).await
                }
                history => Ok(history),
            }
        };
        let result = tokio::select! {
            result = loading => result,
            () = self.result_sender.closed() => return,
        };
        match result.and_then(|history| history.ok_or_else(reject_previous_response)) {
            Ok(history) => {
                self.stages.set_history(&history);
                let (handler, tenant) =
                    (self.handler.clone(), TenantId::from_name(&self.head.tenant));
                handler.cpu_pool.submit(tenant, self);
            }
            Err(error) => _ = self.result_sender.send(Err(error)),
        }
    }
}

impl Job for PreparationJob {
    fn get_remaining_bytes(&self) -> usize {
        self.stages.get_remaining_bytes()
    }

    fn is_urgent(&self) -> bool {
        self.stages.get_next_stage().is_urgent()
    }

    fn is_long(&self) -> bool {
        self.stages.get_next_stage().is_long() && !self.result_sender.is_closed()
    }

    fn run_step(mut self: Box<Self>) -> Option<Box<dyn Job>> {
        if self.result_sender.is_closed() {
            return None;
        }
        let run_step = |model: &ServedModel, stage| {
            (self.handler).run_charged_step(&self.head, model, stage, &mut self.charge)
        };
        match self.stages.advance(run_step) {
            ControlFlow::Continue(stages) => {
                self.estimate_sender.send_replace(stages.get_estimates());
                self.stages = stages;
                self.start_loading()
            }
            ControlFlow::Break(prepared) => {
                let _ = self.result_sender.send(Ok((prepared, self.charge)));
                None
            }
        }
    }
}

/// The sender is dropped only when the pool stops.
pub(super) fn unwrap_job_result<T>(
    result: Result<Result<T, ApiError>, oneshot::error::RecvError>,
) -> Result<T, ApiError> {
    result.unwrap_or_else(|_| Err(ApiError::refuse_for_cpu()))
}
