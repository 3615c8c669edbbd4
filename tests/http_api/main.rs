//! The HTTP API of a real cluster.

mod answers;
mod body_memory;
mod cache_policies;
mod choices;
mod client;
mod cluster_identity;
#[path = "../common/mod.rs"]
mod common;
mod connections;
mod conventions;
mod deletion_log;
mod deployments;
mod documents;
mod event_ids;
mod failures;
mod http2;
mod limits;
mod prompts;
mod reload;
mod resident_memory;
mod resumption;
mod retention;
mod security;
mod served_models;
mod slow_bodies;
mod stop;
mod stored_responses;
mod tenant_shares;
mod tokens;
mod traffic_rules;
mod upgrade;
mod wear;

use client::Client;
use common::TestCluster;

/// Starts one node of each role. `settings` are `section.key=value` overrides.
fn start_cluster(settings: &[&str]) -> (TestCluster, Client) {
    let mut flags = vec!["--prefill", "1", "--decode", "1", "--schedulers", "1"];
    flags.extend(settings.iter().flat_map(|setting| ["--set", setting]));
    let cluster = TestCluster::start(&flags);
    let client = Client::new(cluster.get_gateway_url(0));
    (cluster, client)
}
