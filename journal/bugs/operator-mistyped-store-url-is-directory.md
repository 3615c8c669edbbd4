# A mistyped URL of the response store became a local directory

**Found by** an independent tester (a model), area: the operator's tools. It was a lead without a script.

**Symptom.** With `response_store = "s3:/b/p"`, a gateway stored responses in a directory named `s3:`, which other machines do not
share.

**Cause.** Any value without `://` counted as a directory.

**Fix.** A relative path is rejected if its first component ends with a colon, or if it starts with `s3:` or `s3//`. So is an
empty bucket name. `gateway.usage_log` has the same check.

**Test.** `a_mistyped_url_is_not_a_directory`.

**Cost.** An existing directory with such a name must be written with `./`.
