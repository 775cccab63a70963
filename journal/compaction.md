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
