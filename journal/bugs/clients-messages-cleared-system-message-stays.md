# `clear_at` was accepted and ignored

**Found by** an independent tester (a model), area: clients. Script: `clients-messages-cleared-system-message-stays.py`.

**Symptom.** An instruction for one turn stayed in every later prompt.

**Cause.** The adapter read only a message's `role` and `content`.

**Fix.** It omits the message once a user's message follows. A message's own `output_config` gets a 400, since a template
has one effort for the whole prompt. The script and its control exit 0.

**Test.** `test_random_conversations_have_one_prompt`, which fails on 0.5.0.

**Cost.** Such prompts miss the cache once.
