# A copied log left mount probes in the original tables

No script: a model found it in two failures of `CommitFaultHarnessTest`.

- **Symptom.** Each job that ran when `RUN_COPIED_LOG` copied the log kept a `_mount-probe` in its tables.
- **Cause.** The copy's leader wrote the probes of the jobs that it resumed, after the original had cleaned them. It cleans nothing while the original runs.
- **Fix.** It writes no probe either while the original runs, so those jobs wait.
- **Cost.** After a move of `--state` that leaves the old directory in place, they wait until its heartbeats are 2 minutes old.
- **Test.** `CommitFaultHarnessTest`.
