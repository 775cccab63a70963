# An interrupted write ran again

Script: `connect-15`. Found by a model tester.

- **Symptom.** After a broken connection, PySpark resent an overwrite whose interruption had been confirmed, and it committed.
- **Cause.** An interruption was a flag in memory, and an operation that waited for its cache had no job of its own to cancel.
- **Fix.** The session's record has each interruption before the client's confirmation. It also lists the operations that wait for other jobs, so that a new leader can interrupt them.
- **Cost.** Two writes of the record for an action with several jobs. The record has format version 2.
- **Test.** `test_an_interrupted_request_does_not_run_again` in `test_identity.py`.
