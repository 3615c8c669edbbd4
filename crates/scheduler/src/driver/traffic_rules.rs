//! The routes that set traffic rules, and the file that keeps them across restarts.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use axum::extract::{self, State};
use axum::http::StatusCode;
use axum::routing::{delete, put};
use axum::{Json, Router};
use kvfleet_protocol::TrafficRules;
use tokio::sync::Mutex;

use super::inspector::{ErrorResponse, Inspector};

const FILE_NAME: &str = "traffic-rules.json";
/// The longest delay until a label's binding or a rule from another scheduler is saved.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// A damaged file does not stop the scheduler, because the other schedulers and the gateways have the rules too.
pub(super) fn read_rules(data_directory: Option<&Path>) -> TrafficRules {
    let Some(path) = data_directory
        .map(|directory| directory.join(FILE_NAME))
        .filter(|path| path.exists())
    else {
        return TrafficRules::default();
    };
    std::fs::read(&path)
        .and_then(|bytes| Ok(serde_json::from_slice(&bytes)?))
        .unwrap_or_else(|error| {
            tracing::error!(%error, "cannot read {}, so only the other nodes' traffic rules apply", path.display());
            TrafficRules::default()
        })
}

fn write_rules(directory: &Path, rules: &TrafficRules) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(&serde_json::to_vec(rules)?)?;
    file.as_file().sync_all()?;
    file.persist(directory.join(FILE_NAME))?;
    File::open(directory)?.sync_all()
}

struct RuleStore {
    inspector: Inspector,
    data_directory: Option<PathBuf>,
    /// The lock also orders the writes.
    saved_rules: Mutex<TrafficRules>,
}

impl RuleStore {
    async fn save_changes(&self) -> Result<(), ErrorResponse> {
        let mut saved_rules = self.saved_rules.lock().await;
        let rules = self
            .inspector
            .access_scheduler(|scheduler, _| scheduler.get_traffic_rules().clone())
            .await?;
        if let Some(directory) = self.data_directory.clone()
            && rules != *saved_rules
        {
            let result = tokio::task::spawn_blocking(move || {
                write_rules(&directory, &rules).map(|()| rules)
            })
            .await;
            *saved_rules = result
                .unwrap_or_else(|error| Err(error.into()))
                .map_err(|error| {
                    tracing::error!(%error, "cannot save {FILE_NAME}");
                    (
                        StatusCode::INTERNAL_SERVER_ERROR,
                        format!("the rule applies, but {FILE_NAME} cannot be saved: {error}\n"),
                    )
                })?;
        }
        Ok(())
    }

    /// `change` gets the wall-clock time as the minimum revision.
    async fn change_rules(
        &self,
        change: impl FnOnce(&mut TrafficRules, u64) + Send + 'static,
    ) -> Result<Json<()>, ErrorResponse> {
        let min_revision = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        self.inspector
            .access_scheduler(move |scheduler, _| {
                let mut rules = scheduler.get_traffic_rules().clone();
                change(&mut rules, min_revision);
                scheduler.merge_traffic_rules(&rules);
            })
            .await?;
        self.save_changes().await.map(Json)
    }

    async fn set_share(
        &self,
        label: String,
        share: Option<f64>,
    ) -> Result<Json<()>, ErrorResponse> {
        tracing::info!(?label, ?share, "setting the share of a deployment");
        self.change_rules(move |rules, revision| rules.set_fixed_share(&label, share, revision))
            .await
    }
}

async fn put_share(
    State(store): State<Arc<RuleStore>>,
    extract::Path((label, share)): extract::Path<(String, f64)>,
) -> Result<Json<()>, ErrorResponse> {
    if !(0.0..=1.0).contains(&share) {
        return Err((
            StatusCode::BAD_REQUEST,
            format!("the share is {share}, but must be from 0 to 1\n"),
        ));
    }
    store.set_share(label, Some(share)).await
}

async fn delete_share(
    State(store): State<Arc<RuleStore>>,
    extract::Path(label): extract::Path<String>,
) -> Result<Json<()>, ErrorResponse> {
    store.set_share(label, None).await
}

async fn release_label(
    State(store): State<Arc<RuleStore>>,
    extract::Path(label): extract::Path<String>,
) -> Result<Json<()>, ErrorResponse> {
    tracing::info!(?label, "releasing a label");
    store
        .change_rules(move |rules, revision| rules.release_label(&label, revision))
        .await
}

/// Also starts a task that saves the rules from other schedulers, until the decision loop ends.
pub(super) fn create_router(
    inspector: Inspector,
    data_directory: Option<PathBuf>,
    saved_rules: TrafficRules,
) -> Router {
    let store = Arc::new(RuleStore {
        inspector,
        data_directory,
        saved_rules: saved_rules.into(),
    });
    let router = Router::new()
        .route("/traffic/{label}", delete(delete_share))
        .route("/traffic/{label}/{share}", put(put_share))
        .route("/labels/{label}", delete(release_label))
        .with_state(store.clone());
    tokio::spawn(async move {
        while !store.inspector.inspections.is_closed() {
            tokio::time::sleep(SAVE_INTERVAL).await;
            _ = store.save_changes().await;
        }
    });
    router
}
