# Recheck of nested exports, clocks and resumed catalog updates

A model that wrote none of these changes ran them as separate processes. A gateway answered 503 to one request of a job, which held it until its leader was killed.

| Run | Result |
| --- | --- |
| 96 local exports by 8 clients: distinct partitions, one shared partition, and the parent's appends and dynamic overwrites of another | All succeeded. pyarrow read the expected rows, and no announcement remained |
| MinIO: 5 pairs of nested exports at 6 positions, a failover, and a third export | pyarrow's rows matched a serial order in 30 of 30, and each third export succeeded. One job failed after its publication |
| The same, where the refused export also writes a table | 12 of 12 right |
| The same, where the partition's job has not reached its commit | [Both jobs failed](../bugs/storage/staged-partition-refused-a-resumed-export.md) in 5 of 6. After the fix, one job or both succeeded in 12 of 12 |
| A nested export after 10 cancellations and 5 killed standalone runs | 13 succeeded. Two published a killed overwrite, which deleted their own staged files |
| 65 jobs with exports, drops, renames, views or expiry, in a directory and a REST catalog. Later jobs wrote, expired, replaced or dropped their tables before the failover | 64 succeeded, and none failed through the checks for a restore. One [expiry missed its table](../bugs/tables/resumed-expiry-missed-its-table.md) |
| 6 expiries with a rename or drop, in a REST catalog | 3 failed, as in 0.4.0. None after the fix |
| REST catalog: 96 sequential jobs with feedback, alterations, tags and expiry, under a correct clock, one 600 s ahead, and a correct one again | All succeeded |

Some of the later jobs beside the 65 had only committed at the failover, and had not yet deleted their files or removed their tables.

**Open,** as known issues in `NestedExportTest`: the job that fails after its publication, and the export that fails once after a killed overwrite. Neither changes a file wrongly. No fix was tried; the first needs a marker outside the staging table, and the second a recovery at submit.

**Not tried.** Restores, an upgrade during an export, Spark as a reader, a slow clock, clocks on S3, and mutations of the rechecked changes' own tests.
