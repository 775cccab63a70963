# Writing one large array killed the worker

Found by a model tester (`specs-22`). `collect_list` of 18 million values ended a worker with 1,500 MiB, instead of failing its batch.

**Cause.** All elements of one row are one Parquet page, and the writer looked them all up in its dictionary before it checked the dictionary's size. The dictionary's arrays, 24 bytes or more per value, were not reserved.
The first guess was an unreserved stream of row indexes in `Shredder`. Reserving that changed none of seven outcomes; a stack trace from a JVM that survives the error showed the dictionary.

**Fix.** Both are reserved through `Heap`, as are the other arrays of the writer and of `ColumnCodec` that have an entry for each element.

**Test.** `SmallHeapTest.survivesTheWriteOfAnArrayThatNearlyFillsTheHeap`.
