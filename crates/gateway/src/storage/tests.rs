use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use kvfleet_protocol::{Message, SchedulerHeartbeat, TrafficRules};
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use object_store::{ObjectStoreExt, PutPayload};
use serde_json::json;

use super::commit::CommitState;
use super::expiry::{BATCH_MARKERS, REMOVAL_DELAY_SECONDS, remove_expired};
use super::records::{
    EVENTS, INPUT, LATE_WRITE_SECONDS, MAX_LISTED_ANCESTORS, Outcome, PENDING, PROMPT, RESPONSE,
    TOMBSTONE_SECONDS, TURN, get_path,
};
use super::*;
use crate::requests::Claim;

mod known_issues;

const DAY: u64 = 86_400;
const COMPLETED: &str = r#"{"status":"completed"}"#;
const CANCELLED: &str = r#"{"status":"cancelled"}"#;

fn create_records() -> (Records, tempfile::TempDir) {
    let directory = tempfile::tempdir().unwrap();
    let records = open_directory(&directory);
    receive_rules(&records, TrafficRules::default());
    (records, directory)
}

fn open_directory(directory: &tempfile::TempDir) -> Records {
    open_records(directory.path().to_str().unwrap(), Duration::from_secs(DAY)).unwrap()
}

/// Passes the first messages of a scheduler that has `rules`.
fn receive_rules(records: &Records, rules: TrafficRules) {
    let directory = records.objects.directory.as_ref().unwrap();
    directory.observe_message(&Message::TrafficRules(rules.into()));
    directory.observe_message(&Message::SchedulerHeartbeat(Default::default()));
}

/// Each request to this bucket takes `latency`.
fn create_bucket_records(latency: Duration) -> Records {
    let config = ThrottleConfig {
        wait_get_per_call: latency,
        wait_list_per_call: latency,
        wait_put_per_call: latency,
        ..ThrottleConfig::default()
    };
    Records {
        objects: Objects::new(Box::new(ThrottledStore::new(InMemory::new(), config))),
        retention_seconds: DAY,
    }
}

fn get_file(directory: &tempfile::TempDir, id: ResponseId, kind: &str) -> PathBuf {
    directory
        .path()
        .join(get_path("tenant", id, kind).path.as_ref())
}

pub(super) fn create_id(conversation: u64, expires_at: u64) -> ResponseId {
    ResponseId {
        conversation,
        secret: rand::random(),
        expires_at,
        prompt_tokens: 1,
        byte_count: 1,
        first_key: 0,
        deployment_tag: 0,
    }
    .bind_to_tenant("tenant", false)
}

/// Appends a turn whose input is its number, and which expires a day after `now`.
async fn append_turn(records: &Records, history: History, now: u64) -> anyhow::Result<ResponseId> {
    write_turn(records, create_id(1, now + DAY), history, now).await
}

async fn write_turn(
    records: &Records,
    id: ResponseId,
    history: History,
    now: u64,
) -> anyhow::Result<ResponseId> {
    let input = StoredInput {
        salt: 7,
        history_bytes: 0,
        parent_expires_at: history.expires_at,
        retention_seconds: Some(DAY),
        items: format!("[{}]", history.turns.len()).into(),
        ancestors: history.recent_ids,
    };
    let output = StoredOutput {
        items: vec![json!("a")],
        response: COMPLETED.into(),
        events: Bytes::new(),
    };
    records
        .write_response("tenant", id, &input, output, now)
        .await?;
    Ok(id)
}

async fn read_history(records: &Records, id: ResponseId, now: u64) -> Option<History> {
    records.read_history("tenant", id, now).await.unwrap()
}

#[tokio::test]
async fn a_timely_read_ends_a_stall_although_its_probe_has_no_answer() {
    let directory = tempfile::tempdir().unwrap();
    // A link to itself fails every probe.
    std::os::unix::fs::symlink("probe", directory.path().join("probe")).unwrap();
    let config = GatewayConfig {
        response_store: Some(directory.path().to_str().unwrap().into()),
        ..GatewayConfig::default()
    };
    let store = ResponseStore::open(&config).unwrap().unwrap();
    receive_rules(&store.records, TrafficRules::default());
    let stall_and_recover = async {
        while !store.probe_for_stall() {
            sleep(STALL_THRESHOLD / 10).await;
        }
        while store.probe_for_stall() {
            read_history(&store.records, create_id(1, DAY), 0).await;
        }
    };
    (timeout(Duration::from_secs(60), stall_and_recover).await).expect("the stall did not end");
}

#[tokio::test]
async fn a_save_is_overdue_while_the_store_rejects_heartbeats() {
    let directory = tempfile::tempdir().unwrap();
    let config = GatewayConfig {
        response_store: Some(directory.path().to_str().unwrap().into()),
        ..GatewayConfig::default()
    };
    let mut store = ResponseStore::open(&config).unwrap().unwrap();
    receive_rules(&store.records, TrafficRules::default());
    // The periodic task keeps the former value, so only this test writes these heartbeats.
    store.owners = owners::Owners::new();
    let (owner, other) = (store.get_owner_id(), owners::OwnerId(1));
    // A directory in place of this gateway's heartbeat fails its writes, and no read of another.
    let heartbeat_path = directory.path().join(format!("owners/{owner}.heartbeat"));
    std::fs::create_dir_all(heartbeat_path.join("child")).unwrap();
    let _ownership = store.create_ownership("tenant", create_id(1, DAY), true);
    for is_full in [true, false] {
        let result = store.owners.write_heartbeat_or_probe(&store.records).await;
        assert_eq!(result.is_err(), is_full);
        assert_eq!(store.has_overdue_save(other).await.ok(), Some(is_full));
        if is_full {
            std::fs::remove_dir_all(&heartbeat_path).unwrap();
        }
    }
}

#[tokio::test]
async fn a_first_save_fails_if_its_caller_resumes_after_the_deadline() {
    let directory = tempfile::tempdir().unwrap();
    let config = GatewayConfig {
        response_store: Some(directory.path().to_str().unwrap().into()),
        ..GatewayConfig::default()
    };
    let store = ResponseStore::open(&config).unwrap().unwrap();
    receive_rules(&store.records, TrafficRules::default());
    let save_pending = |timeout| {
        let id = create_id(1, get_unix_time() + DAY);
        let input = Arc::new(create_background_response().1);
        let content = (input, "record".into(), "prompt".into());
        Box::pin(store.save_pending("tenant".into(), id, content, Instant::now() + timeout))
    };
    assert!(save_pending(STORE_TIMEOUT).await.is_ok());
    let timeout = Duration::from_secs(1);
    loop {
        let mut saving = save_pending(timeout);
        if futures::poll!(&mut saving).is_pending() {
            // The store's own threads complete the writes during this pause.
            std::thread::sleep(timeout);
            return assert!(saving.await.is_err());
        }
    }
}

#[tokio::test]
async fn concurrent_saves_share_a_heartbeat_write_and_its_result() {
    let directory = tempfile::tempdir().unwrap();
    let config = GatewayConfig {
        response_store: Some(directory.path().to_str().unwrap().into()),
        ..GatewayConfig::default()
    };
    let mut store = ResponseStore::open(&config).unwrap().unwrap();
    receive_rules(&store.records, TrafficRules::default());
    // The periodic task keeps the former value, so only this test writes these heartbeats.
    store.owners = owners::Owners::new();
    let owner = store.get_owner_id();
    let heartbeat_path = directory.path().join(format!("owners/{owner}.heartbeat"));
    std::fs::create_dir_all(heartbeat_path.join("child")).unwrap();
    let _ownership = store.create_ownership("tenant", create_id(1, DAY), true);
    let now = Instant::now();
    for is_full in [true, false] {
        // Unlike `now`, this time is never within `MAX_HEARTBEAT_AGE` of a write that has succeeded.
        let called_at = now + Duration::from_secs(DAY);
        let [first, second, third] = [(); 3].map(|()| store.renew_heartbeat(called_at).unwrap());
        assert!(first.ptr_eq(&second) && first.ptr_eq(&third));
        drop(first);
        assert_eq!(second.await.is_err(), is_full);
        assert_eq!(third.await.is_err(), is_full);
        if is_full {
            std::fs::remove_dir_all(&heartbeat_path).unwrap();
        }
    }
    assert!(heartbeat_path.is_file() && store.renew_heartbeat(now).is_none());
    // A write that began long before a save does not keep that save's entry from being discarded.
    let [old, new] =
        [1, 2].map(|days| store.renew_heartbeat(now + Duration::from_secs(days * DAY)));
    assert!(!old.unwrap().ptr_eq(&new.unwrap()));
}

#[tokio::test]
async fn a_deletion_erases_the_cached_token_count() {
    let (records, directory) = create_records();
    let id = create_id(1, DAY).bind_to_tenant("tenant", true);
    let path = get_path("tenant", id, records::CACHED_TOKENS);
    write_turn(&records, id, History::default(), 0)
        .await
        .unwrap();
    records.objects.put(&path, "512".into()).await.unwrap();
    records.delete_response("tenant", id, 0).await.unwrap();
    let file = get_file(&directory, id, records::CACHED_TOKENS);
    assert_eq!(std::fs::read(file).unwrap_or_default(), b"");
}

#[tokio::test]
async fn an_absent_directory_gives_errors_instead_of_misses_and_takes_no_write() {
    let (records, directory) = create_records();
    let id = append_turn(&records, History::default(), 0).await.unwrap();
    let volume = tempfile::tempdir().unwrap();
    std::fs::rename(directory.path(), volume.path()).unwrap();
    assert!(records.read_outcome("tenant", id, 0).await.is_err());
    assert!(records.delete_response("tenant", id, 0).await.is_err());
    assert!(append_turn(&records, History::default(), 0).await.is_err());
    std::fs::rename(volume.path(), directory.path()).unwrap();
    assert!(read_history(&records, id, 0).await.is_some());
}

#[tokio::test]
async fn an_empty_mount_point_is_no_empty_store() {
    let (records, directory) = create_records();
    let id = append_turn(&records, History::default(), 0).await.unwrap();
    let volume = tempfile::tempdir().unwrap();
    std::fs::rename(directory.path(), volume.path()).unwrap();
    std::fs::create_dir(directory.path()).unwrap();
    assert!(records.read_outcome("tenant", id, 0).await.is_err());
    assert!(append_turn(&records, History::default(), 0).await.is_err());
}

#[tokio::test]
async fn a_gateway_that_starts_before_the_mount_confirms_nothing() {
    let (records, directory) = create_records();
    let id = append_turn(&records, History::default(), 0).await.unwrap();
    let rules = records.objects.directory.unwrap().create_rules().unwrap();
    let volume = tempfile::tempdir().unwrap();
    std::fs::rename(directory.path(), volume.path()).unwrap();
    let records = open_directory(&directory);
    for _ in ["before the first scheduler's messages", "after them"] {
        assert!(records.read_outcome("tenant", id, 0).await.is_err());
        assert!(records.delete_response("tenant", id, 0).await.is_err());
        assert!(append_turn(&records, History::default(), 0).await.is_err());
        receive_rules(&records, rules.clone());
    }
    // This fails unless the mount point is still empty.
    std::fs::rename(volume.path(), directory.path()).unwrap();
    assert!(read_history(&records, id, 0).await.is_some());
}

#[tokio::test]
async fn a_gateway_reads_its_own_outcome_and_tombstone_without_a_sync() {
    for is_deleted in [false, true] {
        let (records, directory) = create_records();
        let id = append_turn(&records, History::default(), 0).await.unwrap();
        if is_deleted {
            records.delete_response("tenant", id, 0).await.unwrap();
        }
        assert!(!needs_sync(&records, directory, id).await);
    }
}

#[tokio::test]
#[should_panic(expected = "the read syncs again")]
async fn known_issue_a_gateway_reads_the_outcome_of_another_without_a_sync() {
    let (records, directory) = create_records();
    let id = append_turn(&records, History::default(), 0).await.unwrap();
    let reader = open_directory(&directory);
    assert!(
        !needs_sync(&reader, directory, id).await,
        "the read syncs again"
    );
}

async fn needs_sync(records: &Records, directory: tempfile::TempDir, id: ResponseId) -> bool {
    let byte_count = get_file(&directory, id, RESPONSE).metadata().unwrap().len();
    // From now on, every sync fails.
    directory.close().unwrap();
    let path = get_path("tenant", id, RESPONSE);
    (records
        .objects
        .sync_object(&path, byte_count as usize)
        .await)
        .is_err()
}

#[tokio::test]
async fn only_the_first_read_of_an_outcome_and_of_its_tombstone_syncs() {
    let (records, directory) = create_records();
    let id = append_turn(&records, History::default(), 0).await.unwrap();
    // The writer of an outcome needs no sync.
    let records = open_directory(&directory);
    assert!(is_stored(&records, id, 0).await);
    let byte_count = get_file(&directory, id, RESPONSE).metadata().unwrap().len();
    // From now on, every sync fails.
    std::fs::remove_dir_all(directory.path()).unwrap();
    let path = get_path("tenant", id, RESPONSE);
    for (byte_count, needs_sync) in [(byte_count as usize, false), (0, true), (0, true)] {
        let result = records.objects.sync_object(&path, byte_count).await;
        assert_eq!(result.is_err(), needs_sync);
    }
}

#[tokio::test]
async fn a_scheduler_that_lacks_the_rules_confirms_no_new_store() {
    let directory = tempfile::tempdir().unwrap();
    let records = open_directory(&directory);
    for lacks_rules in [true, false] {
        let message = Message::SchedulerHeartbeat(SchedulerHeartbeat {
            lacks_rules,
            ..SchedulerHeartbeat::default()
        });
        (records.objects.directory.as_ref().unwrap()).observe_message(&message);
        let result = append_turn(&records, History::default(), 0).await;
        assert_eq!(result.is_err(), lacks_rules);
    }
}

#[tokio::test]
#[should_panic(expected = "the write is confirmed")]
async fn known_issue_a_store_that_no_scheduler_knows_waits_for_its_volume() {
    let (records, directory) = create_records();
    append_turn(&records, History::default(), 0).await.unwrap();
    let volume = tempfile::tempdir().unwrap();
    std::fs::rename(directory.path(), volume.path()).unwrap();
    let records = open_directory(&directory);
    receive_rules(&records, TrafficRules::default());
    let result = append_turn(&records, History::default(), 0).await;
    assert!(result.is_err(), "the write is confirmed");
}

#[tokio::test]
#[should_panic(expected = "the new directory is refused")]
async fn known_issue_a_new_container_starts_its_own_store_at_a_used_path() {
    let (records, directory) = create_records();
    append_turn(&records, History::default(), 0).await.unwrap();
    let rules = records.objects.directory.unwrap().create_rules().unwrap();
    std::fs::remove_dir_all(directory.path()).unwrap();
    let records = open_directory(&directory);
    receive_rules(&records, rules);
    let result = append_turn(&records, History::default(), 0).await;
    assert!(result.is_ok(), "the new directory is refused");
}

#[tokio::test]
async fn the_error_of_an_emptied_store_names_the_directory_that_starts_a_new_one() {
    let (records, directory) = create_records();
    append_turn(&records, History::default(), 0).await.unwrap();
    std::fs::remove_dir_all(directory.path()).unwrap();
    let error = (append_turn(&records, History::default(), 0).await).unwrap_err();
    let conversations = directory.path().join(CONVERSATION_DIRECTORY);
    assert!(error.is::<directory::AbsentVolume>(), "{error:#}");
    assert!(format!("{error:#}").contains(conversations.to_str().unwrap()));
    std::fs::create_dir_all(conversations).unwrap();
    append_turn(&records, History::default(), 0).await.unwrap();
}

#[tokio::test]
async fn a_write_that_is_open_at_a_detachment_creates_nothing() {
    for parent in [CONVERSATION_DIRECTORY, OWNER_DIRECTORY] {
        for is_mount_point in [true, false] {
            let (records, directory) = create_records();
            append_turn(&records, History::default(), 0).await.unwrap();
            let store = records.objects.directory.unwrap();
            let required_directory = store.check_volume().unwrap();
            std::fs::remove_dir_all(directory.path()).unwrap();
            if is_mount_point {
                std::fs::create_dir(directory.path()).unwrap();
            }
            let path = directory.path().join(parent).join("name/object");
            let mode = object_store::PutMode::Create;
            files::write_file(&path, required_directory, &"a".into(), &mode, || Ok(false))
                .unwrap_err();
            let entry_count = directory.path().read_dir().map(Iterator::count);
            assert_eq!(entry_count.ok(), is_mount_point.then_some(0));
        }
    }
}

#[test]
fn a_write_is_repeated_if_its_empty_directory_is_removed() {
    let root = tempfile::tempdir().unwrap();
    let (directory, mut removal_count) = (root.path().join("owner"), 0);
    let write = || {
        if removal_count < 2 {
            removal_count += 1;
            std::fs::remove_dir(&directory)?;
        }
        std::fs::write(directory.join("entry"), "a")
    };
    files::write_in_directory(&directory, root.path(), write).unwrap();
    assert!(directory.join("entry").exists());
}

#[tokio::test]
async fn only_the_404_of_a_missing_key_is_a_miss_in_a_bucket() {
    for (body, is_miss) in [
        ("<Error><Code>NoSuchKey</Code></Error>", true),
        ("<Error><Code>NoSuchBucket</Code></Error>", false),
        ("default backend", false),
    ] {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let bucket = object_store::aws::AmazonS3Builder::new()
            .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
            .with_allow_http(true)
            .with_skip_signature(true)
            .with_bucket_name("bucket");
        let _server = AbortOnDropHandle::new(tokio::spawn(async move {
            let respond = hyper::service::service_fn(async |_| {
                hyper::Response::builder().status(404).body(body.to_owned())
            });
            while let Ok((stream, _)) = listener.accept().await {
                let connection = (hyper::server::conn::http1::Builder::new().keep_alive(false))
                    .serve_connection(hyper_util::rt::TokioIo::new(stream), respond);
                _ = connection.await;
            }
        }));
        let objects = Objects::new(Box::new(bucket.build().unwrap()));
        let size = (objects.read_size(&get_path("tenant", create_id(1, DAY), TURN))).await;
        assert_eq!(size.ok(), is_miss.then_some(None), "{body}");
    }
}

#[tokio::test]
async fn a_history_has_every_turn_or_none() {
    let records = create_bucket_records(Duration::ZERO);
    let (mut history, mut ids) = (History::default(), Vec::new());
    for _ in 0..2 * MAX_LISTED_ANCESTORS + 3 {
        ids.push(append_turn(&records, history, 0).await.unwrap());
        history = read_history(&records, ids[ids.len() - 1], 0).await.unwrap();
        let expected = (0..ids.len()).map(|index| format!(r#"[{index},"a"]"#));
        assert_eq!(history.turns, Vec::from_iter(expected));
    }
    assert!(records.delete_response("tenant", ids[1], 0).await.unwrap());
    assert!(read_history(&records, ids[0], 0).await.is_some());
    assert!(
        read_history(&records, ids[ids.len() - 1], 0)
            .await
            .is_none()
    );
}

#[tokio::test]
async fn a_conversation_is_removed_only_after_its_last_response_has_expired() {
    let (records, directory) = create_records();
    let first = append_turn(&records, History::default(), 0).await.unwrap();
    let read_first = async || read_history(&records, first, DAY).await.unwrap();
    let second = append_turn(&records, read_first().await, DAY)
        .await
        .unwrap();
    append_turn(&records, read_first().await, DAY + LATE_WRITE_SECONDS + 1)
        .await
        .unwrap_err();

    remove_expired(&records, 2 * DAY).await.unwrap();
    assert!(read_history(&records, first, 2 * DAY).await.is_none());
    assert_eq!(
        read_history(&records, second, 2 * DAY)
            .await
            .unwrap()
            .turns
            .len(),
        2
    );

    let list_conversations = || directory.path().join("conversations").read_dir().unwrap();
    std::fs::write(
        list_conversations()
            .next()
            .unwrap()
            .unwrap()
            .path()
            .join("unfinished.turn#1"),
        "text",
    )
    .unwrap();
    remove_expired(&records, 2 * DAY + REMOVAL_DELAY_SECONDS)
        .await
        .unwrap();
    assert_eq!(list_conversations().count(), 0);
    let hours = directory.path().join("expiry").read_dir().unwrap();
    assert_eq!(hours.count(), 0);
}

/// A concurrent write or deletion fails if the directory disappears before it is synced.
#[tokio::test]
async fn a_deletion_keeps_the_directory_of_its_conversation_until_expiry() {
    let (records, directory) = create_records();
    let id = append_turn(&records, History::default(), 0).await.unwrap();
    assert!(records.delete_response("tenant", id, 0).await.unwrap());
    let list_conversations = || directory.path().join("conversations").read_dir().unwrap();
    assert_eq!(list_conversations().count(), 1);

    remove_expired(&records, DAY + REMOVAL_DELAY_SECONDS)
        .await
        .unwrap();
    assert_eq!(list_conversations().count(), 0);
}

#[tokio::test]
async fn a_turn_of_format_1_is_read_and_one_of_a_later_format_fails() {
    let (records, _directory) = create_records();
    let id = ResponseId::parse(&format!("resp_{}", "0".repeat(110))).unwrap();
    let path = format!("conversations/fc82de9e8db92faa6d3b8f3f18ae9b03/{id}.turn").into();
    (records
        .objects
        .put(&get_path("tenant", id, RESPONSE), COMPLETED.into()))
    .await
    .unwrap();
    for version in [1, 2] {
        let turn = format!("{{\"version\":{version},\"salt\":7,\"ancestors\":[]}}\n[1]");
        records.objects.store.put(&path, turn.into()).await.unwrap();
        let history = records.read_history("tenant", id, 0).await.ok();
        let actual = history.map(|history| history.unwrap().turns);
        assert_eq!(actual, (version == 1).then(|| vec!["[1]".into()]));
    }
}

fn create_background_response() -> (ResponseId, StoredInput, StoredOutput) {
    let id = ResponseId {
        conversation: 1,
        secret: rand::random(),
        expires_at: DAY,
        prompt_tokens: 1,
        byte_count: 1,
        first_key: 0,
        deployment_tag: 0,
    };
    let input = StoredInput {
        salt: 7,
        history_bytes: 0,
        parent_expires_at: 0,
        retention_seconds: Some(DAY),
        items: "[1]".into(),
        ancestors: Vec::new(),
    };
    let output = StoredOutput {
        items: Vec::new(),
        response: r#"{"status":"completed"}"#.into(),
        events: "events".into(),
    };
    (id.bind_to_tenant("tenant", true), input, output)
}

#[tokio::test]
async fn only_attachments_may_follow_each_other_from_one_fencing_token() {
    let ((records, _directory), (id, ..)) = (create_records(), create_background_response());
    let write_claim = async |claim| {
        records
            .write_claim("tenant", id, claim, (rand::random(), OwnerId(1)))
            .await
            .unwrap()
    };
    let attach = async |fencing_token| write_claim(Claim::Attach { fencing_token }).await;
    let restart = async |fencing_token| write_claim(Claim::Restart { fencing_token }).await;
    let confirm = async |token| records.confirm_claim("tenant", id, token).await.unwrap();
    assert_eq!(attach(0).await, Some(1));
    assert!(confirm(1).await);
    assert_eq!(restart(0).await, None);
    assert_eq!(attach(0).await, Some(2));
    assert_eq!(restart(2).await, Some(3));
    assert_eq!(restart(2).await, None);
    assert_eq!(attach(1).await, None);
    assert_eq!(attach(3).await, Some(4));
    // That attachment is not confirmed, so a restart overtakes it.
    assert_eq!(restart(3).await, Some(5));
    assert!(!confirm(4).await);
    assert_eq!(restart(4).await, None);
}

#[tokio::test]
async fn the_holder_has_the_last_restart_or_confirmed_attachment() {
    let ((records, _directory), (id, ..)) = (create_records(), create_background_response());
    let write_claim = async |claim, nonce| {
        let writing = records.write_claim("tenant", id, claim, (nonce, OwnerId(nonce)));
        writing.await.unwrap()
    };
    let read_holder = async || {
        let holder = records.read_holder("tenant", id).await.unwrap()?;
        Some((holder.fencing_token, holder.owner?.0))
    };
    for fencing_token in 0..12 {
        let expected = (fencing_token > 0).then_some((fencing_token, fencing_token.into()));
        write_claim(
            Claim::Attach { fencing_token },
            u64::from(fencing_token) + 1,
        )
        .await;
        assert_eq!(read_holder().await, expected);
        (records.confirm_claim("tenant", id, fencing_token + 1).await).unwrap();
    }
    // The second call repeats one whose result was lost.
    for _ in 0..2 {
        assert_eq!(
            write_claim(Claim::Restart { fencing_token: 12 }, 99).await,
            Some(13)
        );
    }
    assert_eq!(read_holder().await, Some((13, 99)));
}

#[tokio::test]
async fn a_generation_that_is_written_late_does_not_replace_a_later_one() {
    let ((records, _directory), (id, ..)) = (create_records(), create_background_response());
    for fencing_token in [5, 2, 5] {
        (records.write_generation("tenant", id, fencing_token).await).unwrap();
    }
    for (fencing_token, expected) in [(1, 0), (2, 2), (4, 2), (5, 5), (9, 5)] {
        let reading = records.read_generation("tenant", id, fencing_token);
        assert_eq!(reading.await.unwrap(), expected);
    }
}

#[tokio::test]
async fn a_completion_that_races_a_cancellation_has_a_turn_only_if_it_wins() {
    let (records, _directory) = create_records();
    for delay_ms in 0..20 {
        let (id, input, output) = create_background_response();
        let cancel_response = async {
            sleep(Duration::from_millis(delay_ms)).await;
            records
                .abort_response("tenant", id, (CANCELLED.into(), Bytes::new()), || {})
                .await
        };
        let completing = records.write_response("tenant", id, &input, output, 0);
        let (stored, outcome) = tokio::try_join!(completing, cancel_response).unwrap();
        let (is_complete, outcome) = (stored.is_some(), outcome.unwrap());
        assert_eq!(is_complete, outcome != CANCELLED);
        assert_eq!(is_complete, read_history(&records, id, 0).await.is_some());
        assert_eq!(
            records.read_state("tenant", id, 0).await.unwrap(),
            ResponseState::Final(outcome)
        );
    }
}

#[tokio::test]
async fn the_turn_of_a_response_whose_cancellation_was_interrupted_has_no_history() {
    let ((records, _directory), (id, input, output)) =
        (create_records(), create_background_response());
    let path = get_path("tenant", id, RESPONSE);
    records
        .create_object(&path, r#"{"status":"cancelled"}"#.into())
        .await
        .unwrap();
    assert_eq!(
        records
            .write_response("tenant", id, &input, output, 0)
            .await
            .unwrap(),
        None
    );
    assert!(
        records
            .read_history("tenant", id, 0)
            .await
            .unwrap()
            .is_none()
    );
}

#[tokio::test]
async fn the_second_gateway_to_store_an_answer_gets_the_first_response() {
    let ((records, _directory), (id, input, first)) =
        (create_records(), create_background_response());
    let expected = Some(first.response.clone());
    let second = StoredOutput {
        response: r#"{"status":"completed","completed_at":1}"#.into(),
        ..create_background_response().2
    };
    for output in [first, second] {
        assert_eq!(
            records
                .write_response("tenant", id, &input, output, 0)
                .await
                .unwrap(),
            expected
        );
    }
}

/// Asserts that a read and a follow-up agree, and returns whether they find the response.
async fn is_stored(records: &Records, id: ResponseId, now: u64) -> bool {
    let outcome = records.read_outcome("tenant", id, now).await.unwrap();
    let is_stored = matches!(outcome, Outcome::Stored(_));
    assert_eq!(is_stored, read_history(records, id, now).await.is_some());
    is_stored
}

#[tokio::test]
async fn a_response_whose_turn_cannot_be_written_is_not_stored() {
    let ((records, directory), id) = (create_records(), create_id(1, DAY));
    std::fs::create_dir_all(get_file(&directory, id, TURN)).unwrap();
    write_turn(&records, id, History::default(), 0)
        .await
        .unwrap_err();
    assert_eq!(
        records.read_outcome("tenant", id, 0).await.unwrap(),
        Outcome::Missing
    );
}

#[tokio::test]
async fn readers_agree_on_a_response_with_one_missing_or_empty_object() {
    let (records, directory) = create_records();
    for (kind, is_missing) in [
        (TURN, true),
        (TURN, false),
        (RESPONSE, true),
        (RESPONSE, false),
    ] {
        let id = append_turn(&records, History::default(), 0).await.unwrap();
        assert!(is_stored(&records, id, 0).await);
        let path = get_file(&directory, id, kind);
        match is_missing {
            true => std::fs::remove_file(path).unwrap(),
            false => std::fs::write(path, "").unwrap(),
        }
        assert!(!is_stored(&records, id, 0).await);
        // A restore may still be running, so a read erases nothing.
        let other_kind = if kind == TURN { RESPONSE } else { TURN };
        assert_ne!(
            std::fs::read(get_file(&directory, id, other_kind)).unwrap(),
            b""
        );
        records.delete_response("tenant", id, 0).await.unwrap();
        for kind in [TURN, RESPONSE] {
            assert_eq!(std::fs::read(get_file(&directory, id, kind)).unwrap(), b"");
        }
    }
}

#[tokio::test]
async fn a_changed_bit_of_a_turn_never_changes_a_history() {
    let (records, directory) = create_records();
    let id = append_turn(&records, History::default(), 0).await.unwrap();
    let expected = read_history(&records, id, 0).await.unwrap();
    let path = get_file(&directory, id, TURN);
    let intact = std::fs::read(&path).unwrap();
    for index in 0..intact.len() {
        let mut damaged = intact.clone();
        damaged[index] ^= 1;
        std::fs::write(&path, damaged).unwrap();
        if let Ok(history) = records.read_history("tenant", id, 0).await {
            let history = history.unwrap();
            assert_eq!(
                (history.salt, &history.turns),
                (expected.salt, &expected.turns)
            );
        }
    }
}

#[tokio::test]
async fn a_response_may_have_numbers_that_are_not_finite_and_a_damaged_one_has_no_status() {
    let ((records, directory), (id, input, mut output)) =
        (create_records(), create_background_response());
    output.response = r#"{"status":"completed","tools":[NaN,-Infinity]}"#.into();
    let expected = Some(output.response.clone());
    let stored = records
        .write_response("tenant", id, &input, output, 0)
        .await;
    assert_eq!(stored.unwrap(), expected);
    assert!(is_stored(&records, id, 0).await);

    std::fs::write(get_file(&directory, id, RESPONSE), r#"{"status":"comp"#).unwrap();
    assert!(records.read_outcome("tenant", id, 0).await.is_err());
    assert!(records.read_history("tenant", id, 0).await.is_err());
}

#[tokio::test]
async fn a_failed_cleanup_does_not_change_the_outcome() {
    let ((records, directory), (id, input, output)) =
        (create_records(), create_background_response());
    std::fs::create_dir_all(get_file(&directory, id, records::INPUT)).unwrap();
    let stored = records
        .write_response("tenant", id, &input, output, 0)
        .await;
    assert_eq!(stored.unwrap().unwrap(), COMPLETED);
}

#[tokio::test]
async fn reads_and_removal_count_the_retention_from_the_outcome() {
    let (records, directory) = create_records();
    let (deadline, outcome_time) = (5 * DAY, 2 * DAY);
    let id = create_id(1, deadline + DAY);
    write_turn(&records, id, History::default(), outcome_time)
        .await
        .unwrap();
    remove_expired(&records, outcome_time + DAY).await.unwrap();
    assert!(is_stored(&records, id, outcome_time + DAY).await);
    assert!(!is_stored(&records, id, outcome_time + DAY + 1).await);
    remove_expired(&records, outcome_time + DAY + REMOVAL_DELAY_SECONDS)
        .await
        .unwrap();
    assert!(!get_file(&directory, id, TURN).exists());
}

#[tokio::test]
async fn a_deletion_removes_the_temporary_files_of_its_response_only() {
    let ((records, directory), id) = (create_records(), create_id(1, DAY));
    let other_id = append_turn(&records, History::default(), 0).await.unwrap();
    let paths = [id, other_id].map(|id| get_file(&directory, id, TURN).with_extension("turn#2"));
    paths
        .iter()
        .for_each(|path| std::fs::write(path, "text").unwrap());
    assert!(records.delete_response("tenant", id, 0).await.unwrap());
    assert_eq!(paths.map(|path| path.exists()), [false, true]);
}

#[tokio::test]
async fn the_deletion_of_an_id_with_a_longer_retention_holds_and_expires() {
    let ((records, directory), now) = (create_records(), get_unix_time());
    let id = create_id(1, now + 1000 * DAY);
    assert!(records.delete_response("tenant", id, now).await.unwrap());
    remove_expired(&records, now + TOMBSTONE_SECONDS)
        .await
        .unwrap();
    write_turn(&records, id, History::default(), now)
        .await
        .unwrap();
    assert!(!is_stored(&records, id, now).await);
    remove_expired(&records, now + TOMBSTONE_SECONDS + DAY)
        .await
        .unwrap();
    assert!(!get_file(&directory, id, RESPONSE).exists());
}

#[tokio::test]
async fn only_the_owner_can_access_the_objects_of_a_directory() {
    let directory = tempfile::tempdir().unwrap();
    let conversations = directory.path().join(CONVERSATION_DIRECTORY);
    std::fs::create_dir(&conversations).unwrap();
    std::fs::set_permissions(&conversations, PermissionsExt::from_mode(0o755)).unwrap();
    let records =
        open_records(directory.path().to_str().unwrap(), Duration::from_secs(DAY)).unwrap();
    let id = append_turn(&records, History::default(), 0).await.unwrap();
    let turn = get_file(&directory, id, TURN);
    for path in turn.ancestors().take(3) {
        assert_eq!(
            path.metadata().unwrap().permissions().mode() & 0o077,
            0,
            "{path:?}"
        );
    }
}

#[tokio::test]
async fn a_marker_that_cannot_be_moved_does_not_stop_expiry() {
    let (records, directory) = create_records();
    let first = append_turn(&records, History::default(), 0).await.unwrap();
    let history = read_history(&records, first, 0).await.unwrap();
    let live = append_turn(&records, history, DAY).await.unwrap();
    let expired = create_id(2, DAY + 3600);
    write_turn(&records, expired, History::default(), 3600)
        .await
        .unwrap();
    let obstacle = directory.path().join(MARKER_DIRECTORY).join("48");
    std::fs::write(&obstacle, "").unwrap();

    remove_expired(&records, 2 * DAY).await.unwrap_err();
    assert!(!get_file(&directory, expired, TURN).exists());
    assert!(is_stored(&records, live, 2 * DAY).await);
    std::fs::remove_file(obstacle).unwrap();
    remove_expired(&records, 3 * DAY).await.unwrap();
    assert!(!get_file(&directory, live, TURN).exists());
}

async fn write_conversations(records: &Records, count: usize) {
    let writes = (0..count as u64).map(|conversation| {
        write_turn(records, create_id(conversation, DAY), History::default(), 0)
    });
    futures::future::try_join_all(writes).await.unwrap();
}

#[tokio::test]
async fn expiry_keeps_pace_with_the_writes_to_a_bucket() {
    let [expired, written] = [Duration::from_millis(50); 2].map(create_bucket_records);
    let count = 3 * BATCH_MARKERS + 200;
    write_conversations(&expired, count).await;
    tokio::select! {
        biased;
        result = remove_expired(&expired, 2 * DAY) => result.unwrap(),
        () = write_conversations(&written, 3 * count / 2) => panic!("expiry has fallen behind"),
    }
    let listing = expired.objects.store.list_with_delimiter(None).await;
    assert_eq!(listing.unwrap().common_prefixes, []);
}

#[tokio::test]
async fn a_tenant_does_not_wait_for_the_backlog_of_another() {
    let latency = Duration::from_millis(50);
    let (records, id) = (create_bucket_records(latency), create_id(1, DAY));
    let backlog = vec![get_path("other", id, TURN); 5000];
    let write_objects = async {
        for _ in 0..3 {
            let path = get_path("tenant", id, TURN);
            records.objects.put(&path, PutPayload::new()).await.unwrap();
        }
    };
    tokio::select! {
        biased;
        _ = records.objects.read_contents(&backlog) => panic!("the backlog has ended first"),
        () = write_objects => {}
    }
}

#[tokio::test]
async fn every_operation_follows_a_link_that_is_switched_to_a_copy() {
    let directory = tempfile::tempdir().unwrap();
    let [old, new, link] = ["old", "new", "link #1 %41 é"].map(|name| directory.path().join(name));
    std::fs::create_dir(&old).unwrap();
    std::os::unix::fs::symlink(&old, &link).unwrap();
    let location = old.join("..").join(link.file_name().unwrap());
    let records = open_records(location.to_str().unwrap(), Duration::from_secs(DAY)).unwrap();
    receive_rules(&records, TrafficRules::default());
    let id = append_turn(&records, History::default(), 0).await.unwrap();
    std::fs::rename(&old, &new).unwrap();
    std::fs::remove_file(&link).unwrap();
    std::os::unix::fs::symlink(&new, &link).unwrap();

    assert!(is_stored(&records, id, 0).await);
    for expected in [true, false] {
        assert_eq!(
            records.delete_response("tenant", id, 0).await.unwrap(),
            expected
        );
    }
    remove_expired(&records, 2 * DAY).await.unwrap();
    assert_eq!(
        new.join(CONVERSATION_DIRECTORY).read_dir().unwrap().count(),
        0
    );
}

#[tokio::test]
async fn expiry_keeps_a_conversation_with_a_file_that_it_cannot_examine() {
    let (records, directory) = create_records();
    let id = append_turn(&records, History::default(), 0).await.unwrap();
    // A link to itself makes `stat` fail.
    let path = get_file(&directory, create_id(1, 9 * DAY), RESPONSE);
    std::os::unix::fs::symlink(&path, &path).unwrap();
    remove_expired(&records, 2 * DAY).await.unwrap_err();
    assert!(get_file(&directory, id, TURN).exists());
}

#[tokio::test]
async fn the_retention_counts_from_the_save_that_commits() {
    let (records, directory) = create_records();
    let id = create_id(1, 9 * DAY).bind_to_tenant("tenant", true);
    records
        .open_conversation("tenant", id, &create_background_response().1, 0)
        .await
        .unwrap();
    write_turn(&records, id, History::default(), 0)
        .await
        .unwrap();
    std::fs::remove_file(get_file(&directory, id, RESPONSE)).unwrap();
    write_turn(&records, id, History::default(), 3 * DAY)
        .await
        .unwrap();
    remove_expired(&records, 4 * DAY).await.unwrap();
    assert!(is_stored(&records, id, 4 * DAY).await);
    assert!(!is_stored(&records, id, 4 * DAY + 1).await);
}

/// Returns the id of a response without `background`, whose `deadline` is in seconds.
fn create_id_with_deadline(deadline: u64) -> ResponseId {
    ResponseId {
        secret: compose_secret(rand::random(), deadline * 1000 - 500, false),
        ..create_id(1, deadline + DAY)
    }
    .bind_to_tenant("tenant", false)
}

#[tokio::test]
async fn a_commit_cannot_take_effect_after_a_reader_has_missed_it() {
    let (records, input) = (
        create_bucket_records(Duration::ZERO),
        create_background_response().1,
    );
    for (writer_timeout, expected) in [
        (Duration::ZERO, CommitState::Precluded),
        (Duration::MAX, CommitState::Undecided),
    ] {
        let id = create_id_with_deadline(60);
        (records.write_turn("tenant", id, &input, &[], 0).await).unwrap();
        let waiting = records.wait_for_commit("tenant", id, 0, Duration::ZERO, writer_timeout);
        assert_eq!(waiting.await.unwrap(), expected);
        let may_commit = expected == CommitState::Undecided;
        let committing = records.commit_or_fence("tenant", id, COMPLETED.into(), STORE_TIMEOUT);
        assert_eq!(committing.await.unwrap(), may_commit);
        assert_eq!(is_stored(&records, id, 0).await, may_commit);
    }
}

#[tokio::test]
async fn a_reader_does_not_fence_a_commit_within_the_timeout_of_its_writer() {
    let (records, input) = (
        create_bucket_records(Duration::ZERO),
        create_background_response().1,
    );
    // The second reader's wall clock is an hour fast.
    for now in [0, 3600] {
        let id = create_id_with_deadline(60);
        (records.write_turn("tenant", id, &input, &[], 0).await).unwrap();
        let commit_late = async {
            sleep(Duration::from_millis(1500)).await;
            (records.commit_or_fence("tenant", id, COMPLETED.into(), STORE_TIMEOUT)).await
        };
        let waiting = records.wait_for_commit("tenant", id, now, STORE_TIMEOUT, STORE_TIMEOUT);
        let results = tokio::try_join!(waiting, commit_late).unwrap();
        assert_eq!(results, (CommitState::Committed, true));
    }
}

#[tokio::test]
async fn a_miss_is_final_only_after_the_deadline_or_a_fence() {
    let (records, id) = (
        create_bucket_records(Duration::ZERO),
        create_id_with_deadline(60),
    );
    let read_state = async |id, now| {
        let waiting = records.wait_for_commit("tenant", id, now, Duration::ZERO, Duration::ZERO);
        waiting.await.unwrap()
    };
    assert_eq!(read_state(id, 60).await, CommitState::Undecided);
    for now in [61, 20 * DAY] {
        assert_eq!(read_state(id, now).await, CommitState::Precluded);
    }
    let other_retention_id = ResponseId {
        expires_at: id.expires_at + 7,
        ..id
    };
    assert_eq!(
        read_state(other_retention_id, 0).await,
        CommitState::Undecided
    );
    let old_id = ResponseId {
        secret: compose_secret(1, DAY * 1000, true),
        ..id
    };
    assert_eq!(read_state(old_id, 0).await, CommitState::Precluded);
    (records.abandon_response("tenant", id, false, 0).await).unwrap();
    assert_eq!(read_state(id, 0).await, CommitState::Precluded);
    for expected in [true, false] {
        let deleting = records.delete_response("tenant", id, 0);
        assert_eq!(deleting.await.unwrap(), expected);
    }
}

#[tokio::test]
async fn an_abandoned_response_keeps_its_turn_only_if_it_is_committed() {
    let ((records, directory), input) = (create_records(), create_background_response().1);
    for is_committed in [false, true] {
        let id = create_id(1, DAY);
        (records.write_turn("tenant", id, &input, &[], 0).await).unwrap();
        if is_committed {
            let committing = records.commit_or_fence("tenant", id, COMPLETED.into(), STORE_TIMEOUT);
            committing.await.unwrap();
        }
        (records.abandon_response("tenant", id, true, 0).await).unwrap();
        let turn = std::fs::read(get_file(&directory, id, TURN)).unwrap();
        assert_eq!(!turn.is_empty(), is_committed);
        assert_eq!(is_stored(&records, id, 0).await, is_committed);
    }
}

#[tokio::test]
async fn a_writer_reports_the_winner_of_its_commit_and_its_fence() {
    let ((records, _directory), input) = (create_records(), create_background_response().1);
    for conversation in 0..20 {
        let id = create_id(conversation, DAY);
        (records.write_turn("tenant", id, &input, &[], 0).await).unwrap();
        let committing = records.commit_or_fence("tenant", id, COMPLETED.into(), Duration::ZERO);
        assert_eq!(committing.await.unwrap(), is_stored(&records, id, 0).await);
    }
}

#[tokio::test]
async fn a_commit_is_not_reported_if_the_server_accepts_its_fence_too() {
    let bucket = Arc::new(ThrottledStore::new(InMemory::new(), Default::default()));
    let set_latency = |latency| bucket.config_mut(|config| config.wait_put_per_call = latency);
    let records = Records {
        objects: Objects::new(Box::new(bucket.clone())),
        retention_seconds: DAY,
    };
    let id = create_id(1, DAY);
    let path = get_path("tenant", id, RESPONSE).path;
    set_latency(Duration::from_secs(2));
    let committing = records.commit_or_fence("tenant", id, COMPLETED.into(), Duration::ZERO);
    // Without the object, the fence succeeds as if the server had ignored its condition.
    let remove_commit = async {
        set_latency(Duration::from_secs(4));
        while bucket.head(&path).await.is_err() {
            sleep(Duration::from_millis(10)).await;
        }
        bucket.delete(&path).await.unwrap();
    };
    assert!(!futures::join!(committing, remove_commit).0.unwrap());
}

#[tokio::test]
async fn a_changed_or_shortened_object_never_changes_a_response_or_its_events() {
    let (records, (id, input, output)) = (
        create_bucket_records(Duration::ZERO),
        create_background_response(),
    );
    let read_all = async || {
        let state = records.read_state("tenant", id, 0).await?;
        anyhow::Ok((state, records.read_events("tenant", id).await?))
    };
    let check_damage = async |kind| {
        let (path, expected) = (get_path("tenant", id, kind), read_all().await.unwrap());
        let intact = records.read_object(&path).await.unwrap().unwrap();
        let changes = (0..intact.len()).flat_map(|index| {
            [intact[index] ^ 1, b' ', b'\t', b'}']
                .map(|byte| Bytes::from([&intact[..index], &[byte], &intact[index + 1..]].concat()))
        });
        for damaged in changes.chain((1..intact.len()).map(|length| intact.slice(..length))) {
            (records.objects.put(&path, damaged.clone().into()).await).unwrap();
            match read_all().await {
                // Its reader parses it.
                Ok((ResponseState::Pending(record), _))
                    if serde_json::from_slice::<serde_json::Value>(&record).is_err() => {}
                Ok(actual) => assert_eq!(actual, expected, "{damaged:?}"),
                Err(_) => {}
            }
        }
        records.objects.put(&path, intact.into()).await.unwrap();
    };
    let writing = records.write_pending("tenant", id, &input, r#"{"a":1}"#.into(), "1".into());
    writing.await.unwrap();
    check_damage(PENDING).await;
    (records
        .write_response("tenant", id, &input, output, 0)
        .await)
        .unwrap();
    assert_eq!(read_all().await.unwrap().1.unwrap(), "events");
    check_damage(RESPONSE).await;
    check_damage(EVENTS).await;
}

#[tokio::test]
async fn a_response_without_checksums_is_read_and_one_with_them_is_still_json() {
    let ((records, directory), (id, input, output)) =
        (create_records(), create_background_response());
    (records
        .write_response("tenant", id, &input, output, 0)
        .await)
        .unwrap();
    let object = std::fs::read(get_file(&directory, id, RESPONSE)).unwrap();
    assert!(ResponseStatus::parse(&object).is_ok() && !object.contains(&b'\n'));
    for (kind, content) in [(RESPONSE, COMPLETED), (EVENTS, "event: a\n\n")] {
        std::fs::write(get_file(&directory, id, kind), content).unwrap();
    }
    assert!(is_stored(&records, id, 0).await);
    let events = records.read_events("tenant", id).await.unwrap();
    assert_eq!(events.unwrap(), "event: a\n\n");
}

#[tokio::test]
async fn an_interrupted_save_is_completed_with_its_own_answer() {
    let ((records, directory), (id, input, other_output)) =
        (create_records(), create_background_response());
    let writing = records.write_pending("tenant", id, &input, "{}".into(), "1".into());
    writing.await.unwrap();
    let response = Bytes::from(r#"{"status":"completed","output":["first"]}"#);
    let output = StoredOutput {
        items: vec![json!("first")],
        response: response.clone(),
        events: "first events".into(),
    };
    let save = async |output| {
        records
            .write_response("tenant", id, &input, output, 0)
            .await
    };
    std::fs::create_dir(get_file(&directory, id, TURN)).unwrap();
    save(output).await.unwrap_err();
    std::fs::remove_dir(get_file(&directory, id, TURN)).unwrap();

    assert_eq!(save(other_output).await.unwrap(), None);
    let finishing = records.finish_interrupted_save("tenant", id, 0);
    assert_eq!(finishing.await.unwrap(), Some(response));
    let history = read_history(&records, id, 0).await.unwrap();
    assert_eq!(history.turns, [r#"[1,"first"]"#]);
    let events = records.read_events("tenant", id).await.unwrap();
    assert_eq!(events.unwrap(), "first events");
}

#[test]
fn an_id_has_its_deadline_to_the_millisecond() {
    for deadline_ms in [1 << 40, (1 << 40) - 1, 1_800_000_000_123] {
        let id = ResponseId {
            secret: compose_secret(u64::MAX, deadline_ms, true),
            ..create_id(1, DAY)
        }
        .bind_to_tenant("tenant", true);
        for remaining_ms in [0, 1, crate::http::MAX_TIMEOUT_MS] {
            let expected = Some(Duration::from_millis(remaining_ms));
            assert_eq!(
                id.get_time_to_deadline(deadline_ms - remaining_ms),
                expected
            );
        }
        assert_eq!(id.get_time_to_deadline(deadline_ms + 1), None);
    }
}

/// A gateway of release 0.5.0 that has resumed the answer saves it too, and reports a cancellation unless the
/// stored turn and events equal its own.
#[tokio::test]
#[should_panic(expected = "differs from that of release 0.5.0")]
async fn known_issue_release_0_5_0_can_repeat_the_save_of_a_background_response() {
    let (records, (id, input, output)) = (
        create_bucket_records(Duration::ZERO),
        create_background_response(),
    );
    let turn = concat!(r#"{"version":1,"salt":7,"ancestors":[]}"#, "\n[1]");
    let objects = [(EVENTS, output.events.clone()), (TURN, turn.into())];
    let writing = records.write_response("tenant", id, &input, output, 0);
    writing.await.unwrap();
    for (kind, content) in objects {
        let path = get_path("tenant", id, kind);
        let other = records.create_object(&path, content.into()).await.unwrap();
        assert_eq!(other, None, "ID.{kind} differs from that of release 0.5.0");
    }
}

#[tokio::test]
async fn a_background_response_keeps_the_retention_of_the_gateway_that_accepted_it() {
    for retention_seconds in [0, 3, 5 * DAY] {
        let (mut records, (id, input, output)) = (
            create_bucket_records(Duration::ZERO),
            create_background_response(),
        );
        let id = ResponseId {
            expires_at: 9 * DAY,
            ..id
        };
        let writing = records.write_pending("tenant", id, &input, "{}".into(), "1".into());
        writing.await.unwrap();
        records.retention_seconds = retention_seconds;
        let input = records.read_input("tenant", id).await.unwrap().unwrap();
        let writing = records.write_response("tenant", id, &input, output, 0);
        writing.await.unwrap();
        assert!(is_stored(&records, id, DAY).await && !is_stored(&records, id, DAY + 1).await);
    }
}

#[tokio::test]
async fn a_first_save_that_follows_the_deletion_and_its_cleanup_leaves_no_text() {
    let ((records, directory), (id, input, _)) = (create_records(), create_background_response());
    let write_pending = || records.write_pending("tenant", id, &input, "{}".into(), "1".into());
    write_pending().await.unwrap();
    assert!(records.delete_response("tenant", id, 0).await.unwrap());
    records.delete_pending("tenant", id).await.unwrap();
    write_pending().await.unwrap();
    for kind in [INPUT, PROMPT, PENDING] {
        let content = std::fs::read(get_file(&directory, id, kind)).unwrap();
        assert!(content.is_empty(), "ID.{kind} outlives the deletion");
    }
}

/// A restart replaces the prompt, and its gateway times out before it has checked for a deletion again.
#[tokio::test]
async fn a_late_replacement_of_a_deleted_prompt_leaves_no_text() {
    let (bucket, (id, input, _)) = (Arc::new(InMemory::new()), create_background_response());
    let write_latency = Duration::from_millis(20);
    let [records, slow_records] = [Duration::ZERO, write_latency].map(|latency| {
        let config = ThrottleConfig {
            wait_put_per_call: latency,
            ..ThrottleConfig::default()
        };
        Records {
            objects: Objects::new(Box::new(ThrottledStore::new(bucket.clone(), config))),
            retention_seconds: DAY,
        }
    });
    let writing = records.write_pending("tenant", id, &input, "{}".into(), "1".into());
    writing.await.unwrap();
    let replacing = slow_records.replace_pending("tenant", id, "{}".into(), "2".into(), 0);
    let mut replacing = Box::pin(replacing);
    assert!(futures::poll!(&mut replacing).is_pending());
    assert!(records.delete_response("tenant", id, 0).await.unwrap());
    records.delete_pending("tenant", id).await.unwrap();
    sleep(2 * write_latency).await;
    // The write of the prompt ends.
    assert!(futures::poll!(replacing).is_pending());
    let prompt = records.read_object(&get_path("tenant", id, PROMPT)).await;
    assert!(prompt.unwrap().is_none(), "ID.prompt outlives the deletion");
}

/// Returns the number of files of the response `id`, temporary ones included, that contain `text`.
fn count_files_with_text(directory: &tempfile::TempDir, id: ResponseId, text: &str) -> usize {
    let entries = get_file(directory, id, PROMPT).parent().unwrap().read_dir();
    (entries.unwrap())
        .map(|entry| std::fs::read_to_string(entry.unwrap().path()).unwrap())
        .filter(|content| content.contains(text))
        .count()
}

#[tokio::test]
async fn a_replacement_in_a_directory_leaves_no_prompt_after_the_outcome_or_the_deletion() {
    for is_deleted in [false, true] {
        let ((records, directory), (id, input, output)) =
            (create_records(), create_background_response());
        let (text, prompt) = ("earlier turn", || Bytes::from("earlier turn"));
        let writing = records.write_pending("tenant", id, &input, "{}".into(), prompt());
        writing.await.unwrap();
        let replacing = records.replace_pending("tenant", id, "{}".into(), prompt(), 0);
        assert!(replacing.await.unwrap());
        // Another replacement is stalled before its rename.
        std::fs::write(
            get_file(&directory, id, PROMPT).with_extension("prompt#1"),
            text,
        )
        .unwrap();
        if is_deleted {
            records.delete_response("tenant", id, 0).await.unwrap();
        } else {
            (records
                .write_response("tenant", id, &input, output, 0)
                .await)
                .unwrap();
        }
        // A third one was stalled before it created its temporary file.
        let [path, fence] = [PROMPT, RESPONSE].map(|kind| get_path("tenant", id, kind));
        let replacing = records.objects.replace_object(&path, text.into(), &fence);
        replacing.await.unwrap_err();
        assert_eq!(count_files_with_text(&directory, id, text), 0);
    }
}

#[test]
fn a_write_to_a_directory_does_not_start_after_its_call_has_timed_out() {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .max_blocking_threads(1)
        .build()
        .unwrap();
    let ((records, directory), (id, ..)) = (create_records(), create_background_response());
    let path = get_path("tenant", id, PROMPT);
    runtime.block_on(async {
        let (sender, receiver) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || receiver.recv());
        let mut writing = Box::pin(records.objects.put_if_absent(&path, "text".into()));
        assert!(futures::poll!(&mut writing).is_pending());
        drop((writing, sender));
        // The only thread runs this after the write.
        tokio::task::spawn_blocking(|| ()).await.unwrap();
    });
    assert_eq!(count_files_with_text(&directory, id, "text"), 0);
}
