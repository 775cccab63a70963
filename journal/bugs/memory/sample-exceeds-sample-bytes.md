# A sample of text files exceeded `sample_bytes`

- **Found by** a model tester, who read the unreleased [change of samples](text-samples.md).
- **Symptom.** The default sample of 16 large files was 10.4 MiB instead of 4 MiB, and `sample_files=all` read ten times as much as in 0.4.0. Other rows could so decide a column's type.
- **Cause.** An edit had turned a file's minimum share from 64 KiB into 664 KiB.
- **Fix.** It is 64 KiB again.
- **Test.** `TextSplitTest.dividesTheSampleAmongTheFiles`.
