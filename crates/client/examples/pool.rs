//! Stores a chain of values in a running cluster, finds its cached prefix and reads it back.
//!
//! `cargo run -p kvfleet-client --example pool -- HOST:PORT`, with a scheduler's address. The
//! variables `KVFLEET_API_KEY` and `KVFLEET_CERTIFICATE_DIRECTORY` supply credentials.

use std::env;

use kvfleet_client::{PoolClient, PoolClientOptions};

const VALUE_BYTES: usize = 1 << 20;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut options = PoolClientOptions::new(env::args().skip(1));
    options.api_key = env::var("KVFLEET_API_KEY").ok();
    options.certificate_directory = env::var_os("KVFLEET_CERTIFICATE_DIRECTORY").map(Into::into);
    let client = PoolClient::connect(options)?;

    // The first key names everything that the values depend on, such as the model.
    let keys = ["my-model/chapter-1", "chapter-2", "chapter-3"];
    let values = [1, 2, 3].map(|byte| vec![byte; VALUE_BYTES]);
    client.put(&keys, 0, &values)?;

    let follow_up = ["my-model/chapter-1", "chapter-2", "a question"];
    let cached_count = client.lookup(&follow_up)?;
    println!("{cached_count} of {} values are cached", follow_up.len());

    let mut buffers = vec![vec![0; VALUE_BYTES]; cached_count];
    for (index, length) in client
        .get(&follow_up, 0, &mut buffers)?
        .into_iter()
        .enumerate()
    {
        match length {
            Some(length) => {
                assert_eq!(buffers[index][..length], values[index]);
                println!("value {index}: read {length} bytes");
            }
            None => println!("value {index}: a miss, so compute it"),
        }
    }
    Ok(())
}
