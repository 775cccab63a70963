# A declared CSV column was NULL in the files that had renamed it

No script. A lead from a model that tested file inputs.

**Symptom.** With `header=true&schema=id INT, tax INT` over `id,tax` and `id,vat`, `sum(tax)` omitted the second file.

**Cause.** "Renamed or missing" was checked for the union of the sampled headers, not for each file.

**Fix.** The plan keeps the sampled headers that have undeclared names. `RenamedColumns` fails a scan of a declared column that a file
lacks, if the file has an undeclared name that no sampled header has beside that column.

**Cost.** A column that was really replaced by another is refused too, until both are declared. The case `id,amount,discount` of
`readsDeclaredColumnThatAFileLacksAsNull` expected this NULL, and now has a first file with both names.

**Tests.** `CsvTableRuleTest.failsOnDeclaredColumnThatOneFileMayHaveRenamed`, `readsRenamedColumnIfBothNamesAreDeclaredOrNeitherIsRead`.
