# Recheck of the record of an export's replaceable files

A model tester ran real processes on MinIO, with a gateway that held or refused single requests. The build had the fix for [nested exports](../bugs/storage/nested-exports-overlapped.md).

## Ran

Each job exported two partitions and inserted a row into a table.

| Subject | Cases | Result |
| --- | --- | --- |
| `SIGKILL` of the leader at the decision, the start, an upload's creation or completion, `_SUCCESS` or the marker; overwrites, dynamic overwrites and an append | 7 | Each job succeeded with exactly its files and `_SUCCESS`, and so did a later export to a partition |
| The same kill of release 0.4.0, which 0.4.1 then replaced: at the decision, the start, a completion and `_SUCCESS` | 4 | The same |
| `lineal backup` with a failed job's staged export, the deletion of the bucket's objects, and `lineal restore`. The directory had only an earlier export | 2 | Published |
| The same, with another tool's object from one request | 1 | Published |
| The same, with another tool's multipart upload | 3 | **Stayed staged**, and lost no file. PyArrow's output stream gave that result even for 4 bytes |

`bin/fault-test --workers 3 --jobs 16 --maintenance --transfers` **did not finish**: it was stopped after 400 s, beside other tests on four cores and at a load average of up to 212. Its 87 faults and 893 reads showed no wrong row, and 45 exports were committed. Its five violations are the missing last scan, and four jobs without an outcome, which were still recovering from lost workers and damaged copies after about four minutes.

## Limits that had no row

| Limit | Verdict |
| --- | --- |
| A file arrives during an uninterrupted publication | No bug: the running statement deletes all files, as the manual says |
| A file arrives between the last listing and the exchange of a late publication | The manual says that it stays. Now a known issue in `LateExportTest`. Moving it back after the exchange was not built: a kill or another publisher's cleanup would still delete it |
| A restored multipart upload | Now a known issue in `LateExportTest`. Comparing only its size was not built, because that would delete a rewritten file |
| A lost log of a job without tables | The manual says that a committed export is published. Now a known issue in `DecidedExportTest`, which reproduces only this case of its row |

## Changed test

`ExportTest.failedPublicationIsNotReportedAsPublished` has a new obstacle, which also fails the publication after the table's commit and before any deletion. It no longer listed the directory, so a hidden pending file would have passed; it now counts all files. It fails if the job hides the failure.

Not tried: Amazon S3, NFS, KMS, and an upgrade with a local directory.
