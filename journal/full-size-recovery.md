# Where the time goes on 1,000 workers

The question for separate machines: where does a request's time go at full size, and how far is the recovery from four events
from its limit? One machine cannot answer it, since 750 workers already use 83% of 32 cores before any fault, and it has no zones to cut.
