//! Mistakes in a node's files cost it no connection.

mod common;

use kvfleet_config::Config;
use kvfleet_protocol::{Message, NetworkCommand, NetworkEvent, Role};
use kvfleet_transport::Endpoint;

use common::*;

#[tokio::test]
async fn a_reload_needs_a_node_certificate_that_its_own_authority_file_trusts() {
    let ((config, directory), (_, new_directory)) = (create_tls_config(), create_tls_config());
    let options = build_options("127.0.0.1:0", &[]);
    let _endpoint = Endpoint::bind(&config, &options, Role::Decode)
        .await
        .unwrap();
    let install_file =
        |name| std::fs::copy(new_directory.path().join(name), directory.path().join(name)).unwrap();
    let reload_config = || options.reloader.reload_config(&config, Ok(config.clone()));
    install_file("node.pem");
    install_file("node.key");
    let error = reload_config().unwrap_err().to_string();
    assert!(
        error.contains("node.pem is not valid under ca.pem"),
        "{error}"
    );
    install_file("ca.pem");
    reload_config().unwrap();
}

#[test]
fn a_reload_of_an_empty_file_keeps_the_list_of_schedulers() {
    let mut config = Config::default();
    config.scheduler.addresses = vec!["localhost:1".to_owned()];
    let result = kvfleet_config::Reloader::default().reload_config(&config, Ok(Config::default()));
    assert!(
        result
            .unwrap_err()
            .to_string()
            .contains("scheduler.addresses")
    );
}

#[tokio::test]
async fn a_scheduler_at_two_listed_addresses_gets_one_connection_and_counts_once() {
    let config = Config::default();
    let mut scheduler = bind_endpoint(&config, Role::Scheduler, &[]).await;
    let address = scheduler.get_listen_address();
    let mut options = build_options("127.0.0.1:0", &[address]);
    options
        .schedulers
        .push(format!("localhost:{}", address.port()));
    let mut worker = Endpoint::bind(&config, &options, Role::Decode)
        .await
        .unwrap();
    expect_connected(&mut worker).await;
    expect_connected(&mut scheduler).await;
    let wait_for_duplicate = async {
        while worker.count_schedulers() != 1 {
            assert!(
                worker.try_receive().is_none(),
                "the connection was replaced"
            );
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, wait_for_duplicate)
        .await
        .unwrap();
    worker.execute(NetworkCommand::Send(
        scheduler.get_info().id,
        Message::Ping(1),
    ));
    let event = receive_event(&mut scheduler).await;
    assert!(matches!(event, NetworkEvent::Received(..)), "{event:?}");
}

#[tokio::test]
async fn a_byte_order_mark_or_a_missing_newline_drops_no_authority() {
    let ((config, directory), (_, other_directory)) = (create_tls_config(), create_tls_config());
    let [own, other] = [&directory, &other_directory]
        .map(|directory| std::fs::read_to_string(directory.path().join("ca.pem")).unwrap());
    for text in [
        format!("\u{feff}{own}{other}"),
        format!("{}{own}", other.trim_end()),
    ] {
        std::fs::write(directory.path().join("ca.pem"), text).unwrap();
        let scheduler = bind_endpoint(&config, Role::Scheduler, &[]).await;
        let mut worker =
            bind_endpoint(&config, Role::Decode, &[scheduler.get_listen_address()]).await;
        expect_connected(&mut worker).await;
    }
}
