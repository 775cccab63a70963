# A reader's state for each run and column exhausted the heap

Found by a model tester (`limits-11`). A window over 200 string columns killed every worker with 100 MiB, although each task had 1.7 MB.

**Cause.** Every batch has a slice of every run of the shuffle. It kept each slice's parsed header and a cursor for each column, about 50 KB for 200 columns, outside all budgets.

**Fix.** Headers go to the fetch buffer, and spill like pages. Cursors count against the input's limit, and beyond half of it the slices are read in passes. See [shuffle-memory](../../shuffle-memory.md).

**Tests.** `ReaderMemoryTest`, `SmallHeapTest.shufflesManyRunsOfManyColumns`.
