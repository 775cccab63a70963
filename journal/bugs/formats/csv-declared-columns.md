# A differently named CSV column filled a declared one

Scripts: `files-7-declared-csv-schema-under-drift`. Found by a model that tested file inputs.

**Symptom.** `discount` was read as `tax`, and a file that lacked `tax` was refused.

**Cause.** Each file was matched by name only if it had every declared name, and otherwise by position.

**Fix.** `ColumnMatcher` decides once per table. Matching is by name, with NULL for a missing column. It is by position only for
one header without any declared name. Always matching by name was rejected: `id,Unit Price` under `id, unit_price` would have
turned into NULLs.

**Cost.** A header with only some declared names, and others in the remaining positions, needs `header=false&skip_rows=1` or its own names in the
schema.

**Tests.** `CsvTableRuleTest.readsDeclaredColumnThatAFileLacksAsNull`,
`matchesByPositionOnlyIfAllFilesHaveOneHeaderWithoutDeclaredNames`.
