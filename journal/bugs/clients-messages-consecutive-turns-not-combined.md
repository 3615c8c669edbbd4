# Consecutive messages became separate turns in the Messages API

**Found by** an independent tester (a model), area: clients. Script: `clients-messages-consecutive-turns-not-combined.py`.

**Symptom.** An answer that a client continued in parts had 62 input tokens instead of 44, and another text.

**Cause.** The adapter started a turn for each message.

**Fix.** It collects the blocks of consecutive messages with one role, and both adapters build turns with
[one set of rules](../one-prompt.md). The script and its control exit 0.

**Test.** `test_random_conversations_have_one_prompt`, which fails on 0.5.0.

**Cost.** Such prompts miss the cache once.
