# One tenant's small chats stalled the HTTP threads

Found by an independent tester (a model), area: text.

Trigger: 32 connections repeat a chat of 170,000 U+FDD0. 19 or 20 of another tenant's 28 or 29 chats were refused on 4 cores.
Now 2 of 32 were, in one run on 3 cores that the clients and all nodes shared; the control had 0 of 35.

Cause: the size of a text decided whether a step ran on the HTTP thread, but marking takes time for each match.

Fix: each HTTP thread measures these steps. One of several tenants gets an eighth of its time, and beyond that its steps over 4 KiB go to the
CPU pool, where tenants have shares. A penalty for slow steps alone would miss a flood of steps just below its threshold.
A single step still cannot be interrupted, and reading and decompressing bodies has no share.

Test: `thread_share::tests`, which fails with the budget turned off. Only the script checks the whole path, since that needs a speed.
Cost: two clock reads for each step, and a change of thread for a busy tenant.

The tester's script is `text-marked-text-stalls-http-thread.py`.
