//! The routes that only use the tokenizer: both token counts, `/tokenize` and `/detokenize`. They
//! share the limits of completion requests on memory and CPU time.

use std::sync::Arc;
use std::time::Instant;

use kvfleet_protocol::TenantId;
use serde_json::json;
use tokio::sync::oneshot;

use super::steps::{PreparationState, unwrap_job_result};
use super::upload::Upload;
use super::versions::select_valid_versions;
use super::{CompletionHandler, MemoryCharge, RequestHead};
use crate::answer::{AnswerText, charge_output};
use crate::api::{Api, Operation};
use crate::cpu_pool::Job;
use crate::error::ApiError;
use crate::http::body::RequestBody;
use crate::http::response::{JsonResponse, build_json_response};
use crate::http::socket::SocketActivity;
use crate::json::write_value;
use crate::models::ServedModel;
use crate::parsing::{ScannedBody, parse_detokenize_request};
use crate::tokenizer::{TYPICAL_BYTES_PER_TOKEN, TextOptions};

/// One step decodes this many ids.
const STEP_TOKENS: usize = 4096;

/// A response's body, and the charge for its memory.
type ChargedBody = Result<(Vec<u8>, MemoryCharge), ApiError>;

impl CompletionHandler {
    pub(in crate::http) async fn serve_tokenizer_request(
        self: &Arc<Self>,
        head: RequestHead,
        incoming: RequestBody,
        socket: &SocketActivity,
    ) -> Result<JsonResponse, ApiError> {
        let upload = self
            .receive_body(&head, incoming, socket, &mut Instant::now())
            .await?;
        let (body, mut charge) = match head.operation {
            Operation::Detokenize => self.detokenize_ids(&head, upload).await?,
            _ => self.tokenize_prompt(&head, upload).await?,
        };
        charge.resize(body.len());
        Ok(build_json_response(charge_output(body, charge)))
    }

    async fn tokenize_prompt(self: &Arc<Self>, head: &RequestHead, upload: Upload) -> ChargedBody {
        let (prepared, charge) = match self.start_preparation(head, upload)? {
            PreparationState::Finished(prepared, charge) => (prepared, charge),
            PreparationState::Queued(job) => unwrap_job_result(job.result.await)?,
        };
        let (model, prepared) = select_valid_versions(prepared)?.remove(0);
        let count = prepared
            .prompt
            .get_token_count(model.config.model.block_tokens);
        let body = match (head.api, prepared.prompt_token_ids) {
            (_, Some(ids)) => {
                let limit = self.get_context_limit(&model);
                let start = format!(r#"{{"count":{count},"max_model_len":{limit},"tokens":"#);
                [start.as_bytes(), &ids, br#","token_strs":null}"#].concat()
            }
            (Api::Responses, None) => {
                json!({"object": "response.input_tokens", "input_tokens": count})
                    .to_string()
                    .into()
            }
            (_, None) => json!({"input_tokens": count}).to_string().into(),
        };
        Ok((body, charge))
    }

    async fn detokenize_ids(self: &Arc<Self>, head: &RequestHead, upload: Upload) -> ChargedBody {
        let tenant = TenantId::from_name(&head.tenant);
        self.check_backlog(tenant)?;
        let (result_sender, result) = oneshot::channel();
        let model = upload.versions[0].clone();
        let job = DetokenizeJob {
            handler: self.clone(),
            body: Some(upload.body),
            ids: Vec::new(),
            decoded_count: 0,
            decoder: AnswerText::new(model.tokenizer.clone(), TextOptions::default().into()),
            model,
            text: String::new(),
            charge: upload.charge,
            result_sender,
        };
        self.cpu_pool.submit(tenant, Box::new(job));
        unwrap_job_result(result.await)
    }
}

struct DetokenizeJob {
    handler: Arc<CompletionHandler>,
    model: Arc<ServedModel>,
    /// The first step parses it into `ids`.
    body: Option<ScannedBody>,
    ids: Vec<u32>,
    decoded_count: usize,
    decoder: AnswerText,
    text: String,
    charge: MemoryCharge,
    result_sender: oneshot::Sender<ChargedBody>,
}

impl DetokenizeJob {
    /// Returns whether `text` is complete.
    fn decode_next_ids(&mut self) -> Result<bool, ApiError> {
        let handler = &self.handler;
        if let Some(body) = self.body.take() {
            self.ids = parse_detokenize_request(body, &self.model.config.model)?;
        }
        let end = self.ids.len().min(self.decoded_count + STEP_TOKENS);
        self.decoded_count += self
            .decoder
            .append_tokens(&self.ids[self.decoded_count..end]);
        let is_last = end == self.ids.len();
        self.decoder
            .take_text(is_last, |text| self.text.push_str(text));
        let max_bytes = handler.config.gateway.max_body_size.as_u64();
        if self.text.len() as u64 > max_bytes {
            return Err(ApiError::reject_size(format!(
                "the text of `tokens` is larger than the limit of {max_bytes} bytes (gateway.max_body_size)"
            )));
        }
        let byte_count = size_of_val(&self.ids[..]) + self.text.len();
        handler
            .body_memory
            .grow_charge(&mut self.charge, byte_count)?;
        Ok(is_last)
    }
}

impl Job for DetokenizeJob {
    fn get_remaining_bytes(&self) -> usize {
        match &self.body {
            Some(_) => self.charge.get_amount(),
            None => (self.ids.len() - self.decoded_count) * TYPICAL_BYTES_PER_TOKEN,
        }
    }

    fn is_urgent(&self) -> bool {
        false
    }

    fn is_long(&self) -> bool {
        false
    }

    fn run_step(mut self: Box<Self>) -> Option<Box<dyn Job>> {
        if self.result_sender.is_closed() {
            return None;
        }
        let result = match self.decode_next_ids() {
            Ok(false) => return Some(self),
            Ok(true) => {
                let mut body = br#"{"prompt":"#.to_vec();
                write_value(&self.text, &mut body);
                body.push(b'}');
                Ok((body, self.charge))
            }
            Err(error) => Err(error),
        };
        let _ = self.result_sender.send(result);
        None
    }
}
