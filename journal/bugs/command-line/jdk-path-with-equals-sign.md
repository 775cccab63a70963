# The launcher did not start a JDK whose path contains "="

Script: `recheck-75-jdk-path-with-equals-sign`. Found by a model that checked the fixes for 0.3.0.

- **Symptom.** `run`, `query` and `explain` exited with 127.
- **Cause.** `bin/lineal` blocks signals through `env`, which takes such a path for an assignment. The training of the start-up cache had the same mistake.
- **Fix.** For such a path, `env` starts `nice -n 0`, which executes Java and leaves the signal mask unchanged.
- **Test.** `LauncherTest.runsAJdkWhosePathContainsAnEqualsSign`.
