# An upgrade failed a pending job whose request had a plain path

Script: `operator-27`. Found by a model tester.

- **Symptom.** `STORE_UNSUPPORTED` for a request of 0.3.0 with `"tables": {"clicks": "/logs"}`.
- **Cause.** The log has the request's digest and its plan, whose locations are normalized. Only that spelling was tried.
- **Fix.** `OutdatedJob` also tries paths, `s3a://`, a final slash and lower-case names. The digest still decides.
- **Remaining.** A request that spells its tables in different ways fails as before, and can be submitted again.
- **Test.** `OutdatedJobTest`.
