# A busy worker kept its sockets to dead peers

Script: `stress-6-busy-worker-leaks-sockets-to-dead-peers`. Found by a model that reviewed the design, and reproduced by one that ran stress tests.

- **Symptom.** Two sockets per dead peer stayed in CLOSE_WAIT while the worker had a job.
- **Cause.** Only the end of its last job expired the connections of all peers.
- **Fix.** The end of every job does, and so does a request every three minutes. Each costs one pass over the peers.
- **Test.** `ConnectionPoolTest.aRequestToOnePeerExpiresTheConnectionsOfOthers`.
