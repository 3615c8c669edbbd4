//! Valid prompts are served, and those that no worker can hold are rejected.

use serde_json::json;

use crate::client::*;
use crate::start_cluster;

#[test]
fn chat_without_max_tokens_fits_a_small_context() {
    let (_cluster, client) = start_cluster(&["model.context_limit=64"]);
    let request = json!({"messages": [{"role": "user", "content": "hi"}], "ignore_eos": true});
    assert_eq!(
        client.post(CHAT, &request).read_json(200)["usage"]["total_tokens"],
        64
    );
}
