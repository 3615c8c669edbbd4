//! The routes that set traffic rules, and the file that keeps them across restarts. The deletion log has a copy.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use axum::Router;
use axum::extract::{self, Extension, State};
use axum::http::StatusCode;
use axum::routing::{delete, put};
use kvfleet_admin::{ClientSocket, Json};
use kvfleet_protocol::{RuleChange, TrafficRules};
use kvfleet_transport::measure_request_age;
use tokio::time::{Instant, sleep};

use super::inspector::{ErrorResponse, Inspector};
use crate::Scheduler;
use crate::deletion::LogDirectory;

const FILE_NAME: &str = "traffic-rules.json";
/// The longest delay until a change of the rules is being saved.
const SAVE_INTERVAL: Duration = Duration::from_millis(50);
const LOG_POLL_INTERVAL: Duration = Duration::from_millis(10);
const SAVE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// For each of a change's two rounds. Both together are shorter than the timeout of `kvfleet traffic`.
const ROUND_TIMEOUT: Duration = Duration::from_secs(2);
const ROUND_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// A younger request is not compared with the revision, which a faster clock may have set.
const MIN_OVERTAKEN_AGE: Duration = Duration::from_millis(50);

/// A damaged file does not stop the scheduler, because its log, the other schedulers and the gateways have the rules too.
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
            tracing::error!(%error, "cannot read {}, so only the traffic rules of the log and of the other nodes apply", path.display());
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

/// Releases those of `labels` that are bound in the data `directories` of a stopped cluster's schedulers.
pub fn release_saved_labels(directories: &[PathBuf], labels: &[String]) -> io::Result<()> {
    let mut rules = TrafficRules::default();
    for directory in directories {
        rules.merge_rules(&read_rules(Some(directory)));
        if directory.exists() && !directory.join(FILE_NAME).exists() {
            let (_, log) = LogDirectory::open(directory).map_err(io::Error::other)?;
            rules.merge_rules(log.metadata.get_traffic_rules());
        }
    }
    let saved_rules = rules.clone();
    for label in labels {
        if rules.get_label_owner(label).is_some() {
            rules.release_label(label, 0);
        }
    }
    (directories.iter())
        .filter(|directory| rules != saved_rules && directory.exists())
        .try_for_each(|directory| write_rules(directory, &rules))
}

async fn copy_rules_to_log(
    inspector: &Inspector,
    rules: TrafficRules,
) -> Result<(), ErrorResponse> {
    let add_rules =
        move |scheduler: &mut Scheduler, _| scheduler.get_deletions_mut().add_traffic_rules(&rules);
    inspector.access_scheduler(add_rules).await?;
    let is_unsaved = |scheduler: &mut Scheduler, _| scheduler.get_deletions().has_unsaved_rules();
    while inspector.access_scheduler(is_unsaved).await? {
        sleep(LOG_POLL_INTERVAL).await;
    }
    Ok(())
}

/// Runs until the decision loop ends. `saved_rules` are those that both the file and the log have.
async fn save_changes(
    inspector: Inspector,
    data_directory: Option<PathBuf>,
    mut saved_rules: Option<TrafficRules>,
) -> Result<(), ErrorResponse> {
    loop {
        sleep(SAVE_INTERVAL).await;
        let change = inspector.access_scheduler(|scheduler, _| scheduler.copy_unsaved_rules());
        let Some((revision, rules)) = change.await? else {
            continue;
        };
        if let Some(directory) = data_directory.clone()
            && saved_rules.as_ref() != Some(&rules)
        {
            let write = move || write_rules(&directory, &rules).map(|()| rules);
            let result = tokio::task::spawn_blocking(write).await;
            match result.unwrap_or_else(|error| Err(error.into())) {
                Ok(rules) => {
                    saved_rules = Some(rules.clone());
                    copy_rules_to_log(&inspector, rules).await?;
                }
                Err(error) => {
                    tracing::error!(%error, "cannot save {FILE_NAME}");
                    sleep(SAVE_RETRY_INTERVAL).await;
                    continue;
                }
            }
        }
        (inspector.access_scheduler(move |scheduler, _| scheduler.record_rule_save(revision)))
            .await?;
    }
}

/// Starts a round, and returns whether it `is_complete` within [`ROUND_TIMEOUT`].
async fn run_round(
    inspector: &Inspector,
    is_complete: fn(&Scheduler, u64) -> bool,
) -> Result<bool, ErrorResponse> {
    let round = (inspector.access_scheduler(|scheduler, _| scheduler.start_rule_round())).await?;
    let deadline = Instant::now() + ROUND_TIMEOUT;
    while !(inspector.access_scheduler(move |scheduler, _| is_complete(scheduler, round))).await? {
        if Instant::now() >= deadline {
            return Ok(false);
        }
        sleep(ROUND_POLL_INTERVAL).await;
    }
    Ok(true)
}

/// Reads the rules of a majority, so that the change replaces every confirmed one whatever the clocks say.
async fn change_rules(
    inspector: &Inspector,
    socket: ClientSocket,
    label: String,
    change: RuleChange,
) -> Result<Json<()>, ErrorResponse> {
    let refuse = |status, message: &str| Err((status, format!("{message}\n")));
    if !run_round(inspector, Scheduler::have_rules_been_read).await? {
        let message = "the rule was not applied, because no majority of the schedulers answers";
        return refuse(StatusCode::SERVICE_UNAVAILABLE, message);
    }
    // The request may have waited in the kernel for as long as this process was paused.
    let Ok(age) = measure_request_age(&*socket.0) else {
        let message = "the rule was not applied, because the client has closed its connection";
        return refuse(StatusCode::REQUEST_TIMEOUT, message);
    };
    let measured_at = Instant::now();
    let unix_time = UNIX_EPOCH.elapsed().unwrap_or_default();
    let arrival_milliseconds = unix_time.saturating_sub(age).as_millis() as u64;
    let apply_change = move |scheduler: &mut Scheduler, _| {
        let mut rules = scheduler.get_traffic_rules().clone();
        if age + measured_at.elapsed() >= MIN_OVERTAKEN_AGE
            && rules.has_later_change(&label, change, arrival_milliseconds)
        {
            return false;
        }
        tracing::info!(?label, ?change, "changing a traffic rule");
        match change {
            RuleChange::SetShare(share) => {
                rules.set_fixed_share(&label, share, arrival_milliseconds)
            }
            RuleChange::ReleaseLabel => rules.release_label(&label, arrival_milliseconds),
        }
        scheduler.merge_traffic_rules(&rules);
        true
    };
    if !inspector.access_scheduler(apply_change).await? {
        let message =
            "the rule was not applied, because the label has changed since the request arrived";
        return refuse(StatusCode::CONFLICT, message);
    }
    if !run_round(inspector, Scheduler::have_rules_been_saved).await? {
        let message = "the rule applies, but no majority of the schedulers has saved it yet";
        return refuse(StatusCode::SERVICE_UNAVAILABLE, message);
    }
    Ok(Json(()))
}

async fn put_share(
    State(inspector): State<Inspector>,
    Extension(socket): Extension<ClientSocket>,
    extract::Path((label, share)): extract::Path<(String, f64)>,
) -> Result<Json<()>, ErrorResponse> {
    if !(0.0..=1.0).contains(&share) {
        return Err((
            StatusCode::BAD_REQUEST,
            format!("the share is {share}, but must be from 0 to 1\n"),
        ));
    }
    change_rules(&inspector, socket, label, RuleChange::SetShare(Some(share))).await
}

async fn delete_share(
    State(inspector): State<Inspector>,
    Extension(socket): Extension<ClientSocket>,
    extract::Path(label): extract::Path<String>,
) -> Result<Json<()>, ErrorResponse> {
    change_rules(&inspector, socket, label, RuleChange::SetShare(None)).await
}

async fn release_label(
    State(inspector): State<Inspector>,
    Extension(socket): Extension<ClientSocket>,
    extract::Path(label): extract::Path<String>,
) -> Result<Json<()>, ErrorResponse> {
    change_rules(&inspector, socket, label, RuleChange::ReleaseLabel).await
}

/// Also starts the task that saves the rules.
pub(super) fn create_router(
    inspector: Inspector,
    data_directory: Option<PathBuf>,
    saved_rules: Option<TrafficRules>,
) -> Router {
    tokio::spawn(save_changes(inspector.clone(), data_directory, saved_rules));
    Router::new()
        .route("/traffic/{label}", delete(delete_share))
        .route("/traffic/{label}/{share}", put(put_share))
        .route("/labels/{label}", delete(release_label))
        .with_state(inspector)
}
