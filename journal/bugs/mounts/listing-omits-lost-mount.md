# An input omitted a volume whose mount the leader had lost

Script: `ledger-1-glob-omits-unmounted-volume`, found by a model that checked a record of clients under faults. Release `ac5a70b3` has the bug too.

- **Symptom.** A glob over two mounts gave the rows of one, and the job succeeded.
- **Cause.** The listing assumed that an outage empties all of it. Known mounts were checked only for outputs.
- **Fix.** Each local listing reads the mount table. If a known mount is missing, it walks its directories once more, through links, and is refused if one is below that mount.
- **Limit.** A process that never saw the mount takes its mount point for an empty directory.
- **Test.** `FileListerTest.refusesOnlyAListingThatEntersALostMount`.
