//! The pool client against schedulers whose API keys differ, as during a rolling restart.

use kvfleet_client::{PoolClient, PoolClientOptions, PoolError};
use kvfleet_config::{ApiKey, Config, NodeOptions};
use kvfleet_protocol::Role;
use kvfleet_transport::Endpoint;

async fn bind_scheduler(api_key: &str) -> Endpoint {
    let mut config = Config::default();
    config.security.api_keys = vec![ApiKey::new(api_key, "tenant")];
    let address = "127.0.0.1:0".parse().unwrap();
    let options = NodeOptions {
        reloader: Default::default(),
        name: None,
        listen: Some(address),
        advertise: None,
        zone: None,
        domain: None,
        admin_listen: address,
        schedulers: Vec::new(),
    };
    let endpoint = Endpoint::bind(&config, &options, Role::Scheduler)
        .await
        .unwrap();
    drop(endpoint.accept_pool_queries());
    endpoint
}

#[tokio::test]
async fn a_rejection_is_final_only_if_no_scheduler_accepts() {
    let schedulers = [bind_scheduler("old").await, bind_scheduler("new").await];
    let connect_client = async |api_key: &str| {
        let addresses = schedulers
            .iter()
            .map(|scheduler| scheduler.get_listen_address().to_string());
        let options = PoolClientOptions {
            api_key: Some(api_key.to_owned()),
            timeout: std::time::Duration::from_secs(30),
            ..PoolClientOptions::new(addresses)
        };
        tokio::task::spawn_blocking(|| PoolClient::connect(options).map(drop))
            .await
            .unwrap()
    };
    connect_client("new").await.unwrap();
    assert!(matches!(
        connect_client("wrong").await,
        Err(PoolError::Rejected { .. })
    ));
}
