# Errors quoted a secret in JSON, after an indexed key, or in a multi-line string

**Found by** an independent tester (a model) of the operator's tools. There is no script.

**Symptom.** The errors for `--config '{"security": {"admin_token": "SECRET"}}'`, for `--set worker.jitter=1,security.api_keys.0.key=SECRET`,
and for a file in which a multi-line string encloses `[[security.api_keys]]` quoted the secret.

**Cause.** A secret was recognized only by a plain key and `=`.

**Fix.** A key may continue with dots and brackets, a quoted one may end with a colon, and YAML's `security:` counts too. Any colon would
match addresses such as `kv.security.example.com:7000`. A file is refused if a line of a multi-line string opens the `security` section.
Shortening the error would not do: as a path or a name the string is valid, so later messages would quote it, and the keys would have no effect.
A secret without a recognizable name, given as another setting's value, can still be quoted.

**Tests.** `a_secret_in_json_or_after_another_setting_is_refused_and_not_quoted`, `a_string_that_encloses_an_api_key_table_is_rejected` and
`host_names_and_paths_are_not_secrets`.

**Cost.** One more parse of the config file. Nothing on the request path.
