# An Avro block with an unfinished deflate stream was refused

- **Found by** a model tester, before the release, with a generated file.
- **Symptom.** A file whose writer flushed each block's deflate stream without finishing it failed with `CORRUPT_INPUT`. 0.4.0 returned all of its rows.
- **Cause.** The [new container reader](../memory/avro-blocks.md) used `InflaterInputStream`, which requires a final deflate block. The library does not.
- **Fix.** The end of the block's bytes ends the stream. A stream that lacks data still fails, because it has fewer records than the block states.
- **Test.** `AvroReaderTest.unfinishedDeflateStreamIsReadOnlyIfItHasAllRecords`.
