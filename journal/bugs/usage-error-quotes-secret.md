# A usage error quoted a secret

A lead from a model's review. Trigger: `kvfleet gateway --set security.admin_token SECRET`, or a list of API keys that the shell splits.

Cause: clap quotes an unexpected argument, and a service manager logs it.

Fix: from the first argument that names `security`, an API key or the admin token, the error gives the position in place of the text.
Earlier arguments are still quoted. No cost.

A second lead: clap also quotes an invalid value, as in `--port "8000 --set security.admin_token=SECRET"`, and so do the errors for paths and
other settings. An argument in which a later word sets a secret is now refused before parsing. The error for any other invalid value that names a secret
gives only the flag.

Tests: `a_usage_error_quotes_no_secret` and `an_invalid_value_is_quoted_unless_it_may_hold_a_secret`.
