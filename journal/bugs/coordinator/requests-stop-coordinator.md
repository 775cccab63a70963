# Requests that stopped a coordinator

Leads of models that read the code or ran load, except `core-7-leader-cannot-read-results-after-one-zstd-load-failure` and `ops-3-polled-submit-never-returns-its-error`,
which are from models that tested the core and the operator's tools.

| Reproduction | Cause | Fix | Test |
| --- | --- | --- | --- |
| With 40 reads of history objects that were FIFOs, `/ready` did not answer | A file read blocks the carrier of its virtual thread, and there are 16 | Requests, submits and history listings run on platform threads | `HttpApiTest.historyIsReadOnPlatformThreadsAndItsErrorIsAnswered` |
| 200 concurrent submits of 4 MB killed a 512 MiB coordinator | Only each body was bounded | Bodies over 16 KiB share a 64th of the heap, and wait for it | `BodyBudgetTest` |
| 1,000 jobs with a running stage of 60,000 tasks held 1.48 GB of a 2 GiB heap, and had a second stage to start | Admission ignored the scheduler's 24 bytes per task | The tasks of all jobs may take a third of the heap; further submits get `TOO_MANY_JOBS` | `JobAdmissionTest` |
| After one failed load of zstd, result requests hung until a restart | The JVM never repeats a class initializer, and the server neither answered nor closed after an `Error` | The library is loaded before the class is used, which can be repeated. An `Error` is answered | The script, and the same `HttpApiTest` method |
| A submit that was polled with `wait_millis` returned 202 for ever | An outcome between two requests was dropped | It is retained for the next request | `HttpApiTest.polledSubmitReturnsItsOutcome` |

**Cost.** A thread per open request. A large submit that waits for 60 s is disconnected, and must be sent again: 159 of the 200 on a loaded machine. A stalled upload can cause that too. A 2 GiB coordinator admits 30 million tasks.
