# Values of 10 MB failed on many workers

Found by a model tester (`limits-4`). `max` over 60 values of 10 MB succeeded on two workers with 256 MiB, and failed with `OUT_OF_MEMORY` on twenty.

**Cause.** Each of a batch's 16 to 128 responses read a whole page into its own buffer, outside the fetch budget. Reads of checkpoints did the same, and so did a source that removes columns from a page.

**Fix.** A page of 512 KiB or more reserves fetch memory. Without that it arrives in a file, from which one page at a time is verified. Waiting for memory was rejected: a paused source could hold it, and the waiting requests would name healthy sources as slow.
Reads of checkpoints do wait, for a permit, because they all depend on the store. A source removes the columns of a large page while it streams the page.

**Tests.** `StalledResponsesTest`, `LargePageTest`, `ProjectedPageTest`.
