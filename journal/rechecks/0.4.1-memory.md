# Recheck of samples, footers, fetch buffers and function reservations

A model tester who wrote none of these changes ran them as separate processes, beside 0.4.0.

| Run | Result |
| --- | --- |
| 22 JSON queries with 1,999 to 5,000 keys: nested, across files, beyond the sample, malformed, declared | As in 0.4.0. An object with over 2,000 keys stays whole as text, and a key beyond the sample fails the job |
| 6 numbers and CSV values of 5,000 characters, beyond the 4 KiB that a sample keeps | As in 0.4.0 |
| CSV with 100,000 and 100,001 columns | Read, and refused |
| 7 filters on 8 Parquet files of pyarrow and DuckDB; 7 queries on MinIO, 2 of them with 100,000 column chunks per footer | Right |
| 250 footers with one or two damaged bytes | Each outcome is that of 0.4.0: 88 right results and 162 errors |
| 112 unions, joins, salted aggregations and limits of 9 to 40 shuffles, on 4 workers with 192 MiB. 58 had relays and prefetches forced, the others no prefetch. 89 met a killed or paused worker, a killed leader, or both kills | 112 right results, with no stall and no process that exited by itself |
| The 5 scripts of the original finds | Pass |
| `PartitionPrefetchTest.adjacentPagesShareOneExtent` without joined extents | Fails with 20,560 bytes against 10,726. Its allowance is the same 2%, so it is as strict |
| The new Avro reader: 100 files in 5 codecs with 1 to 900 tasks, 60 truncated files, 2 tables on MinIO | Right, or `CORRUPT_INPUT` if truncated. Only its author has checked it |

| Find | State |
| --- | --- |
| [A sample exceeded `sample_bytes`](../bugs/memory/sample-exceeds-sample-bytes.md) | Regression, fixed |
| [`format_string` and `sentences` were refused, and `RLIKE` was slower](../bugs/memory/overestimated-function-arguments.md) | Regressions, fixed |
| [Avro blocks ended a coordinator, and a damaged count lost records](../bugs/memory/avro-blocks.md) | Fixed |
| [Long CSV lines](../bugs/memory/long-lines-in-several-slots.md) | A regression is fixed for ASCII. Slots that do not wait are a known issue |

Not tried: Parquet and Avro files of Spark, network partitions during a fetch, more than 4 workers, and long lines other than ASCII, which still reserve four times their size.
