# Conflicts by what was read

**Problem.** Any commit to a table failed every job that had read and wrote it, so 12 of 14 parallel backfills failed.

**Decision.** The commit plans each scan of its target twice, on the snapshot that it read and on the current one, and compares the files.
It uses the scan's own pruner, so each improvement of pruning also removes conflicts, and it needs no snapshot in between.
The scan that copies the remaining rows of rewritten files has no filter and is exempt, because a validated scan chose those files.

| Rejected | Why |
| --- | --- |
| Iceberg's `conflictDetectionFilter` | It needs a second translation of filters, and every intermediate snapshot |
| Always ordering a `DELETE` before concurrent appends | Its snapshot would contain rows that match it. Iceberg's isolation properties opt in |

`benchmarks/scale/backfills.py` runs 14 backfills, an erasure of another day and an ingest. All committed with the right rows, as `MERGE`,
as `DELETE` and `INSERT`, and as an overwrite that is read again.

The first version treated any change of the delete manifests as a conflict if a scanned file had deletes. In `examples/nightly`, one of 8 concurrent backfills
failed, because the rewrite of another day had dropped that day's position deletes from Spark. The scans' own delete files are now compared.
