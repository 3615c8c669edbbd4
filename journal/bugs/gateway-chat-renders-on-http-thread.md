# A large chat with an unused `prompt` was rendered on an HTTP thread

Found by an independent tester (a model), area: gateway. Script: `security/gateway-chat-renders-on-http-thread.py`.

Another tenant's stream had gaps of 1.2 to 1.7 s. The longest is now 103 ms.

Cause: any body with token ids counted as short, although the chat endpoint ignores them. A completion with ids and
unused long strings had the same effect.

Fix: ids make a step short only in a completion without long strings.

Test: `large_chat_leaves_the_http_thread_despite_unused_token_ids` in `crates/gateway`, which fails without the fix. No
cost.
