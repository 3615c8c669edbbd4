# Design review of the engine boundary and of retention

This is a model's review, by a model that wrote none of the code. It read `worker.rs`, the worker's life
cycle, reports, deletion and decommissioning, the block manager with its copies and storage, most of the
store, and the deletion paths of the gateway and the scheduler. For the worker's `requests/` and fetch
streams, and the rest of the gateway's `requests/` and `http/` and of the scheduler's `state_machine/`, it
checked imports and `impl` blocks only. It did not review the engines or the worker's driver.

## Size

```sh
git grep -h '' COMMIT -- 'src/*.rs' 'crates/*/src/*.rs' ':!*test*' |
    awk 'NF { lines++ } /unsafe \{/ { blocks++ } END { print lines, blocks }'
```

| Commit | Non-blank source lines | `unsafe` blocks |
| --- | --- | --- |
| 17eee01 | 44,908 | 27 |
| ff6a05d with this review's code moves | 66,282 | 19 |

The difference includes every feature since 17eee01, not only the redesign. Inline test modules count.

## What holds

`Worker` has one file and ten fields, nine of them parts. `blocks/` imports neither `requests/` nor
`engine/`. The import cycle in the gateway's `http/` is gone. The simulator calls the worker's own drain
and the shared `RedialSchedule`.

## Bugs

Each has a test that fails without its fix.

| Finding | Done |
| --- | --- |
| A restarted scheduler dropped a gateway's new deletion if it arrived before the earlier records. When a worker then supplied those, nothing asked for the dropped one, and that scheduler dropped all later deletions of that gateway too. | Records that a peer sends advance its known version, so the scheduler pulls them. |
| The next scan for idle blocks was set from the oldest block of the last scan. A copy keeps its age, so on a new worker it could stay almost twice `pool.max_idle_age`. | An insertion brings the scan forward. |
| A put that began before a decommission and ended after it was acknowledged and kept, on a worker that deletions no longer wait for. | A closed store refuses a put at its end too, also in a drain. |
| An erasure can confirm a deletion while a queued write has yet to overwrite a slot that held evicted, covered bytes. They stay until that write runs, or until the next start after a crash. | Fixed: the round waits for earlier writes. |
| A scheduler calls its log complete before it has pulled its peers' records. After a restart of all schedulers, a worker with an old disk can serve covered blocks until the records arrive. | Not fixed, and found by reading only. No scheduler can know that its log is whole; a short wait at start would narrow the window. |

## Structure

| Finding | Done |
| --- | --- |
| `Store` had `impl` blocks in seven files, its fields were open to the crate, and `events`, `purge` and `jobs` each formed a cycle with it. | Its fields are private to `store/`. `ChangeLog` and `PurgeState` are parts that do not import it, and `jobs.rs` holds only the jobs. Six files of `store/` remain, since each operation must pass through `change_spans`. |
| `blocks/mod.rs` had 706 lines, with the logic of puts, offers, retention and the storage tick. | These moved to `put.rs`, `Copies`, `Acquisition` and `Storage`. Its 575 lines mostly forward calls. |
| `adoption` and `acquisition` imported each other. | `copies` builds the options for both kinds of copy. |
| `worker.rs` mapped the engine's counters, and `run_tick` held three jobs. | The mapping is in `EngineLoad`, and the jobs are functions. The file keeps its length: an input enum would replace its forwarding methods, but changes three drivers and gains no clarity. |
| "Handover" meant both a drain's requests and a decommission's blocks. | In the worker a drain now returns its requests. |
| The simulator still said `Serve`, and a rename had garbled a comment. | Renamed to `Outbound`, as in the worker. |
| `extent` forms cycles with `queues` and `events`. | Kept. An extent embeds their entries, whose fields stay private this way. |
| `RequestManager` has `impl` blocks in five files and `Scheduler` in nine, which share their fields. | Not done. The gateway's are the transitions of one request. The scheduler's are the next candidate. |
| Of the 40 closest repeats since 17eee01, most match only by shape. The others include signatures, test setup, the client arguments of two commands, and the drivers' dispatch of outputs. | Kept. |

The code moves leave `figures.history_digest` at 2447901641, on ff6a05d before and after:

```sh
kvfleet simulate --json run.json --threads 1 --prefill 4 --load 0.8 --duration 60s \
    --fault 10s:kill:prefill-1:5s --fault 18s:delete:gateways --fault 25s:decommission:prefill-2:20s \
    --fault 30s:drain:decode-1 --fault 40s:kill:scheduler-0:5s
```
