# Gaps of the restore counter

| Trigger | Effect | Cause | Fix |
| --- | --- | --- | --- |
| `lineal restore` restores only a REST catalog that lacks its default namespace, and the operator accepts | Keys reported a lost table, rename and namespace as successes; 0.4.1 refused them | Only marks named the lost jobs, and this catalog stores none | The restore lists the later jobs without a mark in its marker, and the acceptance marks them |
| Another tool restores only `--state`, and at the leader's start the warehouse is an empty mount point, or the catalog answers 403 | A cancelled overwrite committed, although the mismatch was listed by then | A comparison that could not be made counted as a match | If the state has confirmed marks, jobs stay held. The leader reports the directory, so that a standby which has it can take over |
| Concurrent jobs with keys, in a catalog that reads and replaces all properties of a namespace | A false `OLDER_WAREHOUSE` refused 36 of 40 submits | One update removed the confirmed mark of another | A leader sends one update at a time. Two clusters remain a known issue |

`RestoredCatalogTest`, `RestoredProgressTest` and `RestoredStateTest` have these cases.
