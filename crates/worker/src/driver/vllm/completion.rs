//! Runs one prefill or one answer on the server.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use kvfleet_model::extend_prompt;
use kvfleet_protocol::{AnswerDeltas, AttemptId, Block, EngineInput, OutputLimits, Prompt};
use serde_json::{Map, Value, json};
use tokio::sync::mpsc::UnboundedSender;

use super::cache_salt::derive_cache_salt;
use super::exchange::{BlockExchange, Grant};
use super::server::{Step, VllmServer};
use crate::engine::DecodeId;
use crate::engine::vllm::{Completion, CompletionId, JobResult};

/// The longest wait for the next block of a completion that has ended.
const SAVE_TIMEOUT: Duration = Duration::from_secs(3);
/// The silence after which an engine that may be compiling a grammar is probed.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct CompletionRunner {
    pub server: VllmServer,
    /// Of the engine that the worker checked at its start.
    pub digest: String,
    pub exchange: Arc<BlockExchange>,
    pub block_tokens: u32,
    pub results: UnboundedSender<JobResult>,
    pub result_count: AtomicU64,
    /// Held by the one completion that probes the engine.
    pub probe_lock: tokio::sync::Mutex<()>,
}

/// The error of a completion that the connector has named as the cause of an exception.
#[derive(Debug, thiserror::Error)]
#[error("a request has crashed the engine")]
pub(super) struct CrashCause;

/// Puts the blocks that the engine saves in order.
struct SavedBlocks {
    grant: Grant,
    next_index: u32,
    received: BTreeMap<u32, Bytes>,
}

impl SavedBlocks {
    async fn receive_block(&mut self) {
        let (index, bytes) = self.grant.receive_block().await;
        if index >= self.next_index {
            self.received.insert(index, bytes);
        }
    }

    /// Returns the next block, if it has arrived and `prompt` has its key.
    fn seal_next_block(&mut self, prompt: &Prompt) -> Option<Block> {
        let key = *prompt.chain.get(self.next_index as usize)?;
        let block = self
            .grant
            .seal_block(key, self.received.remove(&self.next_index)?);
        self.next_index += 1;
        Some(block)
    }

    async fn wait_for_next_block(&mut self, prompt: &Prompt) -> Result<Block> {
        loop {
            if let Some(block) = self.seal_next_block(prompt) {
                return Ok(block);
            }
            (tokio::time::timeout(SAVE_TIMEOUT, self.receive_block()).await)
                .with_context(|| format!("the connector did not save block {}", self.next_index))?;
        }
    }
}

impl CompletionRunner {
    pub fn send_result(&self, result: JobResult) {
        self.result_count.fetch_add(1, Ordering::Relaxed);
        // The receiver is gone only while the process exits.
        let _ = self.results.send(result);
    }

    pub async fn run_completion(&self, completion: Completion) -> Result<()> {
        let (prompt, limits) = (
            &completion.reservation.prompt,
            completion.reservation.limits,
        );
        let input = prompt
            .engine_input
            .as_ref()
            .context("the request has no token ids")?;
        let first_index = completion.stored_blocks.len() as u32;
        let (mut request, savable_count) = match completion.id {
            CompletionId::Prefill(_) => {
                let token_count =
                    (first_index + completion.prefill_block_count) * self.block_tokens;
                let tokens = input.token_ids.get(..token_count as usize);
                let tokens = tokens.context("the request has fewer token ids than blocks")?;
                let request = json!({
                    "token_ids": tokens,
                    "validated_format": input.answer_format,
                    "fields": {"max_tokens": 1, "temperature": 0},
                });
                (request, completion.prefill_block_count)
            }
            CompletionId::Answer(_) => (
                build_answer_request(input, limits),
                (prompt.tail.len() as u32 + limits.max_tokens) / self.block_tokens,
            ),
        };
        request["cache_salt"] = derive_cache_salt(prompt).into();
        if let Some(adapter) = &input.adapter {
            request["adapter"] = adapter.as_str().into();
        }
        let saved = SavedBlocks {
            grant: self
                .exchange
                .grant_access(completion.stored_blocks, savable_count),
            next_index: first_index,
            received: BTreeMap::new(),
        };
        request["fields"]["kv_transfer_params"] = saved.grant.to_parameters();
        let crash = saved.grant.get_crash_token();
        let stream = async {
            match completion.id {
                CompletionId::Prefill(_) => {
                    let end_index = first_index + savable_count;
                    self.stream_prefill(completion.id, request, prompt, saved, end_index)
                        .await
                }
                CompletionId::Answer(id) => {
                    let attempt = completion.reservation.attempt;
                    self.stream_answer(id, attempt, request, Prompt::clone(prompt), saved)
                        .await
                }
            }
        };
        crash.run_until_cancelled(stream).await.ok_or(CrashCause)?
    }

    fn send_block(&self, id: CompletionId, prompt: &Prompt, saved: &SavedBlocks, block: Block) {
        self.send_result(JobResult::Block {
            id,
            owner: prompt.owner,
            is_flex: prompt.cache_hints.is_flex,
            log_position: prompt.log_position.clone(),
            chain: prompt.chain.clone(),
            index: saved.next_index - 1,
            block,
        });
    }

    /// Returns the blocks up to `end_index` as the engine saves them. The last waits for the only
    /// token, so that a request that crashes the sampler does not start on a decode engine.
    async fn stream_prefill(
        &self,
        id: CompletionId,
        request: Value,
        prompt: &Prompt,
        mut saved: SavedBlocks,
        end_index: u32,
    ) -> Result<()> {
        let mut response = std::pin::pin!(self.server.open_stream(&self.digest, request));
        loop {
            tokio::select! {
                () = saved.receive_block() => {}
                stream = &mut response => break stream.map(drop)?,
            }
            while saved.next_index + 1 < end_index
                && let Some(block) = saved.seal_next_block(prompt)
            {
                self.send_block(id, prompt, &saved, block);
            }
        }
        while saved.next_index < end_index {
            let block = saved.wait_for_next_block(prompt).await?;
            self.send_block(id, prompt, &saved, block);
        }
        Ok(())
    }

    /// A grammar is validated and compiled on other threads, which can take any time and gives no
    /// sign of progress. An engine that computes a token for another request meanwhile is not hung.
    async fn probe_while_silent(&self) -> Infallible {
        let _guard = self.probe_lock.lock().await;
        loop {
            let initial_count = self.result_count.load(Ordering::Relaxed);
            tokio::time::sleep(PROBE_INTERVAL).await;
            let request =
                json!({"token_ids": [0], "cache_salt": "probe", "fields": {"max_tokens": 1}});
            if self.result_count.load(Ordering::Relaxed) == initial_count
                && self.server.open_stream(&self.digest, request).await.is_ok()
            {
                self.send_result(JobResult::Responsive);
            }
        }
    }

    async fn stream_answer(
        &self,
        id: DecodeId,
        attempt: AttemptId,
        request: Value,
        mut context: Prompt,
        mut saved: SavedBlocks,
    ) -> Result<()> {
        let can_have_grammar = !request["answer_format"].is_null();
        let continued_tokens = parse_continued_tokens(request["answer_format"].as_str())?;
        let mut stream = tokio::select! {
            stream = self.server.open_stream(&self.digest, request) => stream?,
            never = self.probe_while_silent(), if can_have_grammar => match never {},
        };
        let mut answer_length = context
            .engine_input
            .take()
            .map_or(0, |input| get_answer_length(&input))
            .saturating_sub(continued_tokens);
        // The generated tokens that `context` lacks.
        let mut unhashed = Vec::new();
        loop {
            tokio::select! {
                () = saved.receive_block() => {}
                step = stream.read_step() => {
                    let Step { tokens, deltas, finish_reason } = step?;
                    if !deltas.is_empty() {
                        let deltas = AnswerDeltas { attempt, first_index: answer_length, deltas };
                        self.send_result(JobResult::Deltas(deltas.into()));
                    }
                    answer_length += tokens.len() as u32;
                    saved.grant.release_stored_blocks();
                    unhashed.extend(&tokens);
                    self.send_result(JobResult::Tokens { id, tokens, finish_reason });
                    if finish_reason.is_some() {
                        break;
                    }
                }
            }
            if !saved.received.is_empty() {
                context =
                    extend_prompt(&context, &std::mem::take(&mut unhashed), self.block_tokens);
            }
            while let Some(block) = saved.seal_next_block(&context) {
                self.send_block(CompletionId::Answer(id), &context, &saved, block);
            }
        }
        // No forward pass has had the last token as its input.
        unhashed.pop();
        context = extend_prompt(&context, &unhashed, self.block_tokens);
        while saved.next_index < context.get_block_count()
            && let Ok(block) = saved.wait_for_next_block(&context).await
        {
            self.send_block(CompletionId::Answer(id), &context, &saved, block);
        }
        Ok(())
    }
}

/// Returns the number of tokens of an earlier response, which the indices of deltas do not count.
fn parse_continued_tokens(answer_format: Option<&str>) -> Result<u32> {
    #[derive(serde::Deserialize)]
    struct AnswerFormat {
        #[serde(default)]
        continued_tokens: u32,
    }
    let format: AnswerFormat = serde_json::from_str(answer_format.unwrap_or("{}"))?;
    Ok(format.continued_tokens)
}

/// Returns the number of tokens that earlier attempts and requests have generated.
fn get_answer_length(input: &EngineInput) -> u32 {
    (input.token_ids.len() as u32).saturating_sub(input.prompt_token_count)
}

fn build_answer_request(input: &EngineInput, limits: OutputLimits) -> Value {
    let sampling = &input.sampling;
    let answer_length = get_answer_length(input);
    let logit_bias =
        (sampling.logit_bias.iter()).map(|(token, bias)| (token.to_string(), json!(bias)));
    let mut fields = json!({
        "max_tokens": limits.max_tokens,
        "min_tokens": limits.min_tokens,
        "ignore_eos": limits.ignore_eos,
        "temperature": sampling.temperature,
        "top_p": sampling.top_p,
        "top_k": sampling.top_k,
        "min_p": sampling.min_p,
        "seed": sampling.seed,
        "presence_penalty": sampling.presence_penalty,
        "frequency_penalty": sampling.frequency_penalty,
        "repetition_penalty": sampling.repetition_penalty,
        "logit_bias": Some(logit_bias.collect::<Map<_, _>>()).filter(|bias| !bias.is_empty()),
        "allowed_token_ids": Some(&sampling.allowed_token_ids).filter(|ids| !ids.is_empty()),
        "stop_token_ids": sampling.stop_token_ids,
    });
    if let Value::Object(fields) = &mut fields {
        fields.retain(|_, value| !value.is_null());
    }
    json!({
        "token_ids": input.token_ids,
        "answer_length": answer_length,
        "answer_format": input.answer_format,
        "fields": fields,
    })
}
