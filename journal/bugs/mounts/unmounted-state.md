# An unmounted state directory split the job log

Script: `operator-9-unmounted-state-splits-the-job-log`. Found by a model that tested the operator's tools.

**How it showed.** Entries 3 to 19 went below the empty mount point. The next leader stopped at entry 2, reran a succeeded job and destroyed its table.

**Cause.** The file store creates missing directories, and a reader took the first missing number for the log's end.

**Fix.** `MountedStore` compares the directory's probe before and after each request, and a new probe has random content. A key lookup, which would
have found nothing, is covered too. Before a takeover, `FencedLog` lists the entries once per epoch and refuses a gap.

Rejected: checking the leader's own takeover entry. A coordinator whose term has timed out starts again without one, and would lead an empty log.

**Cost.** Two small reads per request to a `file://` state directory, and one listing per takeover. If the probe is deleted, coordinators wait until they are restarted.
[A start on an empty mount point](../backups/empty-or-copied-state.md) is a separate case.

**Tests.** `JobLogTest.unmountedStateIsAnOutage`, `MountedStoreTest`, `FencedLogTest.logWithAGapIsRefused`.
