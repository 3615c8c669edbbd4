# A slow model's answer moved to another worker after every token

Found by an independent tester (a model) of the operator's tools. Script: `operator-slow-model-streams-migrate`.

With 1.5 s between tokens and a target of 3 s, an answer of 30 tokens had 29 migrations.

**Cause.** A gateway computed one progress timeout, and one playout rate, from its own config.

**Fix.** Each attempt takes both from its deployment when it starts to stream. `Deployment` has a new optional field for
`worker.stream_interval`, which a scheduler of 0.5.0 drops. The script has no migration.

**Tests.** `crates/gateway/src/requests/tests/playout.rs`: `the_progress_timeout_follows_the_settings_of_the_deployment` and
`a_fast_model_keeps_its_reserve_at_the_gateway_of_a_slow_one`. They replace the expected failure on real processes.

**Cost.** 72 bytes for each open request.
