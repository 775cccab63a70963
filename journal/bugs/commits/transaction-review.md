# Finds of the transaction protocol's review

A model that wrote none of the protocol read it, killed and paused standalone runs on MinIO, and crashed runs within one process. It found no lost row.
The tests are in `TransactionRaceTest`, unless another is named.

| Trigger | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| A run that creates one table is killed after its decision, and repeated without a key | Every row twice | The rerun's cleanup published the creation, and counted only transactions with several tables as recovered | It also counts a creation |
| The same, but the rerun ends before the killed run is cleaned (found by reading) | Every row twice, after the cleanup | A creation was never revoked, so it became an append | It is revoked once the table exists |
| A script with `COMMIT` is killed after its last table's commit, and repeated without a key | Every row twice | As in the first row | Each transaction of such a script counts |
| A run is killed after 50 s of an outage between two tables, and repeated on another machine | Every row twice | The wait of 60 s ended before the heartbeat expired, so the rerun published for a "live" owner and ran | Only the leader's own jobs are known to be alive |
| A whole transaction runs between a query's loads of two tables (found by reading) | One table before a swap, and one after it | The first table had no marker yet | The outcome's sequence numbers are compared with the pinned ones, and the job is planned again |
| A query names a table that a decided transaction has not yet created | `TABLE_NOT_FOUND`, beside published tables | Only writes looked for pending creations | So does that failure, in a directory. A REST catalog gives no location for a missing table |
| A data file of a single table is deleted during the decision (found by reading) | A success with an unreadable table | The files were checked only before the decision; 0.3.0 checked twice | A second check. `RestoredStateContract.ownerDoesNotPublishAFileThatIsDeletedDuringItsDecision` |

**Open.** Deleting a table's directory deletes its transactions. A finished script with `COMMIT` then looks interrupted, and its next run without a key is refused.
Lineal's `DROP TABLE` keeps them.

**Restored tests.** `RandomGatewayTest` had stopped delivering the requests that its gateway rejects, `ScenarioTest` had lost six seeds, and `CommitGroupTest` a failover. They pass.
The progress timeout no longer counted a wait for a stalled table. The rule of 0.3.0 is restored, with `CommitGroupTest.waiterTimesOutOnlyIfItNeedsTheStalledTable`.
