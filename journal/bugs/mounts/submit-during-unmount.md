# An INSERT that was submitted during an unmount lost its rows

Script: `record-2-submit-during-unmount-loses-confirmed-rows`. Found by a model that checked a record of clients' requests.

- **Symptom.** The job succeeded, and created a second table below the mount point.
- **Cause.** Planning took the empty mount point for a warehouse without that table. Mounts were compared only from a job's submit onward.
- **Fix.** A coordinator retains the mount points of its `--warehouse` from its start, and those of the parent of each table that it has planned to write. While one is missing, it refuses to plan a new table there with `STORE_UNAVAILABLE`.
- **Rejected.** Comparing inodes, which would also refuse a warehouse that was deleted and created again.
- **Cost.** A few reads of the mount table per output table; not timed. A warehouse that moves off its mount needs a restart of the coordinators.
- **Limit.** A process that starts without the mount cannot tell the mount point from a new warehouse. If the workers lack the mount too, the table is created there.
- **Test.** `KnownMountsTest`. Only the script covers the planner's call, since that needs a real unmount.
