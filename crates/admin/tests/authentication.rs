use axum::{Router, routing::get};
use kvfleet_admin::{AdminClient, AdminServer};
use kvfleet_config::SecurityConfig;
use prometheus_client::registry::Registry;

#[tokio::test]
async fn only_health_is_open_without_the_token() {
    let security = SecurityConfig {
        admin_token: Some("secret".into()),
        ..Default::default()
    };
    let server = AdminServer::bind(
        "127.0.0.1:0".parse().unwrap(),
        &security,
        &Default::default(),
    )
    .await
    .unwrap();
    let url = format!("http://{}", server.get_address().unwrap());
    let routes = Router::new().route("/state", get(async || "{}"));
    tokio::spawn(server.serve(|| true, Registry::default(), routes));
    for (token, is_accepted) in [
        (None, false),
        (Some("wrong"), false),
        (Some("secret"), true),
    ] {
        let client = AdminClient::new(token.map(String::from));
        assert_eq!(client.get_text(&url, "/health").await.unwrap(), "ok\n");
        for path in ["/metrics", "/state"] {
            assert_eq!(
                client.get_text(&url, path).await.is_ok(),
                is_accepted,
                "{token:?} {path}"
            );
        }
    }
}

#[tokio::test]
async fn listening_beyond_loopback_requires_a_token() {
    let result = AdminServer::bind(
        "0.0.0.0:0".parse().unwrap(),
        &SecurityConfig::default(),
        &Default::default(),
    )
    .await;
    assert!(
        result
            .err()
            .unwrap()
            .to_string()
            .contains("security.admin_token")
    );
}
