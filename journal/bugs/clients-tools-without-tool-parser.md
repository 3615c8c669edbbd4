# A formatted chat with `tools` needed a tool-call parser

Found by an independent tester (a model), in the area of the clients and connectors. The script is
`finds/clients-tools-without-tool-parser.py`. It exits with 0 after the fix, and so does its control.

**Symptom.** With `logprobs`, `response_format` or a reasoning parser, such a chat got a 400.

**Cause.** The formatter passed `tools` to vLLM, which rejects them without a parser.

**Fix.** It omits them there. The gateway has put them in the prompt already.

**Test.** `test_tools_need_no_parser_in_a_formatted_answer` in `tests/engines/test_vllm_sidecar.py` fails without the
fix.

**Cost.** None.
