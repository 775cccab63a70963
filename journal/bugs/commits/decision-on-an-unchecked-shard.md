# A decision could be stored on a shard that ignores `If-None-Match`

Found by a model that tested the check of the store.

- **Cause:** The check repeated only the transaction's record. A sharded bucket stores the decision on another server.
- **Fix:** Each further server of the transaction's claims gets an empty probe in its directory.
- **Cost:** Up to eight requests per transaction, only in a sharded bucket.
- **Test:** `CommitFaultTest.commitIsRefusedIfOnlyTheServerOfItsDecisionIgnoresPutIfAbsent`.
