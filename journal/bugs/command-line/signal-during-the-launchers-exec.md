# A signal during the launcher's `exec` looked like a kill

Script: `leads-10-early-signal-exits-130-or-143`, which a model tester saw fail under load after [the first fix](stale-report.md).

- **Symptom.** A SIGTERM about 50 ms after the start gave the exit code 143 instead of 3.
- **Cause.** `exec` resets a trap, and Bash cannot block a signal. So none was handled between the launcher's last line and the point at which `env` had blocked it.
- **Fix.** A job's command first starts itself again through `env --block-signal`, and the mask outlasts all later calls of `exec`. The JVM gets `-Xrs`, so HotSpot leaves the mask alone, and one thread calls `sigwait`. A build or an installation runs unblocked, so Ctrl-C still ends it.
- **Left.** Every process can be killed before its first instructions. Here those are the starts of Bash and `env`. The unprotected time is no shorter, but all of it is now at the start.

| SIGTERM at a random time, with a stub for the JVM, 500 each, load average 110 | Killed in the first 10 ms | Killed later |
| --- | --- | --- |
| Before | 9 | 9, at 20 to 49 ms |
| A prototype of the fix | 18 | 0 |

With the fix and the real JVM, 7 of 280 signals killed the process, all in its first 20 ms. The others gave 3, and none was lost.

- **Rejected, by reasoning.** Ignoring the signals as well, in place of `-Xrs`: that discards a pending one, and Bash repeats it at each `exec`. Blocking them in the `#!` line: an `env` older than coreutils 8.31 could then start no command.
- **Cost.** The launcher alone takes 29.8 ms instead of 27.4 (medians of 60 alternating runs). SIGQUIT prints the stacks of platform threads to standard error, without HotSpot's locks. With `-Xrs` the JVM opens its attach socket at once, so SIGKILL can leave `/tmp/.java_pidN`.
- **Tests.** `LauncherTest.signalsAreBlockedBeforeTheLauncherLooksForTheJvm`, `quitSignalDoesNotEndTheRun`, and the earlier tests of signals.
