"""Tells another process when a request arrived, although their clocks may differ.

A deletion covers the requests that arrived before it. A time that is too early only prevents stores,
but one that is too late lets a request store deleted blocks.
"""

import json
import time
import uuid

from kvfleet._scopes import RecentValues

_CLOCK_ID = uuid.uuid4().hex
# For each sender, the least difference between our `time.monotonic` at a receipt and its own at the
# dispatch. That is the offset of the two clocks, plus the shortest delay of a message.
_clock_offsets = RecentValues[tuple[float]]()


def encode_arrival(wall_time: float) -> str:
    """Call it just before the dispatch. `wall_time` is this process's `time.time` at the arrival."""
    age = max(0, time.time() - wall_time)
    return json.dumps([_CLOCK_ID, time.monotonic(), age, wall_time])


def decode_arrival(text: str) -> float:
    """Return the arrival's `time.monotonic` in this process."""
    clock_id, dispatch_time, age, wall_time = json.loads(text)
    offsets = (
        time.monotonic() - dispatch_time,
        *(_clock_offsets.find_value([clock_id]) or ()),
    )
    _clock_offsets.record_value([clock_id], (min(offsets),))
    # Only the wall clocks show the delay of a sender's first message.
    return float(min(dispatch_time + min(offsets) - age, to_monotonic(wall_time)))


def to_monotonic(wall_time: float) -> float:
    return time.monotonic() - max(0, time.time() - wall_time)


def to_wall_time(monotonic_time: float) -> float:
    return time.time() - (time.monotonic() - monotonic_time)
