# A usage error or an early signal left the previous report

- **Scripts:** `leads-9-usage-error-keeps-succeeded-report`, `leads-10-early-signal-exits-130-or-143`.
- **Found by:** a model that followed up the leads of earlier records.
- **Symptom:** The report still said `SUCCEEDED`. A signal in the first 0.6 s gave the undocumented exit code 130 or 143.
- **Cause:** The report was emptied after the options were parsed, and the signal action was installed with the job.
- **Fix:** `bin/lineal` first empties an old report that the command line names, and traps signals. `Main` catches them from its
  first line, so a signal before the submit gives 3 and `CANCELLED`. A usage error replaces a report, also a configured one, but
  no other file. **Not fixed:** while the JVM starts, for about 0.25 s, the code is still 130 or 143, so `leads-10` still fails.
  Nothing is submitted then, and the reference lists these codes. In that interval a report that only the configuration file names
  stays.
- **Rejected:** By reasoning, not tried: HotSpot unblocks a blocked signal before any Java code runs, and installs no handler for
  an ignored one. With the shell as a permanent parent, SIGKILL and SIGSTOP to the command's process id would miss the JVM.
- **Cost:** None.
- **Test:** `CommandOutcomeTest.usageErrorReplacesAnOldReportButNoScript` and `signalBeforeTheScriptIsReadCancelsTheRun`.
