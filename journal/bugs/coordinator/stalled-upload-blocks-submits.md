# Stalled uploads blocked other submits for a minute

No script. Noted by a model that read the HTTP server.

- **Cause.** A request reserved its share of the heap before its body arrived, and a chunked one reserved the maximum of 8 MiB.
- **Fix.** A body is first received in blocks of 16 KiB, against a budget of its own. Only while arrived bytes fill that budget is the rest read as before, which rules out a deadlock between partial bodies.
- **Rejected.** Closing a slow upload fails a valid client. A temporary file needs a writable disk.
- **Cost.** Up to a 64th of the heap, and at least 8 MiB.
- **Test.** `StalledUploadTest`.
- **Open.** Uploads that stall just before their 8 MiB end fill both budgets, and a submit of 100 KB then waits (`stalledUploadsOfTheLargestSizeDelayNoSubmit`, an expected failure).
  Every bound has such an input unless it closes uploads before their documented 60 s, and 4,096 connections need 32 GiB. Spilling would move that to a disk that can be the job log's, or memory. Nothing was built.
