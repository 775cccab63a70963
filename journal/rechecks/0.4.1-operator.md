# Recheck of backups, upgrades and guards

A model tester, who wrote none of these changes, tried them on separate processes. The fixes and restored tests below are its own.

## Finds

| Find | Class | State |
| --- | --- | --- |
| [After `--only state`, a slow job fails if another has written its table](../bugs/backups/restored-slow-job-fails.md). The promise that it continues had become weaker | PROMISE | Fixed |
| [`show` refuses long values that it would truncate](../bugs/coordinator/show-refuses-long-values.md) | Regression | Fixed |

Three known wrong answers got expected failures in `BackupCutTest`: stores whose clocks differ, the key of a job that changed only a view, and that of a table which a catalog's own restore has removed.

## Changed methods of `BackupTest`

| Method | Verdict |
| --- | --- |
| `logThatIsAlwaysTruncatedFailsBackup` | As strict. Its trigger now also deletes, as a truncation does |
| `commitsDuringTheTraversalAreNotBackedUpOutOfOrder` | As strict. The commit still follows the listing that chooses the versions |
| `growingLogIsCopiedWithoutAGap` | Weaker: the gap was only in the preliminary listing, which decides nothing. It is now in the listing before the cut. Omitting the entry after the cut is right |
| `backupDuringJobsRestoresEachAppendExactlyOnce` | Weaker: no job adopted a commit, and the one in `RestoredStateTest` neither reads its table nor has started. It now ends with a restore of the state alone, in which such a job adopts its commit |

## Run without a find

- **Upgrade.** A cluster of 0.4.0 was killed with pending jobs: seeded draws, a script with DDL and views, a partitioned export, a `MERGE`, a sorted window and a PySpark write. Each resumed, gave the rows that 0.4.0 gives, and kept its key. A seeded split of 3 million rows did so with two tasks done, and during its commit. The session kept its upload, cache, checkpoint, time zone and views. A new query of a view with `rand(3)` had other values, as `UPGRADING.md` says.
- **Keys.** 21 kinds of job, some followed by a drop, purge, replacement, expiry or rename, were repeated with their keys on a REST catalog. On a directory they ran on 0.4.0, and were repeated after the upgrade and after restoring each release's backup. None was refused or ran twice.
- **Backups.** A warehouse behind a symbolic link with a space and `%` in its name, a state inside it, a copied table, deleted metadata versions, and three backups beside transactions of two tables. Each relocated restore had the expected counts.
- **Tokens.** 33 statements of a `write` token, and 16 PySpark actions of a `write` and a `read` token, lost no access since 0.4.0. Ten queries showed no literal to another token. With `redact=true`, only a field name in the schema string of `from_json` remained.

Only read, and not run: `BodyBudget`, `HeapExhaustionGuard`, `CatalogImage`'s restore, and `JobUpgrade`, which concerns releases before 0.4.0. S3 was used only by the project's tests.
