//! Who may connect, and what a refused peer is told.

mod common;

use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use kvfleet_config::{ApiKey, Config};
use kvfleet_protocol::{DEFAULT_MODEL_NAME, PROTOCOL_VERSION, Role, decode_frame};
use kvfleet_transport::{
    Connector, Endpoint, HandshakeRequest, HandshakeResponse, ModelIdentity, is_corruption,
    is_mismatch, load_https_config, write_certificates,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use common::*;

async fn perform_handshake(
    connector: &Connector,
    listener: &Endpoint,
    handshake: HandshakeRequest,
) -> Result<HandshakeResponse, String> {
    let handshake = async {
        connector
            .connect(listener.get_listen_address(), &handshake)
            .await?
            .read_handshake_response()
            .await
    };
    handshake.await.map_err(|error| {
        assert!(is_mismatch(&error) && !is_corruption(&error), "{error:?}");
        error.to_string()
    })
}

/// Returns the error of a node with `dialer_config` that fetches from one with `listener_config`.
async fn get_fetch_error(dialer_config: &Config, listener_config: &Config) -> String {
    let dialer = bind_endpoint(dialer_config, Role::Prefill, &[]).await;
    let listener = bind_endpoint(listener_config, Role::Decode, &[]).await;
    let handshake = HandshakeRequest::Fetch;
    perform_handshake(dialer.get_connector(), &listener, handshake)
        .await
        .err()
        .unwrap()
}

#[tokio::test]
async fn different_geometries_of_one_deployment_are_refused_with_both_values() {
    let mut other = Config::default();
    other.model.block_tokens = 16;
    let dialer = bind_endpoint(&other, Role::Decode, &[]).await;
    let listener = bind_endpoint(&Config::default(), Role::Scheduler, &[]).await;
    let handshake = HandshakeRequest::Control {
        node: dialer.get_info().clone(),
        model: (&other.model).into(),
    };
    let result = perform_handshake(dialer.get_connector(), &listener, handshake).await;
    let error = result.err().unwrap();
    assert!(
        error.contains("block_tokens: 16") && error.contains("block_tokens: 512"),
        "{error}"
    );
}

#[tokio::test]
async fn any_model_may_join_but_not_a_worker_without_its_config_file() {
    for (role, name, version, is_accepted) in [
        (Role::Decode, DEFAULT_MODEL_NAME, None, false),
        (Role::Decode, DEFAULT_MODEL_NAME, Some("v1"), true),
        (Role::Decode, "second", None, true),
        (Role::Gateway, DEFAULT_MODEL_NAME, None, true),
    ] {
        let mut configs = [Config::default(), Config::default()];
        configs[0].model.name = name.to_owned();
        configs[0].model.version = version.map(str::to_owned);
        configs[0].model.block_tokens = 16;
        configs[1].model.name = "first".to_owned();
        let dialer = bind_endpoint(&configs[0], role, &[]).await;
        let listener = bind_endpoint(&configs[1], Role::Scheduler, &[]).await;
        let handshake = HandshakeRequest::Control {
            node: dialer.get_info().clone(),
            model: (&configs[0].model).into(),
        };
        let result = perform_handshake(dialer.get_connector(), &listener, handshake).await;
        assert_eq!(result.is_ok(), is_accepted, "{role:?}, {name}, {version:?}");
    }
}

#[tokio::test]
async fn a_different_context_limit_is_accepted() {
    let mut config = Config::default();
    let listener = bind_endpoint(&config, Role::Decode, &[]).await;
    config.model.context_limit = 4096;
    let dialer = bind_endpoint(&config, Role::Gateway, &[]).await;
    let handshake = HandshakeRequest::Control {
        node: dialer.get_info().clone(),
        model: (&config.model).into(),
    };
    let result = perform_handshake(dialer.get_connector(), &listener, handshake).await;
    assert_eq!(result.unwrap().node, *listener.get_info());
}

#[tokio::test]
async fn weights_must_be_equal_within_a_deployment() {
    let create_config = |(version, digest): (Option<&str>, Option<&str>)| {
        let mut config = Config::default();
        config.model.version = version.map(str::to_owned);
        config.model.weights_digest = digest.map(str::to_owned);
        config
    };
    for (first, second, is_accepted) in [
        ((None, Some("a")), (None, Some("a")), true),
        ((None, Some("a")), (None, Some("b")), false),
        ((None, None), (None, Some("a")), false),
        ((Some("v2"), Some("a")), (Some("v2"), Some("b")), false),
        ((None, Some("a")), (Some("v2"), Some("b")), true),
    ] {
        for configs in [[first, second], [second, first]] {
            let [config, listener_config] = configs.map(create_config);
            let listener = bind_endpoint(&listener_config, Role::Decode, &[]).await;
            listener.start_fetch_mesh();
            for role in [Role::Gateway, Role::Scheduler] {
                let dialer = bind_endpoint(&config, role, &[]).await;
                let model = ModelIdentity::from(&config.model);
                let handshake = HandshakeRequest::Control {
                    node: dialer.get_info().clone(),
                    model: model.clone(),
                };
                let error = perform_handshake(dialer.get_connector(), &listener, handshake)
                    .await
                    .err();
                assert_eq!(error.is_none(), is_accepted, "{role:?}, {configs:?}");
                assert!(error.is_none_or(|text| text.contains(r#"weights_digest: Some("a")"#)));
                // Any worker may hold the blocks of any weights.
                let handshake = HandshakeRequest::SharedFetch {
                    node: None,
                    location: Default::default(),
                };
                assert!(
                    perform_handshake(dialer.get_connector(), &listener, handshake)
                        .await
                        .is_ok()
                );
            }
        }
    }
}

#[tokio::test]
async fn different_tls_settings_are_refused() {
    let ((first, _first_directory), (second, _second_directory)) =
        (create_tls_config(), create_tls_config());
    let plain = Config::default();
    assert!(
        get_fetch_error(&plain, &first)
            .await
            .contains("the peer uses TLS")
    );
    assert!(
        get_fetch_error(&first, &plain)
            .await
            .contains("TLS handshake failed")
    );
    assert!(
        get_fetch_error(&first, &second)
            .await
            .contains("TLS handshake failed")
    );
}

#[tokio::test]
async fn a_node_needs_the_node_certificate_of_the_same_authority() {
    let (config, directory) = create_tls_config();
    let listener = bind_endpoint(&config, Role::Decode, &[]).await;
    let anonymous = Connector::for_pool_client(Some(directory.path())).unwrap();
    let (node, model) = (
        listener.get_info().clone(),
        ModelIdentity::from(&config.model),
    );
    for handshake in [
        HandshakeRequest::Fetch,
        HandshakeRequest::Control { node, model },
    ] {
        let error = perform_handshake(&anonymous, &listener, handshake)
            .await
            .err()
            .unwrap();
        assert!(error.contains("node certificate"), "{error}");
    }

    // Both dialers trust the listener. One has a foreign node certificate, one the gateway's.
    let (foreign_config, foreign_directory) = create_tls_config();
    let copy_file = |from: &str, to: &str| {
        std::fs::copy(
            directory.path().join(from),
            foreign_directory.path().join(to),
        )
        .unwrap()
    };
    copy_file("ca.pem", "ca.pem");
    assert!(
        get_fetch_error(&foreign_config, &config)
            .await
            .contains("alert")
    );
    copy_file("gateway.pem", "node.pem");
    copy_file("gateway.key", "node.key");
    assert!(
        get_fetch_error(&foreign_config, &config)
            .await
            .contains("alert")
    );
}

#[tokio::test]
async fn another_client_certificate_of_the_authority_is_not_a_node() {
    let mut parameters = rcgen::CertificateParams::new([]).unwrap();
    parameters.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    let authority =
        rcgen::CertifiedIssuer::self_signed(parameters, rcgen::KeyPair::generate().unwrap())
            .unwrap();
    let [node, other] = ["node.kvfleet.invalid", "other.kvfleet.invalid"].map(|name| {
        let (config, directory) = create_tls_config();
        let key = rcgen::KeyPair::generate().unwrap();
        let certificate = rcgen::CertificateParams::new([name.to_owned()])
            .unwrap()
            .signed_by(&key, &authority)
            .unwrap();
        for (file_name, text) in [
            ("ca.pem", authority.pem()),
            ("node.pem", certificate.pem()),
            ("node.key", key.serialize_pem()),
        ] {
            std::fs::write(directory.path().join(file_name), text).unwrap();
        }
        (config, directory)
    });
    let error = get_fetch_error(&other.0, &node.0).await;
    assert!(error.contains("node certificate"), "{error}");
}

#[tokio::test]
async fn an_api_key_selects_the_tenant() {
    let (mut config, directory) = create_tls_config();
    config.security.api_keys = vec![ApiKey::new("key-1", "first")];
    let listener = bind_endpoint(&config, Role::Scheduler, &[]).await;
    let _queries = listener.accept_pool_queries();
    let connector = Connector::for_pool_client(Some(directory.path())).unwrap();
    let present = async |key: Option<&str>| {
        let handshake = HandshakeRequest::Pool {
            api_key: key.map(str::to_owned),
        };
        perform_handshake(&connector, &listener, handshake)
            .await
            .map(|response| response.tenant)
    };
    assert_eq!(present(Some("key-1")).await, Ok(Some("first".to_owned())));
    for key in [None, Some(""), Some("key-"), Some("key-11")] {
        assert!(present(key).await.unwrap_err().contains("API key"));
    }
}

#[tokio::test]
async fn a_pool_client_trusts_the_last_valid_content_of_its_authority_file() {
    let ((old_config, old_directory), (new_config, new_directory)) =
        (create_tls_config(), create_tls_config());
    let [old, new] = [&old_directory, &new_directory]
        .map(|directory| std::fs::read_to_string(directory.path().join("ca.pem")).unwrap());
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("ca.pem");
    std::fs::write(&path, &old).unwrap();
    let connector = Connector::for_pool_client(Some(directory.path())).unwrap();
    for (text, expected) in [
        (old.clone(), [true, false]),
        (old + &new, [true, true]),
        (new, [false, true]),
        (String::new(), [false, true]),
    ] {
        std::fs::write(&path, text).unwrap();
        for (config, is_trusted) in [&old_config, &new_config].into_iter().zip(expected) {
            let listener = bind_endpoint(config, Role::Scheduler, &[]).await;
            let _queries = listener.accept_pool_queries();
            let handshake = HandshakeRequest::Pool { api_key: None };
            let error = perform_handshake(&connector, &listener, handshake)
                .await
                .err();
            assert_eq!(error.is_none(), is_trusted, "{expected:?}: {error:?}");
        }
    }
}

/// Forwards one connection, and changes the last byte of the listener's encrypted record with `record_index`.
async fn corrupt_record(
    proxy: TcpListener,
    listener: TcpStream,
    record_index: usize,
) -> std::io::Result<()> {
    const ENCRYPTED_RECORD_TYPE: u8 = 23;
    let (mut from_dialer, mut to_dialer) = proxy.accept().await?.0.into_split();
    let (mut from_listener, mut to_listener) = listener.into_split();
    tokio::spawn(async move { tokio::io::copy(&mut from_dialer, &mut to_listener).await });
    let mut indices = 0..;
    loop {
        let mut record = vec![0; 5];
        from_listener.read_exact(&mut record).await?;
        record.resize(
            5 + usize::from(u16::from_be_bytes([record[3], record[4]])),
            0,
        );
        from_listener.read_exact(&mut record[5..]).await?;
        if record[0] == ENCRYPTED_RECORD_TYPE && indices.next() == Some(record_index) {
            *record.last_mut().unwrap() ^= 1;
        }
        to_dialer.write_all(&record).await?;
    }
}

#[tokio::test]
async fn a_changed_tls_record_counts_as_corruption_during_and_after_the_tls_handshake() {
    let (config, directory) = create_tls_config();
    let connector = Connector::for_pool_client(Some(directory.path())).unwrap();
    for record_index in 0.. {
        let listener = bind_endpoint(&config, Role::Scheduler, &[]).await;
        let _queries = listener.accept_pool_queries();
        let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = proxy.local_addr().unwrap();
        let socket = TcpStream::connect(listener.get_listen_address()).await;
        tokio::spawn(corrupt_record(proxy, socket.unwrap(), record_index));
        let handshake = async {
            let request = HandshakeRequest::Pool { api_key: None };
            let mut connection = connector.connect(address, &request).await?;
            connection.read_handshake_response().await
        };
        match handshake.await {
            Ok(_) => return assert!(record_index >= 2),
            Err(error) => assert!(is_corruption(&error), "{record_index}: {error:?}"),
        }
    }
}

#[tokio::test]
async fn a_dialer_with_another_version_can_read_the_upgrade_step() {
    let listener = bind_endpoint(&Config::default(), Role::Scheduler, &[]).await;
    for version in [PROTOCOL_VERSION - 1, PROTOCOL_VERSION + 1] {
        let preamble = [*b"KVFL", version.to_le_bytes()].concat();
        let mut socket = tokio::net::TcpStream::connect(listener.get_listen_address())
            .await
            .unwrap();
        // A pool client sends its first put before it reads.
        let input = [&preamble[..], &vec![0; 8 << 20]].concat();
        socket.write_all(&input).await.unwrap();
        let mut output = Vec::new();
        socket.read_to_end(&mut output).await.unwrap();
        let frame = output.strip_prefix(&preamble[..]).unwrap();
        let (response, _) = decode_frame::<Result<(), String>>(frame, 4096)
            .unwrap()
            .unwrap();
        let reason = response.unwrap_err();
        assert!(
            reason.contains(&format!("version {version}; upgrade every node")),
            "{reason}"
        );
    }
}

#[tokio::test]
async fn other_protocols_and_oversized_handshakes_get_only_the_preamble() {
    let listener = bind_endpoint(&Config::default(), Role::Scheduler, &[]).await;
    let mut preamble = Vec::new();
    kvfleet_protocol::encode_preamble(&mut preamble);
    let oversized = [&preamble[..], &100_000u32.to_le_bytes()].concat();
    for input in [&b"GET / HTTP/1.1\r\n\r\n"[..], &oversized] {
        let mut socket = tokio::net::TcpStream::connect(listener.get_listen_address())
            .await
            .unwrap();
        socket.write_all(input).await.unwrap();
        let mut output = Vec::new();
        socket.read_to_end(&mut output).await.unwrap();
        assert_eq!(output, preamble);
    }
}

#[test]
fn certificates_are_private_and_never_overwritten() {
    let (_, directory) = create_tls_config();
    load_https_config(directory.path()).unwrap();
    let key_path = directory.path().join("node.key");
    assert_eq!(
        key_path.metadata().unwrap().permissions().mode() & 0o777,
        0o600
    );
    let key = std::fs::read(&key_path).unwrap();
    let write = |name: &str| {
        write_certificates(
            directory.path(),
            &[name.to_owned()],
            Duration::from_secs(60),
        )
        .unwrap_err()
        .to_string()
    };
    assert!(write("localhost").contains("already exists"));
    assert!(write("not a name").contains("\"not a name\""));
    assert!(write("*.kvfleet.invalid").contains("not a usable"));
    assert_eq!(std::fs::read(&key_path).unwrap(), key);
}

#[tokio::test]
async fn handshakes_beyond_the_burst_of_an_address_are_paced() {
    let listener = bind_endpoint(&Config::default(), Role::Decode, &[]).await;
    let started_at = std::time::Instant::now();
    let mut other = Config::default();
    other.model.block_tokens = 16;
    for _ in 0..1024 + 500 {
        let handshake = HandshakeRequest::Control {
            node: listener.get_info().clone(),
            model: (&other.model).into(),
        };
        let result = perform_handshake(listener.get_connector(), &listener, handshake).await;
        assert!(result.is_err());
    }
    assert!(started_at.elapsed() >= Duration::from_secs(2));
}

#[tokio::test]
async fn handshakes_with_a_valid_api_key_use_none_of_the_burst() {
    let mut config = Config::default();
    config.security.api_keys = vec![ApiKey::new("key-1", "first")];
    let listener = bind_endpoint(&config, Role::Scheduler, &[]).await;
    let _queries = listener.accept_pool_queries();
    let connector = Connector::for_pool_client(None).unwrap();
    let handshake = HandshakeRequest::Pool {
        api_key: Some("key-1".to_owned()),
    };
    let authenticate_client = async || {
        let connection = connector.connect(listener.get_listen_address(), &handshake);
        connection.await?.read_handshake_response().await
    };
    for _ in 0..1024 {
        // The limit only delays consecutive handshakes, and refuses concurrent ones.
        let [first, second, third, fourth] = [(); 4].map(|()| authenticate_client());
        tokio::try_join!(first, second, third, fourth).unwrap();
    }
}

#[tokio::test]
async fn attempts_that_were_reset_in_the_accept_queue_use_none_of_the_burst() {
    let listener = bind_endpoint(&Config::default(), Role::Decode, &[]).await;
    let address = listener.get_listen_address();
    // The listener shares this thread, so it accepts only at an `await`.
    let open_socket = || {
        let mut socket = std::net::TcpStream::connect(address).unwrap();
        std::io::Write::write_all(&mut socket, &[0; 64]).unwrap();
        socket.set_nonblocking(true).unwrap();
        tokio::net::TcpStream::from_std(socket).unwrap()
    };
    for _ in 0..32 {
        (0..64).for_each(|_| open_socket().set_zero_linger().unwrap());
        tokio::task::yield_now().await;
    }
    for mut socket in Vec::from_iter((0..64).map(|_| open_socket())) {
        (socket.read_u8().await).expect("the listener sends its preamble");
    }
}
