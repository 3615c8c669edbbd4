# The order of traffic rules and label bindings

Rules were registers that the wall clock ordered: the latest share won, and the earliest binding. So
[a paused scheduler undid a rollback](bugs/suspects-paused-scheduler-undoes-rollback.md), and
[a slow clock took a label](bugs/operator-slow-clock-rebinds-label.md). The registers stay, so files and nodes of 0.5.0 merge with them.
The options were compared by reasoning.

**Shares and releases.** A scheduler reads the rules of a majority, writes a revision above theirs, and answers once a majority has saved it.

- A majority alone does not stop the paused scheduler, which would read the rollback and then write above it. The request has no
  timestamp, but the kernel knows when its last byte arrived and whether the client has closed. An abandoned request is dropped, and one that
  finds a revision from after its arrival gets 409.
- Applying a rule without a majority would keep an emergency rollback possible. It was rejected, because a fast clock could make that
  unconfirmed rule replace a later, confirmed one.
- The deletion log's rounds were not reused. They need recovered members, so after a full restart with one scheduler down no rule could be set.

**Bindings.** Waiting for a majority would delay every first worker, and stop new labels in a minority. So a binding applies at once, but is
provisional, which one high bit of its time encodes. It loses to every confirmed binding, also at a node of 0.5.0, and is confirmed once a majority
has saved it. Only a scheduler without any rules waits.

**Prompt formats.** Adding `[api]` to the id of a simulated deployment would have changed the ids in saved bindings, and would not cover files that only
gateways have. Instead the first gateway binds a digest of the tokenizer and the template, in the same way.

**Vocabularies.** A name has the vocabulary of its version with the lowest rank, which begins as the time of the binding. A gateway raises the
rank of a label without workers above those of the running versions, and the schedulers save that. A start time in each scheduler's memory was
rejected, because a rolling restart of the schedulers would lose the order.

## What remains

- Token ids get 503 while the oldest version has one role and the others have another vocabulary.
- A gateway that is cut off from an oldest version with one role takes it for departed, which changes the vocabulary at all gateways.
- Clocks still order two requests that are open at the same time, and a rule that got 503 after it applied.
- A minority with old disks, and no gateway that knows better, can serve a provisional binding until it reaches another node.
- Gateways whose own `[model]` is one simulated label can have different templates. A real engine's id covers `[api]`.
