# One identity file per writable root

**Problem.** A process without a mount sees an empty directory, in which reads find nothing and writes succeed.
The 18 notes in [bugs/mounts](bugs/mounts) added, one case at a time: a probe in each job's data directory, a second probe for a new table's metadata,
a probe that a worker truncates to confirm it, the inodes of each ancestor, and a logged count of mounts. Each inferred afterwards which directory a job had meant,
and two known issues remained: a new leader took another file system for a restored warehouse, and cleanup took a restored warehouse for a missing mount.

**Decision.** The submit records the answer. `OutputVolumes` pins the random id in each root's `.lineal-volume`, and `MountedStore` compares it before and after every request
of a batch's writer, a transaction, a catalog update and a cleanup. The commit protocol no longer knows about mounts. The state directory already had such a file, its put-if-absent probe, and shares the check.

| Option, judged by reasoning | Verdict |
| --- | --- |
| One file per table | A dropped table would look like an unmount, and a failed creation would leave its directory. Used only outside the warehouse |
| Pinning during planning | `explain` and refused scripts would write |
| Waiting whenever the file is missing | A job whose warehouse was deleted would wait 30 minutes. So the volume also has its mount's source, which decides only how long a job waits |
| The volumes in each transaction's record | Recovery reads a table before it writes, so the store instead guards every root from its first request |
| Writing through an open directory, which would close every race | Java has no `linkat` or `mkdirat` |

**What stayed.** The scheduler still asks the leader before it blames workers that lack a volume (`CheckVolumes`), because a worker that starts
during an outage cannot tell it from its own misconfiguration. `KnownMounts` still covers inputs, and submits during an unmount. The election's write probe tests something else, whether a leader can write.

**Files below a mount point.** A batch checked its mount only at its start and end, so each file that it finished in between could land below the mount point, and stayed there.
Now each write is checked first, and one that races with the unmount is deleted through the open mount point. A file still stays if the mount vanishes and returns within one write.

**Wrong guesses.** The first version refused a submit that could not create the file. Three tests of `JobLogTest` failed, because a standby replaces a leader that cannot write
only when an accepted job's step fails. Such a job now has a volume without an id, whose file its leader creates.
Deleting only the file of an interrupted write seemed enough. `VanishingMountTest`, which unmounts at every request of a commit, failed at request 54: the write's directories made the mount point look like a replaced warehouse.

**Limits.** A process that never had the mount still takes the mount point for a new warehouse. A file system that is mounted over the right one counts as a replacement, so the job ends after 20 s.
A pending job of an earlier release gets its volumes when it is planned again.

**Cost.** Two reads of 36 bytes per guarded request, against one synced write and one deletion per job and table before; not timed.
