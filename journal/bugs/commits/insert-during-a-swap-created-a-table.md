# An INSERT during a swap created another table

Found by a model tester.

- **Symptom.** `INSERT INTO t` ran between the renames of `ALTER TABLE t RENAME TO t_old; ALTER TABLE t_new RENAME TO t`. It created `t`, the swap failed, and queries of `t` returned 1 row instead of 101.
- **Cause.** The REST protocol cannot rename two tables at once, and nothing showed that the free name was about to be filled.
- **Fix.** Before it frees such a name, the job creates the empty table `_lineal_reserved_HASH_JOB_0`, and deletes it once the name is filled. A creation lists the namespace after it has found the name free, and waits while a reservation exists. A swap that fails halfway keeps it, so that an ingest cannot start an empty table. Whoever next frees or fills the name deletes earlier reservations, such as one that a delayed request has created.
- **Rejected, by reasoning.** A lock in the leader misses other clusters and standalone runs. A reservation without the job's id saves the listing, but a delayed `DELETE` would remove that of a later swap.
- **Cost.** One listing for each new REST table and for each name of a drop or rename, and two more requests for a swapped name. The time was not measured.
- **Limits.** Other engines ignore the reservation. A query between the renames still fails with `TABLE_NOT_FOUND`. A token that may not create or list tables has no protection.
- **Tests.** `ReusedNameTest.insertDuringASwapCreatesNoTable` and `failedSwapKeepsItsNameReserved`.
