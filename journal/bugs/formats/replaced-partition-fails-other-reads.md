# A replaced partition failed the reads of the others

Found by a model tester, before the release.

- **Symptom.** A loop read one partition of a reader's DataFrame and overwrote that partition. Its second round failed with `INPUT_CHANGED`, although the filter skipped the replaced files. Spark and 0.4.0 ran it.
- **Cause.** Each action samples the [stored listing](../../dataframe-identity.md#listings) for its schema, and a changed file in the sample refused every scan.
- **Fix.** The sample is then taken from the unchanged files. A scan that reads a changed one still fails, because its files are pinned by version.
- **Test.** `test_a_filter_skips_the_replaced_partitions` in `test_identity.py`.
- **Cost.** Such an action lists all partitions again.
