//! The headers that carry an answer's limit and epoch to its continuation.

use serde_json::json;

use crate::client::*;
use crate::documents::*;

#[test]
fn a_continuation_learns_the_token_limit_and_stays_covered_by_a_deletion() {
    let cluster = start_cluster("1", "1", "api.max_tokens_limit=3");
    let client = create_client(&cluster, "a");
    let body = json!({"prompt": [1], "max_tokens": 500, "stream": true});
    let reply = client.post(COMPLETIONS, &body);
    assert_eq!(reply.get_number("x-max-tokens"), Some(3));
    let create_resuming_client = |name, value: &str| {
        let mut client = create_client(&cluster, "a");
        client.headers.push((name, value.to_owned()));
        client
    };
    let epoch = reply.get_number("x-cache-epoch").unwrap().to_string();
    let resuming_clients = [
        create_resuming_client("x-cache-epoch", &epoch),
        create_resuming_client("x-resumed-after-ms", "900"),
    ];
    complete_document(&client, 0, None);
    for resuming in &resuming_clients {
        wait_for_hit(resuming, 0);
    }

    delete_cache(&client, "", 200);
    for resuming in &resuming_clients {
        assert_eq!(complete_document(resuming, 0, None), 0);
        assert_eq!(
            resuming.post(COMPLETIONS, &body).headers["x-cache-epoch"],
            "deleted"
        );
    }
    assert_eq!(count_fleet_disk_blocks(&cluster), 0);
    assert_eq!(complete_document(&client, 0, None), 0);
    for name in ["x-cache-epoch", "x-resumed-after-ms"] {
        let reply = create_resuming_client(name, "-1").post(COMPLETIONS, &body);
        assert!(
            reply
                .read_error(400, "invalid_request_error")
                .to_string()
                .contains(name)
        );
    }
}
