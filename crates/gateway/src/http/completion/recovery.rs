//! Gives an outcome to the background responses that have lost both their gateway and their lease, and to the
//! streams whose save was interrupted.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use rand::seq::SliceRandom;
use tokio::time::timeout;

use super::CompletionHandler;
use super::pending::PendingResponse;
use super::stored_operations::StoredResponse;
use crate::error::ApiError;
use crate::http::record::RequestRecord;
use crate::requests::{Failure, LeasePresence};
use crate::storage::{ClaimHolder, OrphanEntry, ResponseState};

const CONCURRENT_RECOVERIES: usize = 32;
/// An outage of the store leaves an entry for each failed creation, and accepted responses wait for the whole pass.
const MAX_UNPUBLISHED_PER_PASS: usize = 16 * CONCURRENT_RECOVERIES;
/// A response fails this long after its deadline on this gateway's wall clock, whoever may have it.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(3600);
/// A worker drops a lease within this time after its deadline.
const LEASE_EXPIRY_DELAY: Duration = Duration::from_secs(1);
/// A gateway's heartbeat shows an overdue save within this time after the deadline.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_millis(2500);
/// The longest delay of an exit by [`CompletionHandler::erase_orphaned_prompts`].
const MAX_EXIT_DELAY: Duration = Duration::from_secs(5);

/// Moves the unpublished `entries` to the end, and leaves those above the limit for a later pass.
fn limit_unpublished_entries<T>(entries: &mut Vec<T>, is_unpublished: impl Fn(&T) -> bool) {
    entries.sort_by_key(&is_unpublished);
    entries.truncate(
        entries.partition_point(|entry| !is_unpublished(entry)) + MAX_UNPUBLISHED_PER_PASS,
    );
}

impl CompletionHandler {
    /// Looks once at the entries that have no task, and returns how many of those remain.
    /// `create_record` takes the tenant.
    pub(in crate::http) async fn recover_orphans(
        self: &Arc<Self>,
        create_record: &(impl Fn(&str) -> Result<RequestRecord, ApiError> + Sync),
    ) -> usize {
        let Some(store) = &self.store else {
            return 0;
        };
        let mut orphans = store.list_orphans().await;
        // All gateways have the same list, and share the work by starting at different entries.
        orphans.shuffle(&mut rand::rng());
        limit_unpublished_entries(&mut orphans, |entry| entry.is_unpublished);
        let recover_entry = async |entry: OrphanEntry| {
            let Some(tenant) = store.load_entry_tenant(&entry).await? else {
                return Ok(true);
            };
            let response = self.find_stored_response(&tenant, &entry.id.to_string())?;
            match (response.recover_entry(&entry, || create_record(&tenant))).await? {
                true => store.delete_entry(&entry).await.map(|()| true),
                false => Ok(false),
            }
        };
        let recoveries = Vec::from_iter(orphans.into_iter().map(recover_entry));
        let mut results = stream::iter(recoveries).buffer_unordered(CONCURRENT_RECOVERIES);
        let mut remaining_count = 0;
        while let Some(result) = results.next().await {
            if let Err(error) = &result {
                tracing::debug!(
                    reason = error.code,
                    "a background response was not recovered"
                );
            }
            remaining_count += usize::from(!matches!(result, Ok(true)));
        }
        remaining_count
    }

    /// Follows a drain. A gateway of release 0.5.0 neither uses nor removes a prompt, and after a rollback no
    /// gateway recovers the entries.
    pub(in crate::http) async fn erase_orphaned_prompts(self: &Arc<Self>) {
        let Some(store) = &self.store else {
            return;
        };
        let erase_prompt = |entry: OrphanEntry| async move {
            if entry.id.is_background()
                && !entry.is_unpublished
                && let Ok(Some(tenant)) = store.load_entry_tenant(&entry).await
                && let Ok(response) = self.find_stored_response(&tenant, &entry.id.to_string())
            {
                // The store logs an error, and the entry stays.
                _ = response.erase_unused_prompt().await;
            }
        };
        let erasing = async {
            let orphans = stream::iter(store.list_entries_at_exit().await);
            orphans
                .for_each_concurrent(CONCURRENT_RECOVERIES, erase_prompt)
                .await
        };
        _ = timeout(MAX_EXIT_DELAY, erasing).await;
    }
}

impl StoredResponse<'_> {
    /// Returns whether `entry` is no longer needed.
    async fn recover_entry(
        &self,
        entry: &OrphanEntry,
        create_record: impl Fn() -> Result<RequestRecord, ApiError>,
    ) -> Result<bool, ApiError> {
        let (store, tenant, id) = (self.store, &self.tenant, self.id);
        if !id.is_background() {
            // A running gateway may commit it until its own timeout.
            if entry.may_be_incomplete {
                return Ok(false);
            }
            store.abandon_response(tenant.clone(), id, true).await?;
            return store
                .delete_input(tenant.clone(), id, false)
                .await
                .map(|()| true);
        }
        let state = store.load_state(tenant.clone(), id).await?;
        let has_outcome = match state {
            ResponseState::Absent => store.has_outcome(tenant.clone(), id).await?,
            ResponseState::Pending(_) => false,
            ResponseState::Final(_) => true,
        };
        let discard_pending = async |has_outcome| {
            (store.discard_pending(tenant.clone(), id, has_outcome).await).map(|()| true)
        };
        // No client could delete what an adoption has written.
        if entry.is_unpublished && (state != ResponseState::Absent || has_outcome) {
            return store
                .delete_response(tenant.clone(), id)
                .await
                .map(|_| true);
        }
        let pending = match state {
            ResponseState::Pending(record) => PendingResponse::parse(&record)?,
            _ if !has_outcome && entry.may_be_incomplete => return Ok(false),
            _ => return discard_pending(has_outcome).await,
        };
        let holder = self.find_holder(&pending).await?;
        if holder.owner.is_some_and(|owner| owner != entry.owner)
            || (entry.owner == store.get_owner_id() && store.has_task(id))
        {
            return Ok(true);
        }
        // A worker offers a lease that has lost its gateway.
        if self.probe_lease(false).await != LeasePresence::Absent {
            return Ok(false);
        }
        if (store.finish_interrupted_save(tenant.clone(), id).await?).is_some() {
            return discard_pending(true).await;
        }
        if pending.get_remaining_time().is_zero() {
            let error = Failure::DeadlineExceeded.into();
            self.abort_response(&pending, Some(&error)).await?;
            return discard_pending(true).await;
        }
        // A gateway of release 0.5.0 has no heartbeat and no entry, and leaves the prompt in the store.
        if holder.owner.is_none() {
            return Ok(false);
        }
        self.restart_answer(pending, holder.fencing_token, create_record)
            .await
            .map(|()| true)
    }

    async fn erase_unused_prompt(&self) -> Result<(), ApiError> {
        let (store, tenant, id) = (self.store, &self.tenant, self.id);
        let is_unused = match store.load_state(tenant.clone(), id).await? {
            ResponseState::Pending(record) => {
                (self.find_holder(&PendingResponse::parse(&record)?).await?)
                    .owner
                    .is_none()
            }
            _ => store.has_outcome(tenant.clone(), id).await?,
        };
        if is_unused && store.has_prompt(tenant.clone(), id).await? {
            store.erase_prompt(tenant.clone(), id).await?;
        }
        Ok(())
    }

    /// Returns whether a worker or a gateway may have the response, whose deadline has passed on this
    /// gateway's wall clock. Those keep the deadline on their monotonic clocks.
    pub(super) async fn may_be_running(&self, pending: &PendingResponse) -> Result<bool, ApiError> {
        if pending.is_overdue_by(MAX_CLOCK_SKEW) {
            return Ok(false);
        }
        // A lease that this gateway cannot reach has a running holder too, or is offered to one that can.
        if let LeasePresence::Present(_) = self.probe_lease(false).await {
            return Ok(true);
        }
        self.is_holder_alive(pending).await
    }

    pub(super) async fn is_holder_alive(
        &self,
        pending: &PendingResponse,
    ) -> Result<bool, ApiError> {
        match self.find_holder(pending).await?.owner {
            Some(owner) => self.store.is_owner_alive(owner, self.id).await,
            None => Ok(false),
        }
    }

    /// Returns whether the deadline has passed, unless only this gateway's wall clock may say so: a lease has
    /// outlasted it, or the response may be waiting for flex capacity at a gateway that has no overdue save.
    /// `first_heartbeat` keeps the first heartbeat of that gateway that the calls of one read have loaded.
    pub(super) async fn is_outcome_due(
        &self,
        pending: &PendingResponse,
        first_heartbeat: &mut Option<Option<Bytes>>,
    ) -> Result<bool, ApiError> {
        let is_flex = pending.options.service_tier.is_flex();
        if !pending.is_overdue_by(if is_flex {
            ANNOUNCEMENT_DELAY
        } else {
            LEASE_EXPIRY_DELAY
        }) {
            return Ok(pending.get_remaining_time().is_zero());
        }
        if let LeasePresence::Present(_) = self.probe_lease(false).await {
            return Ok(false);
        } else if is_flex && let Some(owner) = self.find_holder(pending).await?.owner {
            // The last heartbeat of a paused gateway can precede the deadline.
            let heartbeat = self.store.load_heartbeat(owner).await?;
            return Ok(
                *first_heartbeat.get_or_insert_with(|| heartbeat.clone()) == heartbeat
                    || self.store.has_overdue_save(owner).await?,
            );
        }
        Ok(!is_flex)
    }

    async fn find_holder(&self, pending: &PendingResponse) -> Result<ClaimHolder, ApiError> {
        let holder = self.store.load_holder(self.tenant.clone(), self.id).await?;
        Ok(holder.unwrap_or(ClaimHolder {
            fencing_token: 0,
            owner: pending.owner,
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_of_failed_creations_does_not_lengthen_a_pass() {
        let mut entries = [true, true, false].repeat(3000);
        limit_unpublished_entries(&mut entries, |entry| *entry);
        assert_eq!(
            entries,
            [vec![false; 3000], vec![true; MAX_UNPUBLISHED_PER_PASS]].concat()
        );
    }
}
