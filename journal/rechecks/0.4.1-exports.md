# Recheck of exports, removals and commits beside other writers

A model tester ran real processes, on four cores of a machine whose load average reached 350.

## Found

| Bug | State |
| --- | --- |
| [A late publication deleted later files](../bugs/storage/late-publication-deleted-later-files.md), also confirmed exports | Fixed |
| [The harness's maintenance ran without its table](../bugs/commits/maintenance-ran-without-its-table.md) | Fixed |

## Ran

| Subject | Cases | Result |
| --- | --- | --- |
| Cleanup after a refused publication on MinIO | 7 | 3 losses, and none after the fix |
| Abort, cancellation, `abandon`, `force`, and later exports beside a blocked transaction | 9 | 1 loss, and none after the fix. An aborted, cancelled or abandoned export never appeared |
| A killed standalone run whose directory is written before the next run | 1 | A loss, and none after the fix |
| A restore with a failed job's export: in the backup, superseded, or with a later partition | 3, after the fix | Only the first was published |
| A cancellation while the store answers 503: for 10 s, with a failover, and beyond the job's end | 3 | Each export was published, with `_SUCCESS` |
| Nested directories, hidden ones and a link to a table, in three export modes | 30 | As the manual says |
| A leader that pauses at a write or listing of `DROP TABLE ... PURGE` on MinIO, until the table exists again | 13 in a directory, 8 in a REST catalog | The later table was intact. That catalog's purge deletes no file, so only the table's identity was checked there |
| Spark commits before each of Lineal's requests: appends, deletes, compactions, manifest rewrites, expiries, and changes of columns and partitioning | 126, two with 2,400 files | 51 succeeded and 75 conflicted. Rows equalled those of a twin table, and the summaries matched the files |
| `--store minio --maintenance`, with `APPEND` and `SORTED_QUERY` of 5,000 clicks, after the harness's fix | 20 jobs, 82 faults, 24 maintenance jobs | 0 violations |
| `--store minio --maintenance --workers 3`, before it | 54 jobs, 344 faults, 1,880 reads | **Failed**: four jobs exceeded their 10 minutes, and the run was stopped before its last scan. No read was wrong |

In the failed run the cluster had no leader for up to two minutes after a kill, and jobs advanced between the faults. Slow starts on the saturated cores are the likely cause. On a nearly idle machine, the same options at `3bd0c0f0` gave 56 jobs, 20 faults, 101 maintenance jobs and no violation.

## Changed tests

| Test | Verdict |
| --- | --- |
| `ExportTest.failedPublicationIsNotReportedAsPublished` | Had become looser, because it read only one partition. It now also lists the directory, and fails if the job hides the failure |
| `cleanupRestoresTheSuccessFileOnlyIfTheExportHasDeletedIt` | Fails if an answered deletion ends its record, and if a deletion is always sent |
| The delayed deletions of `ExportPublisherTest` | They still require their interruption. That of cleanup fails without the restoration |
| `S3ResponseTest.errorAfterTheHeaderOfASuccessIsRetried` | Fails if an error with status 200 is not retried |

## Promises and limits

The order of files and `_SUCCESS`, the conflicts of appends and the refused paths are no weaker. A failed append can now appear later, and a consumer's deletion of `_SUCCESS` can be undone; the manual says both.

The cancelled job in the lasting outage ended after 166 s, not 60 s: that time starts at the first failure, and each attempt retries its request for about 40 s.

Not tried: Amazon S3, NFS, and the deletion of a staged file during a large commit's retries.
