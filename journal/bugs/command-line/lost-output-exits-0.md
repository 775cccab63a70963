# Commands exited with 0 although their output was lost

- **Scripts:** `clients-13-full-stdout-exits-0`.
- **Found by:** a model that tested the clients.
- **Symptom:** `job submit`, `job list`, `explain` and others wrote nothing to a full disk, and exited with 0.
- **Cause:** `System.out` only records write errors, and only the result printer asked for them.
- **Fix:** `Main` checks the stream after every command. `job submit` exits with 4 and names the job on standard error, because
  the job exists.
- **Cost:** None.
- **Test:** `CommandOutcomeTest.lostOutputOfACommittedJobIsAnErrorButNoFailure`.
