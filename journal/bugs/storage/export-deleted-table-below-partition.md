# An export deleted a table below a `NAME=VALUE` directory

**Found by** a model tester.

**How it showed.** A table was at `delivery/tenant=acme/orders`. An export to `delivery` succeeded, and deleted the table with its history. So it did with a table at `tenant=acme`, and with a `write.data.path` there.

**Cause.** `ExportDirectory.checkReplaceable` checked only the names of the first level.

**Fix.** The same rule holds at every depth, at planning and again before the publication. An append deletes nothing, so it keeps the check of the first level.
Looking only for `metadata` directories was rejected, because it misses the data path of a table elsewhere.

**Cost.** Replacing a directory that has subdirectories lists it twice more, a page at a time; that was not timed. A dynamic overwrite is refused even if the table is in a partition that gets no rows, because those are unknown at planning.

**Test.** `ExportTest.keepsATableBelowAPartitionDirectory`.
