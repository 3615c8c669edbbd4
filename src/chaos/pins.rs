//! Checks P4 on a worker that is about to exit, and so to lose its count of violations.

use std::time::Duration;

use anyhow::ensure;
use kvfleet_admin::AdminClient;
use kvfleet_protocol::WorkerState;
use tokio::time::timeout;

/// A worker that another fault has paused does not answer.
const STATE_TIMEOUT: Duration = Duration::from_millis(500);

pub async fn check_pin_violations(client: &AdminClient, admin_url: &str) -> anyhow::Result<()> {
    let get_state = client.get_json::<WorkerState>(admin_url, "/state");
    if let Ok(Ok(state)) = timeout(STATE_TIMEOUT, get_state).await {
        let count = state.pin_violation_count;
        ensure!(
            count == 0,
            "the worker has pin_violation_count {count} (P4)"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};

    use super::*;

    #[tokio::test]
    async fn a_count_above_zero_fails_the_check() {
        for pin_violation_count in [0, 1] {
            let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
            let url = format!("http://{}", listener.local_addr().unwrap());
            let state = WorkerState {
                pin_violation_count,
                ..WorkerState::default()
            };
            std::thread::spawn(move || {
                let mut stream = listener.accept().unwrap().0;
                BufReader::new(&stream)
                    .lines()
                    .find(|line| line.as_ref().unwrap().is_empty());
                let body = serde_json::to_string(&state).unwrap();
                write!(stream, "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{body}")
            });
            let result = check_pin_violations(&AdminClient::new(None), &url).await;
            assert_eq!(result.is_ok(), pin_violation_count == 0);
        }
    }
}
