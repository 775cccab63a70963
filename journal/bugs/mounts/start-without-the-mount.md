# An `INSERT` that started without the mount lost its rows

Script: `known-R3`. Found by a model tester.

- **Symptom.** The run created a second table below the empty mount point, and succeeded.
- **Cause.** A process knew only the mounts that it had seen itself.
- **Fix.** `MountRecords` keeps each written volume's mount point and id in the user's state directory. A write below it is refused while that mount is absent, unless the directory has the volume's id, as a moved warehouse does.
- **Rejected.** A record per mount point would refuse all of `/tmp` once that is no longer a mount.
- **Remaining.** A machine or user that has never written the volume has no evidence: an empty directory is also how a new warehouse starts.
- **Cost.** One file lookup per level of a written directory, and one small file per volume outside the root file system.
- **Test.** `MountRecordsTest`, with an expected failure for the remaining case.
