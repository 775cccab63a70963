# The variants against DuckDB

Release 0.4.1 and `a1672408` alternated on an idle 32-core machine, in three parts of eight or nine jobs, with 5 million realistic clicks and 8 cores. Each engine ran a job twice, and the faster run counts. All outputs equalled DuckDB's.
A cell has 0.4.1's figure, and then the new one. Bytes are relative to the input files.

| Job | Wall s | Speedup over DuckDB | Shuffles | Random stage |
| --- | --- | --- | --- | --- |
| `select_star` | 2.14; 2.35 | 1.48; 1.32 | 0.36; 0.36 | 0.03; 0.03 |
| `multi_touch` | 2.25; 2.14 | 1.20; 1.21 | 0.42; 0.42 | 0.04; 0.04 |
| `many_orders` | 3.16; 3.20 | 1.27; 1.23 | 0.70; 0.69 | 0.10; 0.10 |
| `nested_struct` | 2.76; 2.33 | 1.01; 1.11 | 0.43; 0.36 | 0.03; 0.03 |
| `url_late` | 2.70; 2.83 | 1.17; 1.11 | 0.36; 0.36 | 0.03; 0.03 |
| `url_early` | 3.62; 2.75 | 0.92; 1.16 | 0.44; 0.36 | 0.03; 0.03 |
| `partitioned_only` | 3.23; 3.46 | 1.95; 1.62 | 2.07; 0.42 | 0.03; 0.03 |
| `dimension_left` | 3.22; 2.59 | 0.88; 1.02 | 0.49; 0.40 | 0.25; 0.03 |
| `dimension_inner` | 3.13; 2.57 | 0.94; 1.05 | 0.49; 0.40 | 0.25; 0.03 |
| `hot_from_clicks` | 3.18; 2.70 | 0.94; 1.10 | 0.80; 0.41 | 0.20; 0.03 |
| `hot_from_view` | 3.46; 2.92 | 0.97; 1.09 | 0.77; 0.43 | 0.20; 0.03 |
| `salt_every_row` | 2.75; 2.52 | 0.98; 1.05 | 0.41; 0.16 | 0.21; 0.01 |
| `draw_column` | 2.89; 2.30 | 0.93; 1.10 | 0.42; 0.36 | 0.22; 0.03 |
| `second_output` | 3.74; 2.84 | 0.78; 0.96 | 0.68; 0.38 | 0.26; 0.03 |
| `report_only` | 1.79; 1.81 | 1.03; 1.01 | 0.56; 0.37 | 0.26; 0.03 |
| `date_filter` | 3.51; 2.16 | 0.72; 1.18 | 3.25; 0.33 | 1.60; 0.03 |
| `partitioned` | 4.41; 3.59 | 1.20; 1.20 | 4.84; 0.38 | 1.60; 0.03 |
| `partitioned_sorted` | 5.78; 4.15 | 0.78; 1.20 | 6.57; 1.99 | 1.60; 0.03 |
| `row_number` | 3.68; 2.84 | 0.74; 0.97 | 3.48; 0.47 | 1.71; 0.03 |
| `drop_duplicates` | 3.38; 2.89 | 0.79; 0.97 | 3.48; 0.44 | 1.71; 0.03 |
| `nested_map` | 4.50; 2.90 | 0.80; 1.22 | 3.99; 0.47 | 1.96; 0.03 |
| `union_all` | 3.40; 2.79 | 0.74; 0.93 | 3.49; 0.37 | 1.71; 0.03 |
| `url_normalized` | 3.48; 2.93 | 0.76; 1.02 | 3.48; 0.35 | 1.71; 0.03 |
| `json_lines` | 4.42; 3.94 | 0.80; 0.95 | 3.31; 2.01 | 1.63; 0.03 |
| `merge` | 6.41; 4.15 | 0.62; 0.87 | 3.81; 0.37 | 0.90; 0.11 |
| `combined` | 6.03; 6.70 | 1.30; 1.18 | 7.42; 0.59 | 1.85; 0.03 |

The median rose from 0.94 to 1.10, and misses 1.15. The original took 2.2 to 2.5 s in both builds.

## What stands in the way

- **The bytes are solved, and the CPU time is not.** The six slower jobs have narrow plans, but 1.11 to 1.71 times the original's task CPU time. A selection scans its source once more, `json_lines` still parses at the old speed, and `merge` has the largest remainder.
- **Routed writes cost time on one machine.** `partitioned_only` and `combined` shuffle 5 and 13 times fewer bytes, but took 7% and 11% longer, because they read the wide columns twice. Their gain was not measured on a cluster.
- **Four other spellings are not narrow:** a deduplication by `max(struct(...))` or by a join with `max(ts)`, `GROUP BY ALL` with `count(*)`, and a final `FULL JOIN`. Their random stages have 0.22 to 1.55 of the input.

## The original

26 million clicks on 16 cores and a running cluster, in three alternating rounds of two runs: 5.26 s (5.07 to 5.46) at `571a27aa`, against 5.46 s (4.91 to 5.59) for 0.4.1. Both shuffled 1.48 GB.
An earlier build, which did not shorten a digest and so shuffled more, had been 5% slower on a loaded machine.
