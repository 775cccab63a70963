# Exports

## Problem

A file for another system could only be produced through the client. `INSERT OVERWRITE DIRECTORY` must keep the promises of a table, but a directory has no commit.

## Options

| Question | Chosen | Rejected, by reasoning only |
| --- | --- | --- |
| Where files are staged | In a hidden Iceberg table beside the directory. Attempts, manifests, the decision, cleanup and the order of concurrent exports are then those of any write | The job's result directory, which can be in another file system or bucket, and whose files the log would list. A second kind of table in the transaction protocol |
| A local directory | Hard links in a new directory, and `renameat2` with `RENAME_EXCHANGE` | Two renames, between which there is no directory. A symbolic link, which changes what the path is |
| S3 | Delete, copy on the server, `_SUCCESS` last, if the user accepts that | Workers that write the final names, which would show failed attempts |

## Paused publishers

An exchange is not idempotent, and a paused leader could install an old export over a new one. Each attempt therefore builds its own directory, and then checks that its snapshot is current and unpublished.
A later publisher first renames the earlier attempts away, so a delayed exchange fails. In an object store it first expires the earlier snapshots, so a delayed copy finds no source,
and a publisher deletes only what it has listed before that check.

`ExportPublisherTest` interrupts a publisher before each request, and kills it or lets another one finish. The first version failed in two ways:

- A publisher whose attempt the next leader had discarded created it again with only `_SUCCESS`, and installed that. It had checked only that no later export existed, not that its own was finished.
- A delayed deletion removed the `_SUCCESS` of the finished export. No condition on a deletion is portable, so a publisher that has deleted it now writes it again once the current export is published.

A copy that has read its source cannot be revoked, and neither can the write of `_SUCCESS`. Two jobs of one leader could therefore mix their files, so a process now serializes its publishers by directory.
Between processes this stayed a known wrong result until every write to the destination became revocable:

| Option | Verdict |
| --- | --- |
| A durable claim on the directory | Rejected by reasoning: a dead owner cannot be told from a paused one, so the claim needs an operator or is no fence |
| Multipart uploads that a later publisher lists and aborts | Rejected: MinIO documents that it lists uploads only by their exact key |
| Uploads whose ids are recorded beside the staging table, and on files a hidden sibling and a rename | Chosen. A file costs three requests in place of one, and the old export stays readable while the bytes are copied |

The fence assumes that a store orders the completion and the abort of one upload. That was tested on MinIO only.
A deletion still cannot be revoked, so a paused and then killed publisher can remove a later `_SUCCESS`; the rows are then right and a reader waits.
Reading the code also showed that the hard link failed for a destination that is a mount point, which now gets a copy.

## Comparison with Spark

`bin/table-differential --exports` compared 132 exports of random columns with Spark 4.1.4: the lines of 71 as CSV and 34 as JSON, and the rows of 27 as Parquet. None differed.
Its first run found that `escape`, a keyword, was refused as an option's name.

## Partitions and appends

The staging table is partitioned by the values as strings, so the planner's shuffle and the writers' grouping are those of a table. The writers omit those columns, and the publisher derives each directory from the manifest.
Iceberg refuses a new column with the name of an earlier partition field, so the staged columns have generated names.

| Question | Chosen | Rejected, by reasoning only |
| --- | --- | --- |
| How an append is published | File by file, only with `atomic 'false'` | An exchange with hard links to the old files, which loses a file that another program adds meanwhile |
| Only the last commit is published, so an append could lose the export before it | It needs a published base at submit, and conflicts with any commit since | Publishing each snapshot in turn, which needs a format per snapshot, and an expiry that knows of them |
| `partitionOverwriteMode=dynamic` | Supported like an append | Ignoring the session's setting, which deletes partitions that Spark keeps |

A paused publisher of an overwrite could exchange the directory after a later append, so that append first discards earlier attempts.
