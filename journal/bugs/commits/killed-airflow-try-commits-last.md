# The job of a killed Airflow try could commit after its retry

Script: `operator-6-killed-try-overwrites-its-retry`, found by a model that tested the operator's tools. It has a copy of the former command, so it still exits with 1. Release `ac5a70b3` gave all tries one key, with which a cleared task did not run again.

- **Symptom.** The first try's job was still running after the retry had succeeded, and would have replaced its output with that of older input.
- **Cause.** A cluster's job outlives its client, and an overwrite that does not read its table has no conflict.
- **Fix.** Each try has its own submission key with the DAG's prefix. It first cancels the running jobs with that prefix, and waits for their end. The DAG has one active run.
- **Cost.** One command for the list, and one per running job. A job that has 1,000 later ones is not found.
- **Test.** `AirflowDagTest.retryCancelsOnlyTheJobOfAKilledTry`.
