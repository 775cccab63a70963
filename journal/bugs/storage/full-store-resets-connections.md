# A full store that resets connections is not recognized

A full MinIO refuses a PUT without reading its body. For a body below 1 MiB, which had no `Expect: 100-continue`, the client saw only a reset. It retried for 40 s,
the error named the endpoint instead of the space, and the leader excluded the worker once another one had succeeded.

**Fix.** After a lost connection, the retries of a body of at least 64 KiB send that header, and so read the refusal. The first attempt still saves the round trip.
That did not suffice in one of two runs, presumably because the disk filled during a body. So the leader also blames no worker for `STORE_UNAVAILABLE` within 50 s of a full store. Such a failure does not extend that time.

**Test.** `S3ResponseTest.fullStoreThatResetsConnectionsIsNamed`, for both clients, and `BoundedStoreTest.aResetExcludesItsWorkerOnlyLongAfterAFullStore`.
