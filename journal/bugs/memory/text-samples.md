# Samples of JSON, CSV and text files ended coordinators

- **Found by** a model tester.
- **Symptom.** 90 MB of JSON with ids as keys ended both coordinators with 1 GiB, as did 16 files with one line of 100 MB. A CSV line of 500,000 fields kept a planner busy after its client had left.
- **Cause.** Every key had an object of about 1 KB, although a struct with over 2,000 keys becomes text. Up to 32 files were read at once, without a reservation or the planning's cancellation, and their longest values were kept. CSV columns had no limit, and each was found by a linear search.
- **Fix.**
  - The keys of an object are dropped at the 2,001st, and those of rows are refused at the 100,001st. A growing schema checks the heap.
  - A read that outgrows 2 MiB waits for `SampleMemory`, so such files are read one at a time. Its window is reserved in `Heap`, also on workers.
  - A sample keeps the first 4 KiB of a value.
  - CSV inference has JSON's limit of 100,000 columns. Columns are found and merged by an index, for Parquet and Avro too, and the reads check the cancellation.
- **Test.** `LargeInputHeapTest`, whose cases all fail without the fix.

| Option | Result |
| --- | --- |
| Repeat a read alone after it was refused | Not built. The concurrent reads would first fill the heap, and fail other requests |
| Reserve again at each doubling | Not built. Two reads that hold a share could wait for each other |
| **A growing read takes the whole budget** | Chosen. After 30 s without any release it goes on without a share, since the holder may be on a hung mount |

The cost is that files with lines of over 1 MiB are sampled in turn. [Avro blocks](avro-blocks.md) were fixed later.
