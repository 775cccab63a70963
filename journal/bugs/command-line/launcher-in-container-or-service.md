# The launcher failed as a container's first process, and without `HOME`

- **Scripts:** `operator-15-launcher-in-container-or-service`.
- **Found by:** a model that tested the operator's tools.
- **Symptom:** Heap exhaustion exited with 3, which means cancelled. Without `HOME` no command started.
- **Cause:** The kernel ignores SIGKILL from a namespace's process 1 to itself. `bin/tools` expanded `HOME` under `set -u`.
- **Fix:** As process 1, `bin/lineal` runs the JVM as a child and forwards signals. `bin/tools` uses `~`.
- **Cost:** A shell process in a container.
- **Test:** `LauncherTest.startsWithoutHome`, and `firstProcessOfAContainerExitsWith137WhenItsHeapIsExhausted`, which is skipped
  without user namespaces.
