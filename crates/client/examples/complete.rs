//! Streams one answer from a running cluster.
//!
//! `cargo run -p kvfleet-client --example complete -- http://127.0.0.1:8000 [URL...]`
//!
//! With several URLs, kill the gateway that the example names to see the answer resume.

use kvfleet_client::{ClientOptions, CompletionClient, CompletionEvent, CompletionRequest};

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let mut options = ClientOptions::new(std::env::args().skip(1).collect());
    options.api_key = std::env::var("KVFLEET_API_KEY").ok();
    options.ca_file = std::env::var_os("KVFLEET_CA_FILE").map(Into::into);
    let client = CompletionClient::new(&options)?;

    let prompt: Vec<u32> = (0..20_000).collect();
    let request = CompletionRequest::new("kvfleet-sim", &prompt, 500);
    let print_event = |event: CompletionEvent<'_>| match event {
        CompletionEvent::Tokens(tokens) => eprint!("{tokens:?}"),
        CompletionEvent::AttemptStarted { gateway_index } => {
            eprintln!("using {}", options.gateway_urls[gateway_index])
        }
        CompletionEvent::Interrupted { cause } => eprintln!("\ninterrupted: {cause}"),
        _ => {}
    };
    let completion = client.complete_prompt(&request, print_event).await?;
    println!(
        "\n{} tokens, finish reason {:?}, {} prompt tokens cached",
        completion.tokens.len(),
        completion.finish_reason,
        completion.cached_tokens.unwrap_or_default()
    );
    Ok(())
}
