"""Prints lower bounds for the worst minute of a rollout of `rated`, over all routings.

Usage: rollout_bound.py. Needs SciPy.

A linear program routes a fluid workload with perfect foresight on 40+60 workers. A request is cached
on the version that served its session last, and computes its whole prompt on any other.
"""

import itertools

import numpy as np
from numpy.typing import NDArray
from scipy import optimize, sparse, stats  # type: ignore[import-untyped]

Array = NDArray[np.float64]

STEP_SECONDS = 20
DOWN_SECONDS = 60
FOLLOW_UP_SHARE = 0.7
# The utilizations of the prefill and the decode pool at load 0.9, from the ceilings in a report.
UTILIZATIONS = (270 / 348, 270 / 377)
# The prefill time of a cached follow-up, over that of its whole prompt.
FOLLOW_UP_COST = 750 / 60_000
# The variables are the request rates of each step, by length, cached version and serving version.
STATES = ("uncached", "old", "new")
TARGETS = ("refused", "old", "new")


def list_lengths(is_length_aware: bool) -> list[tuple[float, float]]:
    """Returns the share and the relative mean length of each class of prompts."""
    if not is_length_aware:
        return [(1.0, 1.0)]
    lengths = stats.lognorm.ppf((np.arange(1000) + 0.5) / 1000, 0.8, scale=45_500)
    lengths = lengths.clip(2000, 200_000)
    return [
        (len(part) / 1000, part.mean() / lengths.mean())
        for part in np.split(lengths, [500, 850, 950])
    ]


def compute_replaced_share(progress: Array, has_lead: bool) -> Array:
    return np.interp(progress, [0, 0.4, 1], [0, 0.8 if has_lead else 0.4, 1])


def solve_bound(
    minutes: int, has_lead: bool, max_utilization: float, is_length_aware: bool
) -> float:
    """Returns the highest possible share of admitted requests in the worst minute."""
    period = minutes * 60 - DOWN_SECONDS
    times = np.arange(STEP_SECONDS / 2, period + 900, STEP_SECONDS)
    edges = np.arange(len(times) + 1) * STEP_SECONDS
    survival = stats.lognorm.sf(np.maximum(edges - STEP_SECONDS / 2, 0), 1, scale=120)
    delays = sparse.diags(
        list(FOLLOW_UP_SHARE * -np.diff(survival)),
        -np.arange(len(times)),
        shape=(len(times), len(times)),
    )
    identity = sparse.identity(len(times))
    lengths = list_lengths(is_length_aware)
    flows = list(itertools.product(range(len(lengths)), STATES, TARGETS))

    equalities, arrivals = [], []
    for (index, (share, _)), state in itertools.product(enumerate(lengths), STATES):
        equalities.append(
            [
                (other == index)
                * (
                    (source == state) * identity
                    - ((source if target == "refused" else target) == state) * delays
                )
                for other, source, target in flows
            ]
        )
        earlier = {
            "uncached": 1 - FOLLOW_UP_SHARE,
            "old": FOLLOW_UP_SHARE * survival[1:],
            "new": 0,
        }
        arrivals.append(np.full(len(times), share) * earlier[state])

    limits, capacities = [], []
    for pool, version in itertools.product(range(2), ("old", "new")):
        progress = (times - DOWN_SECONDS * (version == "new")) / period
        replaced = compute_replaced_share(progress, has_lead and pool == 0)
        capacities.append(
            max_utilization * (replaced if version == "new" else 1 - replaced)
        )
        mean_prefill_cost = 1 - FOLLOW_UP_SHARE + FOLLOW_UP_SHARE * FOLLOW_UP_COST
        row = []
        for index, source, target in flows:
            cost = lengths[index][1]
            if pool == 0:
                cost = (
                    FOLLOW_UP_COST if source == target else cost
                ) / mean_prefill_cost
            row.append((target == version) * cost * UTILIZATIONS[pool] * identity)
        limits.append(row)
    steps_per_minute = 60 // STEP_SECONDS
    window = sum(sparse.eye(len(times), k=-lag) for lag in range(steps_per_minute))
    limits.append(
        [(target == "refused") * window / steps_per_minute for _, _, target in flows]
    )

    # The last variable is the refused share of the worst minute.
    worst_column = np.repeat([0, 0, 0, 0, -1], len(times))[:, None]
    equality_matrix = sparse.bmat(equalities)
    result = optimize.linprog(
        np.append(np.zeros(equality_matrix.shape[1]), 1),
        A_ub=sparse.hstack([sparse.bmat(limits), worst_column]),
        b_ub=np.concatenate([*capacities, np.zeros(len(times))]),
        A_eq=sparse.hstack([equality_matrix, np.zeros((equality_matrix.shape[0], 1))]),
        b_eq=np.concatenate(arrivals),
    )
    return 1 - float(result.fun)


if __name__ == "__main__":
    print("minutes  order          utilization  any length  longest refused first")
    for minutes, has_lead in [(30, False), (45, False), (60, False), (30, True)]:
        for utilization in (1.0, 0.95, 0.9):
            blind, aware = (
                solve_bound(minutes, has_lead, utilization, is_length_aware)
                for is_length_aware in (False, True)
            )
            order = "prefill first" if has_lead else "even"
            print(
                f"{minutes:7}  {order:13}  {utilization:11.0%}  {blind:10.2%}  {aware:21.2%}",
                flush=True,
            )
