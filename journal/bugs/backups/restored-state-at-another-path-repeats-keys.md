# A restored state missed later jobs under another path

Found by a model tester.

| Symptom after `restore --only state` | Cause | Fix |
| --- | --- | --- |
| With `--relocate`, a cancelled overwrite replaced confirmed rows, and a key appended twice | The search for later jobs ran only for the original path | It runs whenever the state is restored. A relocated table directory counts as not restored, because jobs name the original |
| A key appended twice if the coordinator's `--state` led through a symbolic link | A record's state URI was compared as text | The real paths of the backup's, the restore's and the pending jobs' URIs all name the cluster |
| A key appended twice if its data directory was newer than the backup | Its transaction was in no listed directory, and a submit ignored a snapshot's key that was newer than the log | A snapshot's key counts while it is younger than the retention of keys, since the state cannot have let it expire. From another state URI it also needs the same request. For an expired snapshot, the restore reads the markers of the later table versions |

- **Rejected.** Importing the keys of every cluster: two clusters may use one key for different scripts. Only the restore's search: the submit's check also covers a state that was copied by hand.
- **Wrong guess.** Replaying every restored log failed a relocated restore of a backup whose log is damaged. That now only warns, because no coordinator starts on it.
- **Cost.** A relocated restore of the state lists the original tables. A restore of the state alone reads each table version that the backup lacks. Not timed. A second cluster reports the job of the same key and request, where it ran that again once the table had a later commit.
- **Remaining.** A key runs again if its transaction is outside the backup's directories its snapshot has expired, and the version of its commit is gone or outside too. Nothing that the restore reads then names the directory. It has an expected failure.
- **Tests.** `RestoredStateTest`: `relocatedState*`, `stateBelowASymbolicLinkKnowsALaterKey`, `keyIsKnownInAStateThatWasCopiedByHand` and `keyWithADataDirectoryOutsideTheBackupIsKnown`.
