//! A request is prepared once for each version of its model, since their tokenizers, templates and
//! settings may differ. The scheduler then chooses among the versions by their block keys.

use std::ops::ControlFlow;
use std::sync::Arc;

use smallvec::SmallVec;

use crate::error::ApiError;
use crate::models::{ServedModel, Versions};
use crate::parsing::ScannedBody;
use crate::preparation::{Estimate, PreparedRequest, Stage};
use crate::storage::History;

pub(super) type PerVersion<T> = SmallVec<[(Arc<ServedModel>, T); 1]>;

/// The result of each version. Never empty.
pub(super) type PreparedVersions = PerVersion<Result<PreparedRequest, ApiError>>;

/// Returns the versions that accept the request, or the first error if none does.
pub(super) fn select_valid_versions(
    results: PreparedVersions,
) -> Result<PerVersion<PreparedRequest>, ApiError> {
    let (mut versions, mut first_error) = (PerVersion::new(), None);
    for (model, result) in results {
        match result {
            Ok(prepared) => versions.push((model, prepared)),
            Err(error) => _ = first_error.get_or_insert(error),
        }
    }
    first_error
        .filter(|_| versions.is_empty())
        .map_or(Ok(versions), Err)
}

pub(super) struct VersionStages {
    /// Never empty. The first has the next step.
    pending: PerVersion<Stage>,
    finished: PreparedVersions,
}

impl VersionStages {
    pub fn new(versions: Versions, body: ScannedBody) -> Self {
        let stages = std::iter::repeat_n(body, versions.len()).map(Stage::Parse);
        Self {
            pending: versions.into_iter().zip(stages).collect(),
            finished: PerVersion::new(),
        }
    }

    pub fn has_several_versions(&self) -> bool {
        self.pending.len() + self.finished.len() > 1
    }

    pub fn get_next_stage(&self) -> &Stage {
        &self.pending[0].1
    }

    pub fn get_remaining_bytes(&self) -> usize {
        (self.pending.iter())
            .map(|(_, stage)| stage.get_remaining_bytes())
            .sum()
    }

    /// Passes the next stage to `run_step`.
    pub fn advance(
        mut self,
        run_step: impl FnOnce(
            &ServedModel,
            Stage,
        ) -> Result<ControlFlow<PreparedRequest, Stage>, ApiError>,
    ) -> ControlFlow<PreparedVersions, Self> {
        let (model, stage) = self.pending.remove(0);
        match run_step(&model, stage) {
            Ok(ControlFlow::Continue(stage)) => self.pending.push((model, stage)),
            Ok(ControlFlow::Break(prepared)) => self.finished.push((model, Ok(prepared))),
            Err(error) => self.finished.push((model, Err(error))),
        }
        // Every version needs an estimate before any takes a long step.
        (self.pending)
            .sort_by_key(|(_, stage)| (!matches!(stage, Stage::Parse(_)), !stage.is_urgent()));
        match self.pending.is_empty() {
            true => ControlFlow::Break(self.finished),
            false => ControlFlow::Continue(self),
        }
    }

    pub fn set_history(&mut self, history: &History) {
        for (_, stage) in &mut self.pending {
            if let Stage::Render(request) = stage {
                request.set_history(history.clone());
            }
        }
    }

    /// Returns `None` until every version is parsed. Omits the versions that reject the request.
    pub fn get_estimates(&self) -> Option<PerVersion<Estimate>> {
        // An estimate without keys would count as a new session, and could move it to another version.
        let is_provisional = |(_, stage): &(_, Stage)| stage.is_estimate_provisional();
        if self.has_several_versions() && self.pending.iter().any(is_provisional) {
            return None;
        }
        let exact_estimates = self.finished.iter().filter_map(|(model, result)| {
            let block_tokens = model.config.model.block_tokens;
            Some(Some((
                model.clone(),
                result.as_ref().ok()?.to_estimate(block_tokens),
            )))
        });
        (self.pending.iter())
            .map(|(model, stage)| Some((model.clone(), stage.get_estimate()?)))
            .chain(exact_estimates)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use kvfleet_config::Config;
    use serde_json::json;

    use super::*;
    use crate::models::ModelDiscovery;
    use crate::preparation::run_steps_while;

    #[test]
    fn a_text_for_several_versions_has_no_estimate_without_keys() {
        let catalog = ModelDiscovery::new(&Config::default())
            .unwrap()
            .watch_catalog();
        let model = catalog.borrow().resolve_name(None).unwrap().remove(0);
        let get_estimates = |version_count, word_count, is_running: fn(&Stage) -> bool| {
            let body = json!({"prompt": " word".repeat(word_count)});
            let create_entry = |_| {
                let step = run_steps_while(&model.config, &model.tokenizer, &body, is_running);
                (model.clone(), step.unwrap().continue_value().unwrap())
            };
            let stages = VersionStages {
                pending: (0..version_count).map(create_entry).collect(),
                finished: PerVersion::new(),
            };
            stages.get_estimates()
        };
        for word_count in [1000, 100_000] {
            let is_before_tokenizing = |stage: &Stage| !matches!(stage, Stage::Tokenize(..));
            assert!(get_estimates(1, word_count, is_before_tokenizing).is_some());
            assert!(get_estimates(2, word_count, is_before_tokenizing).is_none());
        }
        let estimates = get_estimates(2, 100_000, Stage::is_urgent).unwrap();
        assert!(!estimates[0].1.chain.is_empty());
    }
}
