# An error quoted a secret that was another setting's value

**Found by** a model that compiled the known bugs from the documents. There is no script.

**Symptom.** `--set policy.name=SECRET` printed the secret, and so did other keys and flags.

**Cause.** Only the values of `[security]` and of arguments that name a secret were kept out of errors.

**Fix.** An error of the configuration names the key, the line and what it expects, and quotes no string. An error of a flag omits a value of
8 bytes or more, and the parser's message if that repeats 8 bytes of it.

**Test.** `a_secret_that_is_the_value_of_another_setting_is_not_quoted` was an expected failure, and now covers ten keys and flags.

**Cost.** A mistyped value is no longer shown.

**Remaining.** Any text is a valid name or path, so errors and logs still quote those.
