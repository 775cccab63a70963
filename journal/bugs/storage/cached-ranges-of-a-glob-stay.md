# The cached ranges of a glob stay until the job ends

After a table's last lookup, the worker freed the objects below the table's location. That is no prefix of the files of a glob, or of a table with a `data_directory`.

**Fix.** The worker records the objects that each location's scans read, and frees those. It also keeps the finished lookups across a plan revision, which no test covers.

**Test.** `RemoteInputTest.cacheIsFreedAfterTheLastLookup`.
