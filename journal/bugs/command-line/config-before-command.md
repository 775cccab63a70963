# `lineal --config FILE run` had no early signal handling

No script. Noted by a model that read the launcher.

- **Symptom.** SIGTERM during the start gave exit code 143 instead of 3, and [left an old report](stale-report.md).
- **Cause and fix.** The launcher and `Main` took the first argument for the command. Both now skip `--config`.
- **Test.** `LauncherTest.signalCancelsACommandThatFollowsItsConfiguration`.
