# Regressions of the commit and cleanup fixes

Found by a model that rechecked the fixes for [record copies](sent-commit-left-no-evidence.md) and [lost mounts](../mounts/lost-mount-ended-job.md). None lost data.

| Script | Symptom and cause | Fix | Test |
| --- | --- | --- | --- |
| `recheck-81-replaced-table-is-taken-for-a-lost-mount` | A job waited 30 minutes after its table was dropped and created again, because any other inode counted as an unmount | Another table directory on the same device that has entries is a replacement. The job fails with `TABLE_NOT_FOUND` after 20 s | `StoreTasksTest.replacedTableIsNoLostMount` |
| `recheck-82-failover-during-lost-rest-creation-gives-unknown-outcome` | After a takeover, the loser of a race to create a REST table ended with `OUTCOME_UNKNOWN`, because its table could have been renamed | The commit is withdrawn if its location has a metadata file of the winner and none with its own UUID | `RestCommitTest.nextLeaderRebasesACreationThatLostItsRace` |
| `recheck-83-job-files-stay-at-location-of-dropped-rest-table` | Cleanup kept unused files, because any expired snapshot of an earlier table at the location could have been the job's | An expired snapshot that another metadata file lists is known | `RestCommitTest.cleanupDeletesFailedAttemptsAtTheLocationOfADroppedTable` |
| `recheck-84-expire-leaves-record-copy-in-data-directory` | `expire` found an external copy only through the job's data files, which can expire before its manifests | The copy is deleted with its record | `DirectoryCommitTest.expiryDeletesTheRecordCopy*` |
| `recheck-85-new-table-conflicts-with-itself-through-a-link` | A new table clashed with itself through a link in another letter case | Directories are compared by inode | `DirectoryCommitTest.newTableDoesNotClashWithItselfThroughALink` |
| `recheck-89-orphan-removal-with-prefix-listing-deletes-record-copies` | Iceberg's orphan file removal with `prefix_listing` deletes the copies too, so `verify` fails, as in earlier releases | Only the docs, which claimed more | `TableMaintenanceTest.tableVerifiesAfterOrphanRemovalWithPrefixListing`, an expected failure |

**Cost.** A leader that resolves an earlier leader's lost REST creation reads the metadata files at its location. `expire` makes one more request per external copy.

**Fixed later.**

- Unused files stayed if no metadata file listed an expired snapshot of the earlier table. Cleanup now reads the manifests of that table's last versions, and keeps everything only if they reach a file of the job or are missing
  (`RestCommitTest.cleanupDeletesFailedAttemptsBesideADroppedTableWithoutItsHistory`, `cleanupKeepsARenamedTableWhoseCreationHasExpiredUnlisted`).
  Skipping the check for a job that has succeeded was rejected: a restored job of an earlier release can succeed after its first table was renamed.
- `recheck-90-failover-after-expiry-gives-unknown-outcome-without-a-commit`: a takeover looks like a restored log, whose commit may have expired without a trace. Each snapshot's summary now lists the sequence numbers
  and job hashes of Lineal's previous 16 commits, in about 250 bytes (`RestoredStateContract.resumedJobCommitsAfterTheUntracedOverwritesOfOthers`).
  Committing anyway was rejected: it would repeat that commit (`resumedJobDoesNotRepeatACommitThatHasLeftNoTrace`). So was a file that marks a job as unsent, which a restore or a delayed PUT could bring back.

**Open.**

- The list cannot identify another engine's commit (`DirectoryCommitTest.resumedJobCommitsAfterTheUntracedCommitOfAnotherEngine`). An unlisted number may also be a commit of Lineal that had expired before the next one.
- `recheck-88-upgrade-fails-pending-first-table-with-data-directory`: a pending job of an earlier release has no metadata probe, and the empty parent of its new table looks like a mount point
  (`DirectoryCommitTest.jobOfAnEarlierReleaseCreatesAFirstTableWithADataDirectory`). That release left nothing on the table's file system and nothing about its mounts in the log, so the two states are identical.
  Writing the probe after a takeover, or exempting the plans of earlier releases, was rejected: a leader without the mount would publish on its own disk and report success.
  The upgrade steps say to create the table's directory (`jobOfAnEarlierReleaseCreatesAFirstTableInItsEmptyDirectory`).

**By design.** The lost creation still ends with `OUTCOME_UNKNOWN` if the winner has another location, or if the catalog has kept a metadata file of the rejected request. A renamed table looks the same.

**Refuted.** The search for a clashing table does not recurse without a limit. A cycle of symbolic links ends it at the system's 40 links, within a second, and the commit fails with that path.
