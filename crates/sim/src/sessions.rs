//! Counts each model's good requests, and how sessions move between its versions.

use std::collections::BTreeMap;

use kvfleet_protocol::{Deployment, DeploymentId};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(crate) struct SessionCounter {
    /// For each session: the version of its last request, its number of moves, and that request's index.
    sessions: FxHashMap<u64, (DeploymentId, u32, u64)>,
    /// Over the scored requests.
    pub figures: BTreeMap<String, u64>,
}

impl SessionCounter {
    pub fn record_request(&mut self, model_name: &str, is_good: bool) {
        self.add_count(format!("offered_{model_name}"), true);
        self.add_count(format!("good_{model_name}"), is_good);
    }

    pub fn record_answer(
        &mut self,
        session_id: u64,
        request_index: u64,
        deployment: &Deployment,
        is_scored: bool,
    ) {
        let (id, previous) = (deployment.get_id(), self.sessions.get(&session_id).copied());
        // An answer can end after that of a later request.
        if previous.is_some_and(|(.., index)| index > request_index) {
            return;
        }
        let has_moved = previous.is_some_and(|(previous_id, ..)| previous_id != id);
        let move_count = previous.map_or(0, |(_, count, _)| count) + u32::from(has_moved);
        self.sessions
            .insert(session_id, (id, move_count, request_index));
        if is_scored {
            self.add_count(format!("new_sessions_{deployment}"), previous.is_none());
            self.add_count("session_moves".to_owned(), has_moved);
            self.add_count(
                "repeated_session_moves".to_owned(),
                has_moved && move_count > 1,
            );
        }
    }

    fn add_count(&mut self, name: String, is_counted: bool) {
        *self.figures.entry(name).or_default() += u64::from(is_counted);
    }
}
