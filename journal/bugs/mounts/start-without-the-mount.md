# An `INSERT` that started without the mount lost its rows

Script: `known-R3`. Found by a model tester.

- **Symptom.** The run created a second table below the empty mount point, and succeeded.
- **Cause.** A process knew only the mounts that it had seen itself.
- **Fix.** `MountRecords` keeps each written volume's mount point and id in the user's state directory. A write below it is refused while that mount is absent, unless the directory has the volume's id, as a moved warehouse does.
- **Rejected.** A record per mount point would refuse all of `/tmp` once that is no longer a mount.
- **A machine that has never written the volume** has `/etc/fstab`. `KnownMounts` refuses a path below one of its mount points that is neither mounted nor has an entry. The second condition spares the files that users keep below an obsolete line, and makes `mkdir` the way to override the check. Mount points with characters outside ASCII are not checked.
- **Mount units** in `/etc/systemd/system` were first counted as unknowable, and are now read like fstab.
- **No fix is possible for the rest.** If the mount is made by hand or by a script, the directory, the mount table, fstab, the units and the records are exactly those of a first job on a new warehouse, which must succeed.
- **Cost.** One file lookup per level of a written directory, and one small file per volume outside the root file system.
- **Test.** `MountRecordsTest`, with an expected failure for the remaining case.
