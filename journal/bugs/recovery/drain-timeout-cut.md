# `--drain-timeout` was cut to 3 minutes

- **Scripts:** `operator-17-drain-timeout-is-cut-at-three-minutes`.
- **Found by:** a model that tested the operator's tools.
- **Symptom:** The worker halted after 180 s with exit code 4, and left its files.
- **Cause:** `Termination` halted every command 3 minutes after a signal.
- **Fix:** The 3 minutes begin after the time that the action declares.
- **Cost:** None.
- **Test:** `DrainTimeoutTest`, which shortens the 3 minutes by a system property.
