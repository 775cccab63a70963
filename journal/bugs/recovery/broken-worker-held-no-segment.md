# A fault test broke a worker that held no segment

Found by CI. `BrokenWorkerTest.keepsTheSegmentsOfAWorkerThatCannotOpenThemForAWhile` waited 2 minutes for a report that the first worker delays its readers.

**Cause.** The test took the first worker's arrival at a gate as proof that it would hold a segment. After an earlier fault that worker can get no original batch. It reaches the gate 10 s later with duplicates, which lose. The job then succeeds without reading from it. That happened in 19 of 50 runs, five on each cluster, and each of those jobs succeeded.

**Fix.** The test breaks a worker that is at the gate first, and so has an original batch. Its fault, timeouts and assertions are unchanged. It passed 60 of 60 runs, six on each cluster.

**Review.** Another model read the change and the timelines, and found the old test wrong and the new one as strict. The penalty that keeps the worker idle is that of 0.4.0; the new duplicates on idle slots probably exposed the flaw. The old test was not repeated on 0.4.0. `commitsAViewWhoseHolderCannotReachTheStore` had the same assumption, and could pass without its fault. It now chooses its worker in the same way, and asserts that the proxy held that worker's requests, and that its batches were replaced.
