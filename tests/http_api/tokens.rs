//! `/tokenize` and `/detokenize`.

use serde_json::json;

use crate::client::*;
use crate::start_cluster;

#[test]
fn tokenizer_routes_agree_with_completions() {
    let (_cluster, client) = start_cluster(&["model.context_limit=300000"]);
    for text in [String::new(), "Héllo 🙂\n<|endoftext|>".repeat(25_000)] {
        let reply = client
            .post("/tokenize", &json!({"prompt": text}))
            .read_json(200);
        assert_eq!(reply["count"], reply["tokens"].as_array().unwrap().len());
        assert_eq!(reply["max_model_len"], 300_000);
        let reply = client.post("/detokenize", &json!({"tokens": reply["tokens"]}));
        assert!(reply.read_json(200)["prompt"] == text);
    }
    let messages = json!([{"role": "user", "content": "Hello"}]);
    let chat = json!({"messages": messages, "max_tokens": 1, "return_token_ids": true});
    assert_eq!(
        client.post("/tokenize", &chat).read_json(200)["tokens"],
        client.post(CHAT, &chat).read_json(200)["prompt_token_ids"]
    );
    let overlong = json!({"prompt": " a".repeat(400_000)});
    assert_eq!(
        client.post("/tokenize", &overlong).read_json(200)["count"],
        400_000
    );

    for (path, body, status, expected) in [
        ("/tokenize", json!({"prompt": [1]}), 400, "`prompt`"),
        ("/detokenize", json!({}), 400, "`tokens`"),
        (
            "/detokenize",
            json!({"tokens": [1, -1]}),
            400,
            "`tokens[1]`",
        ),
        (
            "/detokenize",
            json!({"tokens": [1], "model": "x"}),
            404,
            "\"x\"",
        ),
    ] {
        let error = client
            .post(path, &body)
            .read_error(status, "invalid_request_error");
        assert!(
            error["message"].as_str().unwrap().contains(expected),
            "{error}"
        );
    }
}
