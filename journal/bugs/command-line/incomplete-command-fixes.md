# Four incomplete fixes of commands and table copies

Found by models that rechecked the fixes for 0.3.0. No format changes.

| Script | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `recheck-25-backup-reads-original-after-write-through-link` | After a write through a symbolic link, a backup depended on the original, and `verify` passed it without data files | New files were named by the job's path, and `Relocation` maps only the table's `location` | A write names them by `location` | `TableMaintenanceTest` |
| `recheck-36-generate-needs-store-access-on-client` | `generate --coordinator --output s3://...` failed without the store's credentials | The client looked for existing tables | The job uses `CREATE TABLE` | `DestructiveCommandTest` |
| `recheck-39-cluster-stop-ignores-moved-cluster` | `cluster stop` did nothing in a renamed directory whose old name was reused | Any directory at the recorded path counted as the original | With live processes, only one whose `cluster.json` has the same supervisor does | `LocalClusterTest` |
| `recheck-37-blocked-stderr-prevents-exit-after-signal` | A command with a blocked standard error never exited after SIGTERM | The exit timeout's message had no timeout | The JVM halts 5 s later, with the same exit code | `BlockedOutputTest` |

**Cost.** Workers that write a table through a link or another mount must also see its `location`.
Files that an earlier release wrote through a link keep that path, so a copy still reads them there.
