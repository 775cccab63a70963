# A killed standalone run commits after the check has shown no commit

Scripts `operator-4-killed-run-commits-after-history-shows-none` and `tables-3-killed-run-commits-after-table-history`, from
models that tested the operator's tools and tables.

After exit code 137 the manual says to look at `table history`. That showed no commit, so the job was run again. The new run first
published the dead run's logged intent, and then appended the same rows.

## Fix

- The recovery of a killed run no longer sends its intent. It finds the commit in the table, or makes it impossible. So what any reader
  saw after the kill stays true, whichever engine or machine it used.
- `table history` first runs that recovery, which also defeats a request that is still in a gateway.
- A commit that creates its table cannot be revoked, so it is still published. `table history` does that before it answers. If the table is missing and
  a run is left that it cannot resolve, such as one on another machine, it exits with 4.

Resolving in `table history` alone was rejected: with S3 on another machine, or a REST catalog and another scratch directory, it cannot reach the run.
Leaving a creating commit undecided was rejected too, because its files would stay for good.

A model that tested this fix found two mistakes in it. `table history` skipped a scratch directory whose lock another process held, and so denied a table
that a concurrent recovery then created (`recheck-16-history-misses-run-under-recovery`). It also failed without a writable temporary directory
(`recheck-18-history-needs-temporary-directory`). It now lists the logs of all scratch directories first, and writes only if there is one.

Cost: a job that was killed between its intent and its commit must be run again, where the next run used to complete it. `table history` writes to the
warehouse while a run's directory is there.

Tests: `StandaloneTest.appendThatIsMissingAfterACrashAtAnyWriteStaysMissing`, and the `history` cases of `StandaloneRunTest`.

`table history` of an existing table exited with 0 although a run that it could not resolve had a commit in flight. It now reads the logs of the runs that are left, waits 5 s for their open
intents on that table, and otherwise exits with 4 after it has printed the history (`StandaloneRunTest.historyOfAnExistingTableIsNotFinalWhileACommitIsOpen`).
Refusing for any run that is left was rejected, since live runs are normal.

A model found by reading that the intents were matched by the name in the script, so `table history` exited with 0 under a `--table` alias or as `NAMESPACE.TABLE`. The same test reproduces it.
They are now matched by the table's UUID, or by name or address where the table or the UUID is missing.
