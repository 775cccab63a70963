# Backup and restore

**Problem.** The manual had a script of twelve lines for GNU `tar` and `find`, and said "on S3, copy in the same order". [Six bugs](bugs/backups) were found in it.

**Decision.** `lineal backup` keeps the script's order and its two traversals for the versions, and runs on the `Store` interface, so source and target can each be S3.

| Option | Why not |
| --- | --- |
| Archives | One object of 30 TB, or a volume format of our own. Plain copies can be inspected and moved with any tool |
| Follow each table's manifests, and copy only reachable files | Misses transaction records, views, plain files and the staged files of a job that resumes after the restore |
| Server-side copies in S3 | Faster, but give no SHA-256, and work within one endpoint only |
| Repeat the log's copy until nothing has changed, as the script did | A running job appends several times a second. Entries are immutable, so growth is harmless; only a truncation or a gap in the listing repeats the copy |

Not done: incremental backups. Use the bucket's versioning or replication for a large warehouse.
