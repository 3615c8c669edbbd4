# Two leads on admission that were ruled out

**Found by** models that read or measured the planner.

**`must_yield` ignores priority.** It does, by reading: a request of a better priority is refused if it would make an admitted answer of its
tenant miss its deadline. That is the documented order. Feasibility protects admitted work, and `priority` only orders the shedding of new
requests (C12). The opposite rule would turn a retryable 429 into a 504 for an admitted request, against B8.

**Good requests fell from 76% to 73% with 600,000 tokens of decode memory.** The lead had no command. `simulate --short-run --set
hardware.decode_memory_tokens=600000` shows no fall, and seeds differ by more than 3 points:

| Load | 0.3.0, from seed 1 | bf89039 |
| --- | --- | --- |
| 0.5 | 81.3, 81.6, 81.4, 78.5% | 82.1, 81.2, 83.1, 78.8% |
| 0.6 | 71.5, 69.9, 71.3, 75.0% | 71.7, 70.2, 71.5, 76.0% |
| 1.0 | 44.2, 41.4, 42.9% | 44.7, 43.0, 44.5% |

**Cost.** None: no code changed.
