//! `prompt_cache_retention` and `prompt_cache_options` on real processes.

use serde_json::{Value, json};

use crate::client::*;
use crate::common::{TestCluster, wait_until};
use crate::documents::*;

/// Sends `body` with a document whose answer completes its last block. Verifies the answer, and
/// returns the number of cached blocks.
fn count_hits(client: &Client, seed: u32, mut body: Value) -> u64 {
    let prompt = Vec::from_iter(seed..seed + ((DOCUMENT_BLOCKS + 1) * BLOCK_TOKENS) as u32 - 2);
    (body["prompt"], body["max_tokens"]) = (json!(prompt), json!(8));
    (body["ignore_eos"], body["return_token_ids"]) = (json!(true), json!(true));
    let answer = client.post(COMPLETIONS, &body).read_json(200);
    let token_ids = convert_to_ids(&answer["choices"][0]["token_ids"]);
    assert_eq!(token_ids, compute_answer(&prompt, 8));
    let cached_tokens = &answer["usage"]["prompt_tokens_details"]["cached_tokens"];
    cached_tokens.as_u64().unwrap() / BLOCK_TOKENS
}

fn wait_for_empty_dram(cluster: &TestCluster) {
    for name in list_worker_names(cluster) {
        wait_until("the worker has no block in DRAM", || {
            let state: Value =
                serde_json::from_str(&fetch_admin_page(cluster, name, "/state")).unwrap();
            (state["store"]["dram"]["block_count"] == 0).then_some(())
        });
    }
}

#[test]
fn memory_only_blocks_hit_and_reach_no_disk_through_restarts_a_handover_and_drains() {
    let cluster = start_cluster("1", "2", "pool.stripe_blocks=4");
    let client = create_client(&cluster, "a");
    let complete = |seed| {
        count_hits(
            &client,
            seed,
            json!({"prompt_cache_retention": "in_memory"}),
        )
    };
    let check_hits = |expected| (0..6).for_each(|seed| assert_eq!(complete(seed), expected));
    check_hits(0);
    check_hits(DOCUMENT_BLOCKS);
    delete_cache(&client, "", 200);
    wait_for_empty_dram(&cluster);
    check_hits(0);
    // This request shares no block with them, so its writes show that theirs would have been due.
    assert_eq!(count_hits(&client, 0, json!({})), 0);
    wait_for_disk_blocks(&cluster, DOCUMENT_BLOCKS + 1);

    assert!(
        run_command(&cluster, &["decommission", "decode-0"])
            .status
            .success()
    );
    kill_node(&cluster, "scheduler-0");
    let _scheduler = restart_node(&cluster, "scheduler-0");
    wait_until("the restarted scheduler plans", || {
        let body = json!({"prompt": [1], "max_tokens": 1});
        (client.post(COMPLETIONS, &body).status == 200).then_some(())
    });
    check_hits(DOCUMENT_BLOCKS);
    drain_workers(&cluster);
    assert_eq!(count_fleet_disk_blocks(&cluster), DOCUMENT_BLOCKS + 1);
}

#[test]
fn explicit_mode_without_a_breakpoint_neither_reads_nor_fills_the_cache() {
    let cluster = start_cluster("1", "2", "pool.stripe_blocks=4");
    let client = create_client(&cluster, "a");
    let complete = |seed| {
        count_hits(
            &client,
            seed,
            json!({"prompt_cache_options": {"mode": "explicit"}}),
        )
    };
    assert_eq!([0, 0].map(complete), [0, 0]);
    wait_for_empty_dram(&cluster);
    assert_eq!(count_hits(&client, 0, json!({})), 0);
    wait_for_disk_blocks(&cluster, DOCUMENT_BLOCKS + 1);
    assert_eq!([0, 1].map(complete), [0, 0]);
    drain_workers(&cluster);
    assert_eq!(count_fleet_disk_blocks(&cluster), DOCUMENT_BLOCKS + 1);
}

#[test]
fn explicit_mode_caches_a_chat_up_to_its_last_breakpoint() {
    let cluster = start_cluster("1", "1", "pool.stripe_blocks=4");
    let client = create_client(&cluster, "a");
    let create_text =
        |start: u32| String::from_iter((start..start + 2000).map(|word| format!("{word} ")));
    let complete = |mode: &str| {
        let content = json!([
            {"type": "text", "text": create_text(1000), "prompt_cache_breakpoint": {"mode": "explicit"}},
            {"type": "text", "text": create_text(5000)},
        ]);
        let body = json!({
            "messages": [{"role": "user", "content": content}],
            "max_tokens": 1,
            "prompt_cache_options": {"mode": mode},
        });
        let usage = &client.post(CHAT, &body).read_json(200)["usage"];
        [
            &usage["prompt_tokens"],
            &usage["prompt_tokens_details"]["cached_tokens"],
        ]
        .map(|token_count| token_count.as_u64().unwrap() / BLOCK_TOKENS)
    };
    complete("explicit");
    let [block_count, hit_count] = complete("explicit");
    assert!(
        hit_count > 1 && hit_count.abs_diff(block_count / 2) <= 1,
        "{hit_count} of {block_count}"
    );
    wait_for_disk_blocks(&cluster, hit_count);
    assert_eq!(complete("implicit"), [block_count, hit_count]);
}
