# Equality deletes of several partitions killed the worker

Script: `connector-8-equality-deletes-kill-worker`. Found by a model that tested the connectors. `ac5a70b3` has the bug.

- **Symptom.** Eight slots each loaded 2,300,000 deleted keys, and a worker with 1 GiB died.
- **Cause.** `DeleteLoader` allowed each partition a quarter of the heap, by an estimate that ignores the keys' length, and checked nothing else.
- **Fix.** It checks the heap before each page of keys, and fails the batch with `OUT_OF_MEMORY`. Before any refusal, `Heap` now makes the collector free the cached keys that no batch uses.
  The script's job fails with a live worker on eight cores, and returns the expected count on two.
- **Cost.** Keys that fill over 90% of the heap are refused.
- **Test.** `SmallHeapTest.namesEqualityDeletesThatExceedTheHeap`.

**Cost of the check for equality deletes.** A model that checked it measured 7 to 22 s instead of 4 to 5 s for a scan whose deletes nearly fill a heap of 1 GiB (`recheck-267`). The check stays, because it saves the worker.
