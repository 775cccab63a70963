# Stray quotes in a TSV file merged rows

Scripts: `files-14-tsv-stray-quotes-merge-rows`. Found by a model that tested file inputs.

**Symptom.** All rows between `"cheap` and `55"` became one value if a line between them ended with a tab or was blank.

**Cause.** The test for a second reading was stricter about those lines than the reader.

**Fix.** It accepts blank lines and empty trailing fields.

**Cost.** A few more files need `quote`.

**Tests.** `CsvTableRuleTest.failsOnStrayQuotesAroundPaddedLines`.
