# A sort by a repeated key runs in one task

A model tester wrote 20 million rows ordered by a key with 200 equally frequent values. One of 153 tasks sorted all of them.

## Cause

The sample kept the rows with the least hashes of the keys and of two numeric columns. Without a distinct numeric column, a key's rows entered it all or none, so it was empty.
An overestimated row count emptied it too. With a right sample, a frequent key would still have been in one task.

## Fix

The [sample](../../../docs/internals/execution.md#sorts) has one weighted row per hash bucket of each task, and `ORDER BY` divides a key's rows by a part of that hash.
`repartitionByRange` became a step of its own, so that it keeps equal keys together.

| Option | Outcome |
| --- | --- |
| Hash all columns | Not built. Equal rows would still enter all or none |
| Sample shuffled rows by position | Not built. The sort and its consumers would become `ORDER_SENSITIVE` |
| Count each task's keys exactly | Not built. It is a full aggregation for unique keys |
| Buckets by values and task, also for scans | One column with 90% NULLs put 361,305 of 400,000 rows in one task: each bucket chose a rare key. Scans now hash positions. Shuffled rows that are equal in all hashed columns can still do that |

Each query wrote a table on two workers of 2 cores, on a shared machine. The figures are those of the second of two runs.

| Rows and key | Share of the largest task, before and after | Seconds | CPU seconds |
| --- | --- | --- | --- |
| 20 million, 200 values | 100%, 0.9% | 5.4, 3.1 | 8.8, 10.8 |
| 4 million clicks, `country, channel` | 73%, 0.3% | 7.9, 4.1 | 16.7, 14.8 |
| 4 million clicks, `click_ts` | 0.2%, 0.2% | 4.8, 4.8 | 17.9, 17.7 |
| 20 million of two numbers, unique | 0.9%, 1.1% | 1.8, 2.1 | 6.4, 7.2 |

The sample aggregates every row, and a shuffled row has 2 more bytes. One stage fewer runs.

`FrequentSortKeyTest` checks the balance and the labels, and `test_order.py` the files of `repartitionByRange`.
