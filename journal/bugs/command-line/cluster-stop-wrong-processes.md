# `cluster stop` stopped another directory's cluster, but not a foreground one

- **Scripts:** `operator-7-cluster-stop-in-copy-stops-original`, `operator-19-foreground-cluster-is-not-stopped`.
- **Found by:** a model that tested the operator's tools.
- **Symptom:** `cluster stop` in a copy killed the original. With `--foreground`, the supervisor was not found, and restarted its
  children.
- **Cause:** `cluster.json` was trusted wherever it lay. The JDK cuts a command line after 4,096 bytes, before the main class.
- **Fix:** A file that names another existing directory is ignored, and worker directories are deleted only in `--directory`. The
  command line is read from `/proc`. The supervisor deletes its token file on SIGTERM.
- **Cost:** None.
- **Test:** `LocalClusterTest.stopEndsOnlyTheClusterOfItsDirectory`.
