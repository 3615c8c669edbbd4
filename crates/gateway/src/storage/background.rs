//! The objects that only a background response has. `records` lists their paths.

use anyhow::Result;
use bytes::Bytes;
use object_store::PutPayload;

use super::records::{
    EVENTS, INPUT, Outcome, PENDING, RESPONSE, Records, TURN, get_path, log_cleanup_error,
};
use super::turn::{Turn, encode_turn};
use super::{ResponseId, StoredInput};
use crate::clock::get_unix_time;
use crate::requests::Claim;

/// Starts the content of a claim that leaves the attempt as it is.
const ATTACH_CLAIM: &str = "attach";
/// The results of such a claim: its gateway has the answer, or a restart has overtaken it.
const CONFIRMED: &str = "confirmed";
const VOID: &str = "void";

/// What the store has of a response.
#[derive(Debug, PartialEq)]
pub(crate) enum ResponseState {
    /// It is unknown, expired or deleted, or it is in progress and not a background response.
    Absent,
    /// What its gateway has recorded of the request.
    Pending(Bytes),
    /// Its JSON.
    Final(Bytes),
}

impl Records {
    pub async fn write_pending(
        &self,
        tenant: &str,
        id: ResponseId,
        input: &StoredInput,
        record: Bytes,
    ) -> Result<()> {
        self.open_conversation(tenant, id, input, get_unix_time())
            .await?;
        let [input_path, pending_path] = [INPUT, PENDING].map(|kind| get_path(tenant, id, kind));
        futures::try_join!(
            self.objects
                .put(&input_path, encode_turn(input, &[], id.expires_at)?),
            self.objects.put(&pending_path, record.into())
        )?;
        Ok(())
    }

    /// Returns whether the response is still pending. Otherwise `record` is not kept.
    pub async fn replace_pending(
        &self,
        tenant: &str,
        id: ResponseId,
        record: Bytes,
        now: u64,
    ) -> Result<bool> {
        let is_pending = async || -> Result<bool> {
            Ok(matches!(
                self.read_state(tenant, id, now).await?,
                ResponseState::Pending(_)
            ))
        };
        if is_pending().await? {
            (self
                .objects
                .put(&get_path(tenant, id, PENDING), record.into()))
            .await?;
            // Whoever writes an outcome after this check deletes the record after that write.
            if is_pending().await? {
                return Ok(true);
            }
            self.delete_pending(tenant, id).await?;
        }
        Ok(false)
    }

    pub async fn delete_pending(&self, tenant: &str, id: ResponseId) -> Result<()> {
        for kind in [INPUT, PENDING] {
            self.delete_object(&get_path(tenant, id, kind)).await?;
        }
        Ok(())
    }

    pub async fn read_state(
        &self,
        tenant: &str,
        id: ResponseId,
        now: u64,
    ) -> Result<ResponseState> {
        // In this order, because the pending record is deleted after the outcome is written.
        let record = match id.is_background() {
            true => self.read_object(&get_path(tenant, id, PENDING)).await?,
            false => None,
        };
        Ok(match self.read_outcome(tenant, id, now).await? {
            Outcome::Removed => ResponseState::Absent,
            Outcome::Stored(response) => ResponseState::Final(response),
            Outcome::Missing => record.map_or(ResponseState::Absent, ResponseState::Pending),
        })
    }

    pub async fn read_input(&self, tenant: &str, id: ResponseId) -> Result<Option<StoredInput>> {
        let Some(content) = self.read_object(&get_path(tenant, id, INPUT)).await? else {
            return Ok(None);
        };
        let turn = Turn::decode(content)?;
        Ok(Some(StoredInput {
            salt: turn.salt,
            ancestors: turn.parse_ancestors()?,
            history_bytes: 0,
            parent_expires_at: 0,
            items: turn.items,
        }))
    }

    pub async fn read_events(&self, tenant: &str, id: ResponseId) -> Result<Option<Bytes>> {
        self.read_object(&get_path(tenant, id, EVENTS)).await
    }

    /// Stores the failed or cancelled `response` unless there is an outcome. Returns the one outcome, or
    /// `None` after a deletion.
    pub async fn abort_response(
        &self,
        tenant: &str,
        id: ResponseId,
        response: Bytes,
    ) -> Result<Option<Bytes>> {
        let path = get_path(tenant, id, RESPONSE);
        if let Some(outcome) = self.create_object(&path, response.clone().into()).await? {
            return Ok(Some(outcome).filter(|outcome| !outcome.is_empty()));
        }
        // A gateway that has completed the answer writes these first.
        let clean_up = async {
            for kind in [TURN, EVENTS] {
                (self
                    .objects
                    .put(&get_path(tenant, id, kind), PutPayload::new()))
                .await?;
            }
            self.delete_pending(tenant, id).await
        };
        log_cleanup_error(clean_up.await);
        Ok(Some(response))
    }

    /// Must succeed before the holder of `fencing_token` sends or stores any token. Returns false if a
    /// restart has overtaken the claim.
    pub async fn confirm_claim(
        &self,
        tenant: &str,
        id: ResponseId,
        fencing_token: u32,
    ) -> Result<bool> {
        Ok(fencing_token == 0
            || self
                .settle_claim(tenant, id, fencing_token, CONFIRMED)
                .await?)
    }

    /// Returns whether the claim has `result`. Its first result stays.
    async fn settle_claim(
        &self,
        tenant: &str,
        id: ResponseId,
        fencing_token: u32,
        result: &'static str,
    ) -> Result<bool> {
        let path = get_path(tenant, id, &format!("claim-{fencing_token}-result"));
        Ok(self.create_object(&path, result.into()).await?.is_none())
    }

    /// Returns the fencing token that `claim` has taken, or `None` if another claim precludes it.
    /// A restart overtakes the attachments that are not confirmed, since their clients have no token from them.
    pub async fn write_claim(
        &self,
        tenant: &str,
        id: ResponseId,
        claim: Claim,
    ) -> Result<Option<u32>> {
        let (mut fencing_token, content) = match claim {
            Claim::Attach { fencing_token } => (fencing_token, ATTACH_CLAIM),
            Claim::Restart { fencing_token } => (fencing_token, "restart"),
        };
        let is_restart = content != ATTACH_CLAIM;
        if is_restart && !self.confirm_claim(tenant, id, fencing_token).await? {
            return Ok(None);
        }
        // The number tells this claim from another one if the store's client repeats the write.
        let payload = PutPayload::from(format!("{content} {}", rand::random::<u64>()));
        loop {
            fencing_token += 1;
            let path = get_path(tenant, id, &format!("claim-{fencing_token}"));
            let Some(other) = self.create_object(&path, payload.clone()).await? else {
                return Ok(Some(fencing_token));
            };
            if !other.starts_with(ATTACH_CLAIM.as_bytes())
                || (is_restart && !self.settle_claim(tenant, id, fencing_token, VOID).await?)
            {
                return Ok(None);
            }
        }
    }
}
