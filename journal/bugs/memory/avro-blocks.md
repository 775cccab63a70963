# Large or damaged Avro blocks ended a coordinator

- **Found by** a model tester.
- **Symptom.** Each of these ended a coordinator with 1 GiB: a block or a header entry whose length was damaged to 2 GB, and 16 files with one block of 64 MB, plain or deflated.
  0.4.0 also silently returned one of two records of a last block whose record count was damaged.
- **Cause.** The library's reader allocates any stated length without a reservation, and the planner sampled the files at once.
- **Fix.** `AvroFile` reads the container itself, and compares each length with the rest of the file. `AvroBlocks` reserves its buffers in `Heap`, and a sample with a block of over 2 MiB waits for `SampleMemory`. A value's buffer is reserved too. Bytes beyond a block's record count are now also an error in the last block of a task, which the library did not examine.
- **Test.** `LargeInputHeapTest.samplesAvroFilesWithLargeBlocks` and `refusesAnAvroBlockThatExceedsTheHeap`; `AvroReaderTest.damagedLengthIsAnError` and `lastBlockWithTooLowARecordCountIsAnError`.

| Option | Result |
| --- | --- |
| Read each block's length before the library does | Not built. It costs a request per block, and leaves decompression unreserved |
| Register codecs that reserve | Not built. The registry is global, so they would also have to write manifests |
| **Read the container without the library** | Chosen. It also removes the workaround for blocks without records |

Iceberg's manifests are still read by the library.
