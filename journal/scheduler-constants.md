# Fewer constants in the scheduler

The count is that of the named numeric constants outside the test files:

```sh
git grep -hE 'const [A-Z0-9_]+: (f32|f64|[ui][0-9]+|usize|(std::time::)?Duration) ' COMMIT \
    -- crates/scheduler/src ':!*/tests/*' ':!*/tests.rs' | wc -l
```

It is 346 for 3af3484 (0.4.0), and 335 after the changes below. None was replaced by a literal.

| Removed | Now | Behavior |
| --- | --- | --- |
| The link and SSD rates of a worker without limiters | The default profile's | Same |
| The planner's copy of the engine's growth reserve | The engine's | Same |
| Three factors for a slow device or fetch; three shares of workers that show a common cause | One each | Same |
| Three timeouts for a plan that is never admitted; two slice intervals; two windows for usage | One each | Same |
| Two thresholds each for uncontended memory and for a significant change; two sizes of lossy tables | One each | Same |
| The least ends between refreshes of the output lengths | The least history | Same |
| A booking's expiry slack | The first-token target | Same at the default |
| The most tokens between those refreshes, 32,000 | The forecast's horizon, 21,000 | Changed |
| The survival below which memory is not forecast, 0.002 | The tail probability, 0.005 | Changed |
| The most utilization at which queueing is forecast, 0.6 | That of the unit price, 0.5 | Changed |

The last three were not ablated one by one. They are part of the build that lost nothing on `rated` and `random` in
[shared-prefixes](shared-prefixes.md).
