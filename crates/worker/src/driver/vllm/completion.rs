//! Runs one prefill chunk or one answer on the server.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use kvfleet_model::extend_prompt;
use kvfleet_protocol::{Block, EngineInput, OutputLimits, Prompt};
use serde_json::{Map, Value, json};
use tokio::sync::mpsc::UnboundedSender;

use super::VllmServer;
use super::exchange::{BlockExchange, Grant};
use crate::engine::DecodeId;
use crate::engine::vllm::{Completion, CompletionId, JobResult};

/// The longest wait for the next block of a completion that has ended.
const SAVE_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct CompletionRunner {
    pub server: VllmServer,
    pub exchange: Arc<BlockExchange>,
    pub block_tokens: u32,
    pub results: UnboundedSender<JobResult>,
    pub result_count: AtomicU64,
}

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
    pub async fn run_completion(&self, completion: Completion) {
        let (id, attempt) = (completion.id, completion.reservation.attempt);
        if let Err(error) = self.try_completion(completion).await {
            tracing::warn!(?attempt, "the engine failed a request: {error:#}");
            self.send_result(JobResult::Failed(id));
        }
    }

    pub fn send_result(&self, result: JobResult) {
        self.result_count.fetch_add(1, Ordering::Relaxed);
        // The receiver is gone only while the process exits.
        let _ = self.results.send(result);
    }

    async fn try_completion(&self, completion: Completion) -> Result<()> {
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
            CompletionId::Chunk(_) => {
                let token_count = (first_index + completion.chunk_block_count) * self.block_tokens;
                let tokens = input.token_ids.get(..token_count as usize);
                let tokens = tokens.context("the request has fewer token ids than blocks")?;
                let request = json!({"prompt": tokens, "max_tokens": 1, "temperature": 0});
                (request, completion.chunk_block_count)
            }
            CompletionId::Answer(_) => (
                build_answer_request(input, limits),
                (prompt.tail.len() as u32 + limits.max_tokens) / self.block_tokens,
            ),
        };
        // The first key covers the tenant, the salt and deletions, which vLLM's own cache must too.
        let salt = prompt
            .chain
            .first()
            .map_or_else(rand::random, |key| u128::from_le_bytes(key.0));
        request["cache_salt"] = format!("{salt:032x}").into();
        let mut saved = SavedBlocks {
            grant: self
                .exchange
                .grant_access(completion.stored_blocks, savable_count),
            next_index: first_index,
            received: BTreeMap::new(),
        };
        request["kv_transfer_params"] = saved.grant.to_parameters();
        if let CompletionId::Answer(id) = completion.id {
            return self
                .stream_answer(id, request, Prompt::clone(prompt), saved)
                .await;
        }
        let mut stream = self.server.open_stream(request).await?;
        stream.read_tokens().await?;
        let mut blocks = Vec::new();
        for _ in 0..savable_count {
            blocks.push(saved.wait_for_next_block(prompt).await?);
        }
        self.send_result(JobResult::Blocks {
            id: completion.id,
            owner: prompt.owner,
            chain: prompt.chain.clone(),
            first_index,
            blocks,
        });
        Ok(())
    }

    async fn stream_answer(
        &self,
        id: DecodeId,
        request: Value,
        mut context: Prompt,
        mut saved: SavedBlocks,
    ) -> Result<()> {
        let mut stream = self.server.open_stream(request).await?;
        context.engine_input = None;
        let publish_block = |context: &Prompt, saved: &SavedBlocks, block| {
            self.send_result(JobResult::Blocks {
                id: CompletionId::Answer(id),
                owner: context.owner,
                chain: context.chain.clone(),
                first_index: saved.next_index - 1,
                blocks: vec![block],
            });
        };
        // The generated tokens that `context` lacks.
        let mut unhashed = Vec::new();
        loop {
            tokio::select! {
                () = saved.receive_block() => {}
                step = stream.read_tokens() => {
                    let (tokens, finish_reason) = step?;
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
                publish_block(&context, &saved, block);
            }
        }
        // No forward pass has had the last token as its input.
        unhashed.pop();
        context = extend_prompt(&context, &unhashed, self.block_tokens);
        while saved.next_index < context.get_block_count()
            && let Ok(block) = saved.wait_for_next_block(&context).await
        {
            publish_block(&context, &saved, block);
        }
        Ok(())
    }
}

fn build_answer_request(input: &EngineInput, limits: OutputLimits) -> Value {
    let sampling = &input.sampling;
    // A migrated answer must not reuse the random numbers of its first tokens.
    let generated_count = (input.token_ids.len() as i64) - i64::from(input.prompt_token_count);
    let logit_bias =
        (sampling.logit_bias.iter()).map(|(token, bias)| (token.to_string(), json!(bias)));
    let mut request = json!({
        "prompt": input.token_ids,
        "max_tokens": limits.max_tokens,
        "min_tokens": limits.min_tokens,
        "ignore_eos": limits.ignore_eos,
        "temperature": sampling.temperature,
        "top_p": sampling.top_p,
        "top_k": sampling.top_k,
        "min_p": sampling.min_p,
        "seed": sampling.seed.map(|seed| seed.wrapping_add(generated_count)),
        "presence_penalty": sampling.presence_penalty,
        "frequency_penalty": sampling.frequency_penalty,
        "repetition_penalty": sampling.repetition_penalty,
        "logit_bias": Some(logit_bias.collect::<Map<_, _>>()).filter(|bias| !bias.is_empty()),
        "allowed_token_ids": Some(&sampling.allowed_token_ids).filter(|ids| !ids.is_empty()),
        "stop_token_ids": sampling.stop_token_ids,
    });
    if let Value::Object(fields) = &mut request {
        fields.retain(|_, value| !value.is_null());
    }
    request
}
