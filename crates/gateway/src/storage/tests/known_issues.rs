//! Expected failures for the README's known issues.

use super::*;

/// A recovery pass takes the entries with `is_unpublished` last, and limits their count.
#[tokio::test]
#[should_panic(expected = "a failed creation ranks as an accepted response")]
async fn known_issue_the_failed_creations_of_a_lost_gateway_are_recovered_last() {
    let directory = tempfile::tempdir().unwrap();
    let config = GatewayConfig {
        response_store: Some(directory.path().to_str().unwrap().into()),
        ..GatewayConfig::default()
    };
    let mut store = ResponseStore::open(&config).unwrap().unwrap();
    store.records = Arc::new(create_bucket_records(Duration::ZERO));
    // The periodic task keeps the former values, so it does not use this bucket.
    store.owners = owners::Owners::new();
    let id = create_id(1, DAY).bind_to_tenant("tenant", true);
    assert!(id.is_background());
    let ownership = store.create_ownership("tenant", id, true);
    let deadline = Instant::now() + Duration::from_secs(600);
    store.save_ownership(&ownership, deadline).await.unwrap();

    // The owner is lost before it has written the record of `id`.
    store.owners = owners::Owners::new();
    tokio::spawn((store.owners.clone()).exchange_heartbeats(store.records.clone()));
    let entry = loop {
        if let Some(entry) = store.list_orphans().await.pop() {
            break entry;
        }
        assert!(Instant::now() < deadline, "the owner never counts as lost");
        sleep(Duration::from_millis(50)).await;
    };
    assert!(
        entry.is_unpublished,
        "a failed creation ranks as an accepted response"
    );
}
