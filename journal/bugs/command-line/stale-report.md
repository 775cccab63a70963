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
- **Left:** `exec` resets a trap, so for about 1 ms, until `env` has blocked the signals, one still ends the process, as it does before Bash
  has set the trap. Nothing is submitted then. An `env` older than coreutils 8.31 leaves the whole 0.3 s open.
- **Rejected:** By reasoning: blocking alone, which HotSpot undoes; `-Xrs`, with which SIGQUIT kills the run; a shell as a permanent parent,
  with which SIGKILL and SIGSTOP would miss the JVM.
- **Cost:** Two more starts of `env` and two native calls per `run`, `query` or `explain`.
- **Test:** `CommandOutcomeTest.usageErrorReplacesAnOldReportButNoScript` and `signalBeforeTheScriptIsReadCancelsTheRun`;
  `LauncherTest.signalWhileTheJvmStartsCancelsTheRun`.
