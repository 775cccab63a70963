# Joins with range conditions

## Problem

All tuning had used the main job, TPC-H and five pipelines. So 36 other queries ran on 10 million clicks (seed 77), on one worker of
4 cores, beside DuckDB: regular expressions, dates, JSON, medians, cubes, windows, subqueries and unusual joins. These are single
runs on a loaded machine, and Lineal's CPU time includes compilation.

| CPU time over DuckDB's | Queries |
| --- | --- |
| Up to 2 | 27 |
| 2 to 3.5 | 6 |
| 5.1 | `median` by group |
| 9.4 | `sum(x) OVER (PARTITION BY channel)`, which shuffles and buffers all rows |
| 13.4 | A join with 1,000 ranges: 92 CPU s |

Only the last gap grows with the input, since it was a nested loop. Click logs meet it whenever they look up an address range
or the price that was valid at a time.

## Options

| Option | Verdict |
| --- | --- |
| Bucket both sides in the planner, which gives an equality key | Not built: it needs a bucket width, and no width suits ranges of very different lengths |
| An interval tree | Not built: its matches are not contiguous, so it needs its own enumeration of pairs for every join type |
| Sort each key's rows by start, and keep the running maximum of the ends | Chosen. The candidates are one range of positions, like a hash group, so all join types, spilling and passes work unchanged |

The whole condition is still evaluated on the candidates. So the index may compare 64-bit sort prefixes, treat `<` as `<=`, and give
unbounded intervals to a page whose bound overflows. Its weakness is one long interval, which makes candidates of all that start within it.

| Join of 10 million clicks, CPU s | Before | One search at a time | A page's searches interleaved | DuckDB |
| --- | --- | --- | --- | --- |
| 1,000 ranges | 91.9 | 2.2 | 2.0 | 5.2 to 7.0 |
| 400,000 ranges, outer | Not run | 17.3 | 4.7 | 5.1 to 7.1 |
| 1 million orders, within a second | Not run | 8.1 | 8.0 | 6.0 to 6.8 |
| A key, and 1,000 ranges for each value | Not run | 1.7 | 1.8 | 18.1 to 23.7 |

On 16 idle cores, a cold `lineal query` that joins 10 million generated values with 1,000 ranges took 13.4, 12.5 and 12.6 s at bf48dcc,
and 1.8, 1.4 and 1.4 s at a2d5a08, in alternating runs with equal results.

The sort happens only when a probe page has over 16 pairs per row. That threshold is an estimate from 9 ns per pair, and was not tuned.

## Left as they are

A join on `a = b OR c = d` is still a nested loop: 118 CPU s against DuckDB's 33, for about 1,000 build rows. A window over a few
large partitions still runs in as many tasks.
