# As-of join

## Problem

The attribution job keeps each order's latest click. Its join enumerated every pair within seven days. With half of the clicks and half of the orders
on one visitor, 500,000 clicks took 43 s instead of 2, and 2 million did not finish.

## Options

Only the last one was built; the others were rejected by reasoning.

| Design | Verdict |
| --- | --- |
| Replace the join and the top-N by one operator | Wrong if two order rows share an `order_id`, or one row is joined in several tasks, as salted orders are |
| Sort both sides and merge | Sorts 20 clicks per order, most of which match nothing |
| Let the join drop whichever losing pairs it notices | The output then depends on arrival order and memory, so its fingerprint is not repeatable |
| Split the partition by estimated pairs | The work stays quadratic |
| **The join emits exactly the pairs of rank at most k per row, and the window stays** | Chosen |

## Design

- **The ranked side is built.** Each group is sorted by the window's keys. Running extremes of the range's bounds, from both ends, let binary searches
  enclose the candidates. They are correct for any bounds, so nothing has to prove that `ts + INTERVAL 1 MONTH` is monotonic. The residual then runs
  in rounds of doubling length until k matches.
- **The other side is built,** as in the attribution job. A probe row is dropped if each of its matches already has a better one. A row with more than 16 candidates
  is kept unexamined. The remaining rows become the build side of the mirrored join, which is the first case.
- **One key exceeds the memory.** Each pass emits its best matches with the probe row's number, and the window operator, which spills, ranks them again.

The first rule for `RANK` never fired, because column pruning puts a projection between the filter and the window. The results were right, and only the test's
check of the plan showed it.

## Measurements

Three cores of a machine with a load average of 60, one worker, alternating runs, realistic data. Each output of the attribution job was compared with DuckDB's.

| Attribution job, 2 million clicks, s | First job | Then |
| --- | --- | --- |
| No skew | 7.8 | 5.1, 5.6, 4.8 |
| One visitor with half of both inputs | 7.6 | 6.2, 6.2, 6.0 |

The warm ratios are 1.21, 1.12 and 1.25. Without skew the rule neither gains nor costs. These are the CPU seconds of the join and top-N stages of the
job's credits, without the deduplication, on 6 million clicks and after two warm-up runs:

| Plain join | As-of join |
| --- | --- |
| 4.46, 4.54, 4.73, 4.77, 4.38 | 4.27, 4.16, 4.51, 5.08, 4.62 |

## Not done

Each pass of a key that exceeds the memory emits a row for every order. With 96 MiB per core the skewed job's join spilled 0.7 GB in 4.7 CPU s,
and as a single task 3.5 GB in 17 s. Both outputs were verified. Carrying each order's best key from pass to pass would remove most of those rows.

A computed first sort key, such as `o.ts - c.ts`, and `DENSE_RANK` keep the plain join. Other joins are [split by estimated pairs](packed-keys.md#splitting-a-join-by-pairs).
