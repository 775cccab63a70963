# A resumed expiry failed after its table's rename or drop

**Found by** a model tester.

**How it showed.** A script called `expire_snapshots` and renamed the table. After a failover just before its end, it failed with `TABLE_NOT_FOUND`, although all of its changes had applied. So did an expiry whose table a later job had dropped. Release 0.4.0 did the same.

**Cause.** Each attempt of the catalog update deletes the expired files again, under the table's former name.

**Fix.** A repeated attempt deletes nothing if the name has no table and the job's commit shows a drop or rename. After another job's rename, the next expiry deletes the files.

| Option | Rejected, by reasoning only |
| --- | --- |
| Accept any missing table | It hides a moved directory |
| Load the table before each repeated deletion | A refusal of the catalog would become `OUTCOME_UNKNOWN` |

**Cost.** One more load, only of a missing table.

**Test.** `ResumedExpiryTest`.
