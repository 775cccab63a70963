# Long CSV lines failed a job with `OUT_OF_MEMORY`

- **Found by** a model tester.
- **Symptom.** 16 files with a line of 100 MB failed on a worker with 1 GiB and 2 slots. With 192 MiB, one line of 28 MiB was refused, which 0.4.0 read.
- **Cause.** The check of a file's first row reserved four times each value, which only text other than ASCII needs. A slot that finds no room also fails its batch, instead of waiting for the others.
- **Fix.** An ASCII value reserves its size. The 16 files then gave their sum without a failed batch.
- **Test.** `LargeInputHeapTest.readsALongAsciiLineInOneSlot`.
- **Other text** still reserved four times its size, which the JDK's decoder takes. It is now decoded in chunks and joined, which takes twice the size of the string. With 192 MiB, a value of 24 MiB with Cyrillic letters was refused, and is now read (`readsALongNonAsciiLineInOneSlot`). The time was not measured.
- **Open.** Slots still do not wait for each other (`slotsWaitForEachOthersLongLines`): 32 files with a line of 20 MiB fail with 192 MiB and 8 slots, and succeed with one. `Heap` knows no holder of an array, so a wait needs a share per batch like `SampleMemory`'s, which was not built.
