# Large Parquet footers ended coordinators and workers

- **Found by** a model tester.
- **Symptom.** Files with 1,000 columns and 100 row groups have footers of 11.7 MB. A sum of one column over 64 of them ended both coordinators with 1 GiB. Over 8, it ended a worker with 512 MiB.
- **Cause.** A footer was decoded into objects, about ten times its size, without a reservation. The planner did that for 32 files at once, and a worker in each slot.
- **Fix.** `FooterDecoder` validates each column chunk once, keeps its offset in the stored bytes, and decodes it again on access. Those bytes and the schema are reserved in `Heap`. A sample waits for its share of `SampleMemory` before it reads a footer of over 1 MiB.
- **Test.** `LargeInputHeapTest.readsParquetFilesWithLargeFooters`.

| Option | Result |
| --- | --- |
| Only reserve ten times the footer | Not built. Four slots with 512 MiB would refuse a query of one column |
| Decode only the scan's columns | Not built. A cached footer serves scans of other columns, and the division into tasks needs the sizes of all |
| **Decode on access** | Both of the tester's queries return their sums |

The cost is another decoding of a chunk's metadata at each use. Workers do not wait for each other's footers: one that finds no room fails its batch with `OUT_OF_MEMORY`.
