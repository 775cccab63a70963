# A committed write raised an error in its client

Script: `review-13`. Found by a model tester.

- **Symptom.** One denied write of the session's record gave `ACCESS_DENIED` for a committed `INSERT`, and the user's retry appended twice.
- **Cause.** Failures of the cache invalidation and of the renewal were passed on as the operation's.
- **Fix.** After the submit only the job decides. A failed invalidation stays pending for the next action, and a store error while following the job makes the client reattach.
- **Test.** `test_a_failure_of_the_session_does_not_fail_a_write` in `test_identity.py`.
