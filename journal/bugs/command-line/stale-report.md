# A usage error or an early signal left the previous report

- **Scripts:** `leads-9-usage-error-keeps-succeeded-report`, `leads-10-early-signal-exits-130-or-143`.
- **Found by:** a model that followed up the leads of earlier records.
- **Symptom:** The report still said `SUCCEEDED`. A signal in the first 0.6 s gave the undocumented exit code 130 or 143.
- **Cause:** The report was emptied after the options were parsed, and the signal action was installed with the job.
- **Fix:** `bin/lineal` first empties an old report that the command line names, and traps signals. `Main` catches them from its
  first line, so a signal before the submit gives 3 and `CANCELLED`. A usage error replaces a report, also a configured one, but
  no other file. While the JVM starts, the signals are both blocked and ignored: HotSpot then neither unblocks nor handles them,
  and Linux keeps a blocked signal pending although it is ignored. `BlockedSignals` restores the default disposition, installs the
  handlers and unblocks. The launched process is still the JVM, so SIGKILL and SIGSTOP reach it.
- **Left,** until [a second fix](signal-during-the-launchers-exec.md) replaced this mechanism: `exec` resets a trap, so for about 1 ms, until `env` has blocked the signals, one still ends the process, as it does before Bash
  has set the trap. Nothing is submitted then. An `env` older than coreutils 8.31 leaves the whole 0.3 s open.
- **A lost signal:** Bash 5.2 drops a SIGINT that arrives while it waits for the exit of a command substitution, and the job then ran on.
  Of signals at random times in the launcher's first 0.1 s, on a loaded machine, 20 of 1,500 SIGINTs and 1 of 1,500 SIGTERMs were lost, the latter
  in an `exec` before its trap had run. The launcher now reads from pipelines and resets its traps before `exec`: 1 of 2,000 and 0 of 2,000.
  The rest is a window of microseconds inside Bash or `env`. Process substitutions lost none, but 17 of 4,000 signals gave exit code 2 or 255.
- **Rejected:** By reasoning: blocking alone, which HotSpot undoes; `-Xrs`, with which SIGQUIT kills the run; a shell as a permanent parent,
  with which SIGKILL and SIGSTOP would miss the JVM.
- **Cost:** Two more starts of `env` and two native calls per `run`, `query` or `explain`.
- **Test:** `CommandOutcomeTest.usageErrorReplacesAnOldReportButNoScript` and `signalBeforeTheScriptIsReadCancelsTheRun`;
  `LauncherTest.signalWhileTheJvmStartsCancelsTheRun` and `signalWhileTheLauncherWaitsForAProgramCancelsTheRun`.
