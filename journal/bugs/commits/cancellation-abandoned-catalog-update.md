# A cancelled job gave up its catalog update at the first transient error

**Found by** a model tester.

**How it showed.** A gateway answered the last rename of a swap with 503 for 3 s, and the job was cancelled meanwhile. It ended with `OUTCOME_UNKNOWN` within 1 s, and no table had the name.
An export on a disk that was full for 3 s ended likewise. The recovery of a killed standalone run cancels its job, so it had the same path.

**Cause.** `Commits.handleCatalogUpdate` had its own rule for a stopped job, and did not repeat the step for 60 s as a transaction does.

**Fix.** Both use `Commits.recordInterruption`. The time counts from the first failure since the update last advanced. No other option was tried.

**Cost.** A cancellation during a lasting outage of the catalog takes 60 s from the first failure, and the last attempt's own retries; 166 s were measured on MinIO. The tester's swap now succeeds after 4.1 s.

**Remains.** That is longer than the manual's 60 s, as it is for a commit. A timer that ends the running attempt was not built: a repeated publication reports no progress until it has come as far as the earlier one, so the timer would end a healthy job with `OUTCOME_UNKNOWN`. `JobLifecycleTest` reproduces it as a known issue.

**Test.** `DecidedExportTest.cancelledJobRepeatsItsCatalogUpdateAfterTransientErrors`.
