# One identity file per writable root

**Problem.** A process without a mount sees an empty directory, in which reads find nothing and writes succeed.
The 18 notes in [bugs/mounts](bugs/mounts) added, one case at a time: a probe in each job's data directory, a second probe for a new table's metadata,
a probe that a worker truncates to confirm it, the inodes of each ancestor, and a logged count of mounts. Each inferred afterwards which directory a job had meant,
and two known issues remained: a new leader took another file system for a restored warehouse, and cleanup took a restored warehouse for a missing mount.

**Decision.** The submit records the answer. `OutputVolumes` pins the random id in each root's `.lineal-volume`, and `VolumeGuard` compares it before and after every request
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

## One guard

The checks had grown to 15 classes in 6 modules, and a caller had to know which of them to combine. The file store asked only for the mounts of its process, the planner also for the records,
and the command line had a second kind of record with its own way to find a mount point. Now `VolumeGuard` is the only public class, and `KnownMounts` has all three sources.
So the file store and the election's probe also respect the records, and the record of `--state` also sees a bind mount, which has its parent's device number.
Outside remain the logged `Volume`, the choice of a job's roots (`OutputVolumes`), the leader's check (`VolumeTasks`) and the scheduler's view of it (`VolumeStatus`).

| Option, judged by reasoning | Verdict |
| --- | --- |
| An `init` command, and no write to a root without its marker | Closes the last loss, but breaks every script that writes to a new directory |
| `FileStore` pins each volume for the life of its process | A coordinator would refuse a warehouse that was deleted and created again. The pin stays per job |
| Workers read the records too | A worker in a container can share them with a coordinator. It would report an outage for a mount that it never had, and the job would wait instead of failing |

## A state directory that has vanished

A coordinator that starts below an unknown, empty mount point begins a new cluster, and ran used keys again once their snapshots had expired. The only evidence that survives is beside the tables, so the [restore counter](restore-counter.md) covers this case too: an empty state is the oldest one.

## A final drop marker

After `DROP TABLE`, delayed copies of a version and of the hint are the same two objects that a restore of a table without snapshots writes. Nothing can tell them apart, so the marker now wins:
such a table has no rows to lose, and deleting the marker opens it. Empty markers of earlier releases keep their meaning.

| Option, judged by reasoning | Verdict |
| --- | --- |
| Compare the times of the version and the marker | A paused writer links a file that is older than the marker |
| A third object that a restore also writes | A third delayed request writes it |
| Leave a hint with version 0, which a late put-if-absent cannot replace | A copy that keeps existing files would hide a table with rows, and the drop would race with each repair of the hint |
