# A long text's answer ran past its stop string

**Found by** an independent tester (a model) of the gateway and admission. Script: the tester's `ledger-estimate-stop-filter-lacks-prompt-context.py`.

**Symptom.** With a tokenizer that has an end-of-word suffix (`</w>`), a text that took over 20 ms to tokenize and `stop: " "`,
the answer had 2 to 4 tokens in place of 1. Release 0.3.0 was right.

**Cause.** Such a text is submitted on an estimate, and the driver's stop filter was built from the estimate's options, which lack
the prompt's last ids. The writer had them, so the two decoded different texts.

**Fix.** `provide_prompt` replaces the filter by one from the prepared options. No token is generated before that call.

**Test.** `a_text_that_was_admitted_on_an_estimate_stops_at_the_space_after_its_last_word`, which fails on bf89039. Its first version
repeated one word, which was tokenized within 20 ms, so it passed without the fix.

**Cost.** One more allocation for an estimated request with a stop condition.
