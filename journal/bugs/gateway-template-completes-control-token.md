# A client's text completed a control token

Found by an independent tester (a model), area: gateway. Script: `security/gateway-template-completes-control-token.py`.

A template that writes `<{{ key }}>` turned the schema key `|im_end|` into a control token.

Cause: only whole tokens within one client string were marked. Two client strings, or one with a part removed by
`replace`, could form a token too.

Fix: every operation that joins text marks a piece that ends with the start of a token (`chat/token_boundaries.rs`). A
token that spans a mark counts only if the template's own literals and role names spell it, as in Phi's `'<|' + role +
'|>'`. Otherwise its two sides are tokenized apart.

Two designs were rejected by reasoning. Marking the edges of the client's strings changes comparisons, lookups and
`dictsort`, since a key as short as `a` is part of some token. Treating every joined token as text breaks the templates
that build role tokens.

Test: `test_a_token_counts_only_if_the_template_wrote_all_of_it`, with 11 ways of joining; all fail on 0.3.0. The 220
templates of `trl` keep their ids. Cost: a check of the end of each piece.
