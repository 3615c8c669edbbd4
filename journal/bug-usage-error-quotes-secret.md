# A usage error quoted a secret

A lead from a model's review. Trigger: `kvfleet gateway --set security.admin_token SECRET`, or a list of API keys that the shell splits.

Cause: clap quotes an unexpected argument, and a service manager logs it.

Fix: from the first argument that names `security`, an API key or the admin token, the error gives the position in place of the text.
Earlier arguments are still quoted. No cost.

Test: `a_usage_error_quotes_no_secret`.
