# A view or query of a session changed its meaning

Scripts: `connect-9`, `user-4`, `connect-10`. Found by a model tester.

- **Symptom.** A view took a later time zone or function, and a DataFrame of `spark.sql` a later view. `DROP TABLE` of a temporary view had no effect.
- **Cause.** The session kept only text. `DROP TABLE` ran as a job, with its own copy of the session.
- **Fix.** A view stores its zone and functions, and a query its scope; see [the design note](../../dataframe-identity.md). `DROP TABLE` of a temporary view is a statement of the session, also in the shell, which now repeats each view under its own zone.
- **Cost.** One stored object for each distinct scope, which counts toward the uploads. A view from release 0.4.0 has no zone, and takes the current one.
- **Test.** `ViewTest` in `test_identity.py`, and `test_shell.py`.
