# CSV rows were dropped as a title, and trimming differed between files

Scripts: `files-k30-title-and-trim-guesses`. Found by a model that tested file inputs.

**Symptom.** The rows above a blank line and a wider header were skipped. The bytes ` 7` were `7` in one file and ` 7` in the
next.

**Cause.** Any narrower lines above a blank line were a title. Each file detected `trim` for itself.

**Fix.** Lines that can be rows or an earlier header are an error that asks for `skip_rows`. Deleting title detection was
rejected, because ordinary reports would need an option. Files that disagree on `trim` are an error, inside or outside the sample.

**Cost.** A title with a line such as `Exported,2024-03-01` needs `skip_rows`.

**Tests.** `CsvTableRuleTest.failsOnTitleThatCanBeANarrowerTable`, `needsOptionIfOnlySomeFilesHaveSpacesAfterDelimiters`.
