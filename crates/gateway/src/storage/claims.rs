//! The claims on the fencing tokens of a background response. `records` lists their paths.

use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::time::sleep;

use super::objects::ObjectPath;
use super::records::{Records, get_path};
use super::{MAX_OUTAGE, OwnerId, ResponseId, ResponseStore, STORE_TIMEOUT};
use crate::error::ApiError;
use crate::requests::{Claim, Failure};

/// Starts the content of a claim that leaves the attempt as it is.
const ATTACH_CLAIM: &str = "attach";
/// The results of such a claim: its gateway has the answer, or a restart has overtaken it.
const CONFIRMED: &str = "confirmed";
const VOID: &str = "void";
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// The last restart or confirmed attachment.
#[derive(Debug, PartialEq)]
pub(crate) struct ClaimHolder {
    pub fencing_token: u32,
    /// Release 0.5.0 names none.
    pub owner: Option<OwnerId>,
}

fn get_claim_path(tenant: &str, id: ResponseId, fencing_token: u32) -> ObjectPath {
    get_path(tenant, id, &format!("claim-{fencing_token}"))
}

fn get_result_path(tenant: &str, id: ResponseId, fencing_token: u32) -> ObjectPath {
    get_path(tenant, id, &format!("claim-{fencing_token}-result"))
}

fn get_generation_path(tenant: &str, id: ResponseId, index: u32) -> ObjectPath {
    get_path(tenant, id, &format!("generation-{index}"))
}

impl ResponseStore {
    /// Returns the fencing token that `claim` has taken. A restart is repeated while the store fails and
    /// this process has a task for the response.
    pub async fn save_claim(
        &self,
        tenant: String,
        id: ResponseId,
        claim: Claim,
    ) -> Result<u32, Failure> {
        let (claimant, started_at) = ((rand::random(), self.get_owner_id()), Instant::now());
        loop {
            let tenant = tenant.clone();
            let saving = self.run_task(STORE_TIMEOUT, move |records| async move {
                records.write_claim(&tenant, id, claim, claimant).await
            });
            match (saving.await, claim) {
                (Ok(fencing_token), _) => return fencing_token.ok_or(Failure::Superseded),
                (_, Claim::Restart { .. })
                    if self.has_task(id) && started_at.elapsed() < MAX_OUTAGE =>
                {
                    sleep(RETRY_DELAY).await
                }
                _ => return Err(Failure::StoreFailed),
            }
        }
    }

    /// See [`Records::confirm_claim`]. Returns the generation of the answer that has `fencing_token`.
    pub async fn confirm_claim(
        &self,
        tenant: String,
        id: ResponseId,
        fencing_token: u32,
    ) -> Result<u32, ApiError> {
        let confirming = self.run_task(STORE_TIMEOUT, move |records| async move {
            futures::try_join!(
                records.confirm_claim(&tenant, id, fencing_token),
                records.read_generation(&tenant, id, fencing_token)
            )
        });
        let (is_confirmed, generation) = confirming.await?;
        (is_confirmed.then_some(generation)).ok_or(Failure::Superseded.into())
    }

    /// Must succeed before the holder of `fencing_token` starts an answer that may differ from a delivered one.
    pub async fn save_generation(
        &self,
        tenant: String,
        id: ResponseId,
        fencing_token: u32,
    ) -> Result<(), ApiError> {
        self.run_task(STORE_TIMEOUT, move |records| async move {
            records.write_generation(&tenant, id, fencing_token).await
        })
        .await
    }

    /// Returns `None` while the holder is that of fencing token 0.
    pub async fn load_holder(
        &self,
        tenant: String,
        id: ResponseId,
    ) -> Result<Option<ClaimHolder>, ApiError> {
        self.run_task(STORE_TIMEOUT, move |records| async move {
            records.read_holder(&tenant, id).await
        })
        .await
    }
}

impl Records {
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
        let path = get_result_path(tenant, id, fencing_token);
        Ok(self.create_object(&path, result.into()).await?.is_none())
    }

    /// Returns the fencing token that `claim` has taken, or `None` if another claim precludes it.
    /// A restart overtakes the attachments that are not confirmed, since their clients have no token from them.
    /// A repetition with the same `nonce` has the same result.
    pub async fn write_claim(
        &self,
        tenant: &str,
        id: ResponseId,
        claim: Claim,
        (nonce, owner): (u64, OwnerId),
    ) -> Result<Option<u32>> {
        let (mut fencing_token, kind) = match claim {
            Claim::Attach { fencing_token } => (fencing_token, ATTACH_CLAIM),
            Claim::Restart { fencing_token } => (fencing_token, "restart"),
        };
        let is_restart = kind != ATTACH_CLAIM;
        if is_restart && !self.confirm_claim(tenant, id, fencing_token).await? {
            return Ok(None);
        }
        let content = format!("{kind} {nonce} {owner}");
        loop {
            fencing_token += 1;
            let path = get_claim_path(tenant, id, fencing_token);
            let Some(other) = self.create_object(&path, content.clone().into()).await? else {
                return Ok(Some(fencing_token));
            };
            if !other.starts_with(ATTACH_CLAIM.as_bytes())
                || (is_restart && !self.settle_claim(tenant, id, fencing_token, VOID).await?)
            {
                return Ok(None);
            }
        }
    }

    pub async fn read_holder(&self, tenant: &str, id: ResponseId) -> Result<Option<ClaimHolder>> {
        let read_claim = |fencing_token| async move {
            (self.read_content(&get_claim_path(tenant, id, fencing_token))).await
        };
        // The claimed tokens have no gaps, so an exponential search finds the last.
        let (mut last_token, mut step) = (0, 1);
        while read_claim(last_token + step).await?.is_some() {
            (last_token, step) = (last_token + step, step * 2);
        }
        while step > 1 {
            step /= 2;
            last_token += step * u32::from(read_claim(last_token + step).await?.is_some());
        }
        for fencing_token in (1..=last_token).rev() {
            let claim = read_claim(fencing_token).await?.unwrap_or_default();
            let result_path = get_result_path(tenant, id, fencing_token);
            if !claim.starts_with(ATTACH_CLAIM.as_bytes())
                || (self.read_content(&result_path).await?)
                    .is_some_and(|result| result == CONFIRMED)
            {
                let owner = str::from_utf8(&claim)?.split(' ').nth(2);
                return Ok(Some(ClaimHolder {
                    fencing_token,
                    owner: owner.and_then(OwnerId::parse),
                }));
            }
        }
        Ok(None)
    }

    pub async fn write_generation(
        &self,
        tenant: &str,
        id: ResponseId,
        fencing_token: u32,
    ) -> Result<()> {
        for index in 1.. {
            let path = get_generation_path(tenant, id, index);
            let creating = self.create_object(&path, fencing_token.to_string().into());
            if creating.await?.is_none() {
                break;
            }
        }
        Ok(())
    }

    /// Returns the highest written generation up to `fencing_token`, or 0.
    pub async fn read_generation(
        &self,
        tenant: &str,
        id: ResponseId,
        fencing_token: u32,
    ) -> Result<u32> {
        let (mut generation, mut index) = (0, 1);
        while let Some(content) =
            (self.read_object(&get_generation_path(tenant, id, index))).await?
        {
            let first_token: u32 = str::from_utf8(&content)?.parse()?;
            if first_token <= fencing_token {
                generation = generation.max(first_token);
            }
            index += 1;
        }
        Ok(generation)
    }
}
