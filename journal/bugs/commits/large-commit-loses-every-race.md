# A large commit lost every race to a frequent writer

Row R42, found by a model that read the journal. If another cluster or engine committed more often than a large commit took, that commit ended with `NO_PROGRESS`.

**Cause.** Between loading the table and its request, each retry checked all staged files, read the job's manifests, and rewrote every manifest from which it removed files.

**Fix.** The attempts of one publication share a `StagingState`. A retry applies the same Iceberg update to the new version, as Iceberg's own retry does, so it reads and rewrites only the manifests that the winner added.
The conflict checks still run for every version, but that of the job's scans skips the data manifests that both snapshots share, unless their deletes differ. The first attempt after the decision still checks the files, which the protocol needs; a retry repeats that only for up to 1,000 files.

| Option | Verdict |
| --- | --- |
| Skip the check of the files if one is recent | Rejected: the recent one can precede the decision, and cleanup may delete files until then |
| Reserve the table by a marker | Rejected: other engines ignore it |

**Cost.** The deletion of one of over 1,000 staged files by another tool goes unnoticed during up to 20 short retries. A rewrite keeps its removed files in memory between them.

**Limits.** A retry still plans the job's scans again if another writer has added delete files. It also writes the name hashes of files outside the table's directory, and reads the manifests of earlier partitionings for a dynamic overwrite.

**Test.** In `FrequentWriterTest` another writer commits at each request for one of the large objects. Without the reuse, an append, both overwrites and a compaction each lost all 20 races. No real engine was the other writer.
