# A signal did not stop the printing of rows

Script `tools-3-signal-ignored-while-rows-print`, from a model that tested the operator's tools.

- **Cause.** The only signal action cancelled the job, which had ended.
- **Fix.** The printer checks for a signal, and for a closed pipe, from row 100 onward. The exit code after a signal is 3, or 4 if the job has committed.
- **Row R45.** A command whose reader had stopped reading ended only 180 s after the signal, since nothing interrupts a write to a pipe. Rows are now written on another thread, which the command abandons after 2 to 4 s. Other output than rows can still block it.
- **Test.** `LauncherTest.signalEndsThePrintingOfRows`.
