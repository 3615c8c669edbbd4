//! The flags that name a cluster's schedulers, and requests to all of their admin ports.

use std::cell::Cell;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail};
use futures::future::join_all;
use http::Method;
use kvfleet_admin::AdminClient;
use kvfleet_protocol::Role;
use serde::de::IgnoredAny;

use crate::cluster::{ClusterManifest, DEFAULT_STATE_DIRECTORY};

/// The wait for a scheduler that has failed the previous query, while another has answered it.
const PROBE_TIMEOUT: Duration = Duration::from_millis(200);
/// Schedulers ignore the parameter, which distinguishes a probe from a query.
const PROBE_PATH: &str = "/deletions?probe";

#[derive(clap::Args)]
pub struct SchedulerTarget {
    /// State directory of a cluster that `up` runs
    #[arg(long, value_name = "DIR", default_value = DEFAULT_STATE_DIRECTORY)]
    state_dir: PathBuf,
    /// Admin URLs of schedulers, in rank order, in place of --state-dir
    #[arg(
        long,
        value_name = "URL,...",
        value_delimiter = ',',
        conflicts_with = "state_dir"
    )]
    url: Vec<String>,
    /// The cluster's security.admin_token
    #[arg(
        long,
        value_name = "TOKEN",
        env = "KVFLEET_ADMIN_TOKEN",
        hide_env_values = true
    )]
    admin_token: Option<String>,
}

pub struct Schedulers {
    pub urls: Vec<String>,
    pub client: AdminClient,
    /// For each of `urls`, whether the previous query has failed.
    failures: Vec<Cell<bool>>,
}

impl SchedulerTarget {
    pub fn connect(&self) -> anyhow::Result<Schedulers> {
        let mut urls = self.url.clone();
        if urls.is_empty() {
            let manifest = ClusterManifest::read(&self.state_dir)?;
            let schedulers = manifest.get_processes(Role::Scheduler);
            urls.extend(schedulers.map(|process| process.admin_url.clone()));
        }
        let client = AdminClient::new(self.admin_token.clone());
        let failures = vec![Cell::new(false); urls.len()];
        Ok(Schedulers {
            urls,
            client,
            failures,
        })
    }
}

impl Schedulers {
    /// Sends the request to every scheduler, and fails unless one answers.
    pub async fn query<T: serde::de::DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
    ) -> anyhow::Result<Vec<anyhow::Result<T>>> {
        let has_answer = !self.failures.iter().all(Cell::get);
        let requests = (self.urls.iter().zip(&self.failures)).map(async |(url, has_failed)| {
            // A paused scheduler would delay every query, and execute a change when it resumes.
            if has_failed.get() && has_answer {
                let probe = self.client.get_json::<IgnoredAny>(url, PROBE_PATH);
                (tokio::time::timeout(PROBE_TIMEOUT, probe).await)
                    .with_context(|| format!("no answer from {url}"))??;
            }
            let result = self.client.request_json(method.clone(), url, path).await;
            has_failed.set(result.is_err());
            result
        });
        let results = join_all(requests).await;
        if results.iter().all(Result::is_err) {
            let errors = results.iter().filter_map(|result| result.as_ref().err());
            bail!(Vec::from_iter(errors.map(|error| format!("{error:#}"))).join("\n"));
        }
        Ok(results)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_unanswered_probe_ends_before_a_longer_timer() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let schedulers = Schedulers {
            // The second request fails without a wait.
            urls: vec![url.clone(), "invalid URL".to_owned()],
            client: AdminClient::new(None),
            failures: [true, false].map(Cell::new).into(),
        };
        // Timers expire in the order of their deadlines at any speed, and the probe's starts first.
        tokio::select! {
            biased;
            result = schedulers.query::<IgnoredAny>(Method::GET, "/status") => {
                assert!(result.unwrap_err().to_string().contains(&format!("no answer from {url}")));
            }
            () = async { tokio::time::sleep(Duration::from_secs(1)).await } => {
                panic!("the query still waits for the probe");
            }
        }
    }
}
