# Review of the shuffle's transport, format and memory

A model reviewer read the changes to `shuffle` and `protocol` since 0.4.0, and tested them.

## Finds

| Find | Fix | Test |
| --- | --- | --- |
| A job of 0.4.0 resumed, but all its checkpoints counted as damaged (9 `COPY_DAMAGED` of 9), so it recomputed them | Frames of version 5 are read. `Version5Index` converts the index in memory, and a pattern with references has its own tag | `StoredSegmentTest`, with a segment that 0.4.0 wrote |
| The cache kept an index's tail whose blocks were unverified. After one read of a damaged copy, the worker also reported the repaired copy as damaged | The blocks are verified before the tail is cached | `IndexMemoryTest` |

## Changed assertions

`MessageChannelTest` has limits in bytes in place of ratios. They are stricter: 200, 9,700 and 7,000,000 bytes, where the ratios allowed 242, 12,343 and about 7,300,000 for the old encoding.
The second still proves compression (18,576 bytes without). The check that no frame exceeds its plain encoding had gone, and is back. No other assertion of these modules changed.

## Keepalives

The rule applies to every shuffle connection, and depends on no query, input or cluster size, so it is no special case. But its interval comes from one overlay network, and its own gain is unmeasured.
An idle worker never expires its pool, so the probes continue between jobs. It needs a comparison on 400 workers, or removal.

## Runs without a find

| Run | Result |
| --- | --- |
| 1,200 random round trips: extreme and nullable numbers, decimals, arrays, 11 string formats with outliers and values of 1 MB, formats that change between runs, 1 to 60,000 partitions, thousands of runs, reader limits from 1 KiB | Equal rows |
| The main job, started by 0.4.0 and resumed after 3, 6, 8, 11 and 13 of its 14 stages | Verified, with no `COPY_DAMAGED` or rollback |
| 35 jobs on 4 workers with TLS and 256 MiB: windows, a join, skew, 150 columns, values of 2 MB; relays and each prefetch mode; a paused or killed worker, damaged or truncated segments | Equal to DuckDB |
| 10 such jobs without TLS, with 160 MiB, on one shared link of 60 Mbit/s | Equal to DuckDB |
| `relay_faults.py` on 48 workers: 20 cases with every kind of fault | Verified. A further case named a stage that the plan lacks, and ended the first run |
| A window over 500 columns with 128 MiB and 2,000 partitions, one run each | Equal to DuckDB. 66 s of CPU time before and after the changes; the stage spills 174 MB in place of 43 |
| The same with 16 partitions | Equal to DuckDB, after three and four batches had failed with `OUT_OF_MEMORY`. Before the changes, the job failed |

Not tested: packet loss and delay, a sharded bucket's second names, and aligned outputs in particular.
