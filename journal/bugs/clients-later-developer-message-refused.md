# A later `developer` message got a 400 instead of the documented merge

**Found by** an independent tester (a model), area: clients. Script: `clients-later-developer-message-refused.py`.

**Symptom.** With a template that allows the role `developer` only at the start, such as Mistral Medium 3.5's, a Responses follow-up with such
a message got the 400 "Unexpected role 'system' after role 'assistant'".

**Cause.** Developer messages were renamed only for a template without that role, and the merge after a rejection moved only system messages.

**Fix.** That merge includes developer messages.

**Test.** `test_a_developer_message_is_merged_for_a_template_that_allows_it_only_first`.

**Cost.** If a template with that role rejects a conversation for another reason, its developer messages are merged too, unless the only one is
the first message.
