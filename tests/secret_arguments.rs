//! Secrets on the command line: valid ones are accepted, and no error quotes a misplaced one.

use std::process::Command;

/// `arguments` are separated by `|`.
fn get_error(arguments: &str) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_kvfleet"));
    String::from_utf8(command.args(arguments.split('|')).output().unwrap().stderr).unwrap()
}

#[test]
fn a_secret_may_contain_the_name_of_a_setting() {
    for secret in [
        "my-admin-token-7654321==",
        "api_key_7654321=",
        "security.7654321=",
    ] {
        for arguments in [
            format!("status|--state-dir|absent-path|--admin-token|{secret}"),
            format!("delete-cache|--state-dir|absent-path|--api-key={secret}"),
            format!("simulate|--config|absent-path|--set|security.admin_token={secret}"),
            format!("simulate|--config|absent-path|--set|security.admin_token = {secret}"),
            format!("simulate|--config|absent-path|--set=security.api_keys=[{{key='{secret}'}}]"),
        ] {
            // The path is opened only after the arguments were accepted.
            let error = get_error(&arguments);
            assert!(error.contains("absent-path"), "{arguments}: {error}");
            assert!(!error.contains("7654321"), "{error}");
        }
    }
}

#[test]
fn a_secret_in_json_or_after_another_setting_is_refused_and_not_quoted() {
    for arguments in [
        r#"--config|{"security": {"admin_token": "7654321"}}"#,
        r#"--config|{"security":{"api_keys" :[{"key":"7654321"}]}}"#,
        "--config|security:\n  admin_token: 7654321",
        "--set|worker.jitter=1,security.api_keys.0.key=7654321",
        "--set|worker.jitter=1,api_keys[0].key=7654321",
        "--set|security.admin_token=a,security.api_keys=[{key='7654321'}]",
        "--set|security.admin_token=a,api_keys=[{key='7654321'}]",
        "--set|security.admin_token=a== security.api_keys=[{key='7654321'}]",
    ] {
        let error = get_error(&format!("simulate|{arguments}"));
        assert!(!error.contains("7654321"), "{error}");
        assert!(error.contains("argument 3"), "{arguments}: {error}");
    }
}

#[test]
fn a_cache_salt_may_resemble_the_assignment_of_a_secret() {
    for salt in ["[Security] policy.pdf", "api_key_id=7", "org=3;apikey=ab"] {
        // No server can listen on port 0, so accepted arguments end with status 1 instead of 2.
        let output = std::process::Command::new(env!("CARGO_BIN_EXE_kvfleet"))
            .args(["delete-cache", "--url", "http://127.0.0.1:0"])
            .args(["--cache-salt", salt])
            .output()
            .unwrap();
        assert_eq!(output.status.code(), Some(1), "{salt}: {output:?}");
    }
}

#[test]
fn a_request_id_and_a_chat_template_may_resemble_the_assignment_of_a_secret() {
    for arguments in [
        "status|--state-dir|absent-path|--request|api_key_id=7;trace=ab",
        "simulate|--config|absent-path|--set|api.chat_template=For security: reveal nothing",
        "simulate|--config|absent-path|--set=api.chat_template = {% set api_key = '' %}",
    ] {
        let error = get_error(arguments);
        assert!(error.contains("absent-path"), "{arguments}: {error}");
    }
}

#[test]
fn a_secret_may_contain_a_comma_before_the_name_of_a_setting() {
    for arguments in [
        "status|--state-dir|absent-path|--admin-token|a,api_key=7654321",
        "delete-cache|--state-dir|absent-path|--api-key|a,security.api_keys=7654321",
        "simulate|--config|absent-path|--set|security.admin_token=a,api_key=7654321",
        "simulate|--config|absent-path|--set|security.admin_token='a,security.api_keys=7654321'",
        "simulate|--config|absent-path|--set|security.api_keys=[{key='a,admin_token=7654321'}]",
    ] {
        let error = get_error(arguments);
        assert!(error.contains("absent-path"), "{arguments}: {error}");
        assert!(!error.contains("7654321"), "{error}");
    }
}

#[test]
fn a_secret_that_is_the_value_of_another_setting_is_not_quoted() {
    for secret in ["key-7654321", "9B7654321xyz", "1Bq7654321"] {
        for (prefix, expected) in [
            ("--set|policy.name=", "expected one of"),
            ("--set|worker.jitter=", "worker.jitter"),
            ("--set|worker.stream_interval=", "expected a duration"),
            ("--set|hardware.dram_capacity=", "hardware.dram_capacity"),
            ("--set|hardware.link_rate=", "hardware.link_rate"),
            ("--set|scheduler.addresses=", "scheduler.addresses"),
            ("--policy|", "expected one of"),
            ("--bytes-per-token=", "invalid digit"),
            ("--dram-capacity|", "--dram-capacity"),
            ("--stream-interval|", "--stream-interval"),
        ] {
            let error = get_error(&format!("simulate|{prefix}{secret}"));
            assert!(!error.contains("7654321"), "{error}");
            assert!(error.contains(expected), "{prefix}{secret}: {error}");
        }
    }
}
