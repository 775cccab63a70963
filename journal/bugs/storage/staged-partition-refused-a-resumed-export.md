# The staged files of a partition's export refused a resumed overwrite

**Found by** a model tester.

**How it showed.** An overwrite of `DIR` on MinIO was decided, a backfill of `DIR/day=1` started, and the leader was killed. Both jobs failed with `COMMIT_CONFLICT` at 5 of 6 positions of the kill, and one left `DIR` without `_SUCCESS`. Release 0.4.0 failed the overwrite with `INVALID_ARGUMENT`.

**Cause.** A resumed publication deletes no file that follows its decision. It counted the backfill's uncommitted files, whose staging table is inside `DIR`.

**Fix.** `PostDecisionFiles` skips the files of a staging table, except its versions, so a committed export still refuses the publication. The first attempt failed on a local disk, where the backfill also creates `DIR/.lineal-volume`; that is skipped too.

**Cost.** None in requests.

**Test.** `NestedExportTest`.
