//! TLS, API keys and tenants.

use std::process::Command;

use serde_json::json;
use ureq::tls::{Certificate, RootCerts, TlsConfig};

use crate::client::*;
use crate::common::BINARY;
use crate::start_cluster;

const API_KEYS: &str = r#"security.api_keys=[
    {key = "first-key-of-tenant-a", tenant = "a"},
    {key = "second-key-of-tenant-a", tenant = "a"},
    {key = "only-key-of-tenant-b", tenant = "b"},
]"#;

#[test]
fn keys_are_required_over_tls_and_tenants_share_no_blocks() {
    let directory = tempfile::tempdir().unwrap();
    let certificates = directory.path().join("certificates");
    assert!(
        Command::new(BINARY)
            .arg("certs")
            .arg(&certificates)
            .output()
            .unwrap()
            .status
            .success()
    );
    let setting = format!("security.certificate_directory={}", certificates.display());
    let (_cluster, plain_client) = start_cluster(&[&setting, API_KEYS]);
    let authority =
        Certificate::from_pem(&std::fs::read(certificates.join("ca.pem")).unwrap()).unwrap();
    let tls_config = TlsConfig::builder()
        .root_certs(RootCerts::new_with_certs(&[authority]))
        .unversioned_rustls_crypto_provider(kvfleet_transport::create_provider());
    let mut client = Client::with_tls(&plain_client.url, tls_config.build());
    assert!(
        Client::new(&client.url.replace("https", "http"))
            .send("GET", "/health", "")
            .is_err()
    );

    let request = json!({"prompt": vec![7; 1025], "max_tokens": 1});
    assert_eq!(client.get("/health").status, 200);
    client
        .get("/v1/models")
        .read_error(401, "invalid_request_error");
    client
        .post(COMPLETIONS, &request)
        .read_error(401, "invalid_request_error");
    client.headers = vec![("authorization", "Bearer first-key-of-tenant".to_owned())];
    client
        .post(COMPLETIONS, &request)
        .read_error(401, "invalid_request_error");

    for (key, expected_cached_tokens) in [
        ("first-key-of-tenant-a", 0),
        ("second-key-of-tenant-a", 1024),
        ("only-key-of-tenant-b", 0),
    ] {
        client.headers = vec![("authorization", format!("Bearer {key}"))];
        let usage = client.post(COMPLETIONS, &request).read_json(200)["usage"].take();
        assert_eq!(
            usage["prompt_tokens_details"]["cached_tokens"], expected_cached_tokens,
            "{key}"
        );
    }
}
