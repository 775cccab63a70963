# A commit was confirmed although its sync had failed

Script: `core-10-commit-succeeds-although-its-sync-failed`. Found by a model that tested the core.

- **Cause.** The repeated publication found its version file, and skipped the put-if-absent that also syncs an existing file.
- **Fix.** It repeats that request. A first publication costs nothing more.
- **Test.** `DirectoryCommitTest.repeatedPublicationSyncsTheVersionThatItFinds`.
