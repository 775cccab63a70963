# A CSV row of NULLs and a Parquet file of 0 bytes were omitted

Scripts: `files-k8-empty-row-and-empty-file-omitted`. Found by a model that tested file inputs.

**Symptom.** pyarrow's row of NULLs and the rows of a truncated file were missing from a job that succeeded.

**Cause.** Both were skipped by default, as padding and as a placeholder.

**Fix.** Both are errors that name their option: `skip_empty_rows`, and the new `skip_empty_files`. The latter also covers
compressed text of 0 bytes, and only files that partition pruning keeps.

**Cost.** Spreadsheet exports with padding rows and directories with placeholders need the option.

**Tests.** `CsvTableRuleTest.needsOptionForBareDelimiters`, `ParquetScanTest.refusesTruncatedAndEmptyFiles`,
`FileInputTest.emptyFileFailsOnlyAScanOfItsPartition`.

**Refuted lead.** `query --format csv` prints a row of one NULL as a blank line, but reading it back does not omit the row. As the first, a middle, the last and the only row,
it is an error without `skip_empty_rows`, and a row with `skip_empty_rows=false`. Printing `""` instead would make NULL equal to the empty string.
