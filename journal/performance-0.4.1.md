# The final measurements of release 0.4.1

[Performance](../docs/performance.md) has the summary, and [the time table](time-table-0.4.1.md) the runs on many machines. Each series ran alone on a new VM of 32 vCPUs, and every output was verified. The later commits of the release fix bugs outside the main job's tasks, and were not timed.

## Against Polars and the baseline

Commit `102a5115`, seed 5401, 26 million clicks on 16 cores. Wall s / CPU s, by round:

| Engine | 1 | 2 | 3 |
| --- | --- | --- | --- |
| The baseline commit, new workers | 24.86/374 | 18.38/277 | 19.02/287 |
| Polars | 9.50/128 | 8.97/119 | 9.24/124 |
| Lineal, new workers | 7.93/110 | 7.69/107 | 7.54/105 |
| Lineal, running cluster | 5.76/81 | 5.57/78 | 5.03/71 |

Polars is also a sixth faster than in the series of 0.4.0, so the shorter times come from the machine or the seed, not from the release.

## Against 0.4.0

Commit `28a41365`, seed 5402, alternating with `360b15c9`. Wall s, by round:

| Measure | 0.4.0 | 0.4.1 |
| --- | --- | --- |
| New workers | 12.12, 8.62, 8.46 | 8.77, 9.21, 9.28 |
| Their CPU s | 144, 121, 116 | 120, 129, 128 |
| Running cluster | 6.56, 6.15, 6.11 | 5.84, 6.18, 6.69 |
| Its CPU s | 90, 87, 85 | 82, 86, 89 |
| SQL over Spark Connect | 5.99, 5.96, 6.99 | 5.56, 5.44, 5.43 |
| The DataFrame program | 6.34, 6.21, 7.18 | 6.05, 5.70, 5.99 |
| The same with an unseeded `rand()` | 5.67, 5.87, 6.59 | 5.59, 5.66, 5.52 |
| One-row `INSERT` with S3's latency, median of 11 | 1.24, 1.25, 1.24 | 1.23, 1.24, 1.37 |

With new workers the median is 7% above that of 0.4.0, whose first run was slow. An earlier series of this release's code had 8.1 s against 8.3, so three rounds do not show whether there is a cost. On one machine the shuffle's changes gain nothing that these rounds can show; they were made for many workers.
