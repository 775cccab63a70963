# Segment indexes exhausted the heap

Found by a model tester (`limits-2`, `limits-3`). A `GROUP BY` over 1.2 billion numbers killed every worker with 128 MiB. With disks smaller than the shuffle, it failed with 192 MiB too.

**Cause.** An index had 32 bytes for each page, and pages shrink to 512 bytes as a shuffle grows. It could only be loaded whole. The writer held all of it, each concurrent request decoded another copy once the soft reference was cleared, and each reader kept the index of every checkpoint until the job ended.

**Fix.** The index is divided into blocks of 128 pages, which the writer flushes between runs. Files and checkpoints are read through one cache of 2% of the heap. See [shuffle-memory](../../shuffle-memory.md).

**Test.** `IndexMemoryTest`.
