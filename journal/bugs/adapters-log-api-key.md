# The engines logged an adapter's `api_key`

**Found by** a model that compiled the known bugs from the documents. There is no script.

**Symptom.** The key was in the logs of a real vLLM server and of a real LMCache server.

**Cause.** Both log their adapters' options.

**Fix.** Importing an adapter, which precedes those messages, removes the option's value from all log records. Refusing the option
would have come after vLLM's message.

**Tests.** `test_the_log_has_no_api_key` in `tests/engines/test_vllm_front_end.py` fails on 0.5.0.
`tests/engines/test_redaction.py` covers the other forms.

**Cost.** Each log record is formatted twice.
