# A file could be lost with a directory that another writer had not synced

No script: a model found it by reading, and it needs a power loss.

**Cause.** `AtomicFiles` synced the parent only of a directory that it created itself. A second writer saw the directory,
and confirmed its file while the first had not yet synced the entry.

**Fix.** `DurableDirectories` syncs the parent of every directory on the path once per process, and remembers the directory's
inode and creation time. Syncing the whole path for each write would slow every log append.

**Cost.** One more sync for each directory that a process first writes below, and for each write on a file system that reports
no creation times.

**Test.** `DurableDirectoriesTest` records the syncs. No power loss was tested.

The first version of `DurableDirectories` went on above the directory's own file system, where a sync can fail with `EINVAL`. Every write below
such a mount then failed, which `MissingMountTest` showed. It now stops at the mount point.
