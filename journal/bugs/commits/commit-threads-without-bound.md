# Commit threads exhausted the coordinator's thread limit

Script: `recheck-143-commit-threads-exhaust-thread-limit`, found by a model that checked fixes. No release has this bug.

- **Symptom.** Small inserts to 25 local warehouses ended three terms under a limit of 1,024 threads.
- **Cause.** Each warehouse has three pools, which started a thread for each task and kept it for a minute.
- **Fix.** Their idle threads end at once, so only running steps have threads.
- **Test.** `JobLogTest.idleWarehousesKeepNoCommitThreads`.
- **Follow-up.** The two cleanup pools kept up to 256 idle threads each for the same reason, and have the same fix and test.
