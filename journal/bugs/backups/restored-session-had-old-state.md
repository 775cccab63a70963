# A restored Spark Connect session silently had its old state

- **Found by** a model tester.
- **Symptom.** A client ran `USE staging` after a backup, and outlived a restore of the state. Its `DELETE FROM orders` emptied `production.orders`.
- **Cause.** The restored record had the server id that tells a client that its session is intact.
- **Fix.** A restore of the state writes the marker `restored` into each session's directory. Such a session refuses requests with `SESSION_CHANGED`. Its uploads and caches stay until the idle timeout, for its pending jobs.
- **Rejected.** Omitting the records would let cleanup delete the caches that pending jobs read. A new server id would not stop a client that sends none.
- **Cost.** One PUT per session in a restore. A session that had not changed since the backup ends too.
- **Tests.** `SessionStoreTest`, `RestoredProgressTest.restoreOfTheStateMarksItsSessions`.
