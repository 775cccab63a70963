# The commit protocol

## Problem

Readers must see the old table or the whole new one, and files of failed attempts must be gone within 10 minutes (P3). The process that commits can die at any instant, and a request whose reply is lost may or may not have taken effect.

## Prior art

| Protocol | Why it does not meet P3 |
| --- | --- |
| Hadoop's FileOutputCommitter, manifest committer and S3A magic committer | They publish file by file, so readers can see a part |
| Iceberg's own `commit()` | Atomic, but its retry and cleanup run inside the committing process, and have deleted committed files after a misread outcome (F30, F31). A successor cannot learn what was attempted |
| Iceberg's `HadoopTableOperations` | Commits by rename, which is not put-if-absent on S3 or a local disk |
| Iceberg's orphan file removal | Deletes by age, 3 days by default. A short age deletes the files of running jobs (F34) |

## Decision

The format is Iceberg, and the library writes the manifests. It never commits: we call `apply()`, which returns a snapshot, and build the metadata ourselves. Its `FileIO` cannot delete.

**An intent is one key and its exact bytes**, logged before the write. Publishing is put-if-absent and a read-back, so publishing, retrying and resolving after a failover are the same call. There is no "check whether it committed" step: a missing object proves nothing while a request is in flight, but after our own put-if-absent the key has its final content. Losing the version takes a new intent, and the conflict checks run again. The log uses the same function.

**Cleanup follows ownership.** A job writes only into directories with its id, and cleanup deletes what is there and not in the commit's consistency record. Reading the snapshot's manifests instead would fail when a later expiry has deleted those manifests while the data files live on in merged ones. The record is ours, so no other engine's expiry touches it. If it is missing anyway, everything that any snapshot reaches is kept.

The record is a separate file because 60,000 checksums do not belong in a summary that every later metadata version repeats.

Uncommitted files lie below the table directory, and a directory of Parquet files is also a valid table. Before the first commit, a reader would therefore have seen staged files as a plain table. Job directories have the prefix `lineal-`, and the file lister skips them.

**A REST catalog** has no key to read back. The intent is the request, whose requirements pin the base version so that it applies at most once. After any error reply we load the table. The commit counts if the table has our snapshot or its child. It is lost only if the requirements can no longer hold; otherwise it stays unknown and is sent again. If both snapshots have expired meanwhile, the reachability of our files decides. Requests go through the JDK's HTTP client, so that nothing retries behind our back.

**Overwrite.** With an unchanged definition it is a real Iceberg overwrite with deleted entries. Starting an empty snapshot would avoid reading the old manifests, but change readers would miss the deletions. A changed schema or partitioning does start empty, like Spark's `REPLACE TABLE`. Field ids are fixed at planning, because the files carry them, so two concurrent schema changes can choose the same id; the second fails with `COMMIT_CONFLICT`.

## Latency

Prepare and publish of an overwrite with 14 columns, on the file store of a shared 32-core VM. The warm figure is the median of 50; the others are single runs, and repeats differed by up to 35%.

| Change, each on top of the last | 64 files, warm | 60,000 files | 60,000 over 60,000 |
| --- | --- | --- | --- |
| Library defaults | 87 ms | 8.0 s | 12.5 s |
| Manifests at gzip level 1 instead of 9 | 76 ms | 2.5 s | 2.6 s |
| No manifest merging in an overwrite | not measured | 1.7 s | 1.6 s |
| Small commits run on the calling thread | 44 ms | unchanged | unchanged |

I expected Avro encoding or the fsyncs to dominate. The profile showed 61% of the CPU in zlib. The small commit's time was not CPU at all: Iceberg waits for its thread pool by sleeping 10 ms at a time, several times per commit.

The first commit of a process takes 760 ms, 220 to 250 ms with an AOT cache, and 60 ms if `preloadClasses` has also committed to a table in memory while the job ran.

## Bugs found

- A job could read its target under a second `--table` name and then overwrite a concurrent append. The commit now compares the locations of all scans.
- The planner copied a target without its catalog URL, which would have committed a REST table to its directory.
- Iceberg rejects metadata whose timestamps go back by over a minute, so a leader with a slow clock could not commit after one with a fast clock. A commit now reuses the last timestamp if that is ahead.
- Iceberg's reference REST server accepts a staged create in a missing namespace and rejects only the commit, which we would have treated as unknown forever. Planning now checks the namespace.
- `INSERT OVERWRITE t PARTITION (c = 1)` with an empty query kept the old rows, because Iceberg replaces only partitions that get a file.

## Interoperability

`PyIcebergTest` exchanges tables with PyIceberg 0.11.1. Outside the test suite, Spark 4.1.4 with the Iceberg 1.12.0 runtime returned the same aggregates as Lineal for our partitioned, nested and replaced tables, and appended to one. We read its tables of format versions 1, 2 and 3, with `days` and `bucket` partitions, a renamed column and gzip metadata, and appended to one. One apparent mismatch was PyIceberg's: it reads a NULL array of structs as empty.
