//! The configuration of a cluster of engines like a running one.

use anyhow::bail;
use kvfleet_config::{Config, ConfigArgs};
use kvfleet_gateway::tokenize_requests;
use kvfleet_worker::driver::vllm::{VllmServer, derive_config};
use serde_json::json;

/// Has what the rules of tokenizers differ in: digits, spaces, contractions and other scripts.
const SAMPLE_TEXT: &str = "It's  2048 km,\n\n 1. I'LL pay $1,234.50\t(café ﬁ 日本語 🙂)  ";

/// Returns the defaults that suit `server`, under the overrides of `arguments`. Fails if the server's own
/// API would give a text other tokens than the gateway does.
pub async fn load_engine_config(
    server: &VllmServer,
    arguments: &ConfigArgs,
) -> anyhow::Result<Config> {
    let config = arguments.load_config_over(&derive_config(server).await?)?;
    let requests = [
        json!({"prompt": SAMPLE_TEXT}),
        json!({"messages": [{"role": "user", "content": SAMPLE_TEXT}]}),
    ];
    let find_difference = async || {
        for (request, ids) in requests.iter().zip(tokenize_requests(&config, &requests)?) {
            let engine_ids = server.tokenize_request(request).await?;
            if engine_ids != ids {
                return anyhow::Ok(Some((request, engine_ids.len(), ids.len())));
            }
        }
        Ok(None)
    };
    match find_difference().await {
        Ok(None) => {}
        Ok(Some((request, engine_count, gateway_count))) => bail!(
            "the engine's /tokenize disagrees with the gateway ({engine_count} and {gateway_count} \
             tokens for {request}); see \"Tokenizers\" in docs/vllm.md"
        ),
        Err(error) => eprintln!(
            "warning: cannot compare the engine's tokenizer with the gateway's: {error:#}"
        ),
    }
    Ok(config)
}
