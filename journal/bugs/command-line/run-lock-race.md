# A third run took a starting run for dead

No script. A lead of a model that read the code; the order of calls is shown by the test, and was not seen between processes.

**Cause.** Run A creates its lock file. B and C open it, and B locks and deletes it. A creates another. C then locks the deleted file, and cancels A's job and deletes its log, which is its fence.

**Fix.** A lock counts only if the path has the same inode before the file is opened and after it is locked. No cost.

**Test.** `RunLockTest`.
