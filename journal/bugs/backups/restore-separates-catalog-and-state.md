# Catalog changes after a failover or a partial restore

Left by the fixes of [repeated changes](../commits/catalog-change-applied-again.md) and of [keys](key-reports-undone-commit.md), whose models listed these cases. All have one cause: the catalog kept no trace of the job.

| Symptom | Fix | Test |
| --- | --- | --- |
| A new leader or a restored state repeated a change of a directory's namespace that another job had undone | Each version of `_namespace.vN.json` names its change, also after a drop (format version 2) | `RestoredCatalogUpdateTest` |
| A new leader repeated a change of a REST namespace | The change is recorded as applied before the record of its request is deleted. A leader that dies in between leaves that record, which already meant `OUTCOME_UNKNOWN` | The same |
| A new leader created a dropped REST view again, or repeated a rename that was undone | The job records that the object has its transit name. If the catalog then looks as before the change, it fails with `OUTCOME_UNKNOWN` | The same |
| A restored state repeated all changes of a REST catalog by a job without a table | `lineal restore` marks such pending jobs in `restored-jobs-v1`, and they fail with `OUTCOME_UNKNOWN` | `RestoredCatalogTest` |
| After a restore of the warehouse, a key reported a namespace, a rename or a REST view that was gone | The restore marks the jobs with catalog changes that have ended in the present state, but not in the backup's. No clock decides | The same, and `BackupCutTest` |

- **Rejected.** Reporting success if the object has left its transit name: a revocation or an operator can also have removed it. Refusing each key whose change the catalog lacks: a later job may have undone it, which is ordinary.
- **Cost.** One PUT per rename, drop or new view in a REST catalog, and one more per change of a namespace. One HEAD per repeated key. A restore of the warehouse reads both logs, and the history of the later jobs. Release 0.4.0 cannot read a namespace that this one has changed.
- **Limits.** The drop of a directory that another engine has created as a namespace leaves no version, which that engine would list, so it can still be repeated. The marks need `lineal restore`, and a backup that has the state. A catalog's own restore [cannot be told](key-reports-undone-commit.md) from another engine's changes.
