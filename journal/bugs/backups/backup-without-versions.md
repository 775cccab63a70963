# The documented backup exited with 0 and had no table version

Script: `ops-5-documented-backup-omits-all-table-versions`. Found by a model that tested operations.

- **Cause:** in `(find && find) | tar`, a directory that vanished failed the first `find`, which skipped the second, and the pipeline had the exit code of `tar`.
  A listed file of a standalone run that vanished gave exit code 2.
- **Fix:** the commands are one script with `set -e`. `_lineal` has its own archive, which `tar` traverses itself before the versions are listed. The listing skips job
  directories and is repeated until it succeeds, at most 20 times. An archive without a version fails the script. Its last step writes checksums, which the restore checks first.
- **Rejected:** ignoring the "No such file" messages of `find`, because one may also end the traversal.
- **Cost:** the checksums read the archives again. A warehouse without any table cannot be backed up with the script.
- **Test:** `BackupTest`.
