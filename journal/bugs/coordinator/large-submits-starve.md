# Concurrent large submits started no job

Scripts: `recheck-79-concurrent-large-submits-never-start` and `recheck-78-queued-body-makes-refusal-unknown`. Found by a model that tested [the budget for request bodies](requests-stop-coordinator.md), which caused them.

- **Symptom.** 20 clients with scripts of 1.5 MB got no job, and refused scripts ended with `OUTCOME_UNKNOWN`.
- **Cause.** A poll kept its share of the budget while it waited, so the other polls outlasted their response timeout, and their planning was cancelled.
- **Fix.** A poll waits without its body, and a repeat joins its submit. A second budget bounds the submits that are being planned; one that does not fit gets 202.
- **Test.** `HttpApiTest.answersEveryPollWhileLargeSubmitsFillTheBudget`.
