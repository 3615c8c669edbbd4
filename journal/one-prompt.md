# One conversation has one prompt

Each adapter decided by itself which elements share a message, and testers found seven differences between the APIs.
The rule now: a chat gets vLLM's prompt, and a request of another API gets that of the chat which its API's
documentation implies.

## Where the rules are

`adapters/turns.rs` has those that need no template, and both adapters feed it. `tokenizer/chat/roles.rs` has those that
depend on the template. A single pass after the adapters could not work: consecutive messages of the user are one turn
in the Messages API, and two in a chat.

## What vLLM 0.33 did

These are from a CPU server whose template prints its variables.

| Chat | Result |
| --- | --- |
| `tools: []` | A 400 |
| A later `developer` message | All system messages are merged at the start, although the template accepts them anywhere |
| A later system message, or two of the user in a row | Kept as they are |
| An assistant's `refusal` field | Ignored |
| An empty part in a tool's message, with a template that reads parts | An empty line |
| An unknown field of a part | Passed to the template |

## Templates that restrict the order of roles

| Option | Result |
| --- | --- |
| Always merge | The prompt differs from the chat's, and each new system message misses the cache |
| Probe the template at start, as vLLM's Messages route does | A template that rejects the probe may accept a real conversation, whose prompt then differs from the chat's |
| Merge after the template has raised an error (chosen) | No prompt that a chat can have changes. It costs a second rendering. |

A chat still gets the template's 400, as on vLLM.
