# Compute delays and rate limiters on late timers

## Problem

Tokio timers fire up to about 1 ms late. A prefill chunk takes 12.8 ms and a link slice 4.8 ms, so
restarting the delay at each wake-up would lose 7% of prefill and 17% of a link, and processes would
disagree with the simulator. Scheduling purely from the previous due time has the opposite fault: a
process that was paused for a second would finish a second of work at once.

## Decision

Work starts when the previous work ended, but not before it became runnable and not more than 20 ms
ago (limiters: 5 ms). On virtual time with every timer 1 ms late, 160,000 tokens reach their first
token in under 1,018 ms against an ideal 1,013 ms, and a 300 ms pause gains under 40 ms.

All four limiters are one type: a queue in due order whose head leaves once its bytes are paid for. A
classic token bucket would cap an SSD job at one block (5 ms is 1.9 blocks), or 117 jobs for a
document. Paying first allows any item size without ever running ahead of the device.

Ingress is paced after receipt, with no flow control back to the sender. The blocks in that queue are
covered by their task's DRAM reservation.

## Decode steps

Generating one token for each sequence in each step touches about 50 scattered sequences 24,000 times
a second in a fleet of 600, and with 18 MB blocks a step that completes a block would stop the state
machine for milliseconds. So a job generates up to 1,024 tokens ahead and a step only advances a
counter. The length of an answer is therefore known inside the batch before it ends; neither admission
nor reports read it.

## Wake-ups

With 1,000 processes on one machine, each wake-up costs a worker 70 to 100 us, nearly all of it cold
caches, and a worker had about 350 a second. A step or chunk whose end sends nothing now sets no
timer. The next input replays it at its own time, and the jitter is a function of a counter, so the
time of the next output can be computed ahead. A test checks that first and last tokens come at the
same nanosecond with and without the timers. Token flushes share the report tick. In return, a paused
process can gain the work up to its next timer, which is at most 100 ms.

At 100+150 workers and load 1.0, with 100 ms reports and 96-block stripes, these changes together left
256 wake-ups a second on decode workers and 316 on prefill workers. They were not measured one by one.
Most of the rest are transfer slices, two wake-ups each.

An SSD read was 20 ms long, or 7 blocks, which made 40% of all slices half empty. It now fills a slice.
