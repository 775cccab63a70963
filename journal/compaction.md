# Compaction

## Problem

`INSERT OVERWRITE t TABLE t` compacted a table, but rewrote all of it, conflicted with every append, and showed each row as changed to incremental readers.

## Options

| Option | Verdict, by reasoning only |
| --- | --- |
| An ordinary write of the selected files | Its stage is cut into about 12 batches per slot, each with its own files, so a compaction of 1 GB on 16 slots would write files of 5 MB. Clustering by partition shuffles rows that are clustered already |
| Iceberg's `BinPackRewriteFilePlanner` | It needs an Iceberg expression for `where`, and would read the manifests a second time. Its selection rules are a few lines, which were adopted |
| Order the files by partition, and start the scan's tasks where the output files should start | Built. No row is shuffled, and a batch has whole output files |

A task starts at each partition and, in a large one, at equal distances of about the target size. A file that is too large is thereby split at its row groups.
The strategy `sort`, and files of an earlier partitioning, take the ordinary write path with one task per output file.

The scan is no read for conflicts. The commit instead checks that each rewritten file is still live and has the same delete files as in the scanned snapshot.
Comparing the two sets, and not only looking for new deletes, also covers a rollback that has removed one.

## Figures

`benchmarks/scale/compaction.py --clicks 5000000` on 4 cores of a machine with a load of 50 to 130 on 32, so the wall times are noisy. Both engines turn 769 files of 675 MiB into one file for each of 31 days.
Spark 4.1.4 with Iceberg 1.12.0 runs on Java 17, with its vectorized reader and 8 concurrent file groups.

| Round | Lineal, s | Spark, s | Ratio | Lineal, CPU s | Spark, CPU s | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| First | 6.3 | 51.9 | 8.2 | 13.8 | 103.2 | 7.5 |
| 2 | 6.6 | 30.1 | 4.6 | 13.5 | 67.3 | 5.0 |
| 3 | 4.6 | 19.5 | 4.2 | 11.3 | 54.2 | 4.8 |
| 4 | 2.8 | 16.0 | 5.7 | 9.5 | 54.5 | 5.7 |

Each engine has its default level of zstd, so Lineal's files take 658 MiB and Spark's 591 MiB. Copying compressed row groups would be faster still, but would keep the small row groups and dictionaries that a compaction is meant to remove.
