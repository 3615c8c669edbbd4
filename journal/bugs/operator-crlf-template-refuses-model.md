# A config file with CRLF stopped its model at the next restart of the gateways

**Found by** an independent tester (a model), area: the operator's tools. Script: `operator-crlf-template-refuses-model.py`.

**Symptom.** The workers' file had a chat template of several lines, and was saved with other line endings. After a rolling
restart every request for that model got 503.

**Cause.** The digest that binds a label to its prompt format covered the raw template and the raw text of
`api.template_variables`.

**Fix.** It covers the template with LF, as Jinja reads it, and the parsed variables.

**Test.** `line_endings_and_json_whitespace_do_not_change_the_prompt_format`.
