# Jobs still committed below an empty mount point

Found by a model that tested the core. Each job succeeded, and its rows were gone after the remount.
[The earlier fix](submit-during-unmount.md) remembered mounts per parent directory, for new tables, and only in planning.

| Script | Fix | Test |
| --- | --- | --- |
| `core-3-seen-mount-is-not-recorded` | A coordinator keeps every mount point that it had at its start or has written to. It refuses a submit whose table or data directory is below a missing one | `KnownMountsTest` |
| `core-2-running-job-commits-below-mount-point` | The log has the mount count and the inode of each output directory. A leader for which both differ writes no probe, waits, and does not count the job as cleaned | `StoreTasksTest.newTableIsNotCreatedBelowAMountPoint` |
| `core-1-unmounted-data-directory-breaks-table` | Both of those. For a process that never saw the mount, the table is the evidence: its data directory cannot be empty while its snapshot has files there | `DirectoryCommitTest.appendIsNotWrittenBelow*` |
| `core-4-second-unmount-confirms-lost-append` | A retried write left a version file below the mount point, which made the next such file look like a commit. The file store now creates no directory below a missing mount, and a version counts only beside its manifest list | `DirectoryCommitTest.versionBelowAMountPoint*` |
| None: a new leader ended a job after 20 s if the mount point had entries | The logged mounts make it wait | `StoreTasksTest.newLeaderWaitsForAMountWhoseMountPointHasEntries` |

**Rejected,** by reasoning. The inode alone takes a restored warehouse for a missing mount. The mount point alone does so on the machine that exports the file system.
A check in every request of the file store would read the mount table each time, and would not help a new process.

**Cost.** About five reads of the mount table per output directory; not timed. A job's attachment in the log and in history has two more fields.
A mount that is removed on purpose needs a restart of the coordinators and workers before jobs write at its path. If a warehouse is restored onto a machine without that mount, its pending jobs that create a table wait until their timeout.

**Still open.** Another file system in place of the warehouse looks like a restored one, so a new leader ends its job after 20 s.
`history-7-standby-without-mount-reports-false-success` requires that end. A process that starts without the mount still accepts a new table there.

A pending job of an earlier release has no metadata probe and no logged mount. If it creates the first table of an empty directory, with its data elsewhere, that directory and an empty mount point are the same state.
Committing there could confirm a table that the remount hides, so the job still fails, and can be run again.
