//! Moves the input of a stored response to the store while its answer is generated, if the body memory is
//! filling up. Otherwise the inputs of long answers would limit the requests that a gateway can have open.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::timeout_at;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::memory::{BodyMemory, MemoryCharge, StoreBuffers};
use super::stored::UnsavedResponse;
use crate::error::ApiError;
use crate::requests::Failure;
use crate::storage::{MIN_OFFLOADED_BYTES, StoredInput, StoredOutput};

/// Dropping it removes the input from the store.
pub(super) struct OffloadedInput {
    /// Its `items` are empty.
    header: StoredInput,
    /// Present until the store has them.
    items: Arc<Mutex<Option<(Bytes, MemoryCharge)>>>,
    buffers: Arc<StoreBuffers>,
    _removal_guard: DropGuard,
}

impl UnsavedResponse {
    /// Removes the input from `self.options` if it is to be offloaded. A background response has its input in
    /// the store anyway, and a flex request has memory of its own.
    pub fn offload_input(&mut self, memory: &BodyMemory) {
        let input = self.get_input();
        if input.items.len() < MIN_OFFLOADED_BYTES
            || self.id.is_background()
            || self.options.service_tier.is_flex()
            || !memory.is_filling_up()
        {
            return;
        }
        Arc::make_mut(&mut self.options).stored_input = None;
        let mut charge = memory.create_charge(&self.tenant);
        charge.resize(input.items.len());
        let items = Arc::new(Mutex::new(Some((input.items.clone(), charge))));
        let removal = CancellationToken::new();
        self.offloaded_input = Some(Box::new(OffloadedInput {
            header: StoredInput {
                items: Bytes::new(),
                ancestors: input.ancestors.clone(),
                ..*input
            },
            items: items.clone(),
            buffers: memory.store_buffers.clone(),
            _removal_guard: removal.clone().drop_guard(),
        }));
        let (store, tenant, id) = (self.store.clone(), self.tenant.clone(), self.id);
        tokio::spawn(async move {
            let is_saved = store.save_input(tenant.clone(), id, input).await.is_ok();
            if is_saved {
                *items.lock() = None;
            }
            drop(items);
            removal.cancelled().await;
            // The store logs an error, and expiry removes what remains.
            _ = store.delete_input(tenant, id, is_saved).await;
        });
    }
}

impl OffloadedInput {
    /// Saves `response`, which has this input.
    pub async fn save_response(
        self: Box<Self>,
        response: &UnsavedResponse,
        output: StoredOutput,
    ) -> Result<Bytes, ApiError> {
        let UnsavedResponse {
            store, tenant, id, ..
        } = response;
        let kept_items = self.items.lock().as_ref().map(|(items, _)| items.clone());
        let load_items = async {
            if let Some(items) = kept_items {
                return Ok((items, None));
            }
            let permit = self
                .buffers
                .reserve_bytes(tenant, id.byte_count as usize)
                .await;
            let input = store.load_input(tenant.clone(), *id).await?;
            Ok::<_, ApiError>((input.ok_or(Failure::Revoked)?.items, Some(permit)))
        };
        let deadline = response.deadline;
        let (items, _permit) =
            (timeout_at(deadline.into(), load_items).await).map_err(|_| Failure::StoreFailed)??;
        let input = StoredInput {
            items,
            ancestors: self.header.ancestors.clone(),
            ..self.header
        };
        (store.commit_response(tenant.clone(), *id, (input.into(), output), deadline)).await
    }
}
