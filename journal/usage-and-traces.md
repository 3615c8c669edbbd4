# Usage records and traces

## One record for a resumed answer

The problem: an answer can pass through several gateways, and must be billed once.

| Option | Result |
| --- | --- |
| Only the last gateway writes a record | Not possible: a gateway whose client has gone cannot know whether it will resume. One that attaches to a finished answer cannot know whether the first gateway lived to write. |
| Each gateway records only the tokens that it delivered | Not built: those of a killed gateway, and the prompt, would be lost |
| The worker or the response store decides who bills | Not built: a regenerated answer has neither, and every stream would pay a round trip |
| Each record covers the answer from its start, and they share an id (chosen) | The reader keeps one. Repeated delivery by a log collector is harmless too. |

An event id is not signed, so a client could name the id of an earlier answer to have a new one generated under it. The id of such a stream
therefore includes a SHA-256 digest of the request.

The log of the process drops lines by design, and its level can be changed, so records have their own thread and file. A request does not wait
for its record: that would make a slow volume an outage. A request that ends before its first token counts no tokens.

## Labels for the largest tenants

Exporting each tenant's lifetime totals would make `other` fall when a tenant gets a label, which Prometheus reads as a restart. So a tenant
counts in `other` until it has a label, and starts at 0 then.

## Spans

| Option | Result |
| --- | --- |
| Each node exports its own spans | Not built: a thousand workers would need the collector and equal clocks, and a killed worker would lose the spans that explain the migration |
| The state machine emits spans | Not built: it is shared with the simulator |
| The gateway's driver derives them from the messages, and workers' drivers report fetch durations (chosen) | No change to node logic |

The exporter uses OTLP over HTTP, since `reqwest` was already a dependency and gRPC would add `tonic`. It adds 7 crates. The Jaeger of conda-forge is 1.31, which
predates OTLP, and neither conda-forge nor Debian offered the OpenTelemetry Collector, so the test uses the collector Rotel, from its makers' PyPI package.

## Costs

Change of a gateway's CPU time for each request of 200 bytes (0.39 to 0.44 ms), in 4 runs of `benchmarks/tenant_costs.py`. The machine had a load of 90 to 145.

| Setting | Runs, % |
| --- | --- |
| None, as a control | +1.7, -1.9, -0.8, +0.3 |
| 1% traced | +2.7, 0.0, +1.1, +0.3 |
| The same, and the collector refuses connections | +3.2, +0.4, +1.2, +1.4 |
| The same, and it hangs | +3.4, +0.1, -0.4, +0.8 |
| All traced | +14.9, +12.0, +11.8, +12.6 |
| Usage records | +6.6, +4.5, +6.4, +5.9 |
| Rate limits | +5.5, +3.6, +3.4, +4.3 |

With 240 KB of text, the control varied by 4%, as much as any setting. The workers' CPU time was not measured.

## Bug: the check blamed a drain that was cut short

`chaos` ends a drain with SIGKILL when the fault ends. The first check excused only kills, and reported that gateway's open requests as missing.

## Bug: a regenerated prompt was billed as cached

Merging kept the completed record, whose cache hit was the answer's own first prefill: 148,992 of 150,000 new tokens. It now takes the least
`cached_tokens` of the records with tokens.
