# The main job met OUT_OF_MEMORY on 512 MiB workers

A known bug, without a script. A model saw one such job fail, and a later one saw retries of stage 11.

- **Symptom.** With 4 workers of 4 cores and 512 MiB, on 30 million realistic clicks that DuckDB wrote, 3 of 3 runs retried two or three batches of the row lookup. With 2 cores per worker, or Lineal's own files, none did.
- **Cause.** In a heap dump, 88 of 262 MiB were four `ChunkFetcher` buffers. A scan fetched up to 32 MiB at once, whatever its limit, and no budget counted that. A slot's operators had 33 MiB.
- **Fix.** A scan fetches at most a quarter of its limit at once. 0 of 3 runs then retried.
- **Failed attempt.** Clearing softly referenced caches before a refusal was right too, since they counted as live data, but 2 of 2 runs still retried.
- **Cost.** Slots with under about 500 MiB of heap read large row groups through windows sooner; not timed.
- **Lead.** The sort's arrays of 1 MiB plus a header take two regions each: 36 MiB for 18.
- **Test.** `WideTableTest.fetchesAtMostAQuarterOfItsLimitAtOnce`.
