use object_store::ObjectStoreExt;
use serde_json::json;

use super::expiry::{REMOVAL_DELAY_SECONDS, remove_expired};
use super::records::{LATE_WRITE_SECONDS, MAX_LISTED_ANCESTORS};
use super::*;

const DAY: u64 = 86_400;

fn create_records() -> (Records, tempfile::TempDir) {
    let directory = tempfile::tempdir().unwrap();
    let records = open_records(directory.path().to_str().unwrap()).unwrap();
    (records, directory)
}

/// Appends a turn whose input is its number, and which expires a day after `now`.
async fn append_turn(records: &Records, history: History, now: u64) -> anyhow::Result<ResponseId> {
    let id = ResponseId {
        conversation: 1,
        secret: rand::random(),
        expires_at: now + DAY,
        prompt_tokens: 1,
        byte_count: 1,
        first_key: 0,
        deployment_tag: 0,
    }
    .bind_to_tenant("tenant", false);
    let input = StoredInput {
        salt: 7,
        history_bytes: 0,
        items: format!("[{}]", history.turns.len()).into(),
        ancestors: history.recent_ids,
    };
    let output = StoredOutput {
        items: vec![json!("a")],
        response: "{}".into(),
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
async fn a_history_has_every_turn_or_none() {
    let records = Records::new(Box::new(object_store::memory::InMemory::new()), None);
    let (mut history, mut ids) = (History::default(), Vec::new());
    for _ in 0..2 * MAX_LISTED_ANCESTORS + 3 {
        ids.push(append_turn(&records, history, 0).await.unwrap());
        history = read_history(&records, ids[ids.len() - 1], 0).await.unwrap();
        let expected = (0..ids.len()).map(|index| format!(r#"[{index},"a"]"#));
        assert_eq!(history.turns, Vec::from_iter(expected));
    }
    assert!(
        records
            .delete_response("tenant", ids[1], false)
            .await
            .unwrap()
    );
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
    assert!(records.delete_response("tenant", id, false).await.unwrap());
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
    for version in [1, 2] {
        let turn = format!("{{\"version\":{version},\"salt\":7,\"ancestors\":[]}}\n[1]");
        records.objects.put(&path, turn.into()).await.unwrap();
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
    let write_claim = async |claim| records.write_claim("tenant", id, claim).await.unwrap();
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
async fn a_completion_that_races_a_cancellation_has_a_turn_only_if_it_wins() {
    let (records, _directory) = create_records();
    for delay_ms in 0..20 {
        let (id, input, output) = create_background_response();
        let cancel_response = async {
            sleep(Duration::from_millis(delay_ms)).await;
            records
                .abort_response("tenant", id, "cancelled".into())
                .await
        };
        let completing = records.write_response("tenant", id, &input, output, 0);
        let (stored, outcome) = tokio::try_join!(completing, cancel_response).unwrap();
        let (is_complete, outcome) = (stored.is_some(), outcome.unwrap());
        assert_eq!(is_complete, outcome != "cancelled");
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
    let path = records::get_path("tenant", id, records::RESPONSE);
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
