# Sorting and windows

Figures are ns per row of `OperatorBenchmark`, in three alternating forks on a loaded machine.

## Sorting

`RowSorter` packs the varying high bits of a key prefix and the row index into one long, sorts with
`Arrays.sort`, which uses AVX-512, and refines each run of ties by the next prefix. Sorting 65,536
timestamps takes 17 ns per row with the copies, about 9 of them in the JDK's sort. A radix sort was not
built: it could save only part of those 9 ns. URLs take 76 to 90 ns, mostly cache misses.

Spilled runs are merged by the same sorter. Each step takes, from every run, the rows up to the smallest
last row of the current pages. No per-row heap exists, and only one ordering has to be right.

## Window aggregates

The accumulators update many groups per call and have no inverse, so a frame cannot slide a row at a
time. The first design made each output row a group, and fed it nodes of a segment tree with a fan-out
of 4. That handles every aggregate and frame, keeps row order for `COLLECT_LIST`, and spills, because
each level is a paged store. But a running sum added about 30 nodes per row.

| Change | Benchmark | Before | After |
| --- | --- | --- | --- |
| Chains of growing frames, 32 long, advanced together | `runningSum` | 96, 132, 139 | 68, 73, 75 |
| | `runningSumLargePartitions` | 248, 260, 269 | 109, 129, 163 |
| | `slidingMax` | 135, 135, 183 | 139, 139, 145 |
| Replace string partition keys by ids before the sort | `runningSumLargePartitions` | 116, 132, 137 | 91, 92, 103 |
| | `slidingMax` | 141, 144, 147 | 126, 126, 137 |
| | `rowNumberByString` | 117, 118, 182 | 110, 111, 131 |

The ids were expected to halve `rowNumberByString`. They gained 6%, because most of its keys are distinct
within a task, so the table copies as many strings as the sort did.
